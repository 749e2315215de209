//! Restores from the bucket that are awaited, are interrupted, or meet a damaged backup.

use std::process::Output;
use std::sync::Arc;
use std::time::Duration;

use clap::{Args, FromArgMatches};
use quirelog_backup::{Bucket, RestorePlan};
use quirelog_client::{Method, Request, Session, Statement};
use quirelog_format::{ClusterId, ShardId};
use quirelog_pages::bulk::BulkOptions;
use quirelog_protocol::control::{ControlReply, ControlRequest, NodeId};
use quirelog_protocol::net::{TcpTransport, TlsOptions};
use quirelog_protocol::shard::{ArchiveCommand, Command, Query, Reply, RestoreCommand};
use quirelog_protocol::{Store, StoreClient, StoreClientConfig, StoreError, StoreFuture};
use quirelog_testkit::{DevOptions, TestCluster, wait_until};
use serde_json::Value;

use crate::bucket::{delete_objects, list_all_keys};
use crate::forced_recovery::assert_refused;
use crate::ledger::Ledger;
use crate::nodes::*;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

fn configure_cluster(options: &mut DevOptions) {
    TestCluster::enable_backup(options);
    (options.servers, options.stores, options.shard_count) = (1, Some(1), Some(2));
    options.promotion_threshold = Some(256 << 10);
}

/// The ledgers cover both shards, and the backup has them.
async fn start_source() -> (TestCluster, Vec<Ledger>) {
    let source = TestCluster::start(configure_cluster).await.unwrap();
    let mut ledgers = Vec::new();
    for index in 0..8 {
        ledgers.push(Ledger::create(&source.client, &format!("ledger-{index}"), 2).await);
    }
    source.wait_for_backup().await;
    (source, ledgers)
}

/// Its transaction is archived as packs, not as a record.
async fn create_large_session(source: &TestCluster) -> Session {
    let session = source.client.session("large");
    session.transact(&[Statement::new("CREATE TABLE scan AS SELECT randomblob(6000000)")]).await.unwrap();
    session
}

async fn get_cluster_id(cluster: &TestCluster) -> String {
    cluster.client.get_cluster().await.unwrap()["cluster_id"].as_str().unwrap().to_owned()
}

async fn run_restore(source: &TestCluster, source_id: &str, target: &TestCluster, options: &[&str]) -> Output {
    let stores = target.get_stores_option().unwrap();
    source
        .run_backup_command(&[&["restore", "--json", "--source", source_id, &stores], options].concat())
        .await
        .unwrap()
}

async fn assert_restored(target: &TestCluster, ledgers: &[Ledger]) {
    for ledger in ledgers {
        let mut copy = ledger.clone();
        copy.session = target.client.session(ledger.session.id());
        copy.assert_intact().await;
    }
}

type CommandFilter = fn(ShardId, &RestoreCommand) -> bool;

/// Fails the commands that `is_dropped` selects, as if the restore had been killed before it sent them.
struct InterruptedStore {
    store: StoreClient,
    is_dropped: CommandFilter,
}

impl Store for InterruptedStore {
    fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        match &command {
            Command::Archive(ArchiveCommand::Restore(command)) if (self.is_dropped)(shard, command) => {
                // The round trips let the commands that were sent before it take effect.
                let replies = [0, 1].map(|shard| self.store.submit(ShardId(shard), Command::ForgetGarbage(Vec::new())));
                Box::pin(async {
                    futures::future::try_join_all(replies).await?;
                    Err(StoreError::Unavailable("the restore was interrupted".to_owned()))
                })
            }
            _ => self.store.submit(shard, command),
        }
    }

    fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        self.store.query(shard, query)
    }

    fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        self.store.call_control(request)
    }

    fn fetch_map_version(&self, node: NodeId, address: String) -> StoreFuture<u64> {
        self.store.fetch_map_version(node, address)
    }
}

pub async fn connect_store(target: &TestCluster) -> StoreClient {
    let stores = target.get_stores_option().unwrap().replace("--stores=", "").split(',').map(String::from).collect();
    let transport = Arc::new(TcpTransport::new(&TlsOptions::default()).unwrap());
    StoreClient::connect(transport, StoreClientConfig::new(stores)).await.unwrap()
}

async fn interrupt_restore(source: &TestCluster, target: &TestCluster, is_dropped: CommandFilter) {
    let store = connect_store(target).await;
    let settings = store.watch_map().borrow().settings;
    let arguments = ["restore", "--bulk-anonymous", "--bulk-endpoint", &source.find_node("s3").unwrap().url];
    let matches = BulkOptions::augment_args(clap::Command::new("restore")).get_matches_from(arguments);
    let bucket = Bucket::new(BulkOptions::from_arg_matches(&matches).unwrap().build_store().unwrap());
    let source_id = ClusterId(u64::from_str_radix(&get_cluster_id(source).await, 16).unwrap());
    let store = InterruptedStore { store, is_dropped };
    let plan = RestorePlan::create_for_cluster(&bucket, source_id, None, &store, settings).await.unwrap();
    let error = plan.restore_cluster(&store, settings, &|_| {}).await.unwrap_err();
    assert!(error.to_string().contains("interrupted"), "{error}");
}

