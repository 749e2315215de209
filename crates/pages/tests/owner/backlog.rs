//! Steps offered at a fixed rate to a shard of limited throughput.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use quirelog_pages::{Error, OwnedSession};
use quirelog_protocol::shard::Command;
use tokio::task::unconstrained;
use tokio::time::{Instant, sleep};

use crate::faulty_store::{Delivery, is_commit};
use crate::fixture::*;
use crate::model::Model;

const TICK: Duration = Duration::from_millis(10);
/// Commits that the shard acknowledges per tick.
const CAPACITY: usize = 20;
const SESSION_COUNT: usize = 100;

struct Step {
    index: usize,
    admission: BoxFuture<'static, Result<(), Error>>,
    started_at: Instant,
}

struct Load {
    server: Server,
    sessions: Vec<(OwnedSession, Model)>,
    step_count: usize,
    queued_steps: Vec<Step>,
    refusal_counts: Vec<usize>,
    latencies: Arc<Mutex<Vec<Duration>>>,
}

impl Load {
    async fn start() -> Self {
        let (server, mut sessions) = (Cluster::new().start_server(create_manual_config()), Vec::new());
        for index in 0..SESSION_COUNT {
            let (session, mut model) = (server.open_session(&format!("ledger-{index}")).await, Model::new(1));
            model.resize(&session, 1).await;
            sessions.push((session, model));
        }
        server.store.intercept(Delivery::DelayReply, is_commit);
        Self {
            server,
            sessions,
            step_count: 0,
            queued_steps: Vec::new(),
            refusal_counts: vec![0; SESSION_COUNT],
            latencies: Arc::default(),
        }
    }

    async fn offer_steps(&mut self, step_count: usize, session_indexes: Range<usize>) {
        for _ in 0..step_count {
            self.step_count += 1;
            let index = session_indexes.start + self.step_count % session_indexes.len();
            let session = self.sessions[index].0.clone();
            let admission = unconstrained(async move { session.wait_for_backlog_capacity().await }).boxed();
            self.poll_step(Step { index, admission, started_at: Instant::now() }).await;
        }
    }

    async fn poll_step(&mut self, mut step: Step) {
        let Some(admission) = (&mut step.admission).now_or_never() else { return self.queued_steps.push(step) };
        if let Err(error) = admission {
            assert!(matches!(error, Error::ShardOverloaded { .. }), "{error}");
            self.refusal_counts[step.index] += 1;
            return;
        }
        let (session, model) = &mut self.sessions[step.index];
        // A step that finds its session's commit window full waits outside the backlog.
        if session.admit_step().now_or_never().is_some() {
            let (gate, latencies) = (model.start_update(session, [1]).await, self.latencies.clone());
            tokio::spawn(async move { gate.await.map(|()| latencies.lock().push(step.started_at.elapsed())).unwrap() });
        }
    }

    async fn finish_tick(&mut self, acknowledged_count: usize) {
        self.server.store.deliver_delayed(acknowledged_count);
        sleep(TICK).await;
        for step in std::mem::take(&mut self.queued_steps) {
            self.poll_step(step).await;
        }
    }

    /// The rates are per tick. Returns the number of refusals and the latencies of the acknowledged steps.
    async fn run_ticks(&mut self, tick_count: usize, step_rate: usize, shard_rate: usize) -> (usize, Vec<Duration>) {
        self.refusal_counts.fill(0);
        for _ in 0..tick_count {
            self.offer_steps(step_rate, 0..SESSION_COUNT).await;
            self.finish_tick(shard_rate).await;
        }
        (self.refusal_counts.iter().sum(), std::mem::take(&mut *self.latencies.lock()))
    }
}

#[tokio::test(start_paused = true)]
async fn saturated_shard_refuses_the_excess_keeps_its_throughput_and_recovers() {
    let mut load = Load::start().await;
    load.run_ticks(500, 2 * CAPACITY, CAPACITY).await;
    let (refusal_count, latencies) = load.run_ticks(200, 2 * CAPACITY, CAPACITY).await;
    assert!(refusal_count > 0);
    assert_eq!(latencies.len(), 200 * CAPACITY);
    assert!(latencies.iter().all(|latency| *latency < 30 * TICK));
    load.run_ticks(20, CAPACITY / 2, CAPACITY).await;
    assert_eq!(load.run_ticks(200, CAPACITY * 9 / 10, CAPACITY).await.0, 0);
}

#[tokio::test(start_paused = true)]
async fn burst_election_and_short_stall_are_queued_without_a_refusal() {
    let (mut load, step_rate) = (Load::start().await, CAPACITY / 2);
    assert_eq!(load.run_ticks(1, 100 * CAPACITY, CAPACITY).await.0, 0);
    assert_eq!(load.run_ticks(300, step_rate, CAPACITY).await.0, 0);
    assert_eq!(load.run_ticks(200, step_rate, 0).await.0, 0);
    assert_eq!(load.run_ticks(300, step_rate, CAPACITY).await.0, 0);
    // A disk that other writes slow down for a second.
    assert_eq!(load.run_ticks(100, step_rate, CAPACITY / 4).await.0, 0);
    assert_eq!(load.run_ticks(300, step_rate, CAPACITY).await.0, 0);
    assert_eq!(load.server.store.count_delayed(), 0);
}

