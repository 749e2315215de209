//! A ledger with a history of workflows, and what its database must hold.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::{Client, Session, Statement};
use serde_json::{Value, json};
use uuid::Uuid;

use crate::app::COUNTER_SCHEMA;
use crate::fleet::cluster::{BYTES_PER_MIB, FleetCluster};
use crate::fleet::ledger_file::LedgerFile;
use crate::workflows::{query_value, run_workflow, wait_for_counter};

pub const HISTORY_STEP_COUNT: u32 = 10;
const CONCURRENT_WORKFLOW_COUNT: usize = 64;

pub struct Ledger {
    pub client: Client,
    pub session: Session,
    /// The target of this ledger's messages.
    pub peer: Session,
    pub file: LedgerFile,
    /// Random, as a client's would be.
    pub finished_ids: Vec<String>,
    /// Workflows that wait for a signal, spread over the history.
    pub waiting_ids: Vec<String>,
    pub clone_count: u32,
    pub counter_value: i64,
    pub peer_counter_value: i64,
}

impl Ledger {
    pub async fn create(
        cluster: &FleetCluster,
        id: &str,
        file: LedgerFile,
        history_count: u32,
        waiting_count: u32,
    ) -> anyhow::Result<Self> {
        let (session, peer) = (cluster.client.session(id), cluster.client.session(format!("{id}-peer")));
        cluster.import_ledger(id, &file).await?;
        for session in [&session, &peer] {
            session.transact(&[Statement::new(COUNTER_SCHEMA)]).await?;
        }
        let generate_ids = |count| (0..count).map(|_| Uuid::new_v4().to_string()).collect::<Vec<_>>();
        let (finished_ids, waiting_ids) = (generate_ids(history_count), generate_ids(waiting_count));
        let started_at = Instant::now();
        let waiting_interval = finished_ids.len() / waiting_ids.len();
        let workflows = stream::iter(finished_ids.iter().enumerate()).map(async |(index, id)| {
            if let Some(id) = waiting_ids.get(index / waiting_interval).filter(|_| index % waiting_interval == 0) {
                session.start_workflow(id, "await_signal", Value::Null).await?;
            }
            run_workflow(&cluster.client, &session, id, "count", json!(HISTORY_STEP_COUNT)).await.map(drop)
        });
        workflows.buffer_unordered(CONCURRENT_WORKFLOW_COUNT).try_collect::<()>().await?;
        let size_mib = session.get_status().await?.size_bytes as f64 / BYTES_PER_MIB;
        println!("{id} ledger: {size_mib:.1} MiB, with {history_count} workflows run in {:.1?}", started_at.elapsed());
        Ok(Self {
            client: cluster.client.clone(),
            session,
            peer,
            file,
            finished_ids,
            waiting_ids,
            clone_count: 0,
            counter_value: (history_count * HISTORY_STEP_COUNT).into(),
            peer_counter_value: 0,
        })
    }

    pub fn choose_invoice_id(&self) -> i64 {
        rand::random_range(1..=self.file.invoice_count)
    }

    pub async fn check_totals(&self) -> anyhow::Result<()> {
        wait_for_counter(&self.session, self.counter_value).await?;
        wait_for_counter(&self.peer, self.peer_counter_value).await?;
        let sql = "SELECT count(*) FROM _quirelog_workflows WHERE status IN ('paused', 'failed', 'cancelled')";
        check_answer(query_value(&self.session, sql).await?, 0).context("some workflows did not complete")
    }
}

pub fn check_answer<T: PartialEq<U> + std::fmt::Debug, U: std::fmt::Debug>(
    actual: T,
    expected: U,
) -> anyhow::Result<()> {
    ensure!(actual == expected, "the answer is {actual:?}, expected {expected:?}");
    Ok(())
}

/// Awaits `request`, and stores how long it took in `duration`.
pub async fn time_future<T>(duration: &mut Duration, request: impl Future<Output = T>) -> T {
    let started_at = Instant::now();
    let reply = request.await;
    *duration = started_at.elapsed();
    reply
}