async fn assert_refuses_writes(target: &TestCluster, ledgers: &[Ledger]) {
    let client = create_single_attempt_client(target, "server-0", REQUEST_TIMEOUT);
    let write = async |ledger: &Ledger| {
        client.session(ledger.session.id()).transact(&[Statement::new("CREATE TABLE early(cents)")]).await
    };
    for result in futures::future::join_all(ledgers.iter().map(write)).await {
        assert_eq!(result.unwrap_err().code(), Some("unavailable"));
    }
    assert_eq!(client.release_workflows().await.unwrap_err().code(), Some("unavailable"));
    assert_eq!(target.get_backup_status().await.unwrap()["state"], "restoring");
}

#[tokio::test]
async fn cluster_that_awaits_a_restore_takes_no_write_until_it_has_finished() {
    let (source, ledgers) = start_source().await;
    let target = source.start_neighbor(|options| {
        configure_cluster(options);
        options.await_restore = true;
    });
    let target = target.await.unwrap();
    assert_refuses_writes(&target, &ledgers).await;
    interrupt_restore(&source, &target, |shard, _| shard == ShardId(1)).await;
    assert_refuses_writes(&target, &ledgers).await;
    let output = run_restore(&source, &get_cluster_id(&source).await, &target, &[]).await;
    assert!(output.status.success(), "{output:?}");
    assert_restored(&target, &ledgers).await;
}

/// The limit of "A cluster that is meant for a restore says so" in docs/guarantees.md.
#[tokio::test]
async fn restore_after_a_write_to_a_cluster_without_await_restore_is_refused_and_loses_nothing() {
    let (source, ledgers) = start_source().await;
    let target = source.start_neighbor(configure_cluster).await.unwrap();
    let early_ledger = Ledger::create(&target.client, ledgers[0].session.id(), 1).await;
    let source_id = get_cluster_id(&source).await;
    let output = run_restore(&source, &source_id, &target, &[]).await;
    assert_refused(output, "restore into a new one, created with --await-restore");
    early_ledger.assert_intact().await;

    let target = source.start_neighbor(configure_cluster).await.unwrap();
    let output = run_restore(&source, &source_id, &target, &[]).await;
    assert!(output.status.success(), "{output:?}");
    assert_restored(&target, &ledgers).await;
}

#[tokio::test]
async fn restore_that_has_opened_one_shard_opens_all() {
    let (source, ledgers) = start_source().await;
    let target = source.start_neighbor(configure_cluster).await.unwrap();
    interrupt_restore(&source, &target, |shard, command| shard == ShardId(1) && *command == RestoreCommand::Finish)
        .await;
    assert_ne!(target.get_backup_status().await.unwrap()["state"], "restoring");
    assert_restored(&target, &ledgers).await;
    target.client.release_workflows().await.unwrap();
    assert_eq!(target.get_backup_status().await.unwrap()["are_workflows_paused"], false);
}

#[tokio::test]
async fn continued_restore_drops_the_incomplete_sessions_that_the_source_has_purged() {
    let (source, ledgers) = start_source().await;
    let large_session = create_large_session(&source).await;
    source.wait_for_backup().await;
    let target = source.start_neighbor(configure_cluster).await.unwrap();
    let is_dropped = |_, command: &_| {
        matches!(command, RestoreCommand::AddBlob { .. } | RestoreCommand::Prepare { .. } | RestoreCommand::Finish)
    };
    interrupt_restore(&source, &target, is_dropped).await;
    assert!(target.client.get_cluster().await.unwrap()["session_count"] != 0);
    for session in ledgers[1..].iter().map(|ledger| &ledger.session).chain([&large_session]) {
        session.delete().await.unwrap();
        session.purge().await.unwrap();
    }
    let is_purged = |status: &Value| status["pending_purge_count"] == 0;
    wait_until("the purges have finished", async || source.get_backup_status().await.ok().filter(is_purged)).await;

    let output = run_restore(&source, &get_cluster_id(&source).await, &target, &[]).await;
    assert!(output.status.success(), "{output:?}");
    assert_restored(&target, &ledgers[..1]).await;
    assert_eq!(target.client.get_cluster().await.unwrap()["session_count"], 1);
}

