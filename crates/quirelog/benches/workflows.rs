//! The cost of a step over one 100,000-step workflow, and of replaying its journal. The store is in memory and
//! everything runs on one thread, so the times are CPU times. Run with `cargo bench -p quirelog --bench workflows`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use quirelog::testing::{TestEngine, TestRequest};
use quirelog::{App, Context};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

const STEP_COUNT: u32 = 100_000;
const SEGMENT_STEP_COUNT: u32 = 10_000;
const GAP: Duration = Duration::from_millis(50);

/// When each segment's last step first ran. Replays do not run closures, so they add nothing.
static SEGMENT_ENDS: Mutex<Vec<(u32, Instant)>> = Mutex::new(Vec::new());

/// What the workflow waits for after each step.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Wait {
    Nothing,
    Timer,
    Signal,
    /// A random idempotency key goes to a random page of the session's index of keys.
    SignalWithRandomKey,
}

async fn count_steps(context: Context, wait: Wait) -> quirelog::Result<()> {
    for step_number in 1..=STEP_COUNT {
        let increment = context.transact("increment", |db| {
            if step_number.is_multiple_of(SEGMENT_STEP_COUNT) {
                SEGMENT_ENDS.lock().push((step_number, Instant::now()));
            }
            Ok(db.prepare_cached("UPDATE counter SET value = value + 1")?.execute([])?)
        });
        increment.await?;
        match wait {
            Wait::Nothing => {}
            Wait::Timer => context.sleep("gap", GAP).await?,
            Wait::Signal | Wait::SignalWithRandomKey => context.wait_for_signal("next").await?,
        }
    }
    context.wait_for_signal("finish").await
}

async fn measure_workflow(wait: Wait) -> Result<()> {
    let mut engine = TestEngine::start(App::new().workflow("count_steps", count_steps)).await?;
    engine.set_replay_checks(false);
    engine.execute("ledger", &["CREATE TABLE counter AS SELECT 0 AS value"]).await?;
    *SEGMENT_ENDS.lock() = vec![(0, Instant::now())];
    engine.start_workflow("ledger", "long", "count_steps", &wait).await?;
    for _ in 0..STEP_COUNT {
        engine.advance_clock(GAP).await?;
        if matches!(wait, Wait::Signal | Wait::SignalWithRandomKey) {
            let key = (wait == Wait::SignalWithRandomKey).then(|| Uuid::new_v4().to_string());
            let (segments, idempotency_key) = (&["workflows", "long", "signals", "next"], key.as_deref());
            let signal = TestRequest { method: "POST", segments, idempotency_key, ..TestRequest::default() };
            engine.send_request::<IgnoredAny>("ledger", signal).await?;
        }
    }
    let mut segment_ends = std::mem::take(&mut *SEGMENT_ENDS.lock());
    segment_ends.dedup_by_key(|(step_number, _)| *step_number);
    let step_costs_us: Vec<_> =
        segment_ends.windows(2).map(|pair| ((pair[1].1 - pair[0].1) / SEGMENT_STEP_COUNT).as_micros()).collect();
    println!("waiting for {wait:?}: us per step in each {SEGMENT_STEP_COUNT} steps: {step_costs_us:?}");

    engine.run_until_idle().await?;
    engine.crash();
    ensure!(engine.query::<(u32,)>("ledger", "SELECT value FROM counter").await? == [(STEP_COUNT,)]);
    let replay_start = Instant::now();
    engine.send_signal("ledger", "long", "finish", &()).await?;
    engine.get_output::<()>("ledger", "long").await?;
    let replay_time = replay_start.elapsed();
    println!(
        "  replay of {} entries after a crash: {replay_time:.0?}",
        engine.get_journal("ledger", "long").await?.len()
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    for wait in [Wait::Nothing, Wait::Timer, Wait::Signal, Wait::SignalWithRandomKey] {
        measure_workflow(wait).await?;
    }
    Ok(())
}
