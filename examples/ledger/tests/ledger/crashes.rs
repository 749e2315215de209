//! Code that ends its serving process, from `examples/faulty_code.rs`.

use std::fmt::Debug;
use std::time::Duration;

use anyhow::{Result, bail};
use quirelog_client::{Client, ClientOptions, Method, Request, Session, Statement, Workflow};
use quirelog_testkit::{Role, TestCluster, wait_until};
use serde_json::{Value, json};

use crate::cluster::*;

const SERVER_COUNT: u16 = 5;
/// Code that becomes due just after a process has started is tracked, as after a crash, which would save one crash here.
const STARTUP_TRACKING_PERIOD: Duration = Duration::from_secs(2);

async fn start_faulty_cluster() -> Result<TestCluster> {
    start_faulty_servers(SERVER_COUNT).await
}

async fn start_faulty_servers(server_count: u16) -> Result<TestCluster> {
    let program = find_example("faulty_code")?;
    let cluster = TestCluster::start(|options| {
        options.server_binary = Some(program);
        options.servers = server_count;
        options.wrapper.splice(0..0, ["prlimit", "--core=0"].map(String::from));
    })
    .await?;
    tokio::time::sleep(STARTUP_TRACKING_PERIOD).await;
    Ok(cluster)
}

fn count_stopped_servers(cluster: &mut TestCluster) -> usize {
    cluster.list_nodes(Role::Server).iter().filter(|node| !cluster.is_running(&node.name)).count()
}

/// A process's sockets close, and its sessions fail over, before its exit can be seen.
async fn count_crashes(cluster: &mut TestCluster) -> usize {
    for node in cluster.list_nodes(Role::Server) {
        let mut is_settled =
            async || !cluster.is_running(&node.name) || reqwest::get(format!("{}/healthz", node.url)).await.is_ok();
        wait_until("the process has exited or answers", async || is_settled().await.then_some(())).await;
    }
    count_stopped_servers(cluster)
}

/// `assignment` sets an environment variable.
fn restart_servers(cluster: &mut TestCluster, assignment: &str) -> Result<()> {
    for mut node in cluster.list_nodes(Role::Server) {
        cluster.kill_node(&node.name)?;
        node.command.splice(0..0, ["env", assignment].map(String::from));
        cluster.define_node(node);
    }
    cluster.start_stopped_nodes()
}

/// Returns the workflow `faulty` once it is paused.
async fn run_faulty_workflow(session: &Session, site: &str, fault: &str) -> Result<Workflow> {
    session.start_workflow("faulty", "run_faulty_workflow", json!([site, fault])).await?;
    session.signal_workflow("faulty", "proceed", Value::Null).await?;
    Ok(wait_for_status(session, "faulty", "paused").await)
}

