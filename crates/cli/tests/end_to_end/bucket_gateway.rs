//! Restores and backups through a gateway that makes the S3 emulator behave like other services.

use std::process::Output;
use std::time::Duration;

use quirelog_format::SessionId;
use quirelog_testkit::{BucketGateway, DevOptions, Role, TestCluster, build_s3_error, wait_until};
use tokio::process::Command;

use crate::fixture::*;

fn configure_cluster(options: &mut DevOptions) {
    (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(2));
    options.promotion_threshold = Some(PROMOTION_THRESHOLD_BYTES);
}

/// Returns a cluster whose backup names a bulk pack, and a gateway to its bucket.
async fn start_source() -> (TestCluster, BucketGateway) {
    let source = TestCluster::start(|options| {
        configure_cluster(options);
        options.server_arguments.push("--backup-interval=200ms".into());
    });
    let source = source.await.unwrap();
    let session = source.client.session("ledger");
    session.transact(&build_document_insert(1000)).await.unwrap();
    wait_for_bulk_packs(&session).await;
    source.client.set_backup_retention(Duration::from_secs(3600)).await.unwrap();
    source.wait_for_backup().await;
    let gateway = BucketGateway::start(&source.find_node("s3").unwrap().url).await.unwrap();
    (source, gateway)
}

/// Runs `quirelog backup` with signed requests, and with the endpoint in the environment.
async fn run_backup_command(gateway: &BucketGateway, arguments: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
    command.env_clear().arg("backup").args(arguments).arg("--bulk-bucket=quirelog");
    command.envs([("AWS_ENDPOINT_URL", &*gateway.url), ("AWS_ACCESS_KEY_ID", "id"), ("AWS_SECRET_ACCESS_KEY", "key")]);
    command.kill_on_drop(true).output().await.unwrap()
}

#[tokio::test]
async fn endpoint_variable_may_name_a_service_without_tls() {
    let (_source, gateway) = start_source().await;
    let output = run_backup_command(&gateway, &["verify"]).await;
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn restore_outlasts_requests_to_slow_down_and_sends_no_marker_outside_a_prefix() {
    let (source, gateway) = start_source().await;
    let mut copy_count = 0;
    gateway.set_interceptor(move |request| {
        if request.headers.contains_key("x-amz-copy-source") {
            copy_count += 1;
            return (copy_count <= 11).then(|| build_s3_error(503, "SlowDown"));
        }
        let get_value = |name| request.uri.query()?.split('&').find_map(|pair| pair.strip_prefix(name));
        let is_outside = !get_value("start-after=")?.starts_with(get_value("prefix=")?);
        is_outside.then(|| build_s3_error(400, "InvalidArgument"))
    });
    let target = source.start_neighbor(configure_cluster).await.unwrap();
    let output = run_backup_command(&gateway, &["restore", &target.get_stores_option().unwrap()]).await;
    assert!(output.status.success(), "{output:?}");
    assert_verified(&target.client.session("ledger")).await;
}

#[tokio::test]
async fn expired_catalog_that_cannot_be_deleted_keeps_no_segment_and_stops_no_purge() {
    let (source, gateway) = start_source().await;
    let (sender, is_segment_deleted) = tokio::sync::watch::channel(false);
    gateway.set_interceptor(move |request| {
        let is_delete_of = |kind| request.method == "DELETE" && request.uri.path().contains(kind);
        sender.send_modify(|is_deleted| *is_deleted |= is_delete_of("/segments/"));
        is_delete_of("/bases/").then(|| build_s3_error(403, "AccessDenied"))
    });
    let cluster = source.start_neighbor(|options| {
        TestCluster::enable_backup(options);
        (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(1));
        options.bulk_endpoint = Some(gateway.url.clone());
    });
    let cluster = cluster.await.unwrap();
    let session = cluster.client.session("customer");
    execute_sql(&session, "CREATE TABLE note (text)").await;
    cluster.wait_for_backup().await;
    cluster.client.set_backup_retention(Duration::ZERO).await.unwrap();
    wait_until("a segment is deleted", async || is_segment_deleted.borrow().then_some(())).await;

    session.delete().await.unwrap();
    session.purge().await.unwrap();
    let is_complete = async || (cluster.get_backup_status().await.ok()?["pending_purge_count"] == 0).then_some(());
    wait_until("the purge is complete", is_complete).await;
}

#[tokio::test]
async fn process_that_the_bucket_denies_leaves_the_backup_to_its_peer_and_returns() {
    let cluster = TestCluster::start(|options| {
        TestCluster::enable_backup(options);
        (options.servers, options.stores, options.shard_count) = (2, Some(1), Some(2));
    });
    let mut cluster = cluster.await.unwrap();
    let bucket_url = cluster.find_node("s3").unwrap().url.clone();
    let gateway = BucketGateway::start(&bucket_url).await.unwrap();
    let mut node = cluster.find_node("server-1").unwrap().clone();
    node.command.iter_mut().for_each(|argument| *argument = argument.replace(&bucket_url, &gateway.url));
    cluster.kill_node("server-1").unwrap();
    cluster.define_node(node);
    cluster.start_node("server-1").unwrap();
    let ready_url = format!("{}/readyz", cluster.list_nodes(Role::Server)[1].url);
    let wait_for_status = async |expected_status: u16| {
        let has_status = async || (reqwest::get(&ready_url).await.ok()?.status() == expected_status).then_some(());
        wait_until(&format!("/readyz of server-1 has status {expected_status}"), has_status).await;
    };
    wait_for_status(200).await;
    // The owner of slot 0 archives the first shard.
    let mut ids = (0..).map(|index| format!("ledger-{index}"));
    let session = cluster.client.session(ids.find(|id| SessionId::new(id).unwrap().slot().0 == 0).unwrap());
    session.transact(&build_document_insert(1)).await.unwrap();
    session.move_to("server-1").await.unwrap();

    gateway.set_interceptor(|_| Some(build_s3_error(403, "AccessDenied")));
    wait_for_status(503).await;
    cluster.wait_for_backup().await;
    gateway.set_interceptor(|_| None);
    wait_for_status(200).await;
}
