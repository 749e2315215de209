//! This release opens the store directories, buckets and backups in `data/`. A change that fails these tests breaks
//! existing clusters: see docs/formats.md, and add a new directory instead of rewriting one.

use std::path::{Path, PathBuf};
use std::time::Duration;

use quirelog_client::{Method, Outcome, PastPoint, Request, Session, Statement};
use quirelog_format::SessionId;
use quirelog_protocol::version::PROTOCOL_VERSION;
use quirelog_testkit::{BucketGateway, Node, Role, Signal, TestCluster, build_s3_error, wait_until};
use serde_json::{Value, json};

use crate::bucket::{assert_bucket_is_exact, delete_objects, list_all_keys};
use crate::files::{find_text, replace_directory};
use crate::forced_recovery::recover_store;
use crate::history::{back_up_stores, replace_server, restore_stores, wait_for_marker_updates, wait_for_refusal};
use crate::identity::assert_start_is_refused;
use crate::ledger::Ledger;
use crate::location::{PREFIX, assert_stale_copy_is_refused, copy_objects, switch_to_stale_copy};
use crate::membership::add_store;
use crate::nodes::*;
use crate::rehearsal::recover_copy;

const STORED_NODES: [&str; 2] = ["store-0", "s3"];
const BULK_ROW_COUNT: u64 = 200;
/// Two such steps follow the bulk rows, for a hot pack and a flushed tail. A last row stays in the Raft log.
const STEP_ROW_COUNT: u64 = 20;
const ROW_COUNT: u64 = BULK_ROW_COUNT + 2 * STEP_ROW_COUNT + 1;

/// The LSN of `acme` after its bulk rows, and of `closed` and `erased` before their deletes.
const FIRST_ROWS_LSN: u64 = 2;
const BACKUP_RETENTION: Duration = Duration::from_secs(100 * 365 * 86_400);

fn get_fixture_directory(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/durability/data").join(name)
}

async fn start_small_cluster() -> TestCluster {
    start_small_cluster_with_servers(1).await
}

async fn start_small_cluster_with_servers(server_count: u16) -> TestCluster {
    start_cluster(1, |options| {
        (options.servers, options.shard_count) = (server_count, Some(1));
        options.server_arguments.extend(["--retention=100years", "--backup-interval=200ms"].map(String::from));
        options.store_arguments.push("--flush-size=8KiB".into());
    })
    .await
}

fn replace_stored_nodes(cluster: &TestCluster, fixture_name: &str) {
    for name in STORED_NODES {
        replace_directory(&get_fixture_directory(fixture_name).join(name), &get_data_directory(cluster, name));
    }
    remove_witness(cluster, "store-0");
}

/// Returns a cluster with the data of the fixture, in which only `started_nodes` run.
async fn load_fixture(fixture_name: &str, started_nodes: &[&str]) -> TestCluster {
    let mut cluster = start_small_cluster().await;
    cluster.kill_all_nodes().unwrap();
    replace_stored_nodes(&cluster, fixture_name);
    started_nodes.iter().for_each(|name| cluster.start_node(name).unwrap());
    cluster.wait_until_ready().await.unwrap();
    cluster
}

#[tokio::test]
async fn data_of_format_version_4_opens_and_takes_steps() {
    let mut cluster = load_fixture("v4", &STORED_NODES).await;
    // The cluster has no identity yet, and must not claim a prefix that lacks its objects.
    set_option(&mut cluster, "server-0", "bulk-prefix", Some("typo"));
    assert_start_is_refused(&mut cluster, "server-0", "bulk objects, but none is there").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", None);
    resume_cluster(&mut cluster).await;

    let ledger = continue_stored_ledger(&cluster).await;
    restart_servers(&mut cluster).await;
    assert_bucket_is_exact(&cluster, &ledger).await;
}

