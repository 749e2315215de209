//! An operator's commands on a cluster of `examples/embedded.rs`, while its processes are killed and replaced.

use std::path::Path;
use std::process::Output;

use anyhow::Result;
use futures::future::try_join_all;
use quirelog::{App, ServeOptions};
use quirelog_client::{Client, Session, Statement};
use quirelog_testkit::{Role, TestCluster, wait_until};
use serde_json::{Value, json};

use crate::cluster::{LEDGER_BINARY, wait_for_status};

const SESSION_COUNT: usize = 24;

async fn start_cluster(release: u32) -> Result<(TestCluster, Vec<Session>)> {
    let cluster = TestCluster::start(|options| {
        options.server_binary = Some(Path::new(LEDGER_BINARY).with_file_name("examples").join("embedded"));
        options.wrapper.insert(1, format!("BILLING_RELEASE={release}"));
    })
    .await?;
    let sessions = (0..SESSION_COUNT).map(|index| cluster.client.session(format!("ledger-{index:02}"))).collect();
    Ok((cluster, sessions))
}

async fn replace_server(cluster: &mut TestCluster, name: &str, release: u32) -> Result<()> {
    cluster.kill_node(name)?;
    let mut node = cluster.find_node(name)?.clone();
    node.command[1] = format!("BILLING_RELEASE={release}");
    cluster.define_node(node);
    cluster.start_node(name)?;
    cluster.wait_until_ready().await
}

async fn deploy_release(cluster: &mut TestCluster, release: u32) -> Result<()> {
    for server in cluster.list_nodes(Role::Server) {
        replace_server(cluster, &server.name, release).await?;
    }
    Ok(())
}

fn start_command(cluster: &TestCluster, arguments: &[&str]) -> Result<std::process::Child> {
    let urls: Vec<_> = cluster.list_nodes(Role::Server).into_iter().map(|node| node.url).collect();
    let mut command = std::process::Command::new(quirelog_dev::find_quirelog_binary()?);
    command.args(arguments).args(["--url", &urls.join(","), "--retry-timeout", "60s"]).current_dir(cluster.directory());
    Ok(command.stdout(std::process::Stdio::piped()).stderr(std::process::Stdio::piped()).spawn()?)
}

fn run_command(cluster: &TestCluster, arguments: &[&str]) -> Result<Output> {
    Ok(start_command(cluster, arguments)?.wait_with_output()?)
}

#[track_caller]
fn parse_output(output: Output, is_success: bool) -> Value {
    assert_eq!(output.status.success(), is_success, "{output:?}");
    serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"))
}

