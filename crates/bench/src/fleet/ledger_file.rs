//! Generates ledgers as ordinary SQLite files. A row is a function of its id, so a reader can check any old row.

use std::path::{Path, PathBuf};

use anyhow::Context;
use rusqlite::Connection;

pub const RECEIVABLE_ACCOUNT: i64 = 1;
pub const TAX_ACCOUNT: i64 = 2;
pub const CASH_ACCOUNT: i64 = 3;
pub const FIRST_REVENUE_ACCOUNT: i64 = 4;
pub const ACCOUNT_COUNT: i64 = 200;
pub const CUSTOMER_COUNT: i64 = 5_000;

/// Part of the file name. Raise it when the schema or the rows change.
const FORMAT_VERSION: u32 = 1;
/// File bytes per invoice, with its postings and index entries, measured on a large file.
const BYTES_PER_INVOICE: u64 = 530;
const EMPTY_FILE_BYTES: u64 = 32 << 10;
const MAX_OPEN_INVOICE_COUNT: i64 = 1_000;

#[derive(Clone, serde::Serialize, serde::Deserialize)]
pub struct LedgerFile {
    pub path: PathBuf,
    pub size_bytes: u64,
    /// Invoice ids are 1 to `invoice_count`. Invoice `id` has the postings `3 * id - 2` to `3 * id`.
    pub invoice_count: i64,
    pub receivable_balance: i64,
}

pub fn compute_invoice_amount(invoice_id: i64) -> i64 {
    100 + invoice_id * 2_654_435_761 % 99_900
}

impl LedgerFile {
    /// Returns the ledger of about `size_bytes` in `directory`, generating it if it is absent. Blocks.
    pub fn open_or_generate(directory: &Path, size_bytes: u64) -> anyhow::Result<Self> {
        let invoice_count = (size_bytes.saturating_sub(EMPTY_FILE_BYTES) / BYTES_PER_INVOICE).max(1) as i64;
        let path = directory.join(format!("ledger-v{FORMAT_VERSION}-{invoice_count}.sqlite"));
        if !path.exists() {
            std::fs::create_dir_all(directory)?;
            let partial_file = tempfile::NamedTempFile::new_in(directory)?;
            generate_rows(&Connection::open(partial_file.path())?, invoice_count)
                .with_context(|| format!("cannot generate {}", path.display()))?;
            partial_file.as_file().sync_all()?;
            partial_file.persist(&path)?;
        }
        let sql = "SELECT balance FROM account WHERE id = ?";
        let receivable_balance = Connection::open(&path)?.query_one(sql, [RECEIVABLE_ACCOUNT], |row| row.get(0))?;
        Ok(Self { size_bytes: path.metadata()?.len(), path, invoice_count, receivable_balance })
    }
}

/// A paid invoice's debit is posted to cash and an open one's to receivables, so the receivable balance is the sum of
/// the open invoices.
fn generate_rows(connection: &Connection, invoice_count: i64) -> rusqlite::Result<()> {
    let last_paid_id = invoice_count - invoice_count.min(MAX_OPEN_INVOICE_COUNT);
    let revenue_account_count = ACCOUNT_COUNT - FIRST_REVENUE_ACCOUNT + 1;
    connection.execute_batch(&format!(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -262144; PRAGMA threads = 4;
        BEGIN;
        CREATE TABLE account(id INTEGER PRIMARY KEY, name TEXT NOT NULL, balance INTEGER NOT NULL);
        CREATE TABLE invoice(id INTEGER PRIMARY KEY, customer_id INTEGER NOT NULL, amount INTEGER NOT NULL,
            is_paid INTEGER NOT NULL, issued_at INTEGER NOT NULL, memo TEXT NOT NULL);
        CREATE TABLE posting(id INTEGER PRIMARY KEY, invoice_id INTEGER NOT NULL, account_id INTEGER NOT NULL,
            amount INTEGER NOT NULL, reconciled_at INTEGER, description TEXT NOT NULL);

        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {ACCOUNT_COUNT})
        INSERT INTO account SELECT id, 'Account ' || id, 0 FROM ids;

        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {invoice_count})
        INSERT INTO invoice SELECT id, 1 + id * 40503 % 65521 % {CUSTOMER_COUNT}, 100 + id * 2654435761 % 99900,
            id <= {last_paid_id}, 1500000000 + id * 17,
            printf('Order %s for goods and services delivered under contract %d, payable within 30 days of the date \
                of issue. Shipment %s, received by warehouse %d. Quote reference %s with the payment.',
                hex(randomblob(16)), id * 7919 % 100003, hex(randomblob(12)), id % 97, hex(randomblob(12)))
        FROM ids;

        INSERT INTO posting SELECT NULL, id,
            CASE line WHEN 1 THEN iif(is_paid, {CASH_ACCOUNT}, {RECEIVABLE_ACCOUNT}) WHEN 2 THEN {TAX_ACCOUNT}
                ELSE {FIRST_REVENUE_ACCOUNT} + id * 31337 % 65521 % {revenue_account_count} END,
            CASE line WHEN 1 THEN amount WHEN 2 THEN -(amount / 10) ELSE amount / 10 - amount END, NULL,
            'Invoice line for order ' || substr(memo, 7, 20)
        FROM invoice CROSS JOIN (SELECT 1 AS line UNION ALL SELECT 2 UNION ALL SELECT 3);

        CREATE INDEX invoice_by_customer ON invoice(customer_id);
        CREATE INDEX open_invoice ON invoice(id, amount) WHERE NOT is_paid;
        CREATE INDEX posting_by_account ON posting(account_id);
        UPDATE account SET balance = totals.amount
        FROM (SELECT account_id, sum(amount) AS amount FROM posting NOT INDEXED GROUP BY account_id) AS totals
        WHERE account.id = totals.account_id;
        COMMIT;"
    ))
}