#[tokio::test]
async fn data_of_format_version_5_opens_and_keeps_its_backup_across_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    assert_eq!(cluster.client.get_cluster().await.unwrap()["cluster_version"], 3);
    let mut ledger = continue_stored_ledger(&cluster).await;
    assert_stored_history_is_readable(&cluster).await;

    wait_until("the version is set", async || cluster.client.set_cluster_version(PROTOCOL_VERSION).await.ok()).await;
    ledger.append_rows(STEP_ROW_COUNT).await;
    cluster.kill_all_nodes().unwrap();
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
    assert_stored_history_is_readable(&cluster).await;
}

async fn has_identity_header(cluster: &TestCluster) -> bool {
    let response = reqwest::get(format!("{}/v1/slots", cluster.find_node("server-0").unwrap().url)).await.unwrap();
    response.headers().contains_key("quirelog-cluster-identity")
}

#[tokio::test]
async fn cluster_names_itself_and_remembers_refusals_only_from_version_4() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    let set_invalid_budget = async || {
        let request = Request::new(Method::PUT, "/v1/cluster/hot_budget").with_body(json!({"hot_budget_bytes": 1}));
        let error = cluster.client.send(request).await.unwrap_err();
        (error.code() == Some("invalid_request")).then(|| error.outcome())
    };
    assert!(!has_identity_header(&cluster).await);
    assert_eq!(wait_until("the budget is refused", &set_invalid_budget).await, Outcome::Unknown);

    wait_until("the version is set", async || cluster.client.set_cluster_version(PROTOCOL_VERSION).await.ok()).await;
    wait_until("the cluster names itself", async || has_identity_header(&cluster).await.then_some(())).await;
    let is_definite = async || set_invalid_budget().await.filter(|outcome| *outcome == Outcome::NotCommitted);
    wait_until("the refusal is definite", is_definite).await;
}

#[tokio::test]
async fn stale_copy_is_refused_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    wait_for_marker_updates(&cluster).await;
    let ledger = switch_to_stale_copy(&mut cluster).await;
    assert_stale_copy_is_refused(&mut cluster).await;

    copy_objects(&cluster, PREFIX).await;
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
    assert_stored_history_is_readable(&cluster).await;
}

#[tokio::test]
async fn stale_copy_with_a_marker_of_the_previous_release_is_refused_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    // No serving process has run yet, so the copy gets the fixture's marker.
    copy_objects(&cluster, PREFIX).await;
    assert!(list_all_keys(&cluster).await.iter().any(|key| key.starts_with(PREFIX) && key.ends_with("/meta/marker")));
    resume_cluster(&mut cluster).await;
    Ledger::create(&cluster.client, "late", 20).await.promote_packs().await;
    stop_node(&mut cluster, "server-0").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    assert_stale_copy_is_refused(&mut cluster).await;
}

#[tokio::test]
async fn stale_copy_at_another_endpoint_is_refused_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    wait_for_marker_updates(&cluster).await;
    let mut copy = start_small_cluster().await;
    copy.kill_all_nodes().unwrap();
    cluster.kill_all_nodes().unwrap();
    replace_directory(&get_data_directory(&cluster, "s3"), &get_data_directory(&copy, "s3"));
    copy.start_node("s3").unwrap();
    wait_until("the copy answers", async || copy.get_bulk_probe().unwrap().get_stats().await.ok()).await;
    resume_cluster(&mut cluster).await;
    Ledger::create(&cluster.client, "late", 20).await.promote_packs().await;
    stop_node(&mut cluster, "server-0").await;
    set_option(&mut cluster, "server-0", "bulk-endpoint", Some(&copy.find_node("s3").unwrap().url));
    assert_stale_copy_is_refused(&mut cluster).await;
}

#[tokio::test]
async fn former_location_is_refused_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    wait_for_marker_updates(&cluster).await;
    stop_node(&mut cluster, "server-0").await;
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    resume_cluster(&mut cluster).await;
    // The former location lacks only backup segments.
    Ledger::create(&cluster.client, "late", 2).await;
    cluster.wait_for_backup().await;
    stop_node(&mut cluster, "server-0").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", None);
    assert_stale_copy_is_refused(&mut cluster).await;
}

