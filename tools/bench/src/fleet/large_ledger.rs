//! Whole-database operations on one large ledger: transfers, scans, batches and rebuilds. Each starts on
//! fresh serving processes with empty caches, and its result is compared with the source file.

use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::ValueEnum;
use quirelog_client::{Session, Statement};
use quirelog_dev::Role;
use quirelog_process::parse_size_bytes;
use quirelog_testkit::FaultSettings;
use serde_json::json;
use xxhash_rust::xxh3::Xxh3;

use super::cluster::{BYTES_PER_MIB, FleetCluster, FleetClusterOptions, build_normal_bulk_settings, read_memory_mib};
use super::ledger_file::{KeyKind, LedgerFile, LedgerSpec, compute_invoice_amount};
use super::scattered_reads;

const SESSION_ID: &str = "large";
const OPERATION_TIMEOUT: Duration = Duration::from_secs(1_800);
/// An import may rewrite the counters in SQLite's file header.
const HEADER_SIZE_BYTES: usize = 100;

#[derive(clap::Args)]
#[command(next_help_heading = "Scenario")]
pub struct LargeLedgerOptions {
    #[command(flatten)]
    cluster: FleetClusterOptions,
    /// Size of the ledger
    #[arg(long, value_parser = parse_size_bytes, default_value = "6GiB")]
    size: u64,
    /// Kind of its row keys
    #[arg(long, default_value = "sequential")]
    keys: KeyKind,
    /// Bandwidth of bulk storage, per second
    #[arg(long, value_name = "SIZE", value_parser = parse_size_bytes, default_value = "200MiB")]
    bulk_bandwidth: u64,
    /// The operations that follow the import [default: all]
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    operations: Vec<Operation>,
}

/// In the order in which they run. Those that compare the ledger with its file come before those that change it.
#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Operation {
    Export,
    /// Read every table and both large indexes
    Scan,
    /// `count(*)` of the largest table
    Count,
    IntegrityCheck,
    /// `CREATE INDEX` on the largest table
    Index,
    /// 1,000 statements that each insert a row with random keys
    Batch,
    /// One statement that inserts 1,000 such rows
    InsertSelect,
    /// One statement that deletes the 1,000 oldest rows
    Delete,
    Vacuum,
}

pub async fn run_scenario(options: LargeLedgerOptions) -> anyhow::Result<()> {
    let file =
        options.cluster.prepare_ledger_file(LedgerSpec { size_bytes: options.size, key_kind: options.keys }).await?;
    let file_hash = tokio::task::block_in_place(|| hash_file(&file))?;
    let mut cluster = FleetCluster::start(&options.cluster, |dev_options| {
        dev_options.server_arguments.push(format!("--step-timeout={}s", OPERATION_TIMEOUT.as_secs()));
    })
    .await?;
    let bandwidth_bytes_per_s = options.bulk_bandwidth as f64;
    cluster.bulk.set_faults(FaultSettings { bandwidth_bytes_per_s, ..build_normal_bulk_settings() }).await?;
    let session =
        cluster.create_client(&cluster.base.urls, OPERATION_TIMEOUT, Duration::from_secs(10))?.session(SESSION_ID);
    println!("ledger: {:.0} MiB, {} invoices", file.size_bytes as f64 / BYTES_PER_MIB, file.invoice_count);

    measure_operation("import", &mut cluster, &file, async |cluster| cluster.import_ledger(SESSION_ID, &file).await)
        .await?;
    let status = session.get_status().await?;
    let [hot_mib, bulk_mib] = [status.hot_bytes, status.bulk_bytes].map(|bytes| bytes as f64 / BYTES_PER_MIB);
    println!("stored: {hot_mib:.1} MiB hot, {bulk_mib:.0} MiB in bulk storage");
    for operation in Operation::value_variants() {
        if !options.operations.is_empty() && !options.operations.contains(operation) {
            continue;
        }
        let run_operation = async |_: &FleetCluster| match operation {
            Operation::Export => check_export(&session, &file, file_hash).await,
            Operation::Scan => check_scan(&session, &file).await,
            Operation::Count => scattered_reads::count_postings(&session, &file).await,
            Operation::IntegrityCheck => scattered_reads::check_integrity(&session).await,
            Operation::Index => check_index_build(&session, &file).await,
            Operation::Batch => scattered_reads::insert_batch(&session).await,
            Operation::InsertSelect => scattered_reads::insert_selected_rows(&session).await,
            Operation::Delete => scattered_reads::delete_oldest_postings(&session).await,
            Operation::Vacuum => scattered_reads::vacuum_ledger(&session).await,
        };
        let name = operation.to_possible_value().context("an operation has no name")?;
        measure_operation(name.get_name(), &mut cluster, &file, run_operation).await?;
    }
    let verification = session.verify().await?;
    ensure!(verification.ok, "verification failed: {:?}", verification.problems);
    println!("all checks passed");
    Ok(())
}

