//! A copy of the cluster's objects is used only if it is complete and no process uses the original.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use quirelog_backup::{MAX_LISTING_LAG, fetch_status, submit_command};
use quirelog_client::{Method, Request};
use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlReply, ControlRequest};
use quirelog_protocol::shard::{ArchiveCommand, Cut};
use quirelog_testkit::{BucketGateway, FaultSettings, Signal, TcpProxy, TestCluster, build_s3_error, wait_until};
use serde_json::json;

use crate::bucket::{delete_objects, list_all_keys, list_object_keys};
use crate::compatibility::{STORED_NODES, load_fixture};
use crate::corruption::{assert_reported_as_corrupt, create_cold_ledger};
use crate::files::replace_directory;
use crate::forced_recovery::recover_store;
use crate::history::{back_up_stores, restore_stores, wait_for_marker_updates};
use crate::identity::assert_start_is_refused;
use crate::ledger::Ledger;
use crate::nodes::*;
use crate::restore::connect_store;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
pub const PREFIX: &str = "copy";

/// Copies the objects without a prefix to `prefix`. One that is deleted meanwhile is left out.
pub async fn copy_objects(cluster: &TestCluster, prefix: &str) {
    let client = create_single_attempt_client(cluster, "s3", REQUEST_TIMEOUT);
    for key in list_all_keys(cluster).await.iter().filter(|key| key.starts_with("v1/")) {
        // A read of the marker can fail while it is rewritten.
        let read_object = async || match client.send(Request::new(Method::GET, format!("/quirelog/{key}"))).await {
            Ok(response) => response.bytes().await.ok().map(Some),
            Err(_) => (!list_all_keys(cluster).await.contains(key)).then_some(None),
        };
        if let Some(contents) = wait_until("the object was read or deleted", read_object).await {
            let url = format!("{}/quirelog/{prefix}/{key}", cluster.find_node("s3").unwrap().url);
            put_object(&url, contents.to_vec()).await;
        }
    }
}

