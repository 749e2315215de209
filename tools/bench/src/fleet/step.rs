//! The requests of the fleet workload: their mix and their SQL.

use std::time::Duration;

use jiff::Timestamp;
use quirelog_client::Statement;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::ledger_file::{
    ACCOUNT_COUNT, CASH_ACCOUNT, CUSTOMER_COUNT, FIRST_REVENUE_ACCOUNT, KeyKind, RECEIVABLE_ACCOUNT, compute_postings,
};

/// Requests per 100 steps: a workflow has two steps, and ten balance queries run beside the steps.
pub const REQUESTS_PER_100_STEPS: u32 = 105;
pub const STATEMENTS_PER_INVOICE: usize = 7;
/// With their postings, they are 1,000 rows.
pub const INVOICES_PER_BATCH: usize = 250;
const WORKFLOW_SLEEP: Duration = Duration::from_secs(1);
const OLDEST_OPEN_INVOICE: &str = "FROM invoice INDEXED BY open_invoice WHERE NOT is_paid ORDER BY id LIMIT 1";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Invoice {
    pub amount: i64,
    customer_id: i64,
    revenue_account: i64,
    key_seed: i64,
}

impl Invoice {
    pub fn generate(rng: &mut SmallRng) -> Self {
        Self {
            amount: rng.random_range(100..100_000),
            customer_id: rng.random_range(1..=CUSTOMER_COUNT),
            revenue_account: rng.random_range(FIRST_REVENUE_ACCOUNT..=ACCOUNT_COUNT),
            key_seed: rng.random(),
        }
    }

    /// The same amount with other row keys, for another customer.
    fn derive_next(&self) -> Self {
        let key_seed = self.key_seed.wrapping_add(1);
        Self { customer_id: 1 + (self.customer_id + 1_237) % CUSTOMER_COUNT, key_seed, ..*self }
    }

