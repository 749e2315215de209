//! A run that has succeeded can be replayed within the same memory, and gets the same activations.

use std::collections::HashMap;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

/// One run may hold a quarter of it.
const WORK_MEMORY_BYTES: usize = 16 << 20;

/// One step. Its number is the size of its result or its input.
#[derive(Clone, Copy, Debug)]
enum Step {
    Transact(usize),
    Send(usize),
    /// A reading of the clock, beside this many waits that it drops.
    Race(usize),
}

fn format_text(size_bytes: usize) -> String {
    format!("\"{}\"", "x".repeat(size_bytes))
}

/// Takes the steps of `program` in turn, and then waits for a signal.
struct Interpreter {
    program: Vec<Step>,
    /// By run, the number of its activations.
    activation_counts: HashMap<u64, usize>,
    /// The job and the time of each activation, as the first execution got them.
    observations: Vec<(Value, Value)>,
}

impl Interpreter {
    fn list_waits(&self, index: usize) -> impl Iterator<Item = Value> {
        let wait_count = if let Some(Step::Race(wait_count)) = self.program.get(index) { *wait_count } else { 0 };
        (0..wait_count)
            .map(move |occurrence| json!({"kind": "signal", "name": index.to_string(), "occurrence": occurrence}))
    }

    /// The answer to activation `index`.
    fn build_answer(&self, index: usize) -> Value {
        let build_id = |kind| build_step(kind, &index.to_string());
        let start = match self.program.get(index) {
            Some(Step::Transact(_)) => start_transact(&build_id("transact")),
            Some(Step::Send(size_bytes)) => {
                let message = json!({"session_id": "b", "input": format_text(*size_bytes), "create_session": true});
                build_start(&build_id("send"), json!({"type": "send", "message": message}))
            }
            Some(Step::Race(_)) => build_start(&build_id("time"), json!({"type": "read_clock"})),
            None if index == self.program.len() => start_signal_wait(&build_step("signal", "go")),
            None => return build_finish("null"),
        };
        let drops = self.list_waits(index.wrapping_sub(1)).map(|step| json!({"type": "drop", "step": step}));
        drops.chain([start]).chain(self.list_waits(index).map(|step| start_signal_wait(&step))).collect()
    }

    fn answer_activations(&mut self, worker: &ScriptedWorker, activate: &Value) {
        let run_id = &activate["run_id"];
        let mut index = self.activation_counts.get(&run_id.as_u64().unwrap()).copied().unwrap_or(0);
        let mut answers = Vec::new();
        for activation in activate["activations"].as_array().unwrap() {
            let observation = (activation["job"].clone(), activation["time_ms"].clone());
            match self.observations.get(index) {
                Some(first) => assert!(*first == observation, "activation {index}: {} and {}", first.1, observation.1),
                None => self.observations.push(observation),
            }
            answers.push(json!([self.build_answer(index)]));
            index += 1;
        }
        answers.extend(answers.is_empty().then(|| json!([])));
        for answers in answers {
            worker.send(json!({"type": "commands", "run_id": run_id, "answers": answers}));
        }
        self.activation_counts.insert(run_id.as_u64().unwrap(), index);
        if let Some(Step::Transact(size_bytes)) = self.program.get(index - 1).filter(|_| activate["is_live"] == true) {
            worker.commit_insert(run_id, &build_step("transact", &(index - 1).to_string()), &format_text(*size_bytes));
        }
    }

    /// Serves `worker` until the workflow has `status`.
    async fn serve_until(&mut self, worker: &mut ScriptedWorker, api: &Api, status: &str) {
        self.activation_counts.clear();
        let serve = async {
            loop {
                let message = worker.receive().await;
                if message["type"] == "activate" {
                    self.answer_activations(worker, &message);
                }
            }
        };
        let has_status = async || {
            let workflow = api.get(&format_path("x")).await.expect_ok();
            assert_ne!(workflow["status"], "paused", "{workflow}");
            workflow["status"] == status && (status != "waiting" || workflow["waiting_for"][0]["name"] == "go")
        };
        tokio::select! {
            () = serve => {}
            () = wait_until(has_status) => {}
        }
    }
}

async fn check_replay(program: Vec<Step>) {
    let cluster = Cluster::start_with(1, |config| config.limits.work_memory_bytes = WORK_MEMORY_BYTES).await;
    cluster.create_ledger(SESSION, 0).await;
    let (api, step_count) = (cluster.api(0), program.len());
    let mut interpreter = Interpreter { program, activation_counts: HashMap::new(), observations: Vec::new() };
    let mut first_worker = ScriptedWorker::connect(&api, "first", "1").await;
    start_workflow(&api, "x").await;
    interpreter.serve_until(&mut first_worker, &api, "waiting").await;
    let mut second_worker = ScriptedWorker::connect(&api, "second", "1").await;
    drop(first_worker);
    send_signal(&api, "x", "go", json!(null)).await;
    interpreter.serve_until(&mut second_worker, &api, "completed").await;
    assert_eq!(interpreter.activation_counts.values().max(), Some(&(step_count + 2)));
}

#[tokio::test(flavor = "multi_thread")]
async fn large_first_result_leaves_memory_for_the_answers_of_later_pages() {
    check_replay([vec![Step::Transact(1_200_000)], vec![Step::Race(0); 150], vec![Step::Send(20_000)]].concat()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn messages_that_were_sent_in_turn_need_not_fit_in_memory_together() {
    check_replay([vec![Step::Send(500_000); 10], vec![Step::Transact(1)]].concat()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn dropped_steps_need_not_fit_in_memory_together() {
    check_replay(vec![Step::Race(400); 12]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn random_programs_around_the_thresholds_are_replayed() {
    for seed in 0..8 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut program = Vec::new();
        for _ in 0..4 {
            // What a run holds without a permit, and the size of the buffer and of a page.
            let size_bytes =
                [8 << 10, 1 << 19, 1 << 20][random.random_range(0..3)] - 600 + random.random_range(0..1_200);
            let (step, count) = match random.random_range(0..4) {
                0 => (Step::Transact(size_bytes), random.random_range(1..5)),
                1 => (Step::Send(size_bytes.min((1 << 20) - 2)), random.random_range(1..10)),
                2 => (Step::Race(0), random.random_range(253..260)),
                _ => (Step::Race(300), random.random_range(1..16)),
            };
            eprintln!("seed {seed}: {count} times {step:?}");
            program.extend(std::iter::repeat_n(step, count));
        }
        check_replay(program).await;
    }
}
