//! The workload on Quirelog: one session per ledger, one transaction per step.

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::{Client, Session, Statement, StepReply};
use serde_json::json;
use uuid::Uuid;

use super::libsql;
use super::step::{StepKind, build_statements, check_refusal, post_in_transaction, post_in_workflow};
use super::workload::{Backend, Invoice, LedgerTotals};
use crate::cluster::BenchCluster;
use crate::cpu::RoleProcess;
use crate::http::{HttpPool, OwnerHint, encode_request};
use crate::stages::StageProbe;

const SETUP_CONCURRENCY: usize = 512;
const SCHEMA: [&str; 6] = [
    "CREATE TABLE invoice (invoice_id INTEGER PRIMARY KEY, customer_id INTEGER NOT NULL, amount INTEGER NOT NULL)",
    "CREATE INDEX invoice_by_customer ON invoice (customer_id)",
    "CREATE TABLE posting (account_id INTEGER NOT NULL, invoice_id INTEGER NOT NULL, amount INTEGER NOT NULL)",
    "CREATE INDEX posting_by_account ON posting (account_id)",
    "CREATE TABLE account (account_id INTEGER PRIMARY KEY, balance INTEGER NOT NULL DEFAULT 0)",
    "INSERT INTO account (account_id) VALUES (1), (2), (3)",
];
const TOTALS_QUERY: &str = "SELECT count(*), coalesce(sum(amount), 0), (SELECT count(*) FROM posting),
    (SELECT balance FROM account WHERE account_id = 1), (SELECT balance FROM account WHERE account_id = 2),
    (SELECT balance FROM account WHERE account_id = 3) FROM invoice";

/// The rows that each statement of a step changes.
const EXPECTED_CHANGES: [u64; 5] = [1, 3, 1, 1, 1];

pub enum Transport {
    Pool(HttpPool),
    /// As `Pool`, but it posts invoices through the libSQL endpoint, where they have no idempotency key.
    Libsql(HttpPool),
    /// The product's Rust client. Each ledger uses one of them, as if it belonged to one application process.
    Clients(Vec<Client>),
}

impl Transport {
    pub fn create_pool(cluster: &BenchCluster) -> anyhow::Result<Self> {
        HttpPool::new(&cluster.urls, &cluster.client_options).map(Self::Pool)
    }
}

pub struct QuirelogBackend {
    step_kind: StepKind,
    transport: Transport,
    /// It needs less CPU than the Rust client, and the engine cannot tell them apart.
    aging_transport: Transport,
    /// Random, so that runs on the same cluster use different sessions.
    run_id: u32,
    owners: Vec<OwnerHint>,
    processes: Vec<RoleProcess>,
    stages: StageProbe,
}

impl QuirelogBackend {
    pub async fn create_ledgers(
        cluster: &BenchCluster,
        transport: Transport,
        ledger_count: usize,
    ) -> anyhow::Result<Self> {
        let backend = Self::new(cluster, transport, rand::random(), ledger_count)?;
        let statements = SCHEMA.map(Statement::new);
        let create_ledger = async |index| {
            let reply = backend.transact(index, Uuid::now_v7(), &statements).await;
            reply.map(drop).with_context(|| format!("cannot create ledger {index}"))
        };
        stream::iter(0..ledger_count)
            .map(create_ledger)
            .buffer_unordered(SETUP_CONCURRENCY)
            .try_collect::<()>()
            .await?;
        Ok(backend)
    }

    fn new(cluster: &BenchCluster, transport: Transport, run_id: u32, ledger_count: usize) -> anyhow::Result<Self> {
        let (aging_transport, owners) =
            (Transport::create_pool(cluster)?, (0..ledger_count).map(OwnerHint::new).collect());
        Ok(Self {
            step_kind: StepKind::Batch,
            transport,
            aging_transport,
            run_id,
            owners,
            processes: cluster.list_processes(),
            stages: cluster.stages.clone(),
        })
    }

    /// The same ledgers through `transport`.
    pub fn with_transport(&self, cluster: &BenchCluster, transport: Transport) -> anyhow::Result<Self> {
        Self::new(cluster, transport, self.run_id, self.owners.len())
    }

    /// Posts invoices as `step_kind`, and counts the CPU time of the workers too.
    pub(crate) fn with_step(mut self, step_kind: StepKind, worker_pids: &[u32]) -> Self {
        self.processes.extend(worker_pids.iter().map(|&pid| ("worker", pid)));
        Self { step_kind, ..self }
    }

    /// A ledger's first workflow creates the engine's tables for workflows, which is no part of a step's cost.
    pub(crate) async fn run_first_workflows(&self) -> anyhow::Result<()> {
        let run_workflow = async |index| {
            let (client, session) = self.get_session(index)?;
            check_refusal(client, &session).await.with_context(|| format!("cannot run a workflow in ledger {index}"))
        };
        stream::iter(0..self.owners.len()).map(run_workflow).buffer_unordered(SETUP_CONCURRENCY).try_collect().await
    }

    fn get_session(&self, ledger_index: usize) -> anyhow::Result<(&Client, Session)> {
        let Transport::Clients(clients) = &self.transport else { bail!("{:?} needs the Rust client", self.step_kind) };
        let client = &clients[ledger_index % clients.len()];
        Ok((client, client.session(self.format_session_id(ledger_index))))
    }

