//! The requests of the fleet workload: their mix and their SQL.

use std::time::Duration;

use jiff::Timestamp;
use quirelog_client::Statement;
use rand::RngExt;
use rand::rngs::SmallRng;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::ledger_file::{
    ACCOUNT_COUNT, CASH_ACCOUNT, CUSTOMER_COUNT, FIRST_REVENUE_ACCOUNT, RECEIVABLE_ACCOUNT, TAX_ACCOUNT,
};

/// Requests per 100 steps: a workflow has two steps, and ten balance queries run beside the steps.
pub const REQUESTS_PER_100_STEPS: u32 = 105;
const WORKFLOW_SLEEP: Duration = Duration::from_secs(1);
const OLDEST_OPEN_INVOICE: &str = "FROM invoice INDEXED BY open_invoice WHERE NOT is_paid ORDER BY id LIMIT 1";

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Invoice {
    pub amount: i64,
    customer_id: i64,
    revenue_account: i64,
}

impl Invoice {
    pub fn generate(rng: &mut SmallRng) -> Self {
        Self {
            amount: rng.random_range(100..100_000),
            customer_id: rng.random_range(1..=CUSTOMER_COUNT),
            revenue_account: rng.random_range(FIRST_REVENUE_ACCOUNT..=ACCOUNT_COUNT),
        }
    }

    /// The first statement returns the invoice's id, and the time of execution in milliseconds.
    pub fn build_statements(&self) -> Vec<Statement> {
        let tax_amount = self.amount / 10;
        let postings = [
            (RECEIVABLE_ACCOUNT, self.amount),
            (TAX_ACCOUNT, -tax_amount),
            (self.revenue_account, tax_amount - self.amount),
        ];
        let insert_invoice = "INSERT INTO invoice VALUES (NULL, ?, ?, 0, unixepoch(), 'Order ' || hex(randomblob(16))) \
            RETURNING id, CAST(round(unixepoch('subsec') * 1000) AS INTEGER)";
        let insert_posting = "INSERT INTO posting VALUES (NULL, (SELECT max(id) FROM invoice), ?, ?, NULL, 'Invoice')";
        let update_balance = "UPDATE account SET balance = balance + ?2 WHERE id = ?1";
        let mut statements = vec![Statement::new(insert_invoice).bind(self.customer_id).bind(self.amount)];
        for (account, amount) in postings {
            statements
                .extend([insert_posting, update_balance].map(|sql| Statement::new(sql).bind(account).bind(amount)));
        }
        statements
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Operation {
    PostInvoice(Invoice),
    PayInvoice,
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
    QueryBalance,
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
            70..85 => Self::PayInvoice,
            85..90 => Self::Reconcile { invoice_id: rng.random_range(1..=invoice_count) },
            90..95 => Self::RecurringInvoice(Invoice::generate(rng)),
            _ => Self::QueryBalance,
        }
    }

    /// In a transaction, the first statement returns the row to check.
    pub fn build_request_body(&self) -> RequestBody {
        match self {
            Self::PostInvoice(invoice) => RequestBody::Transaction(invoice.build_statements()),
            Self::PayInvoice => RequestBody::Transaction(build_payment_statements()),
            Self::Reconcile { invoice_id } => {
                let sql = "UPDATE posting SET reconciled_at = unixepoch() WHERE id = ? RETURNING invoice_id, amount";
                RequestBody::Transaction(vec![Statement::new(sql).bind(3 * invoice_id - 2)])
            }
            Self::RecurringInvoice(invoice) => {
                let statements = invoice.build_statements();
                let second_step = json!({ "sleep_ms": WORKFLOW_SLEEP.as_millis() as u64, "statements": statements });
                RequestBody::Script(json!({ "steps": [{ "statements": statements }, second_step] }))
            }
            Self::ScheduledInvoice { invoice, wake_at } => RequestBody::Script(
                json!({ "steps": [{ "wake_at": wake_at, "statements": invoice.build_statements() }] }),
            ),
            Self::QueryBalance => {
                RequestBody::Query(Statement::new("SELECT (SELECT max(id) FROM invoice), sum(balance) FROM account"))
            }
        }
    }
}

fn build_payment_statements() -> Vec<Statement> {
    let insert_posting =
        format!("INSERT INTO posting SELECT NULL, id, ?1, ?2 * amount, NULL, 'Payment' {OLDEST_OPEN_INVOICE}");
    let update_balance =
        format!("UPDATE account SET balance = balance + ?2 * (SELECT amount {OLDEST_OPEN_INVOICE}) WHERE id = ?1");
    let mut statements = vec![Statement::new(format!("SELECT id, amount {OLDEST_OPEN_INVOICE}"))];
    for (account, sign) in [(RECEIVABLE_ACCOUNT, -1), (CASH_ACCOUNT, 1)] {
        statements.extend([&insert_posting, &update_balance].map(|sql| Statement::new(sql).bind(account).bind(sign)));
    }
    statements
        .push(Statement::new(format!("UPDATE invoice SET is_paid = 1 WHERE id = (SELECT id {OLDEST_OPEN_INVOICE})")));
    statements
}
