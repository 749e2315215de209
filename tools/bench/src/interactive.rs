//! `quirelog-bench interactive`: transactions that read a row, decide and write it, under each locking policy, with clients
//! that stall. Batches on the same ledgers show what a stall costs other steps.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::api::transaction::InteractiveReply;
use quirelog_client::{Client, Error, Method, Session, Statement};
use rand::RngExt;
use serde_json::{Value, json};

use crate::cluster::{BenchCluster, ClusterOptions};
use crate::load::{LoadPlan, run_open_loop};

/// The share of the arrivals that are batches.
const BATCH_RATIO: f64 = 0.2;
const SETUP_CONCURRENCY: usize = 64;

#[derive(Clone, Debug, clap::Args)]
pub struct InteractiveOptions {
    /// Number of ledgers
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub ledgers: u32,
    /// For each series, the number of rows in a ledger that the transactions choose from
    #[arg(long, value_delimiter = ',', default_value = "1,100", value_parser = clap::value_parser!(u32).range(1..))]
    pub rows: Vec<u32>,
    /// The policy of each phase
    #[arg(long, value_delimiter = ',', num_args = 0.., default_value = "lock,revocable,optimistic,shipped")]
    pub policies: Vec<Policy>,
    /// Arrivals per second, of which a fifth are batches
    #[arg(long, default_value_t = 200)]
    pub rate: u32,
    /// Time of each phase
    #[arg(long, value_parser = humantime::parse_duration, default_value = "10s")]
    pub duration: Duration,
    /// The share of the transactions whose client stalls once, between its read and its commit
    #[arg(long, default_value_t = 0.005)]
    pub stall_ratio: f64,
    /// Time of a stall
    #[arg(long, value_parser = humantime::parse_duration, default_value = "200ms")]
    pub stall: Duration,
    /// Also time one transaction that inserts each of these numbers of rows, a thousand in a request
    #[arg(long, value_name = "ROWS", value_delimiter = ',')]
    pub large: Vec<u32>,
    #[command(flatten)]
    pub cluster: ClusterOptions,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Policy {
    /// A lock from the begin, with an idle timeout of 750 ms, as drivers use it
    Lock,
    /// A lock from the begin, with an idle timeout of 10 ms
    Revocable,
    /// No lock, however often the transaction conflicts
    Optimistic,
    /// No lock in the first run, and a revocable one after a conflict, as the shipped clients do
    Shipped,
}

impl Policy {
    fn choose_conflict_count(self, rerun_count: u32) -> Option<u32> {
        match self {
            Self::Lock => None,
            Self::Revocable => Some(rerun_count + 1),
            Self::Optimistic => Some(0),
            Self::Shipped => Some(rerun_count),
        }
    }
}

pub async fn run_interactive(options: InteractiveOptions) -> anyhow::Result<()> {
    ensure!((0.0..=1.0).contains(&options.stall_ratio), "--stall-ratio must be from 0 to 1");
    let cluster = BenchCluster::start(&options.cluster, |_| {}).await?;
    let client = Client::with_options(&cluster.urls, cluster.client_options.clone())?;
    for &row_count in &options.rows {
        for &policy in &options.policies {
            measure_policy(&client, &options, row_count, policy).await?;
        }
    }
    for &row_count in &options.large {
        measure_large_transaction(&create_ledger(&client, 1).await?, row_count).await?;
    }
    Ok(())
}

/// Row 0 is for the batches.
async fn create_ledger(client: &Client, row_count: u32) -> Result<Session, Error> {
    let session = client.session(format!("interactive-{:016x}", rand::random::<u64>()));
    let fill = "WITH RECURSIVE n(i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n WHERE i < ?) INSERT INTO counter SELECT i, 0 FROM n";
    let create = Statement::new("CREATE TABLE counter (id INTEGER PRIMARY KEY, value INTEGER)");
    session.transact(&[create, Statement::new(fill).bind(row_count)]).await.map(|_| session.clone())
}

async fn sum_counters(session: &Session) -> anyhow::Result<u64> {
    let reply = session.query(&[Statement::new("SELECT sum(value) FROM counter")]).await?;
    reply.results[0].rows[0][0].as_u64().context("the sum is not an integer")
}

async fn measure_policy(
    client: &Client,
    options: &InteractiveOptions,
    row_count: u32,
    policy: Policy,
) -> anyhow::Result<()> {
    let creations = stream::iter(0..options.ledgers).map(|_| create_ledger(client, row_count));
    let sessions: Vec<_> = creations.buffer_unordered(SETUP_CONCURRENCY).try_collect().await?;
    let (rerun_count, stall_ratio, stall) = (Arc::new(AtomicU64::new(0)), options.stall_ratio, options.stall);
    let (load_client, load_sessions, load_rerun_count) = (client.clone(), sessions.clone(), rerun_count.clone());
    let plan = LoadPlan::with_bounded_backlog(options.rate, options.duration).without_progress();
    let [transactions, stalled, batches] = run_open_loop(plan, move |rng, _| {
        let session = load_sessions[rng.random_range(0..load_sessions.len())].clone();
        let (client, rerun_count, row) =
            (load_client.clone(), load_rerun_count.clone(), rng.random_range(1..=row_count));
        let (is_batch, stall) = (rng.random_bool(BATCH_RATIO), rng.random_bool(stall_ratio).then_some(stall));
        let request = async move {
            if is_batch {
                return session
                    .transact(&[Statement::new("UPDATE counter SET value = value + 1 WHERE id = 0")])
                    .await
                    .is_ok();
            }
            let result = increment_counter(&client, &session, row, policy, stall).await;
            result.map(|count| rerun_count.fetch_add(count.into(), Relaxed)).is_ok()
        };
        (if is_batch { 2 } else { stall.is_some().into() }, request)
    })
    .await?;
    let sums: Vec<_> =
        stream::iter(&sessions).map(sum_counters).buffer_unordered(SETUP_CONCURRENCY).try_collect().await?;
    let transaction_count = transactions.get_success_count() + stalled.get_success_count();
    let (sum, expected) = (sums.iter().sum::<u64>(), transaction_count + batches.get_success_count());
    ensure!(sum == expected, "the counters add up to {sum}, but {expected} increments were acknowledged");
    let reruns_per_transaction = rerun_count.load(Relaxed) as f64 / transaction_count as f64;
    println!(
        "{row_count} rows, {policy:?}: {} stalls, {reruns_per_transaction:.2} reruns each; transactions {transactions}; batches {batches}",
        stalled.get_success_count()
    );
    Ok(())
}

/// Returns the number of reruns. It builds the requests itself, because the client has only one policy.
async fn increment_counter(
    client: &Client,
    session: &Session,
    row: u32,
    policy: Policy,
    mut stall: Option<Duration>,
) -> Result<u32, Error> {
    let request = session.build_request(Method::POST, "/transactions/interactive")?;
    let send = |body: Value| client.call::<InteractiveReply>(request.clone().with_body(body));
    let mut rerun_count = 0;
    loop {
        let read = Statement::new("SELECT value FROM counter WHERE id = ?").bind(row);
        let reply =
            send(json!({"conflict_count": policy.choose_conflict_count(rerun_count), "statements": [read]})).await?;
        reply.error.map_or(Ok(()), |problem| Err(Error::Problem(problem)))?;
        if let Some(stall) = stall.take() {
            tokio::time::sleep(stall).await;
        }
        let write = Statement::new("UPDATE counter SET value = ? + 1 WHERE id = ?")
            .bind(reply.results[0].rows[0][0].clone())
            .bind(row);
        let commit = json!({"transaction_id": reply.transaction_id, "request_index": 1, "statements": [write], "deferred_count": 1, "end": "commit"});
        match send(commit).await {
            Err(error) if matches!(error.code(), Some("transaction_conflict" | "transaction_lost")) => rerun_count += 1,
            result => return result.map(|_| rerun_count),
        }
    }
}

async fn measure_large_transaction(session: &Session, row_count: u32) -> anyhow::Result<()> {
    let started_at = Instant::now();
    let insert_rows = session.run_transaction(|transaction| async move {
        for first_row in (0..row_count).step_by(1_000) {
            let rows = first_row..row_count.min(first_row + 1_000);
            let inserts = rows.map(|_| Statement::new("INSERT INTO counter (value) VALUES (?) RETURNING id").bind(1));
            transaction.execute_batch(inserts.collect()).await?;
        }
        Ok::<_, Error>(())
    });
    insert_rows.await?;
    let elapsed = started_at.elapsed();
    ensure!(sum_counters(session).await? == u64::from(row_count), "the ledger lacks some of the {row_count} rows");
    println!("{row_count} rows in one transaction: {elapsed:.0?}");
    Ok(())
}
