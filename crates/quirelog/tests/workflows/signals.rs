use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine, TestRequest};
use quirelog::workflow::WorkflowInfo;
use quirelog::{App, Context};

use crate::fixtures::*;

async fn collect_numbers(context: Context, (): ()) -> quirelog::Result<Vec<Option<u32>>> {
    context.sleep("start", DAY).await?;
    let mut numbers = Vec::new();
    for _ in 0..3 {
        numbers.push(context.wait_for_signal_with_timeout("number", DAY).await?);
    }
    Ok(numbers)
}

fn create_app() -> App {
    App::new().workflow("main", collect_numbers)
}

#[tokio::test]
async fn signals_sent_before_the_wait_are_buffered_in_order() {
    check_with_crashes(create_app, async |engine| {
        start_main(engine).await?;
        for (name, number) in [("number", 1), ("other", 9), ("number", 2)] {
            engine.send_signal(SESSION, ID, name, &number).await?;
        }
        engine.advance_clock(DAY).await?;
        engine.send_signal(SESSION, ID, "number", &3).await?;
        assert_eq!(engine.get_output::<Vec<u32>>(SESSION, ID).await?, [1, 2, 3]);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn wait_times_out_and_the_late_signal_reaches_the_next_wait() {
    check_with_crashes(create_app, async |engine| {
        start_main(engine).await?;
        engine.advance_clock(2 * DAY).await?;
        engine.send_signal(SESSION, ID, "number", &7).await?;
        engine.advance_clock(DAY).await?;
        assert_eq!(engine.get_output::<Vec<Option<u32>>>(SESSION, ID).await?, [None, Some(7), None]);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn signal_that_arrived_in_time_wins_although_the_workflow_wakes_after_the_timeout() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    start_main(&mut engine).await?;
    engine.advance_clock(DAY).await?;
    // Without the code, the process stores the signal but cannot deliver it.
    engine.deploy(App::new());
    engine.send_signal(SESSION, ID, "number", &7).await?;
    engine.simulate_outage(2 * DAY);
    engine.deploy(create_app());
    engine.advance_clock(2 * DAY).await?;
    assert_eq!(engine.get_output::<Vec<Option<u32>>>(SESSION, ID).await?, [Some(7), None, None]);
    Ok(())
}

#[tokio::test]
async fn idempotency_key_delivers_a_signal_once() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    start_main(&mut engine).await?;
    let mut send_number = async |body: &str| {
        let segments = &["workflows", ID, "signals", "number"];
        let request =
            TestRequest { method: "POST", segments, query: "", idempotency_key: Some("key"), body: body.into() };
        engine.send_request::<WorkflowInfo>(SESSION, request).await
    };
    send_number("1").await?;
    send_number(" 1\n").await?;
    assert_eq!(get_error_code(send_number("2").await), ErrorCode::IdempotencyConflict);
    engine.advance_clock(3 * DAY).await?;
    assert_eq!(engine.get_output::<Vec<Option<u32>>>(SESSION, ID).await?, [Some(1), None, None]);
    Ok(())
}

#[tokio::test]
async fn payload_of_the_wrong_type_is_an_error_of_the_wait() -> Result<()> {
    let mut engine = TestEngine::start(create_app()).await?;
    start_main(&mut engine).await?;
    engine.send_signal(SESSION, ID, "number", &"seven").await?;
    engine.advance_clock(DAY).await?;
    assert!(get_error_message(&mut engine).await?.starts_with("signal \"number\" has an invalid payload"));
    Ok(())
}

#[tokio::test]
async fn arrival_time_decides_between_a_signal_and_its_timeout_if_the_workflow_wakes_late() -> Result<()> {
    async fn wait_twice(context: Context, (): ()) -> quirelog::Result<(Option<u32>, Option<u32>)> {
        let waits = [DAY, 3 * DAY].map(|timeout| context.wait_for_signal_with_timeout("number", timeout));
        let [short_wait, long_wait] = waits;
        let (first, second) = quirelog::workflow::join(short_wait, long_wait).await;
        Ok((first?, second?))
    }
    let create_app = || App::new().workflow("main", wait_twice);
    for (signal_delay, expected_output) in [(DAY / 2, (Some(7), None)), (2 * DAY, (None, Some(7)))] {
        let mut engine = TestEngine::start(create_app()).await?;
        start_main(&mut engine).await?;
        engine.run_until_idle().await?;
        // This process lacks the workflow's code.
        engine.deploy(App::new());
        engine.simulate_outage(signal_delay);
        engine.send_signal(SESSION, ID, "number", &7).await?;
        engine.simulate_outage(4 * DAY);
        engine.deploy(create_app());
        assert_eq!(engine.get_output::<(Option<u32>, Option<u32>)>(SESSION, ID).await?, expected_output);
    }
    Ok(())
}
