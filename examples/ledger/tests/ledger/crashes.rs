//! Code that ends its serving process, from `examples/faulty_code.rs`.

use anyhow::Result;
use quirelog_client::{Method, Request, Session, Statement};
use quirelog_testkit::{Role, TestCluster, wait_until};
use serde_json::{Value, json};

use crate::cluster::*;

const SERVER_COUNT: u16 = 5;

async fn start_faulty_cluster() -> Result<TestCluster> {
    let program = find_example("faulty_code")?;
    TestCluster::start(|options| {
        options.server_binary = Some(program);
        options.servers = SERVER_COUNT;
        options.wrapper.splice(0..0, ["prlimit", "--core=0"].map(String::from));
    })
    .await
}

fn count_stopped_servers(cluster: &mut TestCluster) -> usize {
    cluster.list_nodes(Role::Server).iter().filter(|node| !cluster.is_running(&node.name)).count()
}

/// Workflows in the faulty one's session are in external calls throughout. Returns the pause's reason and the crash count.
async fn run_until_paused(site: &str, fault: &str, bystander_count: usize) -> Result<(String, usize)> {
    let mut cluster = start_faulty_cluster().await?;
    let (session, path) = (cluster.client.session("acme"), cluster.directory().join("release"));
    let bystander_ids = Vec::from_iter((0..bystander_count).map(|index| format!("bystander-{index}")));
    for id in &bystander_ids {
        session.start_workflow(id, "wait_for_file", json!(path)).await?;
    }
    session.start_workflow("faulty", "run_faulty_workflow", json!([site, fault])).await?;
    session.signal_workflow("faulty", "proceed", Value::Null).await?;
    let reason = wait_for_status(&session, "faulty", "paused").await.error.to_string();

    std::fs::write(path, "")?;
    for id in &bystander_ids {
        assert_eq!(session.wait_for_workflow(id, TIMEOUT).await?.status, "completed");
    }
    let crash_count = count_stopped_servers(&mut cluster);

    for mut node in cluster.list_nodes(Role::Server) {
        cluster.kill_node(&node.name)?;
        node.command.splice(0..0, ["env", "IS_FIXED=1"].map(String::from));
        cluster.define_node(node);
    }
    cluster.start_stopped_nodes()?;
    cluster.wait_until_ready().await?;
    assert_eq!(session.get_workflow("faulty").await?.status, "paused");
    session.resume_workflow("faulty").await?;
    assert_eq!(session.wait_for_workflow("faulty", TIMEOUT).await?.status, "completed");
    Ok((reason, crash_count))
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_ends_its_process_with_notice_is_paused_after_one_crash() -> Result<()> {
    let cases = [
        ("start", "abort", "SIGABRT"),
        ("function", "stack_overflow", "SIGSEGV"),
        ("transact", "stack_overflow", "SIGSEGV"),
        ("attempt", "exit", "a call of exit"),
    ];
    for (site, fault, expected_cause) in cases {
        let (reason, crash_count) = run_until_paused(site, fault, 3).await?;
        assert!(reason.contains(expected_cause), "{site}: {reason}");
        assert_eq!(crash_count, 1, "{site}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_whose_spawned_thread_aborts_is_paused_after_two_crashes() -> Result<()> {
    let (reason, crash_count) = run_until_paused("thread", "abort", 0).await?;
    assert!(reason.contains("SIGABRT") && crash_count == 2, "{crash_count} crashes: {reason}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_uses_up_the_memory_is_paused_after_two_crashes() -> Result<()> {
    let (reason, crash_count) = run_until_paused("function", "kill_after_growth", 3).await?;
    assert!(reason.contains("lost repeatedly") && crash_count == 2, "{crash_count} crashes: {reason}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_kills_its_process_without_notice_is_paused_after_three_crashes() -> Result<()> {
    let (reason, crash_count) = run_until_paused("attempt", "kill", 0).await?;
    assert!(reason.contains("lost repeatedly") && crash_count == 3, "{crash_count} crashes: {reason}");
    Ok(())
}

async fn execute_without_migration(cluster: &TestCluster, session: &Session, sql: &str) -> Result<()> {
    let path = format!("/v1/sessions/{}/transactions?migrate=false", session.id());
    let request = Request::new(Method::POST, path).with_body(json!({ "statements": [{ "sql": sql }] }));
    cluster.client.call::<Value>(request).await?;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_that_ends_its_process_fails_in_its_session_and_after_a_second_one_everywhere() -> Result<()> {
    let mut cluster = start_faulty_cluster().await?;
    let [first, second, healthy, later] = ["first", "second", "healthy", "later"].map(|id| cluster.client.session(id));
    let migrate = async |session: &Session| session.transact(&[Statement::new("SELECT 1")]).await;
    for session in [&first, &second] {
        execute_without_migration(&cluster, session, "CREATE TABLE damaged (id)").await?;
    }

    let error = migrate(&first).await.unwrap_err().to_string();
    assert!(error.contains("migration 1 failed") && error.contains("SIGSEGV"), "{error}");
    migrate(&healthy).await?;
    migrate(&second).await.unwrap_err();
    let error = migrate(&later).await.unwrap_err().to_string();
    assert!(error.contains(r#"session "first""#) && error.contains(r#"session "second""#), "{error}");
    wait_until("both crashes are seen", async || (count_stopped_servers(&mut cluster) >= 2).then_some(())).await;

    execute_without_migration(&cluster, &first, "DROP TABLE damaged").await?;
    migrate(&first).await?;
    assert_eq!(count_stopped_servers(&mut cluster), 2);
    Ok(())
}
