//! This release opens `data/02f3a14`: three store nodes, a bucket and a receipt file of release 0.3.0, which was killed
//! under load. `data/write_cluster.py` wrote it. A change that fails these tests breaks existing clusters, so never
//! write that directory again.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use quirelog_client::{PastPoint, Session, Statement};
use quirelog_testkit::{DevOptions, Role, TestCluster, copy_directory, wait_until};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::cluster::*;

const SELECT_ROWS: &str = "SELECT number, payload FROM entry ORDER BY rowid";
const DELETED_ROW_COUNT: u64 = 3;

/// The contents of `expected.json`.
#[derive(Deserialize)]
struct ExpectedData {
    /// The acknowledged rows of each session. One more may have been in flight.
    row_counts: BTreeMap<String, u64>,
    /// The rows that the backup was known to cover.
    backup_row_counts: BTreeMap<String, u64>,
    /// Of the session `archive`, like `past_state`.
    snapshot_row_counts: BTreeMap<String, u64>,
    past_state: PastState,
    /// The last LSNs of `closed`, which was deleted, and of `erased`, which was also purged.
    deleted_lsns: BTreeMap<String, u64>,
}

#[derive(Deserialize)]
struct PastState {
    at: String,
    lsn: u64,
    row_count: u64,
}

fn get_data_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/ledger/data/02f3a14")
}

fn read_expected_data() -> Result<ExpectedData> {
    Ok(serde_json::from_slice(&std::fs::read(get_data_directory().join("expected.json"))?)?)
}

fn configure_cluster(options: &mut DevOptions) {
    configure_application(options);
    (options.servers, options.shard_count) = (1, Some(2));
    options.server_arguments.extend(["--retention=100years", "--backup-interval=200ms"].map(String::from));
}

/// Returns a stopped cluster that has the stored data.
async fn load_cluster() -> Result<TestCluster> {
    let mut cluster = TestCluster::start(configure_cluster).await?;
    cluster.load_stored_data(&get_data_directory())?;
    Ok(cluster)
}

async fn resume_cluster(cluster: &mut TestCluster) -> Result<()> {
    cluster.start_stopped_nodes()?;
    cluster.wait_until_ready().await
}

fn build_payload(session: &Session, number: u64) -> String {
    format!("{}/{number};", session.id()).repeat(10)
}

fn build_rows(session: &Session, row_count: u64) -> Vec<Vec<Value>> {
    (0..row_count).map(|number| vec![json!(number), json!(build_payload(session, number))]).collect()
}

/// Sends the request that inserted row `number`, with its idempotency key, and returns the step's LSN.
async fn append_row(session: &Session, number: u64) -> Result<u64> {
    let statements = [
        Statement::new("CREATE TABLE IF NOT EXISTS entry (number INTEGER, payload TEXT)"),
        Statement::new("INSERT INTO entry VALUES (?, ?)").bind(number).bind(build_payload(session, number)),
    ];
    Ok(session.transact_with_key(&format!("row-{number}"), &statements).await?.lsn)
}

async fn assert_rows(session: &Session, expected_row_counts: RangeInclusive<u64>) -> Result<()> {
    let rows = session.query(&[Statement::new(SELECT_ROWS)]).await?.results.remove(0).rows;
    let row_count = rows.len() as u64;
    assert!(expected_row_counts.contains(&row_count), "{} has {row_count} rows", session.id());
    assert_eq!(rows, build_rows(session, row_count));
    assert!(session.verify().await?.ok);
    Ok(())
}

async fn assert_snapshot_rows(session: &Session, snapshot_id: &str, row_count: u64) -> Result<()> {
    let reply = session.query_snapshot(snapshot_id, &[Statement::new(SELECT_ROWS)]).await?;
    assert_eq!(reply.results[0].rows, build_rows(session, row_count));
    Ok(())
}

/// Checks each session's rows, and then repeats all of its requests, of which only the missing ones may take effect.
async fn continue_sessions(cluster: &TestCluster, min_row_counts: &BTreeMap<String, u64>) -> Result<()> {
    for (id, acknowledged_count) in read_expected_data()?.row_counts {
        let session = cluster.client.session(&id);
        assert_rows(&session, min_row_counts[&id]..=acknowledged_count + 1).await?;
        for number in 0..acknowledged_count + 2 {
            assert_eq!(append_row(&session, number).await?, number + 1);
        }
        assert_rows(&session, acknowledged_count + 2..=acknowledged_count + 2).await?;
    }
    Ok(())
}

async fn assert_deleted_sessions_stay_deleted(cluster: &TestCluster) -> Result<()> {
    for id in read_expected_data()?.deleted_lsns.keys() {
        // A client that does not bind its attempts to an incarnation repeats a request from before the delete.
        let body = json!({"statements": [{"sql": "CREATE TABLE entry (number INTEGER)"}]});
        let url = format!("{}/v1/sessions/{id}/transactions", cluster.find_node("server-0")?.url);
        let response = reqwest::Client::new().post(url).header("Idempotency-Key", "row-0").json(&body).send().await?;
        assert!(response.status().is_client_error(), "{id}: {}", response.text().await?);
        assert_eq!(cluster.client.session(id).get_status().await.unwrap_err().code(), Some("not_found"));
    }
    Ok(())
}