/// Stops `server-0`, and gives it a copy that has the fixture's marker and lacks the newest objects.
async fn load_fixture_with_stale_copy() -> TestCluster {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    copy_objects(&cluster, PREFIX).await;
    resume_cluster(&mut cluster).await;
    Ledger::create(&cluster.client, "late", 2).await;
    cluster.wait_for_backup().await;
    stop_node(&mut cluster, "server-0").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    cluster
}

#[tokio::test]
async fn stale_copy_is_refused_after_a_start_in_an_outage_before_set_version() {
    let mut cluster = load_fixture_with_stale_copy().await;
    set_outage(&cluster, true).await;
    cluster.start_node("server-0").unwrap();
    wait_until_node_ready(&cluster, "server-0").await;
    set_outage(&cluster, false).await;
    wait_until_unready(&cluster, "server-0", "lacks at least").await;
    stop_node(&mut cluster, "server-0").await;
    assert_stale_copy_is_refused(&mut cluster).await;
}

/// Starts `server-0` behind a gateway that fails the first request of its check of the bucket.
async fn resume_with_failing_check(cluster: &mut TestCluster) -> BucketGateway {
    resume_with_failing_keys(cluster, &["copy-time"]).await
}

async fn resume_with_failing_keys(cluster: &mut TestCluster, failing_names: &'static [&'static str]) -> BucketGateway {
    let gateway = BucketGateway::start(&cluster.find_node("s3").unwrap().url).await.unwrap();
    gateway.set_interceptor(move |request| {
        failing_names.iter().any(|name| request.uri.path().contains(name)).then(|| build_s3_error(500, "InternalError"))
    });
    set_option(cluster, "server-0", "bulk-endpoint", Some(&gateway.url));
    resume_cluster(cluster).await;
    gateway
}

#[tokio::test]
async fn stale_copy_is_refused_after_a_long_delay_of_its_check_before_set_version() {
    let mut cluster = load_fixture_with_stale_copy().await;
    let gateway = resume_with_failing_check(&mut cluster).await;
    cluster.wait_for_backup().await;
    stop_node(&mut cluster, "server-0").await;
    gateway.set_interceptor(|_| None);
    assert_stale_copy_is_refused(&mut cluster).await;
}

#[tokio::test]
async fn stale_copy_is_refused_although_set_version_precedes_its_check() {
    let mut cluster = load_fixture_with_stale_copy().await;
    let gateway = resume_with_failing_check(&mut cluster).await;
    wait_until("the version is set", async || cluster.client.set_cluster_version(PROTOCOL_VERSION).await.ok()).await;
    cluster.wait_for_backup().await;
    stop_node(&mut cluster, "server-0").await;
    gateway.set_interceptor(|_| None);
    assert_stale_copy_is_refused(&mut cluster).await;
}

#[tokio::test]
async fn stale_copy_is_refused_after_a_promotion_that_precedes_its_check_before_set_version() {
    let (mut cluster, session_id) = load_fixture_with_copy_that_lacks_a_pack().await;
    let gateway = resume_with_failing_check(&mut cluster).await;
    Ledger::create(&cluster.client, &session_id, 20).await.promote_packs().await;
    assert_stale_copy_is_refused_at_restart(&mut cluster, &gateway).await;
}

#[tokio::test]
async fn stale_copy_is_refused_after_a_promotion_that_precedes_its_record_before_set_version() {
    let (mut cluster, session_id) = load_fixture_with_copy_that_lacks_a_pack().await;
    let gateway = resume_with_failing_keys(&mut cluster, &["copy-time", "unchecked-since"]).await;
    Ledger::create(&cluster.client, &session_id, 20).await.assert_intact().await;
    let client = create_single_attempt_client(&cluster, "server-0", Duration::from_secs(60));
    let promotion = client.session(&session_id).run_maintenance("promote").await;
    assert_stale_copy_is_refused_at_restart(&mut cluster, &gateway).await;
    assert_eq!(promotion.unwrap_err().code(), Some("bulk_unavailable"));
}

