use std::time::Duration;

use anyhow::Result;
use futures::FutureExt;
use quirelog::testing::TestEngine;
use quirelog::workflow::Status;
use quirelog::{App, Context};

use crate::fixtures::*;

async fn close_without_tax(context: Context, (): ()) -> quirelog::Result<()> {
    post_event(&context, "accruals").await?;
    finish_close(&context).await
}

async fn close_with_unmarked_tax(context: Context, (): ()) -> quirelog::Result<()> {
    post_event(&context, "tax").await?;
    close_without_tax(context, ()).await
}

async fn close_with_marked_tax(context: Context, (): ()) -> quirelog::Result<()> {
    if context.version("tax", 1).await >= 1 {
        post_event(&context, "tax").await?;
    }
    close_without_tax(context, ()).await
}

async fn finish_close(context: &Context) -> quirelog::Result<()> {
    context.sleep("period", 35 * DAY).await?;
    post_event(context, "close").await.map(drop)
}

fn create_original_app() -> App {
    App::new().workflow("main", close_without_tax)
}

/// Puts the original workflow to sleep, deploys `app`, and lets the sleep end.
async fn sleep_through_deployment(engine: &mut TestEngine, app: App) -> Result<()> {
    start_main(engine).await?;
    engine.advance_clock(DAY).await?;
    engine.deploy(app);
    engine.advance_clock(34 * DAY).await
}

