//! A copy of the cluster's objects is used only if it is complete and no process uses the original.

use std::time::Duration;

use quirelog_client::{Method, Request};
use quirelog_testkit::{Signal, TcpProxy, TestCluster, wait_until};

use crate::bucket::{delete_objects, list_all_keys};
use crate::identity::assert_start_is_refused;
use crate::ledger::Ledger;
use crate::nodes::*;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const PREFIX: &str = "copy";

/// Copies the objects without a prefix to `prefix`. One that is deleted meanwhile is left out.
pub async fn copy_objects(cluster: &TestCluster, prefix: &str) {
    let client = create_single_attempt_client(cluster, "s3", REQUEST_TIMEOUT);
    for key in list_all_keys(cluster).await.iter().filter(|key| key.starts_with("v1/")) {
        if let Ok(response) = client.send(Request::new(Method::GET, format!("/quirelog/{key}"))).await {
            let url = format!("{}/quirelog/{prefix}/{key}", cluster.find_node("s3").unwrap().url);
            put_object(&url, response.bytes().await.unwrap().to_vec()).await;
        }
    }
}

async fn put_object(url: &str, contents: Vec<u8>) {
    let client = reqwest::Client::builder().no_proxy().build().unwrap();
    client.put(url).body(contents).send().await.unwrap().error_for_status().unwrap();
}

#[tokio::test]
async fn stale_copy_is_refused_and_a_current_one_replaces_the_original() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    copy_objects(&cluster, PREFIX).await;
    ledger.promote_packs().await;
    stop_node(&mut cluster, "server-0").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    assert_start_is_refused(&mut cluster, "server-0", ".pack; stop all serving processes").await;

    copy_objects(&cluster, PREFIX).await;
    // The location outlasts a restart of the store, and is checked during the hold that follows a reboot.
    cluster.kill_node("store-0").unwrap();
    remove_witness(&cluster, "store-0");
    resume_cluster(&mut cluster).await;
    ledger.append_rows(20).await;
    ledger.promote_packs().await;
    restart_servers(&mut cluster).await;
    ledger.assert_intact().await;

    stop_node(&mut cluster, "server-0").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", None);
    assert_start_is_refused(&mut cluster, "server-0", "this copy of quirelog/copy lacks").await;
}

#[tokio::test]
async fn copy_that_lacks_a_backup_segment_is_refused_until_the_operator_accepts_that() {
    let mut cluster = start_cluster(1, |options| {
        options.shard_count = Some(1);
        TestCluster::enable_backup(options);
    })
    .await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
    cluster.wait_for_backup().await;
    ledger.append_rows(1).await;
    cluster.wait_for_backup().await;
    stop_node(&mut cluster, "server-0").await;
    copy_objects(&cluster, PREFIX).await;
    let is_copied_segment = |key: &String| key.starts_with(PREFIX) && key.contains("/segments/");
    let segment_key = list_all_keys(&cluster).await.into_iter().find(is_copied_segment).unwrap();
    delete_objects(&cluster, &segment_key).await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    assert_start_is_refused(&mut cluster, "server-0", "the backup segment of shard 0").await;

    let (cluster_prefix, _) = segment_key.split_once("/backup/").unwrap();
    let bucket_url = &cluster.find_node("s3").unwrap().url;
    put_object(&format!("{bucket_url}/quirelog/{cluster_prefix}/meta/accept-missing-objects-1"), Vec::new()).await;
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn complete_copy_is_refused_while_another_process_uses_the_original() {
    let mut cluster = start_cluster(1, |options| options.servers = 2).await;
    stop_node(&mut cluster, "server-1").await;
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-1", "bulk-prefix", Some(PREFIX));
    assert_start_is_refused(&mut cluster, "server-1", "a copy of the objects that server-0 uses").await;
}

#[tokio::test]
async fn process_that_was_paused_during_a_move_writes_nothing_to_the_original() {
    let mut cluster = start_cluster(1, |options| options.servers = 2).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    stop_node(&mut cluster, "server-1").await;
    cluster.signal_node("server-0", Signal::STOP).unwrap();
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-1", "bulk-prefix", Some(PREFIX));
    cluster.start_node("server-1").unwrap();
    wait_until_node_ready(&cluster, "server-1").await;
    cluster.signal_node("server-0", Signal::CONT).unwrap();
    wait_until("the process has rejoined", async || ledger.session.move_to("server-0").await.ok()).await;
    ledger.promote_packs().await;
    let keys = list_all_keys(&cluster).await;
    assert!(!keys.iter().any(|key| key.starts_with("v1/") && key.ends_with(".pack")), "{keys:?}");
    wait_until_unready(&cluster, "server-0", "a copy of the objects that server-1 uses").await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn another_endpoint_is_accepted_beside_a_running_process_only_if_it_leads_to_the_same_bucket() {
    let mut cluster = start_cluster(1, |options| options.servers = 2).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    stop_node(&mut cluster, "server-1").await;
    let other_cluster = start_cluster(1, |_| {}).await;
    let (client, other_url) =
        (create_single_attempt_client(&cluster, "s3", REQUEST_TIMEOUT), &other_cluster.find_node("s3").unwrap().url);
    for key in list_all_keys(&cluster).await.iter().filter(|key| key.contains("/meta/claim-")) {
        let response = client.send(Request::new(Method::GET, format!("/quirelog/{key}"))).await.unwrap();
        put_object(&format!("{other_url}/quirelog/{key}"), response.bytes().await.unwrap().to_vec()).await;
    }
    set_option(&mut cluster, "server-1", "bulk-endpoint", Some(other_url));
    assert_start_is_refused(&mut cluster, "server-1", "a copy of the objects that server-0 uses").await;

    let address = cluster.find_node("s3").unwrap().url.strip_prefix("http://").unwrap().parse().unwrap();
    let proxy = TcpProxy::start(address).unwrap();
    set_option(&mut cluster, "server-1", "bulk-endpoint", Some(&format!("http://{}", proxy.address)));
    resume_cluster(&mut cluster).await;
    for server in ["server-1", "server-0"] {
        ledger.session.move_to(server).await.unwrap();
        ledger.promote_packs().await;
        ledger.assert_intact().await;
    }
}
