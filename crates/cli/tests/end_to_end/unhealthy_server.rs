//! Steps continue when their serving process is paused, hangs, or has a slow or lossy network.

use std::time::Duration;

use futures::future::try_join_all;
use quirelog_client::{Client, ClientOptions, Method, Request, Session, Statement};
use quirelog_dev::find_quirelog_binary;
use quirelog_testkit::{LinkFault, Node, Role, Signal, StoreNetwork, TcpProxy, TestCluster, enable_tls, wait_until};
use serde_json::json;
use tokio::time::timeout;

use crate::fixture::*;
use crate::load::Ledger;

const VICTIM: &str = "server-0";
/// Only a hang reaches it.
const STEP_TIMEOUT: Duration = Duration::from_secs(60);

/// No attempt times out, so only the detection of a stall can send a request again.
fn create_client(urls: impl IntoIterator<Item: AsRef<str>>, options: ClientOptions) -> Client {
    Client::with_options(urls, ClientOptions { attempt_timeout: 2 * STEP_TIMEOUT, ..options }).unwrap()
}

/// Returns sessions with an empty table, which the returned client sends straight to `VICTIM`.
async fn create_victim_sessions(cluster: &TestCluster, session_count: usize) -> Vec<Session> {
    let client = create_client(cluster.list_nodes(Role::Server).iter().map(|node| &node.url), ClientOptions::default());
    let sessions: Vec<_> = (0..session_count).map(|index| client.session(format!("ledger-{index}"))).collect();
    for session in &sessions {
        execute_sql(session, "CREATE TABLE entry (value)").await;
        pin_session(cluster, session.id(), VICTIM).await;
        execute_sql(session, "DELETE FROM entry").await;
    }
    sessions
}

/// A signal takes effect only once one of the process's threads has been scheduled.
async fn pause_victim(cluster: &mut TestCluster) {
    cluster.signal_node(VICTIM, Signal::STOP).unwrap();
    let path = format!("/proc/{}/status", cluster.find_node(VICTIM).unwrap().pid.unwrap());
    let check_state = async || std::fs::read_to_string(&path).unwrap().contains("(stopped)").then_some(());
    wait_until("the process has stopped", check_state).await;
}

async fn insert_row_into_each(sessions: &[Session]) {
    let insert = [Statement::new("INSERT INTO entry VALUES (1)")];
    let steps = try_join_all(sessions.iter().map(|session| session.transact(&insert)));
    timeout(STEP_TIMEOUT, steps).await.expect("the steps get a reply").unwrap();
}

async fn assert_row_counts(sessions: &[Session], expected_count: u64) {
    for session in sessions {
        assert_eq!(query_value(session, "SELECT count(*) FROM entry").await, expected_count, "{}", session.id());
    }
}

async fn wait_for_membership(client: &Client, node: &Node, is_member: bool) {
    let check_map = async || (client.get_slot_map().await.ok()?.urls.contains(&node.url) == is_member).then_some(());
    wait_until(&format!("the membership of {} is {is_member}", node.name), check_map).await;
}

#[tokio::test]
async fn steps_sent_to_a_paused_owner_commit_once_and_not_after_a_delete() {
    let mut cluster = TestCluster::start(|_| {}).await.unwrap();
    let sessions = create_victim_sessions(&cluster, 4).await;
    pause_victim(&mut cluster).await;
    insert_row_into_each(&sessions).await;
    sessions[0].delete().await.unwrap();
    execute_sql(&sessions[0], "CREATE TABLE entry AS SELECT 1 AS value").await;

    // The first attempts are still in the sockets of the paused process.
    cluster.signal_node(VICTIM, Signal::CONT).unwrap();
    wait_for_membership(&cluster.client, cluster.find_node(VICTIM).unwrap(), true).await;
    insert_row_into_each(&sessions).await;
    assert_row_counts(&sessions, 2).await;
}