pub async fn put_object(url: &str, contents: Vec<u8>) {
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
async fn complete_copy_is_accepted_although_its_listing_lags() {
    let check_move = async |hides_segments: bool| {
        let mut cluster = start_cluster(1, |options| {
            options.shard_count = Some(1);
            TestCluster::enable_backup(options);
        })
        .await;
        let mut ledger = Ledger::create(&cluster.client, "acme", 20).await;
        ledger.promote_packs().await;
        cluster.wait_for_backup().await;
        stop_node(&mut cluster, "server-0").await;
        copy_objects(&cluster, PREFIX).await;

        let gateway = BucketGateway::start(&cluster.find_node("s3").unwrap().url).await.unwrap();
        let first_listing_time = Arc::new(OnceLock::new());
        let lag_start = first_listing_time.clone();
        gateway.set_interceptor(move |request| {
            let query = request.uri.query().filter(|query| query.contains("list-type") && !query.contains("meta"))?;
            let is_selected = if hides_segments { query.contains("segments") } else { !query.contains("backup") };
            let is_lagging = is_selected && lag_start.get_or_init(Instant::now).elapsed() < MAX_LISTING_LAG / 2;
            is_lagging.then(|| build_s3_error(200, "").map(|_| "<ListBucketResult/>".into()))
        });
        set_option(&mut cluster, "server-0", "bulk-endpoint", Some(&gateway.url));
        set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
        cluster.start_node("server-0").unwrap();
        let client = create_single_attempt_client(&cluster, "server-0", REQUEST_TIMEOUT);
        wait_until("server-0 is ready", async || {
            assert!(
                cluster.take_exited_nodes().is_empty(),
                "the start was refused; hides_segments is {hides_segments}"
            );
            client.send(Request::new(Method::GET, "/readyz")).await.ok()
        })
        .await;
        assert!(first_listing_time.get().is_some_and(|time| time.elapsed() >= MAX_LISTING_LAG));
        ledger.append_rows(1).await;
        ledger.assert_intact().await;
    };
    tokio::join!(check_move(false), check_move(true));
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
async fn short_pause_of_the_only_user_of_the_original_causes_no_move() {
    let mut cluster = start_cluster(1, |options| options.servers = 2).await;
    stop_node(&mut cluster, "server-1").await;
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-1", "bulk-prefix", Some(PREFIX));
    cluster.signal_node("server-0", Signal::STOP).unwrap();
    cluster.start_node("server-1").unwrap();
    // The control group removes a silent process after one second.
    tokio::time::sleep(Duration::from_millis(2500)).await;
    cluster.signal_node("server-0", Signal::CONT).unwrap();
    let log_file = cluster.find_node("server-1").unwrap().log_file.clone();
    wait_until("server-1 has refused the copy", async || {
        let log = std::fs::read_to_string(&log_file).ok()?;
        assert!(!log.contains("moving the cluster's location"), "{log}");
        log.contains("a copy of the objects that server-0 uses").then_some(())
    })
    .await;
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
async fn segment_that_a_paused_process_uploads_after_a_move_leaves_no_hole_in_the_backup() {
    let mut cluster = start_cluster(1, |options| {
        (options.servers, options.shard_count) = (2, Some(1));
        TestCluster::enable_backup(options);
    })
    .await;
    let mut ledger = Ledger::create(&cluster.client, "acme", 2).await;
    stop_node(&mut cluster, "server-1").await;
    cluster.wait_for_backup().await;
    let request = Request::new(Method::PUT, "/_fault_points").with_body(json!({ "archive.built": "pause" }));
    // The process may pause before it replies.
    let _ = create_single_attempt_client(&cluster, "server-0", Duration::from_secs(5)).send(request).await;
    let status_path = format!("/proc/{}/status", cluster.find_node("server-0").unwrap().pid.unwrap());
    wait_until("the process has paused", async || {
        std::fs::read_to_string(&status_path).unwrap().contains("(stopped)").then_some(())
    })
    .await;
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-1", "bulk-prefix", Some(PREFIX));
    // The new process must not archive the same events first.
    set_option(&mut cluster, "server-1", "backup-interval", Some("1000h"));
    cluster.start_node("server-1").unwrap();
    wait_until_node_ready(&cluster, "server-1").await;
    cluster.signal_node("server-0", Signal::CONT).unwrap();
    wait_until_unready(&cluster, "server-0", "a copy of the objects that server-1 uses").await;

    cluster.kill_node("server-0").unwrap();
    stop_node(&mut cluster, "server-1").await;
    set_option(&mut cluster, "server-1", "backup-interval", Some("200ms"));
    cluster.start_node("server-1").unwrap();
    ledger.append_rows(1).await;
    cluster.wait_for_backup().await;
    let output = cluster.run_backup_command(&["verify", "--all-history", "--bulk-prefix", PREFIX]).await.unwrap();
    assert!(output.status.success(), "{output:?}");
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

#[tokio::test]
async fn move_that_starts_during_an_outage_finishes_once_the_bucket_is_back() {
    const SERVERS: [&str; 2] = ["server-0", "server-1"];
    let mut cluster = start_cluster(1, |options| options.servers = 2).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    ledger.promote_packs().await;
    for name in SERVERS {
        stop_node(&mut cluster, name).await;
        set_option(&mut cluster, name, "bulk-prefix", Some(PREFIX));
    }
    copy_objects(&cluster, PREFIX).await;
    set_outage(&cluster, true).await;
    resume_cluster(&mut cluster).await;
    set_outage(&cluster, false).await;
    for name in SERVERS {
        wait_until_packs_are_readable(&ledger, name).await;
    }
}

#[tokio::test]
async fn move_that_starts_during_an_outage_finishes_while_requests_to_the_bucket_fail() {
    const SERVERS: [&str; 5] = ["server-0", "server-1", "server-2", "server-3", "server-4"];
    let mut cluster = start_cluster(1, |options| (options.servers, options.shard_count) = (5, Some(1))).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    ledger.promote_packs().await;
    for name in SERVERS {
        stop_node(&mut cluster, name).await;
        set_option(&mut cluster, name, "bulk-prefix", Some(PREFIX));
    }
    copy_objects(&cluster, PREFIX).await;
    set_outage(&cluster, true).await;
    resume_cluster(&mut cluster).await;
    let faults = FaultSettings { error_rate: 0.3, ..Default::default() };
    cluster.get_bulk_probe().unwrap().set_faults(faults).await.unwrap();
    let has_moved = |name: &&str| {
        let log = std::fs::read_to_string(&cluster.find_node(name).unwrap().log_file);
        log.is_ok_and(|log| log.contains("moving the cluster's location"))
    };
    wait_until("a process has moved the cluster", async || SERVERS.iter().any(has_moved).then_some(())).await;
    set_outage(&cluster, false).await;
    let verify_packs = async || ledger.session.verify().await.ok().filter(|verification| verification.ok);
    wait_until("the packs are readable", verify_packs).await;
}

#[tokio::test]
async fn process_that_starts_on_a_copy_during_an_outage_does_not_move_a_running_cluster() {
    let mut cluster = start_cluster(1, |options| options.servers = 2).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    stop_node(&mut cluster, "server-1").await;
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-1", "bulk-prefix", Some(PREFIX));
    set_outage(&cluster, true).await;
    resume_cluster(&mut cluster).await;
    set_outage(&cluster, false).await;
    wait_until_unready(&cluster, "server-1", "not a member").await;
    ledger.promote_packs().await;
    ledger.assert_intact().await;
    let keys = list_all_keys(&cluster).await;
    assert!(!keys.iter().any(|key| key.starts_with(PREFIX) && key.ends_with(".pack")), "{keys:?}");
}

#[tokio::test]
async fn endpoint_that_is_confirmed_late_is_accepted() {
    let mut cluster = start_cluster(1, |options| options.servers = 2).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    stop_node(&mut cluster, "server-1").await;
    stop_node(&mut cluster, "server-0").await;
    let address = cluster.find_node("s3").unwrap().url.strip_prefix("http://").unwrap().parse().unwrap();
    let proxy = TcpProxy::start(address).unwrap();
    set_option(&mut cluster, "server-0", "bulk-endpoint", Some(&format!("http://{}", proxy.address)));
    cluster.start_node("server-0").unwrap();
    wait_until_node_ready(&cluster, "server-0").await;
    ledger.promote_packs().await;

    // Only the proxy's endpoint is recorded, and the only process that uses it cannot read an announcement.
    let closed_socket = tokio::net::TcpSocket::new_v4().unwrap();
    closed_socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    stop_node(&mut cluster, "server-0").await;
    proxy.set_target(closed_socket.local_addr().unwrap());
    set_outage(&cluster, true).await;
    resume_cluster(&mut cluster).await;
    set_outage(&cluster, false).await;
    let log_file = &cluster.find_node("server-1").unwrap().log_file;
    wait_until("server-1 has made all its attempts", async || {
        let log = std::fs::read_to_string(log_file).ok()?;
        assert!(!log.contains("refusing the bucket"), "{log}");
        log.contains("server-0 may still use the recorded location").then_some(())
    })
    .await;
    proxy.set_target(address);
    wait_until_packs_are_readable(&ledger, "server-1").await;
}

async fn wait_until_packs_are_readable(ledger: &Ledger, server: &str) {
    wait_until(&format!("{server} reads the packs"), async || {
        ledger.session.move_to(server).await.ok()?;
        ledger.session.verify().await.ok().filter(|verification| verification.ok)?;
        ledger.session.get_status().await.ok().filter(|status| status.owner.as_deref() == Some(server))
    })
    .await;
    ledger.check_rows().await.unwrap();
}

/// Stops `server-0`, and gives it a copy of the objects that lacks the packs of a new ledger.
pub async fn switch_to_stale_copy(cluster: &mut TestCluster) -> Ledger {
    let ledger = Ledger::create(&cluster.client, "late", 20).await;
    copy_objects(cluster, PREFIX).await;
    ledger.promote_packs().await;
    stop_node(cluster, "server-0").await;
    set_option(cluster, "server-0", "bulk-prefix", Some(PREFIX));
    ledger
}

pub async fn assert_stale_copy_is_refused(cluster: &mut TestCluster) {
    cluster.start_stopped_nodes().unwrap();
    let client = create_single_attempt_client(cluster, "server-0", REQUEST_TIMEOUT);
    wait_until("the serving process has exited", async || {
        let is_ready = client.send(Request::new(Method::GET, "/readyz")).await.is_ok();
        assert!(!is_ready, "the stale copy was accepted");
        cluster.take_exited_nodes().pop()
    })
    .await;
    let log = cluster.find_node("server-0").unwrap().read_log_tail();
    assert!(log.contains("lacks at least"), "{log}");
}

#[tokio::test]
async fn stale_copy_is_refused_directly_after_a_forced_recovery() {
    let mut cluster = start_cluster(1, TestCluster::enable_backup).await;
    cluster.wait_for_backup().await;
    let ledger = switch_to_stale_copy(&mut cluster).await;
    cluster.kill_node("store-0").unwrap();
    let output = recover_store(&cluster, &["--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    assert_stale_copy_is_refused(&mut cluster).await;

    copy_objects(&cluster, PREFIX).await;
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn older_disk_is_recovered_on_a_copy_from_which_later_steps_have_deleted_objects() {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    let mut deleted_ledger = Ledger::create(&cluster.client, "deleted", 20).await;
    deleted_ledger.promote_packs().await;
    back_up_stores(&mut cluster);
    resume_cluster(&mut cluster).await;
    deleted_ledger.append_rows(1).await;
    deleted_ledger.session.delete().await.unwrap();
    wait_until("the packs are deleted", async || list_object_keys(&cluster).await.is_empty().then_some(())).await;
    wait_for_marker_updates(&cluster).await;
    stop_node(&mut cluster, "server-0").await;
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    restore_stores(&mut cluster, &["store-0"]);
    cluster.kill_node("store-0").unwrap();
    let output = recover_store(&cluster, &["--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn earlier_copy_behind_the_recorded_names_is_refused_only_if_it_lacks_an_object() {
    let mut cluster = start_cluster(1, |options| options.shard_count = Some(1)).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    let (bucket_directory, directory) = (get_data_directory(&cluster, "s3"), cluster.directory().to_owned());
    cluster.kill_node("s3").unwrap();
    replace_directory(&bucket_directory, &directory.join("earlier"));
    resume_cluster(&mut cluster).await;
    ledger.promote_packs().await;
    wait_for_marker_updates(&cluster).await;
    cluster.kill_all_nodes().unwrap();
    replace_directory(&bucket_directory, &directory.join("current"));
    replace_directory(&directory.join("earlier"), &bucket_directory);
    std::fs::remove_dir_all(cluster.find_node("server-0").unwrap().cache_dir.as_ref().unwrap()).unwrap();
    for name in ["s3", "store-0"] {
        cluster.start_node(name).unwrap();
    }
    wait_until("the bucket answers", async || cluster.get_bulk_probe().unwrap().get_stats().await.ok()).await;
    assert_stale_copy_is_refused(&mut cluster).await;

    cluster.kill_node("s3").unwrap();
    replace_directory(&directory.join("current"), &bucket_directory);
    cluster.start_node("s3").unwrap();
    wait_until("the bucket answers", async || cluster.get_bulk_probe().unwrap().get_stats().await.ok()).await;
    delete_objects(&cluster, "/meta/marker").await;
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn uploaded_copy_behind_the_recorded_names_is_refused_only_if_it_lacks_an_object() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = Ledger::create(&cluster.client, "acme", 20).await;
    ledger.promote_packs().await;
    stop_node(&mut cluster, "server-0").await;
    let client = create_single_attempt_client(&cluster, "s3", REQUEST_TIMEOUT);
    let mut objects = Vec::new();
    for key in list_all_keys(&cluster).await {
        let response = client.send(Request::new(Method::GET, format!("/quirelog/{key}"))).await.unwrap();
        let url = format!("{}/quirelog/{key}", cluster.find_node("s3").unwrap().url);
        objects.push((url, response.bytes().await.unwrap().to_vec()));
    }
    delete_objects(&cluster, "v1/").await;
    // Modification times have a resolution of one second.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let (packs, metadata): (Vec<_>, Vec<_>) = objects.into_iter().partition(|(url, _)| url.ends_with(".pack"));
    for (url, contents) in metadata {
        put_object(&url, contents).await;
    }
    for _ in 0..2 {
        assert_stale_copy_is_refused(&mut cluster).await;
    }

    for (url, contents) in packs {
        put_object(&url, contents).await;
    }
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;

    // A later loss concerns only its session.
    stop_node(&mut cluster, "server-0").await;
    delete_objects(&cluster, ".pack").await;
    resume_cluster(&mut cluster).await;
    Ledger::create(&cluster.client, "other", 2).await.assert_intact().await;
}

#[tokio::test]
async fn complete_copy_is_accepted_while_the_base_after_a_gap_awaits_its_upload() {
    let mut cluster = start_cluster(1, |options| {
        options.shard_count = Some(1);
        TestCluster::enable_backup(options);
    })
    .await;
    // The base of a shard without sessions is complete at once.
    cluster.wait_for_backup().await;
    stop_node(&mut cluster, "server-0").await;
    let store = connect_store(&cluster).await;
    let status = fetch_status(&store, ShardId(0)).await.unwrap();
    let cuts =
        (1..=3).map(|index| Cut { number: status.announced.number + index, time_ms: status.announced.time_ms + index });
    let commands = cuts.flat_map(|cut| [ArchiveCommand::AnnounceCut(cut), ArchiveCommand::MarkCut(cut)]);
    for command in [ArchiveCommand::Abandon { start_position: status.start_position }].into_iter().chain(commands) {
        submit_command(&store, ShardId(0), command).await.unwrap();
    }
    assert!(!fetch_status(&store, ShardId(0)).await.unwrap().lacks_base);
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    resume_cluster(&mut cluster).await;
    Ledger::create(&cluster.client, "acme", 2).await.assert_intact().await;
}

/// The limit of "The bucket's contents are not replaced" in docs/guarantees.md.
#[tokio::test]
async fn copy_with_equal_names_times_and_marker_is_accepted_and_its_missing_pack_is_an_error() {
    let mut cluster = start_cluster(1, |_| {}).await;
    let ledger = create_cold_ledger(&mut cluster).await;
    wait_for_marker_updates(&cluster).await;
    delete_objects(&cluster, ".pack").await;
    restart_servers(&mut cluster).await;
    assert_reported_as_corrupt(&ledger).await;
    let other_ledger = Ledger::create(&cluster.client, "other", 20).await;
    other_ledger.promote_packs().await;
    other_ledger.assert_intact().await;
}

#[tokio::test]
async fn upgraded_cluster_records_no_incomplete_copy_as_its_first_location() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    copy_objects(&cluster, PREFIX).await;
    let keys = list_all_keys(&cluster).await;
    for key in keys.iter().filter(|key| key.starts_with(PREFIX) && key.ends_with(".pack")) {
        delete_objects(&cluster, key).await;
    }
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    assert_start_is_refused(&mut cluster, "server-0", ".pack; stop all serving processes").await;
    let reply = connect_store(&cluster).await.call_control(ControlRequest::GetLocation).await.unwrap();
    assert!(matches!(reply, ControlReply::Location { location: None, .. }), "{reply:?}");

    set_option(&mut cluster, "server-0", "bulk-prefix", None);
    resume_cluster(&mut cluster).await;
    assert!(cluster.client.session("acme").verify().await.unwrap().ok);
}