/// Workflows in the faulty one's session are in external calls throughout. Returns the pause's reason and the crash count.
async fn run_until_paused(site: &str, fault: &str, bystander_count: usize) -> Result<(String, usize)> {
    let mut cluster = start_faulty_cluster().await?;
    let (session, path) = (cluster.client.session("acme"), cluster.directory().join("release"));
    let bystander_ids = Vec::from_iter((0..bystander_count).map(|index| format!("bystander-{index}")));
    for id in &bystander_ids {
        session.start_workflow(id, "wait_for_file", json!(path)).await?;
    }
    let reason = run_faulty_workflow(&session, site, fault).await?.error.to_string();

    std::fs::write(path, "")?;
    for id in &bystander_ids {
        assert_eq!(session.wait_for_workflow(id, TIMEOUT).await?.status, "completed");
    }
    let crash_count = count_crashes(&mut cluster).await;

    restart_servers(&mut cluster, "IS_FIXED=1")?;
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
        ("eviction", "abort", "SIGABRT"),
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

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_ends_its_process_in_the_transaction_of_its_start_is_paused() -> Result<()> {
    for (fault, expected_reason, expected_crash_count) in
        [("abort", "SIGABRT", 1), ("kill_after_growth", "lost repeatedly", 2), ("kill", "lost repeatedly", 3)]
    {
        let mut cluster = start_faulty_cluster().await?;
        let session = cluster.client.session("acme");
        // Only a session that is open and migrated runs a workflow in its start.
        session.transact(&[Statement::new("CREATE TABLE item (id)")]).await?;
        let workflow = session.run_workflow("faulty", "run_faulty_step", json!(fault), TIMEOUT).await?;
        assert!(workflow.status == "paused" && workflow.error.to_string().contains(expected_reason), "{workflow:?}");
        assert_eq!(count_crashes(&mut cluster).await, expected_crash_count, "{fault}");
    }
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
    assert!(error.contains("in 2 sessions") && !error.contains("first") && !error.contains("second"), "{error}");
    wait_until("both crashes are seen", async || (count_stopped_servers(&mut cluster) >= 2).then_some(())).await;

    execute_without_migration(&cluster, &first, "DROP TABLE damaged").await?;
    migrate(&first).await?;
    assert_eq!(count_stopped_servers(&mut cluster), 2);
    Ok(())
}

/// Restarts the serving processes that end until `future` resolves. Returns its output and the number of restarts.
async fn supervise_servers<T>(cluster: &mut TestCluster, future: impl Future<Output = T>) -> Result<(T, usize)> {
    const MAX_RESTART_COUNT: usize = 8;
    let (mut future, mut restart_count) = (std::pin::pin!(future), 0);
    while restart_count < MAX_RESTART_COUNT {
        if let Ok(output) = tokio::time::timeout(Duration::from_millis(50), &mut future).await {
            return Ok((output, restart_count));
        }
        for name in cluster.take_exited_nodes().into_iter().map(|(name, _)| name) {
            cluster.start_node(&name)?;
            restart_count += 1;
        }
    }
    bail!("the serving processes still crash after {MAX_RESTART_COUNT} restarts")
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_ends_the_only_process_is_paused_after_its_restarts() -> Result<()> {
    for (site, fault, expected_count) in [("start", "abort", 1), ("thread", "abort", 2), ("attempt", "kill", 3)] {
        let mut cluster = start_faulty_servers(1).await?;
        let session = cluster.client.session("acme");
        let (workflow, crash_count) =
            supervise_servers(&mut cluster, run_faulty_workflow(&session, site, fault)).await?;
        assert_eq!(crash_count, expected_count, "{site}: {}", workflow?.error);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn start_whose_input_ends_the_process_in_its_decoding_is_refused_in_every_session() -> Result<()> {
    let cases = [("stack_overflow", "SIGSEGV", 1), ("kill_after_growth", "lost repeatedly", 2)];
    for (fault, expected_cause, expected_count) in cases {
        let mut cluster = start_faulty_cluster().await?;
        let (client, path) = (cluster.client.clone(), cluster.directory().join("release"));
        let session = client.session("acme");
        let run = async {
            session.start_workflow("bystander", "wait_for_file", json!(path)).await?;
            for id in ["acme", "second", "third"] {
                let error =
                    client.session(id).start_workflow("faulty", "decode_input", json!(fault)).await.unwrap_err();
                assert_eq!(error.code(), Some("invalid_request"), "{error}");
                assert!(error.to_string().contains(expected_cause), "{error}");
            }
            std::fs::write(&path, "")?;
            session.start_workflow("healthy", "decode_input", Value::Null).await?;
            for id in ["bystander", "healthy"] {
                assert_eq!(session.wait_for_workflow(id, TIMEOUT).await?.status, "completed");
            }
            anyhow::Ok(())
        };
        let (result, restart_count) = supervise_servers(&mut cluster, run).await?;
        result?;
        assert_eq!(restart_count + count_crashes(&mut cluster).await, expected_count, "{fault}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn retry_whose_replay_ends_the_process_is_refused_after_one_crash() -> Result<()> {
    let mut cluster = start_faulty_cluster().await?;
    let (session, path) = (cluster.client.session("acme"), cluster.directory().join("fault"));
    session.start_workflow("faulty", "fail_in_replay", json!([path, "abort"])).await?;
    wait_for_status(&session, "faulty", "failed").await;
    std::fs::write(path, "")?;
    let error = session.retry_workflow("faulty").await.unwrap_err().to_string();
    assert!(error.contains("SIGABRT"), "{error}");
    wait_until("the crash is seen", async || (count_stopped_servers(&mut cluster) >= 1).then_some(())).await;
    assert_eq!(count_stopped_servers(&mut cluster), 1);
    Ok(())
}

/// Returns the number of crashes until the migration has failed. The workflows are due throughout.
async fn crash_in_thread_of_migration(has_bystander: bool) -> Result<usize> {
    let mut cluster = start_faulty_servers(1).await?;
    let ([session, other], path) =
        (["acme", "other"].map(|id| cluster.client.session(id)), cluster.directory().join("release"));
    execute_without_migration(&cluster, &session, "CREATE TABLE fatal_to_thread (call_marker)").await?;
    if has_bystander {
        let call_marker = cluster.directory().join("call-marker");
        // The migration aborts only once the bystander's call is in progress, also after a restart.
        let sql = format!("INSERT INTO fatal_to_thread VALUES ('{}')", call_marker.display());
        execute_without_migration(&cluster, &session, &sql).await?;
        other.start_workflow("bystander", "make_marked_call", json!(call_marker)).await?;
    }
    let run = async {
        session.start_workflow("waiting", "wait_for_file", json!(path)).await?;
        let error = session.transact(&[Statement::new("SELECT 1")]).await.unwrap_err();
        assert!(error.to_string().contains("SIGABRT"), "{error}");
        assert_ne!(session.get_workflow("waiting").await?.status, "paused");
        if has_bystander {
            assert_eq!(other.wait_for_workflow("bystander", TIMEOUT).await?.status, "completed");
        }
        anyhow::Ok(())
    };
    let (result, crash_count) = supervise_servers(&mut cluster, run).await?;
    result.map(|()| crash_count)
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_whose_thread_aborts_is_told_from_the_workflow_that_waits_for_it() -> Result<()> {
    assert_eq!(crash_in_thread_of_migration(false).await?, 2);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_whose_thread_aborts_is_told_from_a_workflow_of_another_session() -> Result<()> {
    assert_eq!(crash_in_thread_of_migration(true).await?, 3);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_that_ends_an_embedding_program_is_paused_after_one_crash() -> Result<()> {
    for (site, fault) in [("transact", "stack_overflow"), ("attempt", "exit")] {
        let mut cluster = start_faulty_servers(1).await?;
        restart_servers(&mut cluster, "IS_EMBEDDED=1")?;
        let session = cluster.client.session("acme");
        let (workflow, crash_count) =
            supervise_servers(&mut cluster, run_faulty_workflow(&session, site, fault)).await?;
        assert_eq!(crash_count, 1, "{site}: {}", workflow?.error);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn replay_that_checks_a_new_release_ends_one_process() -> Result<()> {
    let mut cluster = start_faulty_servers(1).await?;
    let (session, path) = (cluster.client.session("acme"), cluster.directory().join("fault"));
    session.start_workflow("faulty", "panic_in_replay", json!([path, "abort"])).await?;
    wait_for_status(&session, "faulty", "paused").await;
    std::fs::write(path, "")?;
    restart_servers(&mut cluster, "RELEASE=2")?;
    let find_cause = async || session.get_workflow("faulty").await.ok()?.error.to_string().find("SIGABRT");
    let (_, crash_count) = supervise_servers(&mut cluster, wait_until("the crash is named", find_cause)).await?;
    assert_eq!(crash_count, 1);
    Ok(())
}

/// The limit of "A process is not lost three times during one step" in docs/guarantees.md.
#[tokio::test(flavor = "multi_thread")]
async fn third_kill_during_one_external_call_pauses_its_workflow_until_it_is_resumed() -> Result<()> {
    let mut cluster = start_faulty_servers(1).await?;
    let (session, path) = (cluster.client.session("acme"), cluster.directory().join("release"));
    let call_marker = path.with_extension("started");
    session.start_workflow("innocent", "wait_for_file", json!(path)).await?;
    for _ in 0..3 {
        wait_until("the call has started", async || std::fs::remove_file(&call_marker).ok()).await;
        cluster.kill_node("server-0")?;
        cluster.start_node("server-0")?;
    }
    wait_for_status(&session, "innocent", "paused").await;
    std::fs::write(path, "")?;
    session.resume_workflow("innocent").await?;
    assert_eq!(session.wait_for_workflow("innocent", TIMEOUT).await?.status, "completed");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_whose_thread_aborts_is_paused_although_another_branch_commits_before_each_crash() -> Result<()> {
    check_abort_beside_committing_branch(0).await
}

/// See journal/bug-uncounted-crashes.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the serving processes still crash after")]
async fn known_issue_workflow_whose_thread_aborts_late_beside_a_committing_branch_is_paused() {
    check_abort_beside_committing_branch(3_000).await.unwrap();
}

async fn check_abort_beside_committing_branch(delay_ms: u64) -> Result<()> {
    let mut cluster = start_faulty_servers(1).await?;
    let session = cluster.client.session("acme");
    let run = async {
        session.start_workflow("faulty", "abort_beside_committing_branch", json!(delay_ms)).await?;
        anyhow::Ok(wait_for_status(&session, "faulty", "paused").await)
    };
    let reason = supervise_servers(&mut cluster, run).await?.0?.error.to_string();
    assert!(reason.contains("SIGABRT"), "{reason}");
    Ok(())
}

/// See journal/bug-one-kill-pauses-workflow.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the workflow was paused by a kill during")]
async fn known_issue_kills_during_different_steps_pause_no_workflow() {
    kill_server_during_each_step().await.unwrap();
}

/// Each process is killed as soon as it is in a new step, before it can have reported the previous one.
async fn kill_server_during_each_step() -> Result<()> {
    let mut cluster = start_faulty_servers(1).await?;
    let session = cluster.client.session("acme");
    let paths = Vec::from_iter((0..32).map(|index| cluster.directory().join(format!("release-{index}"))));
    session.start_workflow("innocent", "wait_for_files", json!(paths)).await?;
    for path in &paths {
        let call_marker = path.with_extension("started");
        wait_until("the call has started", async || call_marker.exists().then_some(())).await;
        cluster.kill_node("server-0")?;
        std::fs::remove_file(&call_marker)?;
        cluster.start_node("server-0")?;
        let find_outcome = async || {
            let status = session.get_workflow("innocent").await.ok()?.status;
            (status == "paused" || call_marker.exists()).then_some(status)
        };
        let status = wait_until("the call is repeated", find_outcome).await;
        assert_ne!(status, "paused", "the workflow was paused by a kill during {}", path.display());
        std::fs::write(path, "")?;
    }
    assert_eq!(session.wait_for_workflow("innocent", TIMEOUT).await?.status, "completed");
    Ok(())
}

/// Waits until the process at `url` has a map with at most `max_count` serving processes, or has ended.
async fn wait_for_server_count(url: &str, max_count: usize) {
    let has_map = async || {
        let Ok(response) = reqwest::get(format!("{url}/v1/cluster")).await else { return Some(()) };
        let status = response.json::<Value>().await.ok()?;
        let servers = status["nodes"].as_array()?.iter().filter(|node| node["role"] == "server");
        (servers.count() <= max_count).then_some(())
    };
    wait_until("the process knows of the crash", has_map).await;
}

/// After the first crash, the sessions of all processes get the same input, whose decoding takes 2 s.
#[tokio::test(flavor = "multi_thread")]
async fn suspected_input_is_decoded_in_one_process_at_a_time() -> Result<()> {
    let mut cluster = start_faulty_cluster().await?;
    let client = cluster.client.clone();
    let start = async |id: String| {
        client.session(&id).start_workflow("faulty", "decode_input", json!("kill_after_growth")).await.unwrap_err()
    };
    let first_start = start("acme".to_owned());
    let other_starts = async {
        wait_until("a process has ended", async || (count_stopped_servers(&mut cluster) >= 1).then_some(())).await;
        for node in cluster.list_nodes(Role::Server) {
            wait_for_server_count(&node.url, usize::from(SERVER_COUNT) - 1).await;
        }
        futures::future::join_all((0..16).map(|index| start(format!("other-{index}")))).await
    };
    let (first_error, other_errors) = tokio::join!(first_start, other_starts);
    for error in other_errors.into_iter().chain([first_error]) {
        assert_eq!(error.code(), Some("invalid_request"), "{error}");
    }
    assert_eq!(count_crashes(&mut cluster).await, 2);
    Ok(())
}

/// Sends `request` to the only serving process until it is refused with `expected_code`, each time long after a restart.
async fn check_late_requests<T: Debug>(
    mut cluster: TestCluster,
    request: impl AsyncFn(&Session) -> Result<T, quirelog_client::Error>,
    expected_code: &str,
    max_crash_count: usize,
) {
    let options = ClientOptions { retry_timeout: Duration::ZERO, ..ClientOptions::default() };
    let session = Client::with_options([&cluster.find_node("server-0").unwrap().url], options).unwrap().session("acme");
    for crash_count in 1.. {
        if request(&session).await.unwrap_err().code() == Some(expected_code) {
            return;
        }
        wait_until("the process has ended", async || cluster.take_exited_nodes().pop()).await;
        assert!(crash_count <= max_crash_count, "the requests ended {crash_count} processes");
        cluster.start_node("server-0").unwrap();
        cluster.wait_until_ready().await.unwrap();
        tokio::time::sleep(STARTUP_TRACKING_PERIOD).await;
    }
}

/// The statement `setup_sql` selects the migration's fault.
async fn check_late_migrations(setup_sql: &str, max_crash_count: usize) {
    let cluster = start_faulty_servers(1).await.unwrap();
    execute_without_migration(&cluster, &cluster.client.session("acme"), setup_sql).await.unwrap();
    let migrate = async |session: &Session| session.transact(&[Statement::new("SELECT 1")]).await;
    check_late_requests(cluster, migrate, "migration_failed", max_crash_count).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn migration_whose_thread_aborts_fails_although_its_requests_come_late() {
    check_late_migrations("CREATE TABLE fatal_to_thread (call_marker)", 2).await;
}

/// See journal/bug-uncounted-crashes.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the requests ended 4 processes")]
async fn known_issue_migration_that_kills_its_process_fails_although_its_requests_come_late() {
    check_late_migrations("CREATE TABLE causes_kill (id)", 3).await;
}

/// See journal/bug-uncounted-crashes.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the requests ended 4 processes")]
async fn known_issue_input_whose_decoder_kills_its_process_is_refused_although_its_requests_come_late() {
    let start = async |session: &Session| session.start_workflow("faulty", "decode_input", json!("kill")).await;
    check_late_requests(start_faulty_servers(1).await.unwrap(), start, "invalid_request", 3).await;
}

/// See journal/bug-uncounted-crashes.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the pause took 3 crashes")]
async fn known_issue_workflow_whose_thread_aborts_beside_another_is_paused_after_two_crashes() {
    let mut cluster = start_faulty_servers(1).await.unwrap();
    let session = cluster.client.session("acme");
    session.start_workflow("bystander", "make_slow_call", json!(5_000)).await.unwrap();
    let (_, crash_count) =
        supervise_servers(&mut cluster, run_faulty_workflow(&session, "thread", "abort")).await.unwrap();
    assert!(crash_count <= 2, "the pause took {crash_count} crashes");
}

/// See journal/bug-uncounted-crashes.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the requests ended 4 processes")]
async fn known_issue_short_workflow_that_kills_its_process_is_paused_although_its_starts_have_new_keys() {
    let start = async |session: &Session| {
        // Only a session that is open and migrated runs a workflow in its start.
        session.transact(&[Statement::new("CREATE TABLE IF NOT EXISTS item (id)")]).await?;
        let workflow = session.run_workflow("faulty", "run_faulty_step", json!("kill"), TIMEOUT).await?;
        assert_eq!(workflow.status, "paused");
        // A refusal ends the check.
        session.start_workflow("unknown", "unknown_workflow", Value::Null).await
    };
    // A busy machine can make a start take the ordinary path, which counts its crashes. So each of several clusters must pass.
    for _ in 0..8 {
        check_late_requests(start_faulty_servers(1).await.unwrap(), start, "invalid_request", 3).await;
    }
}

/// See journal/bug-returning-slot-erases-suspicion.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the call ended 3 processes")]
async fn known_issue_workflow_whose_thread_aborts_after_its_slot_has_returned_is_paused() {
    let mut cluster = start_faulty_servers(2).await.unwrap();
    let (session, path) = (cluster.client.session("acme"), cluster.directory().join("fault"));
    session.start_workflow("faulty", "abort_after_file", json!(path)).await.unwrap();
    // Returns the id of the next process that runs the call, or `None` once the workflow is paused.
    let wait_for_next_process = async |previous_id: Option<u32>| {
        let find_outcome = async || {
            let process_id = std::fs::read_to_string(path.with_extension("started")).ok()?.parse().ok()?;
            if previous_id != Some(process_id) {
                return Some(Some(process_id));
            }
            (session.get_workflow("faulty").await.ok()?.status == "paused").then_some(None)
        };
        wait_until("another process runs the call, or the workflow is paused", find_outcome).await
    };
    let mut process_id = wait_for_next_process(None).await;
    for crash_count in 1.. {
        std::fs::write(&path, "").unwrap();
        let (name, _) = wait_until("the process has ended", async || cluster.take_exited_nodes().pop()).await;
        assert!(crash_count <= 2, "the call ended {crash_count} processes");
        let Some(interim_id) = wait_for_next_process(process_id).await else { return };
        cluster.start_node(&name).unwrap();
        process_id = wait_for_next_process(Some(interim_id)).await;
        if process_id.is_none() {
            return;
        }
    }
}