#[tokio::test]
async fn clone_that_was_forwarded_to_a_removed_owner_runs_on_its_successor() {
    let mut cluster = TestCluster::start(|_| {}).await.unwrap();
    let options = ClientOptions { uses_only_given_urls: true, ..ClientOptions::default() };
    let client = create_client([&cluster.find_node("server-1").unwrap().url], options);
    let (source, target) = (client.session("source"), client.session("target"));
    for (session, owner_name) in [(&source, "server-1"), (&target, VICTIM)] {
        execute_sql(session, "CREATE TABLE entry AS SELECT 1 AS value").await;
        pin_session(&cluster, session.id(), owner_name).await;
    }
    target.delete().await.unwrap();

    pause_victim(&mut cluster).await;
    let resume_after_removal = async {
        wait_for_membership(&client, cluster.find_node(VICTIM).unwrap(), false).await;
        cluster.signal_node(VICTIM, Signal::CONT).unwrap();
    };
    tokio::join!(source.clone_to(target.id()), resume_after_removal).0.unwrap();
    assert_row_counts(&[target], 1).await;
}

#[tokio::test]
async fn step_behind_a_load_balancer_survives_a_pause_of_the_process_that_received_it() {
    for uses_tls in [false, true] {
        let mut options = ClientOptions::default();
        let cluster = TestCluster::start(|cluster_options| {
            if uses_tls {
                options = enable_tls(cluster_options, &find_quirelog_binary().unwrap()).unwrap();
            }
        });
        let mut cluster = cluster.await.unwrap();
        let [victim, other] = [VICTIM, "server-1"].map(|name| cluster.find_node(name).unwrap().url.clone());
        let get_address = |url: &str| url.rsplit('/').next().unwrap().parse().unwrap();
        let balancer = TcpProxy::start(get_address(&victim)).unwrap();
        let url = format!("{}://{}", if uses_tls { "https" } else { "http" }, balancer.address);
        let sessions =
            [create_client([url], ClientOptions { uses_only_given_urls: true, ..options }).session("ledger")];
        execute_sql(&sessions[0], "CREATE TABLE entry (value)").await;
        // Until it has a slot map, the client knows only of the processes that have been named as owners.
        sessions[0].move_to(VICTIM).await.unwrap();
        execute_sql(&sessions[0], "DELETE FROM entry").await;

        pause_victim(&mut cluster).await;
        balancer.set_target(get_address(&other));
        insert_row_into_each(&sessions).await;
        assert_row_counts(&sessions, 1).await;
    }
}

#[tokio::test]
#[cfg(debug_assertions)]
async fn process_whose_workers_hang_loses_its_slots() {
    let mut cluster = TestCluster::start(|_| {}).await.unwrap();
    let sessions = create_victim_sessions(&cluster, 16).await;
    let request = Request::new(Method::PUT, "/_fault_points").with_body(json!({"commit.prepared": "hang"}));
    Client::new([&cluster.find_node(VICTIM).unwrap().url]).unwrap().send(request).await.unwrap();
    insert_row_into_each(&sessions).await;
    assert_row_counts(&sessions, 1).await;
    assert!(cluster.is_running(VICTIM));
}

async fn assert_fault_moves_slots(fault: LinkFault) {
    let mut cluster = TestCluster::start(|_| {}).await.unwrap();
    let network = StoreNetwork::install(&mut cluster).await.unwrap();
    let victim = cluster.find_node(VICTIM).unwrap();
    let mut ledger = Ledger::create(cluster.client.session("ledger")).await;
    pin_session(&cluster, "ledger", VICTIM).await;
    let mut load = ledger.start_load();
    load.wait_for_steps(20).await;

    network.set_fault(victim, fault).unwrap();
    wait_for_membership(&cluster.client, victim, false).await;
    load.wait_for_steps(20).await;
    load.stop().await;
    ledger.assert_consistent().await;
    // A process that was removed only for its silence would have registered again by now.
    assert!(!cluster.client.get_slot_map().await.unwrap().urls.contains(&victim.url));
}

#[tokio::test]
async fn process_with_a_slow_network_loses_its_slots() {
    assert_fault_moves_slots(LinkFault { delay: Duration::from_millis(50), ..LinkFault::default() }).await;
}

#[tokio::test]
async fn process_with_a_lossy_network_loses_its_slots() {
    assert_fault_moves_slots(LinkFault { loss_ratio: 0.05, ..LinkFault::default() }).await;
}
