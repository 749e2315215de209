//! Each rule of the checker fails on a history that breaks it.

use std::time::Duration;

use quirelog_client::StepReply;
use quirelog_harness::check::{check_bulk_stats, check_history, execute_statements};
use quirelog_harness::history::*;
use quirelog_harness::ledger::{Probe, Step, StepKind, build_schema};
use quirelog_harness::report::{Report, Rule};
use quirelog_testkit::Stats;

/// A correct single-process ledger that records a history, with operations 10 us apart.
struct Fixture {
    history: History,
    state: FinalState,
    time_us: u64,
    lsn: u64,
}

impl Fixture {
    /// Three steps, each followed by a query, then a workflow of two steps.
    fn new() -> Self {
        let state = FinalState { database: rusqlite::Connection::open_in_memory().unwrap(), journal: Vec::new() };
        execute_statements(&state.database, &build_schema()).unwrap();
        let mut fixture = Self { history: History::default(), state, time_us: 0, lsn: 1 };
        for id in ["first", "second", "third"] {
            fixture.commit_step(id);
            fixture.record_query();
        }
        let enabled_at_us = fixture.advance_time().start_us;
        let (steps, results) = ["before-timer", "after-timer"]
            .map(|id| {
                let (step, reply) = fixture.apply_step(id);
                (WorkflowStep { step, enabled_at_us, sleep_ms: None, wake_at_ms: None }, reply.results)
            })
            .into_iter()
            .unzip();
        let completion = Some(Completion { observed_at_us: fixture.advance_time().end_us, results });
        fixture.history.workflows.push(WorkflowRun { id: "workflow".into(), steps, completion });
        fixture.execute("UPDATE entries SET applied_at_ms = sequence * 100");
        fixture
    }

    fn advance_time(&mut self) -> Interval {
        self.time_us += 10;
        Interval { start_us: self.time_us, end_us: self.time_us + 5 }
    }

    fn apply_step(&mut self, id: &str) -> (Step, StepReply) {
        let step = Step { id: id.into(), seed: 7, kind: StepKind::WriteDocuments { first_id: 0, count: 2 } };
        let results = execute_statements(&self.state.database, &step.build_statements()).unwrap();
        self.lsn += 1;
        (step, StepReply { lsn: self.lsn, timeline: 0, results })
    }

    fn commit_step(&mut self, id: &str) {
        let (step, reply) = self.apply_step(id);
        self.state.journal.push(JournalEntry { lsn: reply.lsn, key: Some(id.into()) });
        let attempts = vec![Attempt { interval: self.advance_time(), outcome: AttemptOutcome::Committed(reply) }];
        self.history.writes.push(Write { step, has_key: true, attempts });
    }

    fn record_query(&mut self) {
        let results = execute_statements(&self.state.database, &Probe::Scan.build_statements()).unwrap();
        let (interval, observations) = (self.advance_time(), vec![Observation { probe: Probe::Scan, results }]);
        self.history.reads.push(Read { kind: "query", interval, lsn: Some(self.lsn), observations });
    }

    /// Records a step that the ledger never applies.
    fn record_absent_step(&mut self, outcome: AttemptOutcome) {
        let step = Step { id: "absent".into(), ..self.history.writes[0].step.clone() };
        let attempts = vec![Attempt { interval: self.advance_time(), outcome }];
        self.history.writes.push(Write { step, has_key: true, attempts });
    }

    fn execute(&self, sql: &str) {
        self.state.database.execute_batch(sql).unwrap();
    }

    fn get_reply(&mut self, write_index: usize) -> &mut StepReply {
        match &mut self.history.writes[write_index].attempts.last_mut().unwrap().outcome {
            AttemptOutcome::Committed(reply) => reply,
            outcome => panic!("the last attempt is {outcome:?}"),
        }
    }
}

fn find_broken_rules(modify: impl FnOnce(&mut Fixture)) -> Vec<Rule> {
    let mut fixture = Fixture::new();
    modify(&mut fixture);
    let violations = check_history(&fixture.history, &fixture.state, Duration::ZERO);
    let mut rules: Vec<_> = violations.into_iter().map(|violation| violation.rule).collect();
    rules.dedup();
    rules
}

#[test]
fn correct_history_passes() {
    assert_eq!(find_broken_rules(|_| {}), []);
}

#[test]
fn unknown_step_may_be_absent_or_commit_after_its_attempt_ended() {
    let rules = find_broken_rules(|fixture| {
        fixture.record_absent_step(AttemptOutcome::Unknown);
        let interval = Interval { start_us: 0, end_us: 1 };
        fixture.history.writes[2].attempts = vec![Attempt { interval, outcome: AttemptOutcome::Unknown }];
    });
    assert_eq!(rules, []);
}

#[test]
fn lost_acknowledged_step_fails() {
    let rules = find_broken_rules(|fixture| {
        let reply = fixture.get_reply(0).clone();
        fixture.record_absent_step(AttemptOutcome::Committed(reply));
    });
    assert_eq!(rules, [Rule::Durability]);
}

#[test]
fn step_applied_twice_fails() {
    assert!(find_broken_rules(|fixture| drop(fixture.apply_step("first"))).contains(&Rule::ExactlyOnce));
    assert!(find_broken_rules(|fixture| drop(fixture.apply_step("after-timer"))).contains(&Rule::ExactlyOnce));
}