/// The events of each session, in the order of the sessions' ids.
fn query_events(cluster: &TestCluster) -> Result<Vec<String>> {
    let output = run_command(
        cluster,
        &["session", "query-all", "SELECT group_concat(name, ' ' ORDER BY rowid) AS events FROM events"],
    )?;
    assert!(output.status.success(), "{output:?}");
    let text = String::from_utf8(output.stdout)?;
    let mut lines: Vec<_> = text.strip_prefix("session\tevents\n").expect("a header").lines().collect();
    lines.sort_unstable();
    Ok(lines.iter().filter_map(|line| Some(line.split_once('\t')?.1.to_owned())).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn fleet_migration_resumes_after_kills_and_lists_its_failures() -> Result<()> {
    let (mut cluster, sessions) = start_cluster(1).await?;
    let insert = [Statement::new("INSERT INTO events VALUES ('open')")];
    try_join_all(sessions.iter().chain(&sessions[..1]).map(|session| session.transact(&insert))).await?;
    let arguments = ["session", "migrate-all", "--progress-file", "progress", "--json"];
    replace_server(&mut cluster, "server-0", 2).await?;
    let is_refused = async || {
        let output = run_command(&cluster, &["session", "migrate-all", "--prefix", "none"]).ok()?;
        String::from_utf8_lossy(&output.stderr).contains("finish the rollout").then_some(())
    };
    wait_until("a migration is refused during the rollout", is_refused).await;
    deploy_release(&mut cluster, 2).await?;

    let mut command = start_command(&cluster, &[&arguments[..], &["--rate", "2"]].concat())?;
    let progress_path = cluster.directory().join("progress");
    let has_progress = async || std::fs::read(&progress_path).ok().filter(|bytes| !bytes.is_empty());
    wait_until("a session is migrated", has_progress).await;
    command.kill().and_then(|()| command.wait())?;
    cluster.kill_node("server-1")?;
    let report = parse_output(run_command(&cluster, &arguments)?, false);
    let [migrated_count, skipped_count] =
        ["migrated_count", "skipped_count"].map(|name| report[name].as_u64().unwrap());
    assert!(skipped_count > 0 && migrated_count + skipped_count == SESSION_COUNT as u64 - 1, "{report}");
    assert_eq!(report["errors"].as_array().map(Vec::len), Some(1), "{report}");
    assert!(report["errors"][0]["session"] == "ledger-00" && report.to_string().contains("UNIQUE"), "{report}");

    let sql = "SELECT version FROM quirelog_schema WHERE version < 2";
    let row = parse_output(run_command(&cluster, &["session", "query-all", "--no-migrate", "--json", sql])?, true);
    assert_eq!(row, json!({"session": "ledger-00", "row": [1]}));
    let write = run_command(&cluster, &["session", "query-all", "DELETE FROM events"])?;
    assert!(String::from_utf8(write.stderr)?.contains("the query failed on 24 sessions"));
    let repair = ["sql", "ledger-00", "--no-migrate", "--json", "DELETE FROM events WHERE rowid = 2"];
    parse_output(run_command(&cluster, &repair)?, true);
    assert_eq!(parse_output(run_command(&cluster, &arguments)?, true)["migrated_count"], 1);
    assert_eq!(query_events(&cluster)?, ["open"; SESSION_COUNT]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn failed_workflows_are_found_and_retried_after_kills_that_the_status_shows() -> Result<()> {
    let (mut cluster, sessions) = start_cluster(1).await?;
    for session in &sessions {
        session.start_workflow("close", "close_month", Value::Null).await?;
        session.signal_workflow("close", "approval", json!("not a boolean")).await?;
        wait_for_status(session, "close", "failed").await;
    }
    ["server-1", "store-2"].into_iter().try_for_each(|name| cluster.kill_node(name))?;
    let search = ["workflow", "search", "--status", "failed", "--name", "close_month", "--json"];
    assert_eq!(parse_output(run_command(&cluster, &search)?, true).as_array().map(Vec::len), Some(SESSION_COUNT));
    let has_expected_stores = async || {
        let nodes = cluster.client.get_cluster().await.ok()?["nodes"].take();
        let stores = nodes.as_array()?.iter().filter(|node| node["role"] == "store");
        let (states, version): (Value, _) =
            (stores.map(|node| json!([node["is_alive"], node["version"]])).collect(), env!("CARGO_PKG_VERSION"));
        (states == json!([[true, version], [true, version], [false, null]])).then_some(())
    };
    wait_until("the status shows which store is dead", has_expected_stores).await;

    let report = parse_output(run_command(&cluster, &["workflow", "retry-all", "--json"])?, true);
    assert_eq!(report["accepted_count"], SESSION_COUNT);
    cluster.kill_node("server-2")?;
    for session in &sessions {
        session.signal_workflow("close", "approval", json!(true)).await?;
        wait_for_status(session, "close", "completed").await;
    }
    assert_eq!(query_events(&cluster)?, ["lock close"; SESSION_COUNT]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn rollback_refuses_no_start_and_leaves_nothing_paused_after_the_roll_forward() -> Result<()> {
    let (mut cluster, sessions) = start_cluster(2).await?;
    for session in &sessions {
        session.start_workflow("close", "close_month", Value::Null).await?;
        wait_for_status(session, "close", "waiting").await;
    }
    for (server, sessions) in cluster.list_nodes(Role::Server).iter().zip(sessions.chunks(SESSION_COUNT / 3)) {
        replace_server(&mut cluster, &server.name, 1).await?;
        try_join_all(sessions.iter().map(|session| session.start_workflow("audit", "audit", Value::Null))).await?;
    }
    for session in &sessions {
        session.signal_workflow("close", "approval", json!(true)).await?;
        wait_for_status(session, "close", "paused").await;
    }
    deploy_release(&mut cluster, 2).await?;
    for session in &sessions {
        wait_for_status(session, "audit", "completed").await;
        wait_for_status(session, "close", "completed").await;
    }
    let is_expected = |events: &String| ["tax lock audit close", "tax lock close audit"].contains(&events.as_str());
    assert_eq!(query_events(&cluster)?.iter().filter(|events| is_expected(events)).count(), SESSION_COUNT);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn run_serves_inside_the_callers_runtime_and_hands_over_on_its_signal() -> Result<()> {
    let (cluster, sessions) = start_cluster(1).await?;
    sessions[0].transact(&[Statement::new("INSERT INTO events VALUES ('open')")]).await?;
    let find_node = async |field: &str, value: &str| {
        let status = cluster.client.get_cluster().await.ok()?;
        status["nodes"].as_array()?.iter().find(|node| node[field] == value).cloned()
    };
    let store = wait_until("a store is listed", async || find_node("role", "store").await).await;
    let mut options = ServeOptions::new(store["address"].as_str());
    (options.name, options.listen) = (Some("embedded".into()), "127.0.0.1:0".parse()?);
    (options.bulk.bulk_endpoint, options.bulk.bulk_anonymous) = (Some(cluster.find_node("s3")?.url.clone()), true);
    let (stop, shutdown_signal) = tokio::sync::oneshot::channel();
    let server = tokio::spawn(App::new().run(options, async { _ = shutdown_signal.await }));

    let node = wait_until("it has joined", async || find_node("name", "embedded").await).await;
    let session = Client::new(node["url"].as_str())?.session(sessions[0].id());
    session.move_to("embedded").await?;
    session.transact(&[Statement::new("INSERT INTO events VALUES ('moved')")]).await?;
    assert!(!tracing::dispatcher::has_been_set());
    _ = stop.send(());
    server.await??;
    wait_until("it has left", async || find_node("name", "embedded").await.is_none().then_some(())).await;
    assert_eq!(query_events(&cluster)?, ["open moved"]);
    Ok(())
}
