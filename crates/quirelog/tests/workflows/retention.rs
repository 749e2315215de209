use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine};
use quirelog::workflow::Status;
use quirelog::{App, Context, Error};

use crate::fixtures::*;

#[tokio::test]
async fn finished_workflows_are_pruned_after_45_days_and_others_are_kept() -> Result<()> {
    async fn fail_after_many_steps(context: Context, (): ()) -> quirelog::Result<()> {
        context.wait_for_signal::<()>("go").await?;
        for _ in 0..1_000 {
            context.random_u64().await;
        }
        Err(Error::new("failed"))
    }
    let mut engine = TestEngine::start(App::new().workflow("main", fail_after_many_steps)).await?;
    start_main(&mut engine).await?;
    engine.start_workflow(SESSION, "waiting", "main", &()).await?;
    engine.send_signal(SESSION, ID, "never_consumed", &()).await?;
    engine.send_signal(SESSION, ID, "go", &()).await?;
    engine.advance_clock(45 * DAY - DAY / 24).await?;
    assert_eq!(get_status(&mut engine).await?, Status::Failed);
    assert_eq!(engine.get_journal(SESSION, ID).await?.len(), 1_001);
    assert_eq!(engine.list_summaries().await?[0].1.failed_count, 1);
    let first_lsn = call_route(&mut engine, "GET", &[], "").await?["lsn"].as_u64().unwrap();

    engine.advance_clock(2 * DAY).await?;
    assert_eq!(get_error_code(engine.get_workflow(SESSION, ID).await), ErrorCode::NotFound);
    assert_eq!(engine.get_workflow(SESSION, "waiting").await?.status, Status::Waiting);
    assert_eq!(engine.list_summaries().await?[0].1, Default::default());
    for (table, expected_count) in [("journal", 0), ("inbox", 0), ("inputs", 1)] {
        let sql = format!("SELECT count(*) FROM _quirelog_workflow_{table}");
        assert_eq!(engine.query::<(u32,)>(SESSION, &sql).await?, [(expected_count,)], "{table}");
    }
    let last_lsn = call_route(&mut engine, "GET", &[], "").await?["lsn"].as_u64().unwrap();
    assert!(last_lsn - first_lsn >= 4, "1,001 entries were pruned in {} transactions", last_lsn - first_lsn);
    Ok(())
}