async fn finish_workflows(cluster: &TestCluster) -> Result<()> {
    let (acme, globex) = (cluster.client.session("acme"), cluster.client.session("globex"));
    assert_eq!(acme.get_workflow("transfer").await?.status, "completed");
    wait_for_status(&globex, "close", "waiting").await;
    acme.signal_workflow("paid-invoice", "paid", json!(null)).await?;
    acme.cancel_workflow("voided-invoice").await?;
    globex.cancel_workflow("close").await?;
    wait_for_status(&acme, "paid-invoice", "completed").await;
    wait_for_status(&acme, "voided-invoice", "cancelled").await;
    wait_for_status(&globex, "close", "cancelled").await;
    run_workflow(&globex, "refund", "transfer", json!({"target_ledger": "acme", "amount_cents": 50})).await?;

    let select_balances = "SELECT cash.balance_cents, receivables.balance_cents, revenue.balance_cents
        FROM accounts cash, accounts receivables, accounts revenue
        WHERE (cash.name, receivables.name, revenue.name) = ('cash', 'receivables', 'revenue')";
    assert_eq!(query_row(&acme, select_balances).await?, json!([1_000_500, 0, -700]));
    assert_eq!(query_row(&globex, select_balances).await?, json!([1_000_200, 0, 0]));
    Ok(())
}

async fn assert_history_is_readable(cluster: &TestCluster) -> Result<()> {
    let ExpectedData { snapshot_row_counts, past_state, deleted_lsns, .. } = read_expected_data()?;
    let [archive, closed, erased] = ["archive", "closed", "erased"].map(|id| cluster.client.session(id));
    assert!(archive.get_status().await?.bulk_bytes > 0);
    for (snapshot_id, row_count) in snapshot_row_counts {
        assert_snapshot_rows(&archive, &snapshot_id, row_count).await?;
    }
    cluster.wait_for_backup().await;
    let ttl = Duration::from_secs(600);
    for (session, point, row_count) in [
        (&archive, PastPoint::Lsn(past_state.lsn), past_state.row_count),
        (&archive, PastPoint::Time(past_state.at), past_state.row_count),
        (&closed, PastPoint::Lsn(deleted_lsns["closed"]), DELETED_ROW_COUNT),
    ] {
        let snapshot = session.create_past_snapshot(&point, ttl).await?;
        assert_snapshot_rows(session, &snapshot.snapshot_id, row_count).await?;
    }
    let error = erased.create_past_snapshot(&PastPoint::Lsn(deleted_lsns["erased"]), ttl).await.unwrap_err();
    assert_eq!(error.code(), Some("not_found"));
    let output = cluster.run_backup_command(&["verify", "--all-history"]).await?;
    ensure!(output.status.success(), "{output:?}");
    Ok(())
}

#[tokio::test]
async fn crashed_cluster_opens_with_all_acknowledged_data() -> Result<()> {
    let mut cluster = load_cluster().await?;
    resume_cluster(&mut cluster).await?;
    assert_eq!(cluster.client.get_cluster().await?["cluster_version"], 5);
    continue_sessions(&cluster, &read_expected_data()?.row_counts).await?;
    assert_deleted_sessions_stay_deleted(&cluster).await?;
    finish_workflows(&cluster).await?;
    assert_history_is_readable(&cluster).await
}

fn read_files(directory: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    let mut files = BTreeMap::new();
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            files.extend(read_files(&path)?);
        } else {
            files.insert(path.clone(), std::fs::read(path)?);
        }
    }
    Ok(files)
}

/// Starts the stopped store node `name` without `--upgrade`.
async fn assert_directory_is_refused(cluster: &mut TestCluster, name: &str) -> Result<()> {
    let (node, directory) = (cluster.find_node(name)?.clone(), cluster.directory().join(name));
    let (mut node_without_flag, files) = (node.clone(), read_files(&directory)?);
    node_without_flag.command.retain(|argument| argument != "--upgrade");
    cluster.define_node(node_without_flag);
    cluster.start_node(name)?;
    let (_, status) = wait_until("the node has exited", async || cluster.take_exited_nodes().pop()).await;
    let log = node.read_log_tail();
    assert!(!status.success() && log.contains("3. Start every store node with this release and --upgrade"), "{log}");
    assert!(read_files(&directory)? == files, "{name} changed a file");
    cluster.define_node(node);
    Ok(())
}

#[tokio::test]
async fn old_directory_needs_the_flag_also_when_it_returns_to_the_upgraded_cluster() -> Result<()> {
    let mut cluster = load_cluster().await?;
    assert_directory_is_refused(&mut cluster, "store-2").await?;
    resume_cluster(&mut cluster).await?;
    finish_workflows(&cluster).await?;

    cluster.kill_node("store-2")?;
    let directory = cluster.directory().join("store-2");
    // Releases 0.2.0 and 0.3.0 refuse every version but 4 and 5.
    assert_eq!(std::fs::read_to_string(directory.join("format-version"))?, "6");
    std::fs::remove_dir_all(&directory)?;
    copy_directory(&get_data_directory().join("store-2"), &directory)?;
    assert_directory_is_refused(&mut cluster, "store-2").await?;
    resume_cluster(&mut cluster).await?;
    // From here on, every quorum includes the node that has returned.
    cluster.kill_node("store-0")?;
    continue_sessions(&cluster, &read_expected_data()?.row_counts).await
}