async fn wait_for_status(engine: &mut TestEngine, status: Status) -> Result<()> {
    let wait = async {
        while get_status(engine).await? != status {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await?
}

#[tokio::test]
async fn version_marker_keeps_old_workflows_on_the_old_path() {
    check_with_crashes(create_original_app, async |engine| {
        sleep_through_deployment(engine, App::new().workflow("main", close_with_marked_tax)).await?;
        assert_eq!(get_status(engine).await?, Status::Completed);
        assert_eq!(read_events(engine, SESSION).await?, ["accruals", "close"]);

        engine.start_workflow("new", ID, "main", &()).await?;
        engine.advance_clock(35 * DAY).await?;
        assert_eq!(read_events(engine, "new").await?, ["tax", "accruals", "close"]);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn change_without_a_marker_pauses_until_a_fix_is_resumed() {
    check_with_crashes(create_original_app, async |engine| {
        sleep_through_deployment(engine, App::new().workflow("main", close_with_unmarked_tax)).await?;
        assert_eq!(get_status(engine).await?, Status::Paused);
        let expected_message = "replay mismatch at journal index 0: the journal has transact \"accruals\", \
            but the code expects transact \"tax\"";
        assert_eq!(get_error_message(engine).await?, expected_message);
        assert_eq!(read_events(engine, SESSION).await?, ["accruals"]);
        let summary = engine.list_summaries().await?[0].1;
        assert_eq!((summary.paused_count, summary.wake_at_ms), (1, None));

        engine.deploy(App::new().workflow("main", close_with_marked_tax));
        engine.resume_workflow(SESSION, ID).await?;
        assert_eq!(get_status(engine).await?, Status::Completed);
        assert_eq!(read_events(engine, SESSION).await?, ["accruals", "close"]);
        assert_eq!(engine.list_summaries().await?[0].1.paused_count, 0);
        Ok(())
    })
    .await;
}

#[tokio::test]
async fn only_a_mismatch_resumes_by_itself_once_the_code_matches_again() -> Result<()> {
    let panic = async |_: Context, (): ()| -> quirelog::Result<()> { panic!("in the first release") };
    let mut engine = TestEngine::start(create_original_app().workflow("panic", panic)).await?;
    engine.start_workflow(SESSION, "panicked", "panic", &()).await?;
    engine.run_until_idle().await?;
    sleep_through_deployment(&mut engine, App::new().workflow("main", close_with_unmarked_tax)).await?;
    assert_eq!(engine.list_workflows(SESSION, Some(Status::Paused)).await?.len(), 2);

    engine.deploy(create_original_app().workflow("panic", async |_: Context, (): ()| Ok(())));
    wait_for_status(&mut engine, Status::Completed).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["accruals", "close"]);
    assert_eq!(engine.get_workflow(SESSION, "panicked").await?.status, Status::Paused);
    Ok(())
}

#[tokio::test]
async fn panic_resumes_by_itself_under_another_release() -> Result<()> {
    let panic = async |context: Context, (): ()| context.transact::<()>("accruals", |_| panic!("in release 2")).await;
    let mut engine = TestEngine::start(App::new().version("2").workflow("main", panic)).await?;
    start_main(&mut engine).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Paused);
    engine.deploy(create_original_app().version("1"));
    wait_for_status(&mut engine, Status::Waiting).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["accruals"]);
    Ok(())
}

#[tokio::test]
async fn every_kind_of_difference_pauses_with_its_cause() -> Result<()> {
    let change_result_type = async |context: Context, (): ()| context.transact("accruals", |_| Ok(String::new())).await;
    let await_foreign_future = |_: Context, (): ()| tokio::time::sleep(DAY).map(Ok);
    let cases = [
        (App::new().workflow("main", async |_: Context, (): ()| Ok(())), "but the code returned"),
        (App::new().workflow("main", change_result_type), "recorded value is not a valid alloc::string::String"),
        (App::new().workflow("main", async |_: Context, _: u32| Ok(())), "invalid workflow input"),
        (App::new().workflow("main", await_foreign_future), "awaits a future that is not a step"),
    ];
    for (app, expected_cause) in cases {
        let mut engine = TestEngine::start(create_original_app()).await?;
        let is_violation = expected_cause.starts_with("awaits");
        assert_eq!(sleep_through_deployment(&mut engine, app).await.is_err(), is_violation, "{expected_cause}");
        assert_eq!(get_status(&mut engine).await?, Status::Paused);
        let message = get_error_message(&mut engine).await?;
        assert!(message.contains(expected_cause), "{message}");
    }
    Ok(())
}

#[tokio::test]
async fn rollback_to_an_older_version_pauses() -> Result<()> {
    let use_version_2 = async |context: Context, (): ()| {
        context.version("tax", 2).await;
        finish_close(&context).await
    };
    let mut engine = TestEngine::start(App::new().workflow("main", use_version_2)).await?;
    sleep_through_deployment(&mut engine, App::new().workflow("main", close_with_marked_tax)).await?;
    assert_eq!(get_error_message(&mut engine).await?, "marker \"tax\" recorded version 2, but the code has version 1");
    Ok(())
}

#[tokio::test]
async fn panic_pauses_only_its_own_workflow() -> Result<()> {
    async fn panic_in(context: Context, location: String) -> quirelog::Result<()> {
        match location.as_str() {
            "transact" => context.transact("step", |db| insert_event(db, "lost").map(|_| panic!("in transact"))).await,
            "run" => context.run("step", async |_| panic!("in run")).await,
            _ => panic!("in {location}"),
        }
    }
    let mut engine = TestEngine::start(create_original_app().workflow("panic_in", panic_in)).await?;
    for location in ["transact", "run", "function"] {
        engine.start_workflow(SESSION, location, "panic_in", &location).await?;
        let workflow = engine.get_workflow(SESSION, location).await?;
        assert_eq!(workflow.status, Status::Paused);
        assert!(workflow.error.unwrap().ends_with(&format!("panicked: in {location}")));
    }
    start_main(&mut engine).await?;
    assert_eq!(read_events(&mut engine, SESSION).await?, ["accruals"]);
    assert_eq!(engine.list_workflows(SESSION, Some(Status::Paused)).await?.len(), 3);
    Ok(())
}

#[tokio::test]
async fn process_without_the_code_leaves_the_workflow_pending_with_backoff() -> Result<()> {
    let mut engine = TestEngine::start(create_original_app()).await?;
    sleep_through_deployment(&mut engine, App::new()).await?;
    let mut delays_seconds = Vec::new();
    for _ in 0..9 {
        let workflow = engine.get_workflow(SESSION, ID).await?;
        assert_eq!(workflow.status, Status::Waiting);
        assert!(workflow.error.unwrap().starts_with("workflow \"main\" is not registered"));
        let delay = Duration::try_from(workflow.wake_at.unwrap().duration_since(engine.now()))?;
        delays_seconds.push(delay.as_secs());
        engine.advance_clock(delay).await?;
    }
    assert_eq!(delays_seconds, [1, 1, 2, 4, 8, 16, 32, 60, 60]);

    engine.deploy(create_original_app());
    engine.advance_clock(Duration::from_secs(60)).await?;
    let workflow = engine.get_workflow(SESSION, ID).await?;
    assert_eq!((workflow.status, workflow.error), (Status::Completed, None));
    Ok(())
}

#[tokio::test]
async fn continue_as_new_empties_the_journal_and_keeps_buffered_signals() {
    async fn add_signals(context: Context, sum: u32) -> quirelog::Result<u32> {
        let number: u32 = context.wait_for_signal("number").await?;
        post_event(&context, &number.to_string()).await?;
        if number == 0 { Ok(sum) } else { context.continue_as_new(&(sum + number)).await }
    }
    check_with_crashes(
        || App::new().workflow("main", add_signals),
        async |engine| {
            engine.start_workflow(SESSION, ID, "main", &0).await?;
            for number in [4, 5, 0] {
                engine.send_signal(SESSION, ID, "number", &number).await?;
            }
            assert_eq!(engine.get_output::<u32>(SESSION, ID).await?, 9);
            assert_eq!(read_events(engine, SESSION).await?, ["4", "5", "0"]);
            assert_eq!(
                engine.query::<(u32,)>(SESSION, "SELECT count(*) FROM _quirelog_workflow_journal").await?,
                [(2,)]
            );
            assert_eq!(engine.start_workflow(SESSION, ID, "main", &0).await?.status, Status::Completed);
            Ok(())
        },
    )
    .await;
}
