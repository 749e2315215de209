//! Checks a ledger's history against its final state. It does no network I/O.
//!
//! The final `entries` table states the order in which steps took effect, and every read names the sequence that it
//! saw. So linearizability needs no search: that one order must agree with real time and explain every reply.

mod order;
mod replay;
mod steps;
mod workflows;

use std::collections::BTreeMap;
use std::time::Duration;

use quirelog_testkit::Stats;
pub use replay::execute_statements;

use crate::history::{FinalState, History};
use crate::report::{Report, Rule, Violation};

/// A row of the final `entries` table.
struct Entry {
    sequence: u64,
    step_id: String,
    applied_at_ms: i64,
}

struct Checker<'a> {
    history: &'a History,
    final_state: &'a FinalState,
    entries: &'a [Entry],
    entries_by_step_id: BTreeMap<&'a str, &'a Entry>,
    violations: Vec<Violation>,
}

impl Checker<'_> {
    fn add_violation(&mut self, rule: Rule, detail: String) {
        self.violations.push(Violation { rule, detail });
    }
}

/// `max_clock_skew` bounds the difference between the clocks of any two serving processes.
pub fn check_history(history: &History, final_state: &FinalState, max_clock_skew: Duration) -> Vec<Violation> {
    let entries = match read_entries(&final_state.database) {
        Ok(entries) => entries,
        Err(error) => {
            return vec![Violation { rule: Rule::FinalContents, detail: format!("cannot read entries: {error}") }];
        }
    };
    let entries_by_step_id = entries.iter().rev().map(|entry| (&*entry.step_id, entry)).collect();
    let mut checker = Checker { history, final_state, entries: &entries, entries_by_step_id, violations: Vec::new() };
    checker.check_writes();
    checker.check_journal();
    checker.check_workflows(max_clock_skew);
    checker.check_order();
    if let Err(error) = checker.check_replay() {
        checker.add_violation(Rule::FinalContents, format!("the replay failed: {error:#}"));
    }
    checker.violations
}

fn read_entries(database: &rusqlite::Connection) -> rusqlite::Result<Vec<Entry>> {
    let mut statement = database.prepare("SELECT sequence, step_id, applied_at_ms FROM entries ORDER BY sequence")?;
    let entries = statement.query_map([], |row| {
        Ok(Entry { sequence: row.get::<_, u32>(0)?.into(), step_id: row.get(1)?, applied_at_ms: row.get(2)? })
    });
    entries?.collect()
}

pub fn check_bulk_stats(stats: Stats, report: &Report) {
    report.add_count("bulk.puts", stats.put_count);
    report.add_count("bulk.gets", stats.get_count);
    report.add_count("bulk.deletes", stats.delete_count);
    report.add_count("bulk.overwrites", stats.overwrite_count);
    if stats.overwrite_count > 0 {
        report.add_violation(Rule::BulkObjects, format!("overwrite_count is {}", stats.overwrite_count));
    }
}
