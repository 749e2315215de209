use anyhow::Result;
use quirelog::testing::{ErrorCode, TestEngine};
use quirelog::workflow::{Status, join_all};
use quirelog::{App, Context, Error};

use crate::fixtures::*;

#[tokio::test]
async fn finished_workflows_are_pruned_after_45_days_and_others_are_kept() -> Result<()> {
    start_version_1_runs();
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
    // The input with key 0 is the id of the session. The waiting workflow keeps its input, and its journal's mode.
    for (table, expected_count) in
        [("journal", 0), ("inbox", 0), ("inputs WHERE key > 0", 1), ("inputs WHERE key < 0", 1)]
    {
        let sql = format!("SELECT count(*) FROM _quirelog_workflow_{table}");
        assert_eq!(engine.query::<(u32,)>(SESSION, &sql).await?, [(expected_count,)], "{table}");
    }
    let sql = "SELECT id FROM _quirelog_workflows, _quirelog_workflow_inputs AS mode \
        WHERE mode.key < 0 AND (-mode.key - (1 << 48)) >> 24 = journal_key";
    assert_eq!(engine.query::<(String,)>(SESSION, sql).await?, [("waiting".into(),)]);
    let last_lsn = call_route(&mut engine, "GET", &[], "").await?["lsn"].as_u64().unwrap();
    assert!(last_lsn - first_lsn >= 4, "1,001 entries were pruned in {} transactions", last_lsn - first_lsn);
    Ok(())
}

#[tokio::test]
async fn journal_is_pruned_when_only_odd_lsns_have_a_row() -> Result<()> {
    let wait_for_signal = async |context: Context, (): ()| context.wait_for_signal::<()>("go").await;
    let mut engine = TestEngine::start(App::new().workflow("main", wait_for_signal)).await?;
    // A start is journaled, and the workflow's change to `waiting`, which takes the next LSN, is not.
    for index in 0..200 {
        if index == 100 {
            engine.simulate_outage(46 * DAY);
        }
        engine.start_workflow(SESSION, &index.to_string(), "main", &()).await?;
        engine.run_until_idle().await?;
        if index > 100 {
            engine.crash();
        }
    }
    let sql = "SELECT count(*), min(CAST(name AS INTEGER)), sum(lsn % 2 = 0) FROM _quirelog_journal";
    assert_eq!(engine.query::<(u32, u32, u32)>(SESSION, sql).await?, [(100, 100, 0)]);
    Ok(())
}

#[tokio::test]
async fn due_timer_does_not_wait_for_the_pruning_of_expired_workflows() -> Result<()> {
    const FINISHED_COUNT: u32 = 4_000;
    async fn count_workflows_later(context: Context, (): ()) -> quirelog::Result<u32> {
        context.sleep("wait", 47 * DAY).await?;
        let sql = "SELECT count(*) FROM _quirelog_workflows";
        context.transact("count", |db| Ok(db.query_row(sql, [], |row| row.get(0))?)).await
    }
    let record_values = async |context: Context, (): ()| Ok(join_all((0..30).map(|_| context.random_u64())).await);
    let app = App::new().workflow("main", count_workflows_later).workflow("record", record_values);
    let mut engine = TestEngine::start(app).await?;
    start_main(&mut engine).await?;
    for index in 0..FINISHED_COUNT {
        engine.start_workflow(SESSION, &index.to_string(), "record", &()).await?;
    }
    engine.run_until_idle().await?;
    engine.simulate_outage(48 * DAY);
    let unpruned_count: u32 = engine.get_output(SESSION, ID).await?;
    assert!(unpruned_count > FINISHED_COUNT * 3 / 4, "the timer fired when {unpruned_count} workflows were left");
    assert_eq!(engine.list_workflows(SESSION, None).await?.len(), 1);
    Ok(())
}