#[tokio::test]
async fn promotions_resume_once_the_unchecked_use_is_recorded_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    let gateway = resume_with_failing_keys(&mut cluster, &["copy-time", "unchecked-since"]).await;
    let ledger = Ledger::create(&cluster.client, "late", 20).await;
    // It reads the session's bulk packs.
    cluster.client.session("acme").run_maintenance("verify").await.unwrap();
    gateway.set_interceptor(|request| {
        request.uri.path().contains("copy-time").then(|| build_s3_error(500, "InternalError"))
    });
    wait_until("a promotion succeeds", async || ledger.session.run_maintenance("promote").await.ok()).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn stale_copy_is_refused_after_a_late_put_of_the_unchecked_record_before_set_version() {
    let (mut cluster, session_id) = load_fixture_with_copy_that_lacks_a_pack().await;
    let gateway = resume_with_failing_check(&mut cluster).await;
    Ledger::create(&cluster.client, &session_id, 20).await.promote_packs().await;
    // Modification times have whole seconds.
    tokio::time::sleep(Duration::from_secs(2)).await;
    let key = list_all_keys(&cluster).await.into_iter().find(|key| key.ends_with("/meta/unchecked-since")).unwrap();
    let client = create_single_attempt_client(&cluster, "s3", Duration::from_secs(60));
    client.send(Request::new(Method::PUT, format!("/quirelog/{key}")).with_body(json!(0))).await.unwrap();
    assert_stale_copy_is_refused_at_restart(&mut cluster, &gateway).await;
}

async fn assert_stale_copy_is_refused_at_restart(cluster: &mut TestCluster, gateway: &BucketGateway) {
    stop_node(cluster, "server-0").await;
    gateway.set_interceptor(|_| None);
    assert_stale_copy_is_refused(cluster).await;
}

/// Stops `server-0`, and gives it a copy that lacks only a pack. Also returns an unused session id of that pack's shard.
async fn load_fixture_with_copy_that_lacks_a_pack() -> (TestCluster, String) {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    copy_objects(&cluster, PREFIX).await;
    resume_cluster(&mut cluster).await;
    let disable_backup = async || cluster.client.set_backup_retention(Duration::ZERO).await.ok();
    wait_until("the backup is off", disable_backup).await;
    let ledger = Ledger::create(&cluster.client, "late", 20).await;
    ledger.promote_packs().await;
    // Sessions of one slot are in one shard.
    let get_slot = |id: &str| SessionId::new(id).unwrap().slot();
    let other_id = (0..).map(|index| format!("other-{index}")).find(|id| get_slot(id) == get_slot("late")).unwrap();
    stop_node(&mut cluster, "server-0").await;
    set_option(&mut cluster, "server-0", "bulk-prefix", Some(PREFIX));
    (cluster, other_id)
}

#[tokio::test]
async fn original_that_lacks_an_old_segment_is_accepted_after_a_long_delay_of_its_check_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    let ledger = Ledger::create(&cluster.client, "late", 2).await;
    cluster.wait_for_backup().await;
    let old_keys = list_all_keys(&cluster).await;
    let lost_key = old_keys.iter().filter(|key| key.contains("/segments/")).max().unwrap().clone();
    // Modification times have whole seconds, and a marker is written every 2 s.
    cluster.wait_for_backup().await;
    wait_for_marker_updates(&cluster).await;
    stop_node(&mut cluster, "server-0").await;
    delete_objects(&cluster, &lost_key).await;
    let gateway = resume_with_failing_check(&mut cluster).await;
    cluster.wait_for_backup().await;
    let has_record = async || list_all_keys(&cluster).await.iter().any(|key| key.contains("/meta/unchecked-since"));
    assert!(has_record().await);
    gateway.set_interceptor(|_| None);
    wait_until("the check has passed", async || (!has_record().await).then_some(())).await;
    ledger.assert_intact().await;
}

