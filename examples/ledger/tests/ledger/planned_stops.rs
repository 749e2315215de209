//! SIGTERM while external calls of `examples/faulty_code.rs` are in progress.

use std::collections::BTreeSet;

use anyhow::Result;
use quirelog_client::{Session, Statement};
use quirelog_testkit::{Signal, TestCluster, wait_until};
use serde_json::json;

use crate::cluster::*;

async fn start_two_servers(drain_timeout: &str) -> Result<TestCluster> {
    let program = find_example("faulty_code")?;
    TestCluster::start(|options| {
        (options.server_binary, options.servers) = (Some(program), 2);
        options.server_arguments.push(format!("--drain-timeout={drain_timeout}"));
    })
    .await
}

async fn create_on_first_server(session: &Session) -> Result<()> {
    session.transact(&[Statement::new("SELECT 1")]).await?;
    Ok(session.move_to("server-0").await.map(drop)?)
}

async fn stop_server(cluster: &mut TestCluster, name: &str) -> Result<()> {
    cluster.signal_node(name, Signal::TERM)?;
    wait_until("the process has exited", async || (!cluster.is_running(name)).then_some(())).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn planned_stop_repeats_no_external_call_and_starts_no_further_one() -> Result<()> {
    const CALL_COUNT: usize = 12;
    let mut cluster = start_two_servers("1h").await?;
    let (sessions, path) = (list_ledgers(&cluster), cluster.directory().join("calls"));
    let read_keys = || Vec::from_iter(std::fs::read_to_string(&path).unwrap_or_default().lines().map(String::from));
    for session in &sessions {
        create_on_first_server(session).await?;
    }
    for session in &sessions {
        session.start_workflow("calls", "log_calls", json!([path, CALL_COUNT])).await?;
    }
    wait_until("calls overlap", async || (read_keys().len() >= 2 * LEDGER_COUNT).then_some(())).await;
    stop_server(&mut cluster, "server-0").await?;

    let expected_count = 2 * CALL_COUNT * LEDGER_COUNT;
    assert!(read_keys().len() < expected_count, "the stop waited for whole workflows");
    for session in &sessions {
        assert_eq!(session.wait_for_workflow("calls", TIMEOUT).await?.status, "completed");
    }
    let keys = read_keys();
    assert_eq!((keys.len(), BTreeSet::from_iter(&keys).len()), (expected_count, expected_count));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn call_that_outlasts_the_drain_timeout_continues_on_the_next_owner() -> Result<()> {
    let mut cluster = start_two_servers("100ms").await?;
    let (session, path) = (cluster.client.session("acme"), cluster.directory().join("release"));
    create_on_first_server(&session).await?;
    session.start_workflow("wait", "wait_for_file", json!(path)).await?;
    wait_until("the call has begun", async || path.with_extension("started").exists().then_some(())).await;
    stop_server(&mut cluster, "server-0").await?;
    std::fs::write(path, "")?;
    assert_eq!(session.wait_for_workflow("wait", TIMEOUT).await?.status, "completed");
    Ok(())
}