async fn measure_operation(
    name: &str,
    cluster: &mut FleetCluster,
    file: &LedgerFile,
    operation: impl AsyncFnOnce(&FleetCluster) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    cluster.restart_servers().await?;
    let servers = cluster.get_processes()?.list_nodes(Role::Server);
    let idle_mib = servers.iter().map(|node| read_memory_mib(node, "VmRSS")).collect::<Result<Vec<_>, _>>()?;
    let stats_before = cluster.bulk.get_stats().await?;
    let started_at = Instant::now();
    operation(cluster).await?;
    let seconds = started_at.elapsed().as_secs_f64();
    let stats = cluster.bulk.get_stats().await?;
    let mut extra_mib: f64 = 0.0;
    for (node, idle_mib) in servers.iter().zip(idle_mib) {
        extra_mib = extra_mib.max(read_memory_mib(node, "VmHWM")? - idle_mib);
    }
    let transferred_bytes = stats.get_bytes + stats.put_bytes - stats_before.get_bytes - stats_before.put_bytes;
    println!(
        "{name}: {seconds:.1} s, {:.0} MiB/s of database, {:.0} MiB/s of bulk traffic, {} GETs, {extra_mib:.0} MiB of \
         extra memory",
        file.size_bytes as f64 / BYTES_PER_MIB / seconds,
        transferred_bytes as f64 / BYTES_PER_MIB / seconds,
        stats.get_count - stats_before.get_count,
    );
    Ok(())
}

fn hash_file(file: &LedgerFile) -> anyhow::Result<u64> {
    let mut reader = BufReader::with_capacity(1 << 20, std::fs::File::open(&file.path)?);
    reader.seek(SeekFrom::Start(HEADER_SIZE_BYTES as u64))?;
    let mut hasher = Xxh3::new();
    while let chunk @ [_, ..] = reader.fill_buf()? {
        hasher.update(chunk);
        let length = chunk.len();
        reader.consume(length);
    }
    Ok(hasher.digest())
}

async fn check_export(session: &Session, file: &LedgerFile, expected_hash: u64) -> anyhow::Result<()> {
    let mut response = session.export().await?;
    let (mut hasher, mut size_bytes) = (Xxh3::new(), 0);
    while let Some(chunk) = response.chunk().await? {
        hasher.update(&chunk[HEADER_SIZE_BYTES.saturating_sub(size_bytes).min(chunk.len())..]);
        size_bytes += chunk.len();
    }
    ensure!(size_bytes as u64 == file.size_bytes, "export has {size_bytes} bytes, expected {}", file.size_bytes);
    ensure!(hasher.digest() == expected_hash, "export differs from {}", file.path.display());
    Ok(())
}

/// Reads every table and both large indexes.
async fn check_scan(session: &Session, file: &LedgerFile) -> anyhow::Result<()> {
    let invoice_count = file.invoice_count;
    let total_amount: i64 = (1..=invoice_count).map(compute_invoice_amount).sum();
    let checks = [
        ("SELECT count(*), sum(amount) FROM invoice NOT INDEXED", json!([invoice_count, total_amount])),
        ("SELECT count(*), sum(amount) FROM posting NOT INDEXED", json!([3 * invoice_count, 0])),
        ("SELECT count(customer_id) FROM invoice INDEXED BY invoice_by_customer", json!([invoice_count])),
        ("SELECT count(account_id) FROM posting INDEXED BY posting_by_account", json!([3 * invoice_count])),
    ];
    let reply = session.query(&checks.each_ref().map(|(sql, _)| Statement::new(*sql))).await?;
    let actual: Vec<_> = reply.results.iter().map(|result| json!(result.rows.concat())).collect();
    let expected = checks.map(|(_, expected)| expected);
    ensure!(actual == expected, "scan returned {actual:?}, expected {expected:?}");
    Ok(())
}

async fn check_index_build(session: &Session, file: &LedgerFile) -> anyhow::Result<()> {
    // The query opens the session, which starts the epoch.
    session.query(&[Statement::new("SELECT 1")]).await?;
    let epoch = session.get_status().await?.epoch;
    session.transact(&[Statement::new("CREATE INDEX posting_by_amount ON posting(amount, invoice_id)")]).await?;
    let new_epoch = session.get_status().await?.epoch;
    ensure!(new_epoch == epoch, "the index build caused a failover from epoch {epoch} to {new_epoch}");

    let amount = compute_invoice_amount(file.invoice_count);
    let expected_count = (1..=file.invoice_count).filter(|&id| compute_invoice_amount(id) == amount).count();
    let statement = Statement::new("SELECT count(*) FROM posting INDEXED BY posting_by_amount WHERE amount = ?");
    let actual = json!(session.query(&[statement.bind(amount)]).await?.results.first().map(|result| &result.rows));
    ensure!(actual == json!([[expected_count]]), "the new index counts {actual} rows, expected {expected_count}");
    Ok(())
}