    fn format_session_id(&self, ledger_index: usize) -> String {
        format!("bench-{:08x}-{ledger_index}", self.run_id)
    }

    pub async fn transact(
        &self,
        ledger_index: usize,
        key: Uuid,
        statements: &[Statement],
    ) -> anyhow::Result<StepReply> {
        self.send_statements(&self.transport, ledger_index, Some(key), statements).await
    }

    /// Returns the first row.
    pub async fn query_row<Row: serde::de::DeserializeOwned>(
        &self,
        ledger_index: usize,
        statement: Statement,
    ) -> anyhow::Result<Row> {
        let reply = self.send_statements(&self.transport, ledger_index, None, &[statement]).await?;
        let row = json!(reply.results.first().and_then(|result| result.rows.first()));
        serde_json::from_value(row).with_context(|| format!("unexpected reply {reply:?}"))
    }

    pub async fn has_invoice(&self, invoice: &Invoice) -> anyhow::Result<bool> {
        let statement = Statement::new("SELECT count(*) FROM invoice WHERE invoice_id = ?").bind(invoice.invoice_id);
        self.query_row(invoice.ledger_index, statement).await.map(|[row_count]: [u64; 1]| row_count == 1)
    }

    /// Sends a transaction with `key`, or a query without one.
    async fn send_statements(
        &self,
        transport: &Transport,
        ledger_index: usize,
        key: Option<Uuid>,
        statements: &[Statement],
    ) -> anyhow::Result<StepReply> {
        let session_id = self.format_session_id(ledger_index);
        match transport {
            Transport::Pool(pool) | Transport::Libsql(pool) => {
                let path =
                    format!("/v1/sessions/{session_id}/{}", if key.is_some() { "transactions" } else { "query" });
                let body = format!(r#"{{"statements":{}}}"#, serde_json::to_string(statements)?);
                let reply = pool.send(&self.owners[ledger_index], &encode_request("POST", &path, key, &body)).await?;
                Ok(serde_json::from_slice(&reply)?)
            }
            Transport::Clients(clients) => {
                let session = clients[ledger_index % clients.len()].session(session_id);
                // Boxed, so that the thread that paces arrivals does not copy the client's large futures.
                Ok(match key {
                    Some(key) => Box::pin(session.transact_with_key(&key.to_string(), statements)).await?,
                    None => Box::pin(session.query(statements)).await?,
                })
            }
        }
    }

    async fn send_invoice(&self, transport: &Transport, invoice: &Invoice) -> anyhow::Result<()> {
        let Invoice { ledger_index, idempotency_key, .. } = *invoice;
        let statements = build_statements(invoice, None);
        if let Transport::Libsql(pool) = transport {
            let path = format!("/libsql/{}/db/v2/pipeline", self.format_session_id(ledger_index));
            let request = encode_request("POST", &path, None, &libsql::encode_batch(&statements));
            return libsql::check_reply(&pool.send(&self.owners[ledger_index], &request).await?, &EXPECTED_CHANGES);
        }
        let reply = self.send_statements(transport, ledger_index, Some(idempotency_key), &statements).await?;
        // The check resends a failed step and gets this reply again, which voids the run.
        ensure!(reply.results.iter().map(|result| result.changes).eq(EXPECTED_CHANGES), "wrong answer {reply:?}");
        Ok(())
    }
}

impl Backend for QuirelogBackend {
    const NAME: &str = "quirelog";
    const AGING_CONCURRENCY: usize = 1_024;
    /// Every step is really run, so that the journal, the tails and the packs age with the rows.
    const AGING_BATCH_SIZE: i64 = 1;

    async fn post_invoice(&self, invoice: &Invoice) -> anyhow::Result<()> {
        if self.step_kind == StepKind::Batch {
            return self.send_invoice(&self.transport, invoice).await;
        }
        let (client, session) = self.get_session(invoice.ledger_index)?;
        match self.step_kind {
            StepKind::Workflow => Box::pin(post_in_workflow(client, &session, invoice)).await,
            _ => Box::pin(post_in_transaction(&session, invoice)).await,
        }
    }

    async fn load_invoices(&self, invoices: &[Invoice]) -> anyhow::Result<()> {
        for invoice in invoices {
            self.send_invoice(&self.aging_transport, invoice).await?;
        }
        Ok(())
    }

    fn get_retry_count(&self) -> u64 {
        match &self.transport {
            Transport::Pool(_) | Transport::Libsql(_) => 0,
            Transport::Clients(clients) => clients.iter().map(Client::get_retry_count).sum(),
        }
    }

    fn get_stage_probe(&self) -> StageProbe {
        self.stages.clone()
    }

    async fn read_totals(&self) -> anyhow::Result<Vec<LedgerTotals>> {
        let read_ledger = async |index| {
            let row = self.query_row::<[i64; 6]>(index, Statement::new(TOTALS_QUERY)).await;
            row.map(LedgerTotals::from).with_context(|| format!("cannot read ledger {index}"))
        };
        stream::iter(0..self.owners.len()).map(read_ledger).buffered(SETUP_CONCURRENCY).try_collect().await
    }

    fn list_processes(&self) -> Vec<RoleProcess> {
        self.processes.clone()
    }
}
