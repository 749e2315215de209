//! The workload on PostgreSQL: one prepared call of a stored function per step, over a fixed connection pool.
//!
//! As an interactive transaction it makes two round trips: the begin with the read, and the call with the commit.

use std::time::Duration;

use anyhow::{Context, ensure};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio_postgres::{Client, Statement};

use super::postgres_cluster::{PostgresCluster, PostgresOptions};
use super::step::{CREDIT_LIMIT, StepKind};
use super::workload::{Backend, Invoice, LedgerTotals};
use crate::cpu::RoleProcess;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
const TOTALS_QUERY: &str = "
    SELECT coalesce(invoice_count, 0), coalesce(invoice_amount, 0), coalesce(posting_count, 0),
        balances[1], balances[2], balances[3]
    FROM (SELECT ledger_id, array_agg(balance ORDER BY account_id) balances FROM account GROUP BY 1) a
    LEFT JOIN (SELECT ledger_id, count(*) invoice_count, sum(amount)::bigint invoice_amount FROM invoice GROUP BY 1) i
        USING (ledger_id)
    LEFT JOIN (SELECT ledger_id, count(*) posting_count FROM posting GROUP BY 1) p USING (ledger_id)
    ORDER BY ledger_id";

struct Connection {
    client: Client,
    begin: Statement,
    read_receivable: Statement,
    post_invoice: Statement,
    commit: Statement,
}

impl Connection {
    async fn open(cluster: &PostgresCluster) -> anyhow::Result<Self> {
        let client = cluster.connect().await?;
        let read_sql = "SELECT balance FROM account WHERE ledger_id = $1 AND account_id = 1 FOR UPDATE";
        Ok(Self {
            begin: client.prepare("BEGIN").await?,
            read_receivable: client.prepare(read_sql).await?,
            post_invoice: client.prepare("SELECT post_invoice($1, $2, $3, $4, $5, $6, $7)").await?,
            commit: client.prepare("COMMIT").await?,
            client,
        })
    }

    async fn call_function(&self, invoice: &Invoice) -> Result<u64, tokio_postgres::Error> {
        let Invoice { idempotency_key, invoice_id, customer_id, .. } = invoice;
        let (ledger_id, [gross, revenue, tax]) = (invoice.ledger_index as i32, invoice.compute_postings());
        self.client
            .execute(
                &self.post_invoice,
                &[&ledger_id, idempotency_key, invoice_id, customer_id, &gross, &revenue, &tax],
            )
            .await
    }

    /// The driver pipelines joined statements, in the order of their first poll.
    async fn run_transaction(&self, invoice: &Invoice) -> anyhow::Result<()> {
        let (client, ledger_id) = (&self.client, invoice.ledger_index as i32);
        let read = async { client.query_one(&self.read_receivable, &[&ledger_id]).await };
        let (_, row) = futures::try_join!(client.execute(&self.begin, &[]), read)?;
        let receivable = row.try_get::<_, i64>(0)? + invoice.compute_postings()[0];
        ensure!(receivable <= CREDIT_LIMIT, "the balance {receivable} exceeds the credit limit");
        futures::try_join!(self.call_function(invoice), client.execute(&self.commit, &[]))?;
        Ok(())
    }
}

pub struct PostgresBackend {
    step_kind: StepKind,
    cluster: PostgresCluster,
    /// One for each call that may be in flight.
    permits: Semaphore,
    connections: Vec<Connection>,
    /// The calls in flight on each connection.
    call_counts: Mutex<Vec<u16>>,
}

impl PostgresBackend {
    pub async fn create_ledgers(
        cluster: PostgresCluster,
        ledger_count: u32,
        step_kind: StepKind,
        options: &PostgresOptions,
    ) -> anyhow::Result<Self> {
        let client = cluster.connect().await?;
        client.batch_execute(include_str!("postgres_schema.sql")).await?;
        client.batch_execute(&format!("CALL create_ledgers({ledger_count})")).await?;
        let mut connections = Vec::new();
        for _ in 0..options.postgres_connections {
            connections.push(Connection::open(&cluster).await?);
        }
        let permits = Semaphore::new(connections.len() * usize::from(options.postgres_pipeline_depth));
        Ok(Self { step_kind, cluster, permits, call_counts: Mutex::new(vec![0; connections.len()]), connections })
    }
}

impl Backend for PostgresBackend {
    const NAME: &str = "postgres";
    const AGING_CONCURRENCY: usize = 12;
    const AGING_BATCH_SIZE: i64 = 1_000;

    async fn post_invoice(&self, invoice: &Invoice) -> anyhow::Result<()> {
        let deadline = tokio::time::Instant::now() + REQUEST_TIMEOUT;
        let _permit = tokio::time::timeout_at(deadline, self.permits.acquire()).await??;
        let index = {
            let mut call_counts = self.call_counts.lock();
            let index = (0..call_counts.len()).min_by_key(|&index| call_counts[index]).context("the pool is empty")?;
            call_counts[index] += 1;
            index
        };
        let connection = &self.connections[index];
        let call = async {
            match self.step_kind {
                StepKind::Transaction => connection.run_transaction(invoice).await,
                _ => Ok(connection.call_function(invoice).await.map(drop)?),
            }
        };
        let mut result = tokio::time::timeout_at(deadline, call).await.unwrap_or_else(|error| Err(error.into()));
        if result.is_err() && self.step_kind == StepKind::Transaction {
            result = connection.client.batch_execute("ROLLBACK").await.context("cannot roll back").and(result);
        }
        self.call_counts.lock()[index] -= 1;
        result
    }

    async fn load_invoices(&self, invoices: &[Invoice]) -> anyhow::Result<()> {
        let collect_column = |get_value: fn(&Invoice) -> i64| invoices.iter().map(get_value).collect::<Vec<_>>();
        let keys: Vec<_> = invoices.iter().map(|invoice| invoice.idempotency_key).collect();
        let client = &self.connections[rand::random_range(0..self.connections.len())].client;
        let ledger_ids = collect_column(|invoice| invoice.ledger_index as i64);
        let invoice_ids = collect_column(|invoice| invoice.invoice_id);
        let customer_ids = collect_column(|invoice| invoice.customer_id.into());
        let revenues = collect_column(|invoice| invoice.compute_postings()[1]);
        let taxes = collect_column(|invoice| invoice.compute_postings()[2]);
        let sql = "CALL load_invoices($1, $2, $3, $4, $5, $6)";
        Ok(client
            .execute(sql, &[&ledger_ids, &keys, &invoice_ids, &customer_ids, &revenues, &taxes])
            .await
            .map(drop)?)
    }

    async fn finish_aging(&self) -> anyhow::Result<()> {
        let client = self.cluster.connect().await?;
        for statement in ["CALL compute_balances()", "VACUUM ANALYZE"] {
            client.batch_execute(statement).await?;
        }
        self.cluster.checkpoint_servers().await
    }

    async fn read_totals(&self) -> anyhow::Result<Vec<LedgerTotals>> {
        let rows = self.cluster.connect().await?.query(TOTALS_QUERY, &[]).await?;
        Ok(rows.iter().map(|row| std::array::from_fn(|column| row.get(column)).into()).collect())
    }

    fn list_processes(&self) -> Vec<RoleProcess> {
        self.cluster.list_processes()
    }
}