/// Deletes segments of shard 0 from a backup, and expects the restore to ask for a time. `keeps_later_segments` leaves
/// a hole and no record of the latest cut. Otherwise the listing ends early.
async fn assert_truncation_is_refused(keeps_later_segments: bool, expected_evidence: &str) {
    let (mut source, ledgers) = start_source().await;
    let source_id = get_cluster_id(&source).await;
    let list_segments = async |source: &TestCluster| -> Vec<_> {
        list_all_keys(source).await.into_iter().filter(|key| key.contains("/backup/0000/segments/")).collect()
    };
    // `--at` selects only a confirmed cut, and the confirmation of the last one may be in a segment that is deleted below.
    source.wait_for_backup().await;
    let old_count = list_segments(&source).await.len();
    source.wait_for_backup().await;
    let later_time = humantime::parse_rfc3339(&source.wait_for_backup().await).unwrap();
    let later_ms = later_time.duration_since(std::time::UNIX_EPOCH).unwrap().as_millis();
    let client = create_single_attempt_client(&source, "s3", REQUEST_TIMEOUT);
    wait_until("the bucket has later segments, and records their cut", async || {
        let key = list_all_keys(&source).await.into_iter().find(|key| key.ends_with("/latest-cut"))?;
        let read_text = async |key: &str| {
            client.send(Request::new(Method::GET, format!("/quirelog/{key}"))).await.ok()?.text().await.ok()
        };
        let text = read_text(&format!("{key}-updates/{}", read_text(&key).await?.lines().nth(1)?)).await?;
        (text.trim().parse::<u128>().unwrap() >= later_ms && list_segments(&source).await.len() > old_count + 1)
            .then_some(())
    })
    .await;
    source.kill_node("server-0").unwrap();
    // An upload that is still in progress must not add a segment after the deletions.
    source.kill_node("s3").unwrap();
    source.start_node("s3").unwrap();
    wait_until("the bucket answers", async || {
        client.send(Request::new(Method::GET, "/quirelog?list-type=2")).await.ok()
    })
    .await;
    for key in list_segments(&source).await[old_count..].iter().take(if keeps_later_segments { 1 } else { usize::MAX })
    {
        delete_objects(&source, key).await;
    }
    if keeps_later_segments {
        delete_objects(&source, "/latest-cut").await;
    }

    let output = source.run_backup_command(&["verify", "--source", &source_id]).await.unwrap();
    let problems = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success() && problems.contains(expected_evidence), "{output:?}");

    let target = source.start_neighbor(configure_cluster).await.unwrap();
    let output = run_restore(&source, &source_id, &target, &[]).await;
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected_evidence), "{output:?}");
    let time = message.split_once("--at ").unwrap().1.split(' ').next().unwrap();
    let output = run_restore(&source, &source_id, &target, &["--at", time]).await;
    assert!(output.status.success(), "{output:?}");
    assert_restored(&target, &ledgers).await;
}

#[tokio::test]
async fn restore_of_the_latest_state_refuses_a_hole() {
    assert_truncation_is_refused(true, "is missing").await;
}

#[tokio::test]
async fn restore_of_the_latest_state_refuses_a_listing_that_ends_early() {
    assert_truncation_is_refused(false, "listing lacks").await;
}

#[tokio::test]
async fn lost_bulk_object_costs_only_its_session() {
    let (mut source, ledgers) = start_source().await;
    create_large_session(&source).await.run_maintenance("promote").await.unwrap();
    source.wait_for_backup().await;
    let source_id = get_cluster_id(&source).await;
    source.kill_node("server-0").unwrap();
    delete_objects(&source, ".pack").await;

    let target = source.start_neighbor(configure_cluster).await.unwrap();
    let output = run_restore(&source, &source_id, &target, &[]).await;
    let result: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert!(!output.status.success() && result["session_count"] == ledgers.len(), "{output:?}");
    assert!(result["problems"][0].as_str().unwrap().contains("\"large\" was left out"), "{result}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("warning: session \"large\" was left out"), "{output:?}");
    assert_restored(&target, &ledgers).await;
}

#[tokio::test]
async fn restore_into_another_shard_count_continues_after_an_interruption_and_a_kill() {
    let (source, ledgers) = start_source().await;
    let deleted_ids: Vec<_> = (0..24).map(|index| format!("deleted-{index}")).collect();
    for id in &deleted_ids {
        Ledger::create(&source.client, id, 1).await.session.delete().await.unwrap();
    }
    create_large_session(&source).await;
    source.wait_for_backup().await;
    let target = source.start_neighbor(|options| {
        configure_cluster(options);
        (options.shard_count, options.await_restore) = (Some(5), true);
    });
    let mut target = target.await.unwrap();
    let filters: [CommandFilter; 2] = [
        |shard, command| shard == ShardId(4) && !matches!(command, RestoreCommand::Begin { .. }),
        |_, command| *command == RestoreCommand::Finish,
    ];
    for is_dropped in filters {
        interrupt_restore(&source, &target, is_dropped).await;
        assert_refuses_writes(&target, &ledgers).await;
        target.kill_node("store-0").unwrap();
        target.start_node("store-0").unwrap();
    }
    let source_id = get_cluster_id(&source).await;
    let output = run_restore(&source, &source_id, &target, &[]).await;
    assert!(output.status.success(), "{output:?}");
    target.kill_all_nodes().unwrap();
    target.start_stopped_nodes().unwrap();
    target.wait_until_ready().await.unwrap();
    assert_restored(&target, &ledgers).await;
    assert!(target.client.session("large").verify().await.unwrap().ok);
    for id in &deleted_ids {
        // It fails for an id without a tombstone.
        target.client.session(id).purge().await.unwrap();
    }
    target.wait_for_backup().await;
    let output = source.run_backup_command(&["verify", "--source", &get_cluster_id(&target).await]).await.unwrap();
    assert!(output.status.success(), "{output:?}");
}
