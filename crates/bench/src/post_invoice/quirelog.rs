//! The workload on Quirelog: one session per ledger, one HTTP transaction per step.

use anyhow::Context;
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::{Client, Method};
use serde_json::{Value, json};
use uuid::Uuid;

use super::workload::{Backend, Invoice, LedgerTotals};
use crate::cluster::BenchCluster;
use crate::cpu::RoleProcess;
use crate::http::{HttpPool, OwnerHint, Reply, encode_request};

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

pub enum Transport {
    Pool(HttpPool),
    /// The product's Rust client. It does not report its retries.
    Client(Client),
}

pub struct QuirelogBackend {
    transport: Transport,
    /// Random, so that runs on the same cluster use different sessions.
    run_id: u32,
    owners: Vec<OwnerHint>,
    processes: Vec<RoleProcess>,
}

impl QuirelogBackend {
    pub async fn create_ledgers(cluster: &BenchCluster, ledger_count: usize) -> anyhow::Result<Self> {
        let backend = Self {
            transport: Transport::Pool(HttpPool::new(&cluster.urls, &cluster.client_options)?),
            run_id: rand::random(),
            owners: (0..ledger_count).map(OwnerHint::new).collect(),
            processes: cluster.list_processes(),
        };
        let body = json!({ "statements": SCHEMA.map(|sql| json!({ "sql": sql })) }).to_string();
        let create_ledger = async |index| {
            let reply = backend.send(index, "transactions", Some(Uuid::now_v7()), &body).await;
            reply.body.map(drop).with_context(|| format!("cannot create ledger {index}"))
        };
        stream::iter(0..ledger_count)
            .map(create_ledger)
            .buffer_unordered(SETUP_CONCURRENCY)
            .try_collect::<()>()
            .await?;
        Ok(backend)
    }

    /// The same ledgers through `transport`.
    pub fn with_transport(&self, transport: Transport) -> Self {
        let owners = (0..self.owners.len()).map(OwnerHint::new).collect();
        Self { transport, run_id: self.run_id, owners, processes: self.processes.clone() }
    }

    pub async fn send(&self, ledger_index: usize, route: &str, idempotency_key: Option<Uuid>, body: &str) -> Reply {
        let session = format!("bench-{:08x}-{ledger_index}", self.run_id);
        match &self.transport {
            Transport::Pool(pool) => {
                let request = encode_request("POST", &format!("/v1/sessions/{session}/{route}"), idempotency_key, body);
                pool.send(&self.owners[ledger_index], &request).await
            }
            Transport::Client(client) => {
                let body = Box::pin(send_with_client(client, session, route, idempotency_key, body)).await;
                Reply { body, retry_count: 0 }
            }
        }
    }
}

async fn send_with_client(
    client: &Client,
    session: String,
    route: &str,
    idempotency_key: Option<Uuid>,
    body: &str,
) -> anyhow::Result<Vec<u8>> {
    let mut request = client.session(session).build_request(Method::POST, &format!("/{route}"))?;
    (request.idempotency_key, request.body) = (idempotency_key.map(String::from), Some(serde_json::from_str(body)?));
    Ok(client.send(request).await?.bytes().await?.into())
}

impl Backend for QuirelogBackend {
    const NAME: &str = "quirelog";

    async fn post_invoice(&self, invoice: &Invoice) -> (anyhow::Result<()>, u32) {
        let [gross, revenue, tax] = invoice.compute_postings();
        let Invoice { invoice_id, customer_id, .. } = invoice;
        let update = r#""sql":"UPDATE account SET balance = balance + ? WHERE account_id = ?""#;
        let body = format!(
            "{{\"statements\":[\
            {{\"sql\":\"INSERT INTO invoice VALUES (?, ?, ?)\",\"params\":[{invoice_id},{customer_id},{gross}]}},\
            {{\"sql\":\"INSERT INTO posting VALUES (1, ?1, ?2), (2, ?1, ?3), (3, ?1, ?4)\",\
            \"params\":[{invoice_id},{gross},{revenue},{tax}]}},\
            {{{update},\"params\":[{gross},1]}},{{{update},\"params\":[{revenue},2]}},{{{update},\"params\":[{tax},3]}}]}}"
        );
        let reply = self.send(invoice.ledger_index, "transactions", Some(invoice.idempotency_key), &body).await;
        (reply.body.map(drop), reply.retry_count)
    }

    async fn read_totals(&self) -> anyhow::Result<Vec<LedgerTotals>> {
        let body = json!({ "statements": [{ "sql": TOTALS_QUERY }] }).to_string();
        let read_ledger = async |index| {
            let reply = self.send(index, "query", None, &body).await;
            let reply: Value = serde_json::from_slice(&reply.body.with_context(|| format!("ledger {index}"))?)?;
            let row = serde_json::from_value::<[i64; 6]>(reply["results"][0]["rows"][0].clone());
            row.map(LedgerTotals::from).with_context(|| format!("ledger {index} answered {reply}"))
        };
        stream::iter(0..self.owners.len()).map(read_ledger).buffered(SETUP_CONCURRENCY).try_collect().await
    }

    fn list_processes(&self) -> Vec<RoleProcess> {
        self.processes.clone()
    }
}