#[test]
fn step_that_no_client_sent_fails() {
    assert_eq!(find_broken_rules(|fixture| drop(fixture.apply_step("unsent"))), [Rule::ExactlyOnce]);
}

#[test]
fn present_not_committed_step_fails() {
    let rules =
        find_broken_rules(|fixture| fixture.history.writes[1].attempts[0].outcome = AttemptOutcome::NotCommitted);
    assert_eq!(rules, [Rule::NotCommitted]);
}

#[test]
fn commit_by_a_not_committed_attempt_fails_despite_a_successful_retry() {
    let rules = find_broken_rules(|fixture| {
        let retry = Attempt { interval: fixture.advance_time(), ..fixture.history.writes[1].attempts[0].clone() };
        fixture.history.writes[1].attempts[0].outcome = AttemptOutcome::NotCommitted;
        fixture.history.writes[1].attempts.push(retry);
    });
    assert_eq!(rules, [Rule::Linearizability]);
}

#[test]
fn retry_with_another_reply_fails() {
    let rules = find_broken_rules(|fixture| {
        let retry = Attempt { interval: fixture.advance_time(), ..fixture.history.writes[0].attempts[0].clone() };
        fixture.history.writes[0].attempts.push(retry);
        fixture.get_reply(0).results.clear();
    });
    assert_eq!(rules, [Rule::FirstReply]);
}

#[test]
fn stale_read_fails() {
    let rules = find_broken_rules(|fixture| fixture.history.reads[0].interval = fixture.history.reads[1].interval);
    assert_eq!(rules, [Rule::Linearizability]);
}

#[test]
fn read_of_a_step_that_was_not_yet_sent_fails() {
    let rules = find_broken_rules(|fixture| fixture.history.reads[1].interval = fixture.history.reads[0].interval);
    assert_eq!(rules, [Rule::Linearizability]);
}

#[test]
fn read_of_a_state_that_is_lost_later_fails() {
    let rules = find_broken_rules(|fixture| {
        fixture.execute("BEGIN");
        fixture.apply_step("lost");
        fixture.record_query();
        fixture.execute("ROLLBACK");
    });
    assert_eq!(rules, [Rule::Replies]);
}

#[test]
fn decreasing_lsn_fails() {
    assert_eq!(find_broken_rules(|fixture| fixture.history.reads[2].lsn = Some(1)), [Rule::LsnOrder]);
}

#[test]
fn journal_that_differs_from_the_database_fails() {
    assert_eq!(find_broken_rules(|fixture| drop(fixture.state.journal.pop())), [Rule::Journal]);
    assert_eq!(find_broken_rules(|fixture| fixture.state.journal[0].lsn += 1), [Rule::Journal]);
}

#[test]
fn snapshot_that_changes_fails() {
    let rules = find_broken_rules(|fixture| {
        let later_observation = fixture.history.reads[1].observations[0].clone();
        fixture.history.reads[0].observations.push(later_observation);
    });
    assert_eq!(rules, [Rule::SnapshotIsolation]);
}

#[test]
fn read_that_mixes_two_states_fails() {
    let rules = find_broken_rules(|fixture| {
        let reads = &mut fixture.history.reads;
        reads[0].observations[0].results[3] = reads[1].observations[0].results[3].clone();
    });
    assert_eq!(rules, [Rule::Replies]);
}

#[test]
fn wrong_step_reply_fails() {
    assert_eq!(find_broken_rules(|fixture| fixture.get_reply(1).results[2].rows[0][0] = (-1).into()), [Rule::Replies]);
}

#[test]
fn partial_transaction_in_the_final_database_fails() {
    assert_eq!(
        find_broken_rules(|fixture| fixture.execute("DELETE FROM documents WHERE id = 1")),
        [Rule::FinalContents]
    );
}

#[test]
fn workflow_that_never_completes_fails() {
    assert_eq!(find_broken_rules(|fixture| fixture.history.workflows[0].completion = None), [Rule::WorkflowCompletion]);
}

#[test]
fn workflow_steps_out_of_order_fail() {
    assert!(
        find_broken_rules(|fixture| fixture.history.workflows[0].steps.reverse()).contains(&Rule::WorkflowCompletion)
    );
}

#[test]
fn workflow_step_before_its_signal_fails() {
    let rules = find_broken_rules(|fixture| {
        fixture.history.workflows[0].completion.as_mut().unwrap().observed_at_us = u64::MAX;
        fixture.record_query();
        fixture.history.workflows[0].steps[1].enabled_at_us = fixture.advance_time().start_us;
    });
    assert_eq!(rules, [Rule::Linearizability]);
}

#[test]
fn timer_that_expires_one_millisecond_early_fails() {
    for (early_ms, expected_rules) in [(0, &[][..]), (1, &[Rule::Timer])] {
        let rules = find_broken_rules(|fixture| fixture.history.workflows[0].steps[1].sleep_ms = Some(100 + early_ms));
        assert_eq!(rules, expected_rules);
        let rules =
            find_broken_rules(|fixture| fixture.history.workflows[0].steps[1].wake_at_ms = Some(500 + early_ms));
        assert_eq!(rules, expected_rules);
    }
}

#[test]
fn overwritten_object_fails() {
    let report = Report::default();
    check_bulk_stats(Stats { overwrite_count: 1, ..Stats::default() }, &report);
    assert_eq!(report.list_broken_rules(), [Rule::BulkObjects]);
}
