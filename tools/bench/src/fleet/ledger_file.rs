//! Generates ledgers as ordinary SQLite files. A row is a function of its id, so a reader can check any old row.
//!
//! A file grows one invoice at a time with its indexes in place, so the pages of its B-trees are interleaved and
//! partly filled, as in a ledger that was in use.

use std::path::{Path, PathBuf};

use anyhow::Context;
use rusqlite::{Connection, params};
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::schema::{FILE_MIGRATION_COUNT, build_file_migration, build_initial_schema};

pub const RECEIVABLE_ACCOUNT: i64 = 1;
pub const TAX_ACCOUNT: i64 = 2;
pub const CASH_ACCOUNT: i64 = 3;
pub const FIRST_REVENUE_ACCOUNT: i64 = 4;
pub const ACCOUNT_COUNT: i64 = 200;
pub const CUSTOMER_COUNT: i64 = 5_000;

/// Part of the file name. Raise it when the schema or the rows change.
const FORMAT_VERSION: u32 = 2;
const MAX_OPEN_INVOICE_COUNT: i64 = 1_000;

/// The kind of a ledger's row keys, idempotency keys and workflow ids.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
pub enum KeyKind {
    /// Rows have only their rowid, and requests have version 7 UUIDs
    Sequential,
    /// Rows and requests have random UUIDs
    Random,
}

impl KeyKind {
    pub fn generate_request_key(self) -> Uuid {
        match self {
            Self::Sequential => Uuid::now_v7(),
            Self::Random => Uuid::new_v4(),
        }
    }

    /// The `uuid` column of an invoice (`line` 0) or of one of its postings. A generated invoice's `seed` is its id.
    pub fn compute_row_key(self, seed: i64, line: u64) -> Option<String> {
        let compute_bytes = || xxh3_128_with_seed(&seed.to_le_bytes(), line).to_le_bytes();
        (self == Self::Random).then(|| uuid::Builder::from_random_bytes(compute_bytes()).into_uuid().to_string())
    }

    /// File bytes per invoice, with its postings and index entries, measured on a large file.
    fn get_bytes_per_invoice(self) -> u64 {
        match self {
            Self::Sequential => 545,
            Self::Random => 890,
        }
    }
}

/// Identifies a generated file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LedgerSpec {
    /// Of the rows and their index entries. The schema and the root pages add about 300 KiB.
    pub size_bytes: u64,
    pub key_kind: KeyKind,
}

impl LedgerSpec {
    pub fn format_name(&self) -> String {
        format!("ledger-v{FORMAT_VERSION}-{:?}-{}", self.key_kind, self.size_bytes).to_lowercase()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct LedgerFile {
    pub path: PathBuf,
    pub size_bytes: u64,
    pub key_kind: KeyKind,
    /// Invoice ids are 1 to `invoice_count`. Invoice `id` has the postings `3 * id - 2` to `3 * id`.
    pub invoice_count: i64,
    pub receivable_balance: i64,
}

pub fn compute_invoice_amount(invoice_id: i64) -> i64 {
    100 + invoice_id * 2_654_435_761 % 99_900
}

impl LedgerFile {
    /// Returns the file for `spec` in `directory`, generating it if it is absent. Blocks.
    pub fn open_or_generate(directory: &Path, spec: LedgerSpec) -> anyhow::Result<Self> {
        let key_kind = spec.key_kind;
        let invoice_count = (spec.size_bytes / key_kind.get_bytes_per_invoice()).max(1) as i64;
        let path = directory.join(format!("{}.sqlite", spec.format_name()));
        if !path.exists() {
            std::fs::create_dir_all(directory)?;
            let partial_file = tempfile::NamedTempFile::new_in(directory)?;
            generate_rows(&Connection::open(partial_file.path())?, invoice_count, key_kind)
                .with_context(|| format!("cannot generate {}", path.display()))?;
            partial_file.as_file().sync_all()?;
            partial_file.persist(&path)?;
        }
        let sql = "SELECT balance FROM account WHERE id = ?";
        let receivable_balance = Connection::open(&path)?.query_one(sql, [RECEIVABLE_ACCOUNT], |row| row.get(0))?;
        Ok(Self { size_bytes: path.metadata()?.len(), path, key_kind, invoice_count, receivable_balance })
    }
}

/// A paid invoice's debit is posted to cash and an open one's to receivables, so the receivable balance is the sum of
/// the open invoices.
fn generate_rows(connection: &Connection, invoice_count: i64, key_kind: KeyKind) -> rusqlite::Result<()> {
    connection.execute_batch(&format!(
        "PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA cache_size = -1048576;
        BEGIN;
        {}
        WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids WHERE id < {ACCOUNT_COUNT})
        INSERT INTO account SELECT id, 'Account ' || id, 0 FROM ids;",
        build_initial_schema(key_kind)
    ))?;
    let mut insert_invoice = connection.prepare(
        "INSERT INTO invoice VALUES (?1, ?2, ?3, ?4, ?5, 1500000000 + ?1 * 17,
            printf('Order %s for goods and services delivered under contract %d, payable within 30 days of the date \
                of issue. Shipment %s, received by warehouse %d. Quote reference %s with the payment.',
                ?6, ?1 * 7919 % 100003, hex(randomblob(12)), ?1 % 97, hex(randomblob(12))))",
    )?;
    let mut insert_posting = connection.prepare(
        "INSERT INTO posting VALUES (NULL, ?, ?, ?, ?, NULL, 'Invoice line for order ' || substr(?, 1, 20))",
    )?;
    let mut balances = [0; ACCOUNT_COUNT as usize + 1];
    let get_last_id = |stage_count: usize| invoice_count * stage_count as i64 / (FILE_MIGRATION_COUNT as i64 + 1);
    for stage in 0..=FILE_MIGRATION_COUNT {
        for id in get_last_id(stage) + 1..=get_last_id(stage + 1) {
            let (amount, is_paid) = (compute_invoice_amount(id), id <= invoice_count - MAX_OPEN_INVOICE_COUNT);
            let (customer_id, order) = (1 + id * 40_503 % 65_521 % CUSTOMER_COUNT, Uuid::from_u128(rand::random()));
            let (key, order) = (key_kind.compute_row_key(id, 0), order.simple().to_string());
            insert_invoice.execute(params![id, key, customer_id, amount, is_paid, order])?;
            let revenue_account =
                FIRST_REVENUE_ACCOUNT + id * 31_337 % 65_521 % (ACCOUNT_COUNT - FIRST_REVENUE_ACCOUNT + 1);
            let debit_account = if is_paid { CASH_ACCOUNT } else { RECEIVABLE_ACCOUNT };
            for (line, (account, amount)) in (1..).zip(compute_postings(amount, debit_account, revenue_account)) {
                insert_posting.execute(params![key_kind.compute_row_key(id, line), id, account, amount, order])?;
                balances[account as usize] += amount;
            }
        }
        if stage < FILE_MIGRATION_COUNT {
            connection.execute_batch(&build_file_migration(stage))?;
        }
    }
    for (account, balance) in (0..).zip(balances) {
        connection.execute("UPDATE account SET balance = ? WHERE id = ?", [balance, account])?;
    }
    connection.execute_batch("COMMIT")
}

/// Returns the account and the amount of each posting of an invoice.
pub fn compute_postings(amount: i64, debit_account: i64, revenue_account: i64) -> [(i64, i64); 3] {
    let tax_amount = amount / 10;
    [(debit_account, amount), (TAX_ACCOUNT, -tax_amount), (revenue_account, tax_amount - amount)]
}
