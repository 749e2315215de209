//! What a workflow's status says that it waits for.

use anyhow::Result;
use quirelog::testing::TestEngine;
use quirelog::workflow::{Wait, WaitKind};
use quirelog::{App, Context, Error};

use crate::fixtures::*;

async fn wait_for_each_kind(context: Context, (): ()) -> quirelog::Result<()> {
    context.wait_for_signal_with_timeout::<()>("approval", DAY).await?;
    _ = context.run("charge", async |_| Err::<(), _>(Error::new("the bank is down"))).await;
    context.with_session_creation().send("other", "absent", &()).await?;
    context.with_session_creation().call("other", "report", &()).await
}

async fn list_waits(engine: &mut TestEngine, session: &str) -> Result<Vec<(WaitKind, String)>> {
    engine.run_until_idle().await?;
    let waits = engine.list_workflows(session, None).await?.into_iter().flat_map(|workflow| workflow.waiting_for);
    Ok(waits.map(|Wait { kind, name, .. }| (kind, name)).collect())
}

#[tokio::test]
async fn status_names_each_kind_of_wait() -> Result<()> {
    use WaitKind::*;
    let mut engine = TestEngine::start(App::new().workflow("main", wait_for_each_kind)).await?;
    start_main(&mut engine).await?;
    assert_eq!(list_waits(&mut engine, SESSION).await?, [(Signal, "approval".into()), (Timer, "approval".into())]);
    assert!(engine.get_workflow(SESSION, ID).await?.output.is_none());

    engine.send_signal(SESSION, ID, "approval", &()).await?;
    engine.crash();
    assert_eq!(list_waits(&mut engine, SESSION).await?, [(Retry, "charge".into())]);
    assert_eq!(get_error_message(&mut engine).await?, "the bank is down");

    while list_waits(&mut engine, SESSION).await?[0].0 == Retry {
        engine.simulate_outage(DAY);
    }
    assert_eq!(list_waits(&mut engine, SESSION).await?, [(Call, "report".into())]);
    assert_eq!(engine.get_workflow(SESSION, ID).await?.error, None);
    assert_eq!(list_waits(&mut engine, "other").await?, [(Code, "absent".into()), (Predecessor, "report".into())]);
    Ok(())
}