#[tokio::test(start_paused = true)]
async fn slow_sync_of_receipts_causes_no_refusal_and_hides_no_overload() {
    const SYNC_TICK_COUNT: usize = 40;
    for (step_rate, is_overloaded) in [(CAPACITY / 2, false), (2 * CAPACITY, true)] {
        let (mut load, mut refusal_count) = (Load::start().await, 0);
        for sync_index in 0..20 {
            // A sync releases what the shard had acknowledged at its start. Its duration varies.
            let tick_count = SYNC_TICK_COUNT + sync_index % 3;
            let synced_count = load.server.store.count_delayed().min(tick_count * CAPACITY);
            refusal_count += load.run_ticks(tick_count, step_rate, 0).await.0;
            *load.server.store.receipt_delay.lock() = 2 * tick_count as u32 * TICK;
            load.server.store.deliver_delayed(synced_count);
        }
        assert_eq!(refusal_count > 0, is_overloaded, "refusal_count {refusal_count} at step_rate {step_rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_session_that_saturates_the_shard_is_refused() {
    let mut load = Load::start().await;
    for tick in 0..600 {
        // The backlog that forms before congestion is detected delays every session.
        if tick == 400 {
            load.refusal_counts.fill(0);
        }
        load.offer_steps(2 * CAPACITY, 0..1).await;
        load.offer_steps(CAPACITY / 4, 1..SESSION_COUNT).await;
        load.finish_tick(CAPACITY).await;
    }
    assert!(load.refusal_counts[0] > 0);
    assert_eq!(load.refusal_counts[1..].iter().sum::<usize>(), 0);
}

#[tokio::test(start_paused = true)]
async fn slow_period_of_two_seconds_is_queued_without_a_refusal() {
    let (mut load, step_rate) = (Load::start().await, CAPACITY / 2);
    load.run_ticks(200, step_rate, CAPACITY).await;
    assert_eq!(load.run_ticks(200, step_rate, CAPACITY * 3 / 10).await.0, 0);
    assert!(!load.queued_steps.is_empty());
    assert_eq!(load.run_ticks(300, step_rate, CAPACITY).await.0, 0);
    assert_eq!((load.queued_steps.len(), load.server.store.count_delayed()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn stall_of_a_second_near_the_capacity_refuses_nothing() {
    for stall_tick_count in [5, 10, 30, 100] {
        let (mut load, step_rate) = (Load::start().await, CAPACITY * 9 / 10);
        load.run_ticks(200, step_rate, CAPACITY).await;
        assert_eq!(load.run_ticks(stall_tick_count, step_rate, 0).await.0, 0);
        assert_eq!(load.run_ticks(1_100, step_rate, CAPACITY).await.0, 0, "stall_tick_count {stall_tick_count}");
        assert_eq!((load.queued_steps.len(), load.server.store.count_delayed()), (0, 0));
    }
}

#[tokio::test(start_paused = true)]
async fn steps_stay_timely_from_the_start_of_a_moderate_or_heavy_overload() {
    for step_rate in [CAPACITY * 5 / 4, 2 * CAPACITY] {
        let mut load = Load::start().await;
        let (_, latencies) = load.run_ticks(1_000, step_rate, CAPACITY).await;
        let timely_count = latencies.iter().filter(|latency| **latency <= 50 * TICK).count();
        assert!(timely_count >= 900 * CAPACITY, "timely_count {timely_count} at step_rate {step_rate}");
    }
}

#[tokio::test(start_paused = true)]
async fn step_waits_for_late_credit_after_an_overload_has_ended() {
    let mut load = Load::start().await;
    assert!(load.run_ticks(700, 2 * CAPACITY, CAPACITY).await.0 > 0);
    load.queued_steps.clear();
    load.server.store.resume();
    // The credit expires.
    sleep(Duration::from_secs(20)).await;
    load.server.store.intercept(Delivery::DelayReply, |command| matches!(command, Command::RequestCredit { .. }));
    let resume_store = async {
        sleep(Duration::from_secs(3)).await;
        load.server.store.resume();
    };
    assert_eq!(tokio::join!(load.sessions[0].0.admit_step(), resume_store).0, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn commits_wait_for_late_credit_after_an_overload_has_ended() {
    let mut load = Load::start().await;
    assert!(load.run_ticks(700, 2 * CAPACITY, CAPACITY).await.0 > 0);
    load.queued_steps.clear();
    load.server.store.resume();
    // The credit expires between the steps' admission and their commits.
    sleep(Duration::from_secs(20)).await;
    load.server.store.intercept(Delivery::DelayReply, |command| matches!(command, Command::RequestCredit { .. }));
    let resume_store = async {
        sleep(Duration::from_secs(3)).await;
        load.server.store.resume();
    };
    let commits = (load.sessions[..2].iter_mut())
        .map(async |(session, model)| model.start_update(session, [1]).await.await.unwrap());
    tokio::join!(futures::future::join_all(commits), resume_store);
}