#[tokio::test]
async fn upgrade_resumes_after_crashes() -> Result<()> {
    let mut cluster = load_cluster().await?;
    let stores = cluster.list_nodes(Role::Store);
    for mut store in stores.clone() {
        // The stages are logged at the default level.
        store.command.retain(|argument| !argument.starts_with("QUIRELOG_LOG="));
        cluster.define_node(store);
    }
    let count_log_lines = |text: &str| -> usize {
        stores.iter().map(|store| std::fs::read_to_string(&store.log_file).unwrap().matches(text).count()).sum()
    };
    for text in ["upgraded the data directory", "changing the ensemble", "upgrading to protocol version"] {
        let initial_count = count_log_lines(text);
        stores.iter().try_for_each(|store| cluster.start_node(&store.name))?;
        // The previous round may have passed this stage before its crash.
        let has_reached_stage = async || {
            (count_log_lines(text) > initial_count || count_log_lines("upgrading to protocol version") >= 3)
                .then_some(())
        };
        wait_until(text, has_reached_stage).await;
        cluster.kill_all_nodes()?;
    }
    resume_cluster(&mut cluster).await?;
    continue_sessions(&cluster, &read_expected_data()?.row_counts).await?;
    finish_workflows(&cluster).await
}

/// Returns a new cluster with `shard_count` shards that has the latest state of the backup of `source`.
async fn restore_backup(source: &TestCluster, shard_count: u16) -> Result<TestCluster> {
    let configure_target = |options: &mut DevOptions| {
        configure_cluster(options);
        options.shard_count = Some(shard_count);
    };
    let target = source.start_neighbor(configure_target).await?;
    let output = source.run_backup_command(&["restore", &target.get_stores_option()?]).await?;
    ensure!(output.status.success(), "{output:?}");
    target.client.release_workflows().await?;
    Ok(target)
}

#[tokio::test]
async fn backup_is_restored_from_the_bucket_alone_into_any_shard_count() -> Result<()> {
    let mut source = load_cluster().await?;
    source.start_node("s3")?;
    source.wait_until_ready().await?;
    for shard_count in [2, 1, 3, 8] {
        let target = restore_backup(&source, shard_count).await?;
        continue_sessions(&target, &read_expected_data()?.backup_row_counts).await?;
        assert_deleted_sessions_stay_deleted(&target).await?;
        finish_workflows(&target).await?;
    }
    Ok(())
}

/// The queue of the crashed cluster has steps that the bucket lacks, and the base is the earlier release's.
#[tokio::test]
async fn continued_backup_is_restored_with_the_steps_of_both_releases() -> Result<()> {
    let mut source = load_cluster().await?;
    resume_cluster(&mut source).await?;
    let mut row_counts = read_expected_data()?.row_counts;
    for (id, row_count) in &mut row_counts {
        append_row(&source.client.session(id), *row_count).await?;
        *row_count += 1;
    }
    for id in ["acme", "archive", "busy-0"] {
        source.client.session(id).run_maintenance("offload").await?;
    }
    source.wait_for_backup().await;

    let target = restore_backup(&source, 3).await?;
    continue_sessions(&target, &row_counts).await?;
    assert_deleted_sessions_stay_deleted(&target).await?;
    finish_workflows(&target).await
}

#[tokio::test]
async fn sessions_are_restored_in_place_to_states_of_the_earlier_release() -> Result<()> {
    let mut cluster = load_cluster().await?;
    resume_cluster(&mut cluster).await?;
    let ExpectedData { past_state, deleted_lsns, row_counts, .. } = read_expected_data()?;
    let [archive, closed, erased] = ["archive", "closed", "erased"].map(|id| cluster.client.session(id));
    let row_count = row_counts["archive"] + 1;
    append_row(&archive, row_count - 1).await?;

    let reply = archive.restore(PastPoint::Time(past_state.at)).await?;
    assert_eq!((reply.restored_lsn, reply.undone_step_count), (past_state.lsn, row_count - past_state.row_count));
    assert_rows(&archive, past_state.row_count..=past_state.row_count).await?;
    archive.restore(PastPoint::Lsn(reply.replaced_lsn)).await?;
    assert_rows(&archive, row_count..=row_count).await?;

    closed.restore(PastPoint::Lsn(deleted_lsns["closed"])).await?;
    assert_rows(&closed, DELETED_ROW_COUNT..=DELETED_ROW_COUNT).await?;
    let error = erased.restore(PastPoint::Lsn(deleted_lsns["erased"])).await.unwrap_err();
    assert_eq!(error.code(), Some("not_found"));
    Ok(())
}