#[tokio::test]
async fn lagging_listing_prevents_no_start_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    let gateway = BucketGateway::start(&cluster.find_node("s3").unwrap().url).await.unwrap();
    set_option(&mut cluster, "server-0", "bulk-endpoint", Some(&gateway.url));
    resume_cluster(&mut cluster).await;
    let ledger = Ledger::create(&cluster.client, "late", 20).await;
    ledger.promote_packs().await;
    cluster.wait_for_backup().await;
    for hides_segments in [false, true] {
        stop_node(&mut cluster, "server-0").await;
        let mut listing_count = 0;
        gateway.set_interceptor(move |request| {
            let query = request.uri.query().filter(|query| query.contains("list-type") && !query.contains("meta"))?;
            let is_selected = if hides_segments { query.contains("segments") } else { !query.contains("backup") };
            listing_count += u32::from(is_selected);
            (is_selected && listing_count <= 2).then(|| build_s3_error(200, "").map(|_| "<ListBucketResult/>".into()))
        });
        cluster.start_node("server-0").unwrap();
        let client = create_single_attempt_client(&cluster, "server-0", Duration::from_secs(60));
        wait_until("server-0 is ready", async || {
            assert!(
                cluster.take_exited_nodes().is_empty(),
                "the start was refused; hides_segments is {hides_segments}"
            );
            client.send(Request::new(Method::GET, "/readyz")).await.ok()
        })
        .await;
        ledger.assert_intact().await;
    }
}

#[tokio::test]
async fn unlisted_delete_counts_as_no_gap_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    let ledger = Ledger::create(&cluster.client, "late", 2).await;
    cluster.wait_for_backup().await;
    let listed_keys = list_all_keys(&cluster).await;
    ledger.session.delete().await.unwrap();
    let client = create_single_attempt_client(&cluster, "server-0", Duration::from_secs(60));
    let create_snapshot =
        || client.send(Request::new(Method::POST, "/v1/sessions/late/snapshots").with_body(json!({"lsn": 1})));
    create_snapshot().await.unwrap();
    for key in list_all_keys(&cluster).await {
        if key.contains("/segments/") && !listed_keys.contains(&key) {
            delete_objects(&cluster, &key).await;
        }
    }
    assert_eq!(create_snapshot().await.unwrap_err().code(), Some("bulk_unavailable"));
}

#[tokio::test]
async fn copy_of_a_live_backup_is_intact_at_an_earlier_time() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    let time = cluster.wait_for_backup().await;
    cluster.wait_for_backup().await;
    let listed_keys = list_all_keys(&cluster).await;
    cluster.wait_for_backup().await;
    stop_node(&mut cluster, "server-0").await;
    for key in list_all_keys(&cluster).await.iter().filter(|key| !listed_keys.contains(key)) {
        delete_objects(&cluster, key).await;
    }
    for (arguments, is_intact) in [(&["verify", "--at", &time][..], true), (&["verify"][..], false)] {
        let output = cluster.run_backup_command(arguments).await.unwrap();
        assert_eq!(output.status.success(), is_intact, "{output:?}");
    }
}

#[tokio::test]
async fn lost_older_pack_prevents_no_start_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    let older_keys = list_all_keys(&cluster).await;
    let ledger = Ledger::create(&cluster.client, "late", 20).await;
    ledger.promote_packs().await;
    stop_node(&mut cluster, "server-0").await;
    for key in older_keys.iter().filter(|key| key.ends_with(".pack")) {
        delete_objects(&cluster, key).await;
    }
    resume_cluster(&mut cluster).await;
    ledger.assert_intact().await;
}

