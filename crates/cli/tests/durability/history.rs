//! Shards that return to an earlier state, with no evidence of it on the store nodes.

use std::time::Duration;

use quirelog_client::{Method, Request, Statement};
use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlReply, ControlRequest};
use quirelog_protocol::shard::{Query, Reply};
use quirelog_testkit::{FaultSettings, Role, Signal, TestCluster, read_metric, wait_until};
use serde_json::{Value, json};

use crate::bucket::{delete_objects, list_all_keys, list_object_keys};
use crate::files::replace_directory;
use crate::forced_recovery::recover_store;
use crate::ledger::Ledger;
use crate::location::put_object;
use crate::membership::{add_store, wait_until_replicated_on};
use crate::nodes::*;
use crate::restore::connect_store;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

/// Leaves the store nodes stopped.
pub fn back_up_stores(cluster: &mut TestCluster) {
    let stores = cluster.list_nodes(Role::Store);
    stores.iter().for_each(|store| cluster.kill_node(&store.name).unwrap());
    for store in stores {
        replace_directory(&store.data_dir.unwrap(), &cluster.directory().join("backup").join(store.name));
    }
}

/// Restores and starts the nodes as new machines would: without a witness.
pub fn restore_stores(cluster: &mut TestCluster, names: &[&str]) {
    names.iter().for_each(|name| cluster.kill_node(name).unwrap());
    for name in names {
        replace_directory(&cluster.directory().join("backup").join(name), &get_data_directory(cluster, name));
        remove_witness(cluster, name);
        cluster.start_node(name).unwrap();
    }
}

/// Returns once the marker has every shard's current receipt, and the control group knows that.
pub async fn wait_for_marker_updates(cluster: &TestCluster) {
    let store = connect_store(cluster).await;
    let shard_count = store.watch_map().borrow().settings.shard_count;
    for shard in (0..shard_count).map(ShardId) {
        let reply = async || store.query(shard, Query::CheckHistory(Default::default())).await.ok();
        let Reply::Receipt(receipt) = wait_until("the shard answers", reply).await else { panic!("no receipt") };
        wait_until("the marker has been updated", async || {
            let reply = store.call_control(ControlRequest::GetLocation).await.ok()?;
            let ControlReply::Location { location, .. } = reply else { panic!("unexpected reply {reply:?}") };
            (*location?.marker_receipts.get(usize::from(shard.0))? >= receipt).then_some(())
        })
        .await;
    }
}

/// The highest batch number of each shard in the marker and its updates.
async fn read_marker_sequences(cluster: &TestCluster) -> Vec<u64> {
    let (client, mut sequences) = (create_single_attempt_client(cluster, "s3", REQUEST_TIMEOUT), Vec::new());
    for key in list_all_keys(cluster).await.into_iter().filter(|key| key.contains("/meta/marker")) {
        let read =
            async || client.send(Request::new(Method::GET, format!("/quirelog/{key}"))).await.ok()?.text().await.ok();
        let text = wait_until("the marker was read between two writes", read).await;
        let marker: Value = serde_json::from_str(text.lines().next().unwrap()).unwrap();
        let shards = marker["shards"].as_array().unwrap();
        sequences.resize(shards.len(), 0);
        for (sequence, shard) in sequences.iter_mut().zip(shards) {
            *sequence = shard["receipt"]["sequence"].as_u64().unwrap().max(*sequence);
        }
    }
    sequences
}

/// Kills the serving process, and starts it as on a new machine: without the receipts in its cache directory.
pub fn replace_server(cluster: &mut TestCluster, name: &str) {
    cluster.kill_node(name).unwrap();
    std::fs::remove_dir_all(cluster.find_node(name).unwrap().cache_dir.as_ref().unwrap()).unwrap();
    cluster.start_node(name).unwrap();
}

/// Asserts that no read succeeds until one is refused with `expected_detail`.
pub async fn wait_for_refusal(cluster: &TestCluster, server: &str, ledger: &Ledger, expected_detail: &str) {
    let client = create_single_attempt_client(cluster, server, REQUEST_TIMEOUT);
    wait_until(&format!("a read is refused with {expected_detail:?}"), async || {
        let error = ledger.with_client(&client).check_rows().await.expect_err("the stale state was served");
        error.to_string().contains(expected_detail).then_some(())
    })
    .await;
}