    /// The first statement returns the invoice's id, and the time of execution in milliseconds.
    fn build_statements(&self, key_kind: KeyKind) -> Vec<Statement> {
        let insert_invoice = "INSERT INTO invoice VALUES (NULL, ?, ?, ?, 0, unixepoch(), 'Order ' || hex(randomblob(16))) \
            RETURNING id, CAST(round(unixepoch('subsec') * 1000) AS INTEGER)";
        let insert_posting =
            "INSERT INTO posting VALUES (NULL, ?, (SELECT max(id) FROM invoice), ?, ?, NULL, 'Invoice')";
        let update_balance = "UPDATE account SET balance = balance + ?2 WHERE id = ?1";
        let bind_key = |sql, line| Statement::new(sql).bind(key_kind.compute_row_key(self.key_seed, line));
        let mut statements = vec![bind_key(insert_invoice, 0).bind(self.customer_id).bind(self.amount)];
        let postings = compute_postings(self.amount, RECEIVABLE_ACCOUNT, self.revenue_account);
        for (line, (account, amount)) in (1..).zip(postings) {
            let pair = [bind_key(insert_posting, line), Statement::new(update_balance)];
            statements.extend(pair.map(|statement| statement.bind(account).bind(amount)));
        }
        statements
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation {
    PostInvoice(Invoice),
    PayInvoice {
        key_seed: i64,
    },
    Reconcile {
        invoice_id: i64,
    },
    /// Posts the invoice, sleeps, and posts it again.
    RecurringInvoice(Invoice),
    /// Posts the invoice at `wake_at`.
    ScheduledInvoice {
        invoice: Invoice,
        wake_at: Timestamp,
    },
    /// Posts `INVOICES_PER_BATCH` invoices of the same amount in one step.
    PostBatch(Invoice),
    QueryBalance,
    /// Reads every posting, and an index of every invoice.
    QueryReport,
}

pub enum RequestBody {
    Transaction(Vec<Statement>),
    Query(Statement),
    /// The input of the built-in workflow `sql_script`.
    Script(Value),
}

impl Operation {
    /// `invoice_count` is the number of invoices that the ledger started with.
    pub fn generate(rng: &mut SmallRng, invoice_count: i64) -> Self {
        match rng.random_range(0..REQUESTS_PER_100_STEPS) {
            0..70 => Self::PostInvoice(Invoice::generate(rng)),
            70..85 => Self::PayInvoice { key_seed: rng.random() },
            85..90 => Self::Reconcile { invoice_id: rng.random_range(1..=invoice_count) },
            90..95 => Self::RecurringInvoice(Invoice::generate(rng)),
            _ => Self::QueryBalance,
        }
    }

    /// In a transaction, the first statement returns the row to check.
    pub fn build_request_body(&self, key_kind: KeyKind) -> RequestBody {
        match self {
            Self::PostInvoice(invoice) => RequestBody::Transaction(invoice.build_statements(key_kind)),
            Self::PayInvoice { key_seed } => RequestBody::Transaction(build_payment_statements(key_kind, *key_seed)),
            Self::Reconcile { invoice_id } => {
                let (column, key) = match key_kind.compute_row_key(*invoice_id, 1) {
                    Some(key) => ("uuid", json!(key)),
                    None => ("id", json!(3 * invoice_id - 2)),
                };
                let sql = format!(
                    "UPDATE posting SET reconciled_at = unixepoch() WHERE {column} = ? RETURNING invoice_id, amount"
                );
                RequestBody::Transaction(vec![Statement::new(sql).bind(key)])
            }
            Self::RecurringInvoice(invoice) => {
                let [first, second] =
                    [*invoice, invoice.derive_next()].map(|invoice| invoice.build_statements(key_kind));
                let second_step = json!({ "sleep_ms": WORKFLOW_SLEEP.as_millis() as u64, "statements": second });
                RequestBody::Script(json!({ "steps": [{ "statements": first }, second_step] }))
            }
            Self::ScheduledInvoice { invoice, wake_at } => RequestBody::Script(
                json!({ "steps": [{ "wake_at": wake_at, "statements": invoice.build_statements(key_kind) }] }),
            ),
            Self::PostBatch(invoice) => {
                let invoices = std::iter::successors(Some(*invoice), |invoice| Some(invoice.derive_next()));
                let statements =
                    invoices.take(INVOICES_PER_BATCH).flat_map(|invoice| invoice.build_statements(key_kind));
                RequestBody::Transaction(statements.collect())
            }
            Self::QueryBalance => {
                RequestBody::Query(Statement::new("SELECT (SELECT max(id) FROM invoice), sum(balance) FROM account"))
            }
            Self::QueryReport => {
                RequestBody::Query(Statement::new("SELECT (SELECT count(*) FROM invoice), sum(amount) FROM posting"))
            }
        }
    }
}

fn build_payment_statements(key_kind: KeyKind, key_seed: i64) -> Vec<Statement> {
    let insert_posting =
        format!("INSERT INTO posting SELECT NULL, ?3, id, ?1, ?2 * amount, NULL, 'Payment' {OLDEST_OPEN_INVOICE}");
    let update_balance =
        format!("UPDATE account SET balance = balance + ?2 * (SELECT amount {OLDEST_OPEN_INVOICE}) WHERE id = ?1");
    let mut statements = vec![Statement::new(format!("SELECT id, amount {OLDEST_OPEN_INVOICE}"))];
    for (line, account, sign) in [(1, RECEIVABLE_ACCOUNT, -1), (2, CASH_ACCOUNT, 1)] {
        let [insert, update] =
            [&insert_posting, &update_balance].map(|sql| Statement::new(sql).bind(account).bind(sign));
        statements.extend([insert.bind(key_kind.compute_row_key(key_seed, line)), update]);
    }
    statements
        .push(Statement::new(format!("UPDATE invoice SET is_paid = 1 WHERE id = (SELECT id {OLDEST_OPEN_INVOICE})")));
    statements
}