/// A known issue: see journal/bug-stale-copy-of-the-prefix.md.
#[tokio::test]
#[should_panic(expected = "both copies are in use")]
async fn second_copy_at_another_endpoint_is_refused_before_set_version() {
    let mut cluster = start_small_cluster_with_servers(2).await;
    cluster.kill_all_nodes().unwrap();
    replace_stored_nodes(&cluster, "v4");
    resume_cluster(&mut cluster).await;
    let mut copy = start_small_cluster().await;
    copy.kill_all_nodes().unwrap();
    cluster.kill_all_nodes().unwrap();
    replace_directory(&get_data_directory(&cluster, "s3"), &get_data_directory(&copy, "s3"));
    copy.start_node("s3").unwrap();
    wait_until("the copy answers", async || copy.get_bulk_probe().unwrap().get_stats().await.ok()).await;
    set_option(&mut cluster, "server-1", "bulk-endpoint", Some(&copy.find_node("s3").unwrap().url));
    cluster.start_stopped_nodes().unwrap();
    let clients =
        ["server-0", "server-1"].map(|name| create_single_attempt_client(&cluster, name, Duration::from_secs(60)));
    wait_until("a serving process has exited", async || {
        let requests = clients.iter().map(|client| client.send(Request::new(Method::GET, "/readyz")));
        assert!(futures::future::try_join_all(requests).await.is_err(), "both copies are in use");
        cluster.take_exited_nodes().pop()
    })
    .await;
}

#[tokio::test]
async fn refused_rehearsal_opens_no_session_before_set_version() {
    let mut original = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut original).await;
    let ledger = Ledger::create(&original.client, "small", 2).await;
    let mut rehearsal = recover_copy(&mut original).await;
    rehearsal.start_node("store-0").unwrap();
    wait_until_node_ready(&rehearsal, "store-0").await;
    rehearsal.start_node("server-0").unwrap();
    wait_until_unready(&rehearsal, "server-0", "the cluster from before the forced recovery still runs").await;
    let client = create_single_attempt_client(&rehearsal, "server-0", Duration::from_secs(60));
    let error = ledger.with_client(&client).check_rows().await.expect_err("the rehearsal has opened a session");
    assert_eq!(error.code(), Some("unavailable"), "{error}");
}

/// A known issue: see journal/bug-restored-disks-during-an-outage.md.
#[tokio::test]
#[should_panic(expected = "the stale state was served")]
async fn restored_store_serves_nothing_during_an_outage_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    let ledger = Ledger::create(&cluster.client, "small", 20).await;
    back_up_stores(&mut cluster);
    resume_cluster(&mut cluster).await;
    ledger.clone().append_rows(1).await;
    stop_node(&mut cluster, "server-0").await;
    set_outage(&cluster, true).await;
    restore_stores(&mut cluster, &["store-0"]);
    replace_server(&mut cluster, "server-0");
    wait_for_refusal(&cluster, "server-0", &ledger, "has read the marker").await;
}