async fn assert_refused_as_rolled_back(cluster: &TestCluster, server: &str, ledger: &Ledger) {
    wait_until_unready(cluster, server, "rolled back").await;
    let mut ledger = ledger.with_client(&create_single_attempt_client(cluster, server, REQUEST_TIMEOUT));
    let snapshot = ledger.session.create_snapshot(REQUEST_TIMEOUT).await.map(drop);
    for result in [snapshot, ledger.check_rows().await, ledger.try_append_rows(1).await] {
        assert_eq!(result.unwrap_err().code(), Some("unavailable"));
    }
    let url = &cluster.find_node(server).unwrap().url;
    assert!(read_metric(url, "quirelog_rolled_back_shards").await.unwrap() > 0.0);
}

#[tokio::test]
async fn restored_stores_are_refused_until_a_forced_recovery() {
    let mut cluster = start_cluster(3, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    back_up_stores(&mut cluster);
    resume_cluster(&mut cluster).await;
    ledger.clone().append_rows(1).await;
    Ledger::create(&cluster.client, "lost", 20).await.promote_packs().await;
    let lost_keys = list_object_keys(&cluster).await;

    // Without the bucket, the only evidence is what the serving process remembers.
    cluster.kill_node("s3").unwrap();
    restore_stores(&mut cluster, &["store-0", "store-1", "store-2"]);
    assert_refused_as_rolled_back(&cluster, "server-0", &ledger).await;
    // The shard keeps the evidence.
    replace_server(&mut cluster, "server-0");
    assert_refused_as_rolled_back(&cluster, "server-0", &ledger).await;

    cluster.start_node("s3").unwrap();
    wait_until("the bucket answers", async || cluster.get_bulk_probe().unwrap().get_stats().await.ok()).await;
    ["store-0", "store-1", "store-2"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    let output = recover_store(&cluster, &["--lost-nodes=2,3", "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    set_option(&mut cluster, "store-0", "peers", None);
    cluster.start_node("store-0").unwrap();
    wait_until_node_ready(&cluster, "server-0").await;
    ledger.assert_intact().await;
    let new_ledger = Ledger::create(&cluster.client, "new", 20).await;
    new_ledger.promote_packs().await;
    new_ledger.assert_intact().await;
    let keys = list_object_keys(&cluster).await;
    assert!(!lost_keys.is_empty() && lost_keys.iter().all(|key| keys.contains(key)), "{lost_keys:?} {keys:?}");
    assert_eq!(cluster.get_bulk_probe().unwrap().get_stats().await.unwrap().overwrite_count, 0);
}

/// Returns a cluster whose serving process knows of a step that the backups lack.
async fn start_cluster_ahead_of_backups() -> (TestCluster, Ledger) {
    let mut cluster = start_cluster(3, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    back_up_stores(&mut cluster);
    resume_cluster(&mut cluster).await;
    ledger.clone().append_rows(1).await;
    (cluster, ledger)
}

async fn list_evidence_keys(cluster: &TestCluster) -> Vec<String> {
    list_all_keys(cluster).await.into_iter().filter(|key| key.contains("/meta/receipts/")).collect()
}

/// Without its marker, the bucket knows as little as with one that is no newer than the backups.
async fn assert_new_process_never_serves_backups(cluster: &mut TestCluster, ledger: &Ledger) {
    delete_objects(cluster, "/meta/marker").await;
    restore_stores(cluster, &["store-0", "store-1", "store-2"]);
    replace_server(cluster, "server-0");
    wait_for_refusal(cluster, "server-0", ledger, "rolled back").await;
}

/// Returns a cluster whose only evidence of a step that the restored disks lack is in the stopped process's cache directory.
async fn restore_stores_behind_marker() -> (TestCluster, Ledger) {
    let (mut cluster, ledger) = start_cluster_ahead_of_backups().await;
    cluster.kill_node("server-0").unwrap();
    delete_objects(&cluster, "/meta/marker").await;
    delete_objects(&cluster, "/meta/receipts/").await;
    restore_stores(&mut cluster, &["store-0", "store-1", "store-2"]);
    (cluster, ledger)
}

#[tokio::test]
async fn crashed_process_leaves_evidence_of_the_lost_steps_in_its_cache_directory() {
    let (mut cluster, ledger) = restore_stores_behind_marker().await;
    cluster.start_node("server-0").unwrap();
    wait_for_refusal(&cluster, "server-0", &ledger, "rolled back").await;
}

/// Blocks every later write of the receipt file, as a frozen file system does.
async fn freeze_receipt_file(cluster: &TestCluster) {
    let request = Request::new(Method::PUT, "/_fault_points").with_body(json!({"receipt_file.writing": "hang"}));
    cluster.client.send(request).await.unwrap();
}

/// Puts a regular file in the place of the cache directory, so the receipt file is deleted and cannot be created.
async fn break_cache_directory(cluster: &TestCluster) {
    let directory = cluster.find_node("server-0").unwrap().cache_dir.as_ref().unwrap();
    wait_until("the cache directory is replaced", async || {
        std::fs::remove_dir_all(directory).and_then(|()| std::fs::write(directory, "")).ok()
    })
    .await;
}

async fn assert_bucket_gets_evidence_before_reply(inject_fault: impl AsyncFn(&TestCluster)) {
    let mut cluster = start_cluster(3, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    // The process must not find the shard silent, which would make it publish its receipts anyway.
    cluster.kill_node("server-0").unwrap();
    back_up_stores(&mut cluster);
    resume_cluster(&mut cluster).await;
    wait_for_marker_updates(&cluster).await;
    inject_fault(&cluster).await;
    let (url, mut lost_ledger) = (cluster.find_node("server-0").unwrap().url.clone(), ledger.clone());
    let count_unsynced_receipts = async || read_metric(&url, "quirelog_unsynced_receipts_total").await.unwrap();
    wait_until("the bucket has answered in time during a step", async || {
        let initial_count = count_unsynced_receipts().await;
        lost_ledger.append_rows(1).await;
        (count_unsynced_receipts().await == initial_count).then_some(())
    })
    .await;
    cluster.kill_node("server-0").unwrap();
    let directory = cluster.find_node("server-0").unwrap().cache_dir.as_ref().unwrap();
    if directory.is_file() {
        std::fs::remove_file(directory).and_then(|()| std::fs::create_dir(directory)).unwrap();
    }
    assert_new_process_never_serves_backups(&mut cluster, &ledger).await;
}

#[tokio::test]
async fn process_that_cannot_write_its_receipt_file_leaves_evidence_in_the_bucket() {
    assert_bucket_gets_evidence_before_reply(break_cache_directory).await;
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "needs fault points")]
async fn process_with_a_frozen_receipt_file_leaves_evidence_in_the_bucket() {
    assert_bucket_gets_evidence_before_reply(freeze_receipt_file).await;
}

#[tokio::test]
#[cfg_attr(not(debug_assertions), ignore = "needs fault points")]
async fn process_with_a_frozen_receipt_file_commits_during_an_outage_and_stops() {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    wait_for_marker_updates(&cluster).await;
    freeze_receipt_file(&cluster).await;
    set_outage(&cluster, true).await;
    ledger.append_rows(1).await;
    ledger.check_rows().await.unwrap();
    let url = &cluster.find_node("server-0").unwrap().url;
    wait_until("the missing evidence is counted", async || {
        (read_metric(url, "quirelog_unsynced_receipts_total").await.unwrap() > 0.0).then_some(())
    })
    .await;
    stop_node(&mut cluster, "server-0").await;
}

/// The limit of "Restored store disks are declared" in docs/guarantees.md.
#[tokio::test]
async fn undeclared_restore_serves_its_intact_state_until_a_receipt_of_a_lost_step_returns() {
    let (mut cluster, ledger) = restore_stores_behind_marker().await;
    let cache_directory = cluster.find_node("server-0").unwrap().cache_dir.clone().unwrap();
    let lost_cache_directory = cluster.directory().join("lost-cache");
    replace_directory(&cache_directory, &lost_cache_directory);
    replace_server(&mut cluster, "server-0");
    ledger.assert_intact().await;

    cluster.kill_node("server-0").unwrap();
    replace_directory(&lost_cache_directory, &cache_directory);
    cluster.start_node("server-0").unwrap();
    wait_for_refusal(&cluster, "server-0", &ledger, "rolled back").await;
}

#[tokio::test]
async fn restored_stores_serve_nothing_until_the_bucket_is_back() {
    let (mut cluster, ledger) = start_cluster_ahead_of_backups().await;
    stop_node(&mut cluster, "server-0").await;
    set_outage(&cluster, true).await;
    restore_stores(&mut cluster, &["store-0", "store-1", "store-2"]);
    replace_server(&mut cluster, "server-0");
    wait_for_refusal(&cluster, "server-0", &ledger, "has read the marker").await;
    set_outage(&cluster, false).await;
    wait_for_refusal(&cluster, "server-0", &ledger, "rolled back").await;
}

#[tokio::test]
async fn rebooted_stores_resume_once_the_bucket_is_back_and_then_need_it_no_longer() {
    let mut cluster = start_cluster(3, |options| options.shard_count = Some(1)).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    set_outage(&cluster, true).await;
    back_up_stores(&mut cluster);
    restore_stores(&mut cluster, &["store-0", "store-1", "store-2"]);
    wait_for_refusal(&cluster, "server-0", &ledger, "has read the marker").await;
    set_outage(&cluster, false).await;
    ledger.append_rows(1).await;
    set_outage(&cluster, true).await;
    replace_server(&mut cluster, "server-0");
    ledger.append_rows(1).await;
    ledger.check_rows().await.unwrap();
}

#[tokio::test]
async fn rebooted_store_resumes_although_the_bucket_has_many_receipts_and_fails_some_requests() {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    stop_node(&mut cluster, "server-0").await;
    cluster.kill_node("store-0").unwrap();
    remove_witness(&cluster, "store-0");
    let key = list_evidence_keys(&cluster).await.remove(0);
    let client = create_single_attempt_client(&cluster, "s3", REQUEST_TIMEOUT);
    let response = client.send(Request::new(Method::GET, format!("/quirelog/{key}"))).await.unwrap();
    let contents = response.bytes().await.unwrap();
    for index in 0..60 {
        put_object(&format!("{}/quirelog/{key}-{index}", cluster.find_node("s3").unwrap().url), contents.to_vec())
            .await;
    }
    let faults = FaultSettings { error_rate: 0.3, ..Default::default() };
    cluster.get_bulk_probe().unwrap().set_faults(faults).await.unwrap();
    cluster.start_stopped_nodes().unwrap();
    wait_until("the shard serves", async || ledger.check_rows().await.ok()).await;
    ledger.append_rows(1).await;
}

#[tokio::test]
async fn process_that_starts_during_an_outage_serves_beside_a_dead_store_if_a_peer_has_read_the_marker() {
    let mut cluster = start_cluster(3, |options| (options.servers, options.shard_count) = (2, Some(1))).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    wait_until("the marker has a receipt", async || (read_marker_sequences(&cluster).await[0] > 0).then_some(())).await;
    cluster.kill_node("server-0").unwrap();
    cluster.start_node("server-0").unwrap();
    wait_until_node_ready(&cluster, "server-0").await;
    set_outage(&cluster, true).await;
    cluster.kill_node("store-0").unwrap();
    replace_server(&mut cluster, "server-1");
    wait_until_node_ready(&cluster, "server-1").await;
    ledger.session.move_to("server-1").await.unwrap();
    ledger.append_rows(1).await;
}

#[tokio::test]
async fn process_that_stopped_in_order_leaves_evidence_of_the_lost_steps() {
    let (mut cluster, ledger) = start_cluster_ahead_of_backups().await;
    stop_node(&mut cluster, "server-0").await;
    assert_new_process_never_serves_backups(&mut cluster, &ledger).await;
}

#[tokio::test]
async fn process_that_lost_contact_with_the_store_leaves_evidence_of_the_lost_steps() {
    let (mut cluster, ledger) = start_cluster_ahead_of_backups().await;
    let earlier_keys = list_evidence_keys(&cluster).await;
    ["store-0", "store-1", "store-2"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    wait_until("the process has published its receipts", async || {
        list_evidence_keys(&cluster).await.into_iter().find(|key| !earlier_keys.contains(key))
    })
    .await;
    cluster.kill_node("server-0").unwrap();
    assert_new_process_never_serves_backups(&mut cluster, &ledger).await;
}

#[tokio::test]
async fn published_receipts_are_deleted_once_the_marker_implies_them() {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    stop_node(&mut cluster, "server-0").await;
    assert!(!list_evidence_keys(&cluster).await.is_empty());
    resume_cluster(&mut cluster).await;
    wait_until("the receipts are deleted", async || list_evidence_keys(&cluster).await.is_empty().then_some(())).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn founder_restored_from_before_the_growth_does_not_serve_alone() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    back_up_stores(&mut cluster);
    resume_cluster(&mut cluster).await;
    let initial_sequences = read_marker_sequences(&cluster).await;
    add_store(&mut cluster, 1).await;
    add_store(&mut cluster, 2).await;
    wait_until_replicated_on(&cluster, &[0, 1, 2]).await;
    // The shards are idle, so only the growth itself gives them new receipts.
    wait_until("the marker has a new receipt of every shard", async || {
        let sequences = read_marker_sequences(&cluster).await;
        sequences.iter().zip(&initial_sequences).all(|(sequence, initial)| sequence > initial).then_some(())
    })
    .await;
    ledger.append_rows(1).await;

    ["server-0", "store-1", "store-2"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    set_option(&mut cluster, "store-0", "peers", None);
    restore_stores(&mut cluster, &["store-0"]);
    replace_server(&mut cluster, "server-0");
    assert_refused_as_rolled_back(&cluster, "server-0", &ledger).await;
}

/// Returns a cluster in which `store-0` and `server-0` have acknowledged a step after a forced recovery, and are paused.
async fn recover_without_lost_nodes() -> (TestCluster, Ledger) {
    let mut cluster = start_cluster(3, |options| (options.servers, options.shard_count) = (2, Some(1))).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    // The last step is on both remaining nodes, so `store-0` has the ledger.
    cluster.kill_node("store-1").unwrap();
    cluster.client.session("other").transact(&[Statement::new("CREATE TABLE t (value)")]).await.unwrap();
    ["server-0", "server-1", "store-0", "store-2"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    let output = recover_store(&cluster, &["--lost-nodes=2,3", "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    set_option(&mut cluster, "store-0", "peers", None);
    ["store-0", "server-0"].iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_until_node_ready(&cluster, "server-0").await;
    ledger.clone().append_rows(1).await;

    // The pause acts as a partition between the two histories.
    ["store-0", "server-0"].iter().for_each(|name| cluster.signal_node(name, Signal::STOP).unwrap());
    (cluster, ledger)
}

#[tokio::test]
async fn nodes_that_a_forced_recovery_declared_lost_acknowledge_nothing() {
    let (mut cluster, ledger) = recover_without_lost_nodes().await;
    ["store-1", "store-2", "server-1"].iter().for_each(|name| cluster.start_node(name).unwrap());
    assert_refused_as_rolled_back(&cluster, "server-1", &ledger).await;
}

#[tokio::test]
async fn nodes_that_a_forced_recovery_declared_lost_serve_no_process_that_starts_during_an_outage() {
    let (mut cluster, ledger) = recover_without_lost_nodes().await;
    set_outage(&cluster, true).await;
    ["store-1", "store-2", "server-1"].iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_for_refusal(&cluster, "server-1", &ledger, "only the marker can show").await;
    set_outage(&cluster, false).await;
    assert_refused_as_rolled_back(&cluster, "server-1", &ledger).await;
}

#[tokio::test]
async fn nodes_that_a_forced_recovery_declared_lost_report_no_status_during_an_outage() {
    let (mut cluster, _) = recover_without_lost_nodes().await;
    set_outage(&cluster, true).await;
    ["store-1", "store-2", "server-1"].iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_until_node_ready(&cluster, "server-1").await;
    let client = &create_single_attempt_client(&cluster, "server-1", REQUEST_TIMEOUT);
    let wait_for_error = async |path: &'static str| {
        wait_until(&format!("GET {path} is refused"), async || {
            let error = client.send(Request::new(Method::GET, path)).await.expect_err("the stale state was served");
            error.to_string().contains("only the marker can show").then_some(())
        })
        .await
    };
    tokio::join!(
        wait_for_error("/v1/sessions"),
        wait_for_error("/v1/sessions/acme"),
        wait_for_error("/v1/sessions/acme/snapshots")
    );
}

#[tokio::test]
async fn nodes_that_a_forced_recovery_declared_lost_report_no_session_as_absent_during_an_outage() {
    let (mut cluster, _) = recover_without_lost_nodes().await;
    set_outage(&cluster, true).await;
    ["store-1", "store-2", "server-1"].iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_until_node_ready(&cluster, "server-1").await;
    // The recovered cluster may have created this session.
    let session = create_single_attempt_client(&cluster, "server-1", REQUEST_TIMEOUT).session("new");
    wait_until("the query is refused", async || {
        let error = session.query(&[Statement::new("SELECT 1")]).await.unwrap_err().to_string();
        assert!(!error.contains("does not exist"), "a lost node reported the session as absent: {error}");
        error.contains("only the marker can show").then_some(())
    })
    .await;
}

#[tokio::test]
async fn nodes_that_a_forced_recovery_declared_lost_acknowledge_no_change_of_the_cluster() {
    let (mut cluster, ledger) = recover_without_lost_nodes().await;
    set_outage(&cluster, true).await;
    ["store-1", "store-2", "server-1"].iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_until_node_ready(&cluster, "server-1").await;
    let client = &create_single_attempt_client(&cluster, "server-1", REQUEST_TIMEOUT);
    let wait_for_refusals = async |detail: &str| {
        let changes = [
            (Method::PUT, "backup", json!({"retention_ms": 86_400_000})),
            (Method::PUT, "hot_budget", json!({"hot_budget_bytes": 1 << 30})),
            (Method::PUT, "version", json!({"cluster_version": 6})),
            (Method::POST, "release_workflows", json!({})),
        ];
        let wait_for_change = async |(method, route, body): (Method, &str, Value)| {
            wait_until(&format!("the change of {route} is refused"), async || {
                let request = Request::new(method.clone(), format!("/v1/cluster/{route}")).with_body(body.clone());
                let error = client.send(request).await.expect_err("a lost node acknowledged a change");
                error.to_string().contains(detail).then_some(())
            })
            .await
        };
        futures::future::join_all(changes.map(wait_for_change)).await;
    };
    wait_for_refusals("only the marker can show").await;
    set_outage(&cluster, false).await;
    assert_refused_as_rolled_back(&cluster, "server-1", &ledger).await;
    wait_until("the process has polled the rolled-back shard", async || {
        let error = client.send(Request::new(Method::GET, "/readyz")).await.err()?;
        error.to_string().contains("shard 0: ").then_some(())
    })
    .await;
    wait_for_refusals("shard 0 lacks the history of a forced recovery").await;
}

/// The limit of "Nodes that are declared lost stay off" in docs/guarantees.md.
#[tokio::test]
async fn lost_nodes_serve_a_process_from_before_the_recovery_only_until_it_reaches_the_bucket() {
    let mut cluster = start_cluster(3, |options| (options.servers, options.shard_count) = (2, Some(1))).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    // Only a process that has read the marker can promote packs.
    wait_until("the session has moved", async || ledger.session.move_to("server-1").await.ok()).await;
    ledger.promote_packs().await;
    let ledger = Ledger::create(&cluster.client, "small", 20).await;
    // The last step is on both remaining nodes, so `store-0` has the ledger.
    cluster.kill_node("store-1").unwrap();
    cluster.client.session("other").transact(&[Statement::new("CREATE TABLE t (value)")]).await.unwrap();
    cluster.signal_node("server-1", Signal::STOP).unwrap();
    ["server-0", "store-0", "store-2"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    let output = recover_store(&cluster, &["--lost-nodes=2,3", "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    set_option(&mut cluster, "store-0", "peers", None);
    ["store-0", "server-0"].iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_until_node_ready(&cluster, "server-0").await;
    let mut current_ledger = ledger.with_client(&create_single_attempt_client(&cluster, "server-0", REQUEST_TIMEOUT));
    wait_until("the survivor has committed", async || current_ledger.try_append_rows(1).await.ok()).await;

    ["server-0", "store-0"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    set_outage(&cluster, true).await;
    ["store-1", "store-2"].iter().for_each(|name| cluster.start_node(name).unwrap());
    cluster.signal_node("server-1", Signal::CONT).unwrap();
    let stale_ledger = ledger.with_client(&create_single_attempt_client(&cluster, "server-1", REQUEST_TIMEOUT));
    wait_until("the lost nodes serve their history", async || stale_ledger.check_rows().await.ok()).await;
    set_outage(&cluster, false).await;
    assert_refused_as_rolled_back(&cluster, "server-1", &ledger).await;
}
