//! Random programs whose values and entry counts lie around the sizes of the journal's buffer and of its pages. Their code must
//! see the same results and the same clock in every execution.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::SystemTime;

use anyhow::Result;
use quirelog::testing::TestEngine;
use quirelog::workflow::Status;
use quirelog::{App, Context};
use quirelog_faults::{Switch, set_thread_switch};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::fixtures::*;

/// Its number is the size of its result or its input.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Step {
    Run(usize),
    Transact(usize),
    Send(usize),
    Draw,
}

/// By step, each result and time that the code has seen after it.
type Observations = Arc<Mutex<BTreeMap<usize, Vec<(u64, SystemTime)>>>>;

async fn run_program(context: Context, program: Vec<Step>, observations: Observations) -> quirelog::Result<()> {
    for (index, step) in program.into_iter().enumerate() {
        let result = match step {
            Step::Run(size) => context.run("run", |_| async move { Ok("x".repeat(size)) }).await?.len() as u64,
            Step::Transact(size) => context.transact("transact", |_| Ok("x".repeat(size))).await?.len() as u64,
            Step::Send(size) => context.send(SESSION, "ignore", &"x".repeat(size)).await?.len() as u64,
            Step::Draw => context.random_u64().await,
        };
        observations.lock().unwrap().entry(index).or_default().push((result, SystemTime::now()));
    }
    context.wait_for_signal("go").await
}

async fn check_program(program: Vec<Step>, is_evicted: bool) -> Result<()> {
    set_thread_switch(Switch::TickingTestClock, true);
    let observations = Observations::default();
    let shared = observations.clone();
    let app = App::new()
        .workflow("main", move |context, program| run_program(context, program, shared.clone()))
        .workflow("ignore", async |_: Context, _: String| Ok(()));
    let mut engine = TestEngine::start(app).await?;
    engine.set_replay_checks(false);
    engine.set_eviction(is_evicted);
    engine.start_workflow(SESSION, ID, "main", &program).await?;
    engine.run_until_idle().await?;
    engine.crash();
    engine.send_signal(SESSION, ID, "go", &()).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Completed);
    let observations = observations.lock().unwrap();
    assert_eq!(observations.len(), program.len());
    for (index, seen) in observations.iter() {
        let distinct = BTreeSet::from_iter(seen);
        assert!(seen.len() > 1 && distinct.len() == 1, "step {index}, {:?}: {distinct:?}", program[*index]);
    }
    Ok(())
}

#[tokio::test]
async fn entry_that_fills_the_buffer_has_the_same_time_in_a_replay() -> Result<()> {
    check_program(vec![Step::Run(1 << 20)], false).await?;
    check_program(vec![Step::Draw; 256], false).await
}

#[tokio::test]
async fn random_programs_see_the_same_values_in_every_execution() -> Result<()> {
    for seed in 0..10 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut program = Vec::new();
        for _ in 0..3 {
            let size = [1 << 19, 1 << 20][random.random_range(0..2)] - 100 + random.random_range(0..200);
            let (step, count) = match random.random_range(0..4) {
                0 => (Step::Run(size), random.random_range(1..3)),
                1 => (Step::Transact(size), random.random_range(1..3)),
                2 => (Step::Send(size.min((1 << 20) - 2)), random.random_range(1..3)),
                _ => (Step::Draw, random.random_range(253..260)),
            };
            eprintln!("seed {seed}: {count} times {step:?}");
            program.extend(std::iter::repeat_n(step, count));
        }
        check_program(program.clone(), false).await?;
        check_program(program, true).await?;
    }
    Ok(())
}