/// A known issue: see journal/bug-lost-nodes-during-an-outage.md.
#[tokio::test]
#[should_panic(expected = "the stale state was served")]
async fn lost_node_serves_no_process_that_starts_during_an_outage_before_set_version() {
    let mut cluster = load_fixture("v5", &STORED_NODES).await;
    resume_cluster(&mut cluster).await;
    let ledger = Ledger::create(&cluster.client, "small", 20).await;
    add_store(&mut cluster, 1).await;
    add_store(&mut cluster, 2).await;
    wait_until("the shard and the control group have three current voters", async || {
        for name in ["store-0", "store-1", "store-2"] {
            let is_settled = |replica: &&Value| {
                replica["is_caught_up"] == true && replica["membership"]["voters"].as_array().map(Vec::len) == Some(3)
            };
            (list_replicas(&cluster, name).await?.iter().filter(is_settled).count() == 2).then_some(())?;
        }
        Some(())
    })
    .await;
    let find_address =
        |store: &Node| store.command.iter().find_map(|argument| argument.strip_prefix("--listen=").map(String::from));
    let addresses: Vec<_> = cluster.list_nodes(Role::Store).iter().filter_map(find_address).collect();
    // The pause acts as a partition between the two histories.
    ["store-1", "store-2"].iter().for_each(|name| cluster.signal_node(name, Signal::STOP).unwrap());
    ["server-0", "store-0"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    let output = recover_store(&cluster, &["--lost-nodes=2,3", "--accept-data-loss"]);
    assert!(output.status.success(), "{output:?}");
    ["store-0", "server-0"].iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_until_node_ready(&cluster, "server-0").await;
    ledger.clone().append_rows(1).await;

    ["store-0", "server-0"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    set_outage(&cluster, true).await;
    ["store-1", "store-2"].iter().for_each(|name| cluster.signal_node(name, Signal::CONT).unwrap());
    set_option(&mut cluster, "server-0", "stores", Some(&addresses.join(",")));
    replace_server(&mut cluster, "server-0");
    wait_for_refusal(&cluster, "server-0", &ledger, "only the marker can show").await;
}

#[tokio::test]
async fn complete_copy_is_refused_beside_a_user_of_the_original_before_set_version() {
    let mut cluster = start_small_cluster_with_servers(2).await;
    cluster.kill_all_nodes().unwrap();
    replace_stored_nodes(&cluster, "v5");
    resume_cluster(&mut cluster).await;
    wait_for_marker_updates(&cluster).await;
    stop_node(&mut cluster, "server-1").await;
    copy_objects(&cluster, PREFIX).await;
    set_option(&mut cluster, "server-1", "bulk-prefix", Some(PREFIX));
    assert_start_is_refused(&mut cluster, "server-1", "a copy of the objects that server-0 uses").await;
}

#[tokio::test]
async fn backup_of_format_version_1_is_restored_from_the_bucket_alone() {
    let source = load_fixture("v5", &["s3"]).await;
    let target =
        source.start_neighbor(|options| (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(1)));
    let target = target.await.unwrap();
    let output = source.run_backup_command(&["restore", &target.get_stores_option().unwrap()]).await.unwrap();
    assert!(output.status.success(), "{output:?}");
    target.client.release_workflows().await.unwrap();

    Ledger { session: target.client.session("acme"), row_count: ROW_COUNT }.assert_intact().await;
    finish_stored_workflow(&target.client.session("acme")).await;
    for id in ["closed", "erased"] {
        assert_eq!(target.client.session(id).get_status().await.unwrap_err().code(), Some("not_found"));
    }
}

async fn assert_stored_history_is_readable(cluster: &TestCluster) {
    cluster.wait_for_backup().await;
    let (point, ttl) = (PastPoint::Lsn(FIRST_ROWS_LSN), Duration::from_secs(600));
    for (id, row_count) in [("acme", BULK_ROW_COUNT), ("closed", STEP_ROW_COUNT)] {
        let ledger = Ledger { session: cluster.client.session(id), row_count };
        let snapshot = ledger.session.create_past_snapshot(&point, ttl).await.unwrap();
        let select = [Statement::new("SELECT number, payload FROM entry ORDER BY rowid")];
        ledger
            .assert_rows(&ledger.session.query_snapshot(&snapshot.snapshot_id, &select).await.unwrap().results[0].rows);
        ledger.session.release_snapshot(&snapshot.snapshot_id).await.unwrap();
    }
    let error = cluster.client.session("erased").create_past_snapshot(&point, ttl).await.unwrap_err();
    assert_eq!(error.code(), Some("not_found"));
    let output = cluster.run_backup_command(&["verify", "--all-history"]).await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

async fn finish_stored_workflow(session: &Session) {
    session.signal_workflow("close", "approved", json!(null)).await.unwrap();
    let workflow = session.wait_for_workflow("close", Duration::from_secs(60)).await.unwrap();
    assert_eq!(workflow.status, "completed", "{workflow:?}");
    let reply = session.query(&[Statement::new("SELECT stage FROM closing ORDER BY rowid")]).await.unwrap();
    assert_eq!(reply.results[0].rows, [[json!("requested")], [json!("approved")]]);
}

/// Checks the rows, the key and the workflow that each fixture has in `acme`, and then rewrites its packs.
async fn continue_stored_ledger(cluster: &TestCluster) -> Ledger {
    let mut ledger = Ledger { session: cluster.client.session("acme"), row_count: ROW_COUNT };
    let status = ledger.session.get_status().await.unwrap();
    assert!(status.bulk_bytes > 0 && status.hot_bytes > 0, "{status:?}");
    ledger.assert_intact().await;

    // The stored idempotency key makes the repeated step a duplicate.
    ledger.row_count -= 1;
    ledger.append_rows(1).await;
    assert_eq!(ledger.session.get_status().await.unwrap().lsn, status.lsn);

    finish_stored_workflow(&ledger.session).await;

    ledger.append_rows(STEP_ROW_COUNT).await;
    for operation in ["promote", "compact"] {
        ledger.session.run_maintenance(operation).await.unwrap();
    }
    ledger
}

#[tokio::test]
#[ignore = "writes the fixture of a new format version"]
async fn write_fixture() {
    let directory = get_fixture_directory("v5");
    assert!(!directory.exists(), "{} exists and must not be rewritten", directory.display());
    let mut cluster = start_small_cluster().await;
    cluster.client.set_backup_retention(BACKUP_RETENTION).await.unwrap();
    cluster.wait_for_backup().await;
    for id in ["closed", "erased"] {
        Ledger::create(&cluster.client, id, STEP_ROW_COUNT).await.session.delete().await.unwrap();
    }
    cluster.client.session("erased").purge().await.unwrap();
    wait_until("the purge is complete", async || {
        (cluster.get_backup_status().await.unwrap()["pending_purge_count"] == 0).then_some(())
    })
    .await;
    let mut ledger = Ledger::create(&cluster.client, "acme", BULK_ROW_COUNT).await;
    let script = json!({"steps": [
        {"statements": [{"sql": "CREATE TABLE closing AS SELECT 'requested' AS stage"}]},
        {"signal": "approved", "statements": [{"sql": "INSERT INTO closing VALUES ('approved')"}]},
    ]});
    ledger.session.start_workflow("close", "sql_script", script).await.unwrap();
    wait_until("the workflow waits for its signal", async || {
        (ledger.session.get_workflow("close").await.unwrap().status == "waiting").then_some(())
    })
    .await;
    ledger.promote_packs().await;
    ledger.append_rows(STEP_ROW_COUNT).await;
    ledger.session.run_maintenance("checkpoint").await.unwrap();
    ledger.append_rows(STEP_ROW_COUNT).await;
    ledger.append_rows(1).await;
    cluster.wait_for_backup().await;
    stop_node(&mut cluster, "server-0").await;
    stop_node(&mut cluster, "store-0").await;

    // Leaves an address in the cluster map that can never be another process's.
    const UNUSABLE_ADDRESS: &str = "127.0.0.1:0";
    let mut store = cluster.find_node("store-0").unwrap().clone();
    store.command.push(format!("--advertise={UNUSABLE_ADDRESS}"));
    cluster.define_node(store);
    cluster.start_node("store-0").unwrap();
    let store_directory = get_data_directory(&cluster, "store-0");
    wait_until("the log holds the new address", async || find_text(&store_directory, UNUSABLE_ADDRESS).pop()).await;
    for name in STORED_NODES {
        stop_node(&mut cluster, name).await;
        replace_directory(&get_data_directory(&cluster, name), &directory.join(name));
    }
}
