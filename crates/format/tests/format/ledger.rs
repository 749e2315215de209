//! Real SQLite pages: a ledger that posts invoices and reports the pages that each step changed.

use bytes::Bytes;
use quirelog_format::{Page, PageNumber, PageWrite};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rusqlite::{Connection, MAIN_DB, params};

pub const PAGE_SIZE: u32 = 4096;

const SCHEMA: &str = "
    CREATE TABLE journal (id INTEGER PRIMARY KEY, key TEXT UNIQUE, request_hash BLOB, reply TEXT, committed_at INTEGER);
    CREATE TABLE invoice (id INTEGER PRIMARY KEY, customer_id INTEGER, amount INTEGER);
    CREATE INDEX invoice_customer ON invoice (customer_id);
    CREATE TABLE posting (account_id INTEGER, invoice_id INTEGER, amount INTEGER);
    CREATE INDEX posting_account ON posting (account_id);
    CREATE TABLE account (id INTEGER PRIMARY KEY, balance INTEGER);
    INSERT INTO account WITH RECURSIVE ids(id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM ids LIMIT 200)
        SELECT id, 0 FROM ids;";

pub struct Ledger {
    connection: Connection,
    random: ChaCha8Rng,
    pub pages: Vec<Page>,
}

impl Ledger {
    pub fn new() -> Self {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(SCHEMA).unwrap();
        Self { connection, random: ChaCha8Rng::seed_from_u64(1), pages: Vec::new() }
    }

    pub fn post_invoice(&mut self) {
        let (database, random) = (self.connection.transaction().unwrap(), &mut self.random);
        let execute =
            |sql, params: &[&dyn rusqlite::ToSql]| database.prepare_cached(sql).unwrap().execute(params).unwrap();
        let net = random.random_range(100..1_000_000i64);
        execute("INSERT INTO invoice VALUES (NULL, ?, ?)", params![random.random_range(1..=5000), net + net / 5]);
        let invoice = database.last_insert_rowid();
        for (account, amount) in [(1, net + net / 5), (random.random_range(3..=200), -net), (2, -net / 5)] {
            execute("INSERT INTO posting VALUES (?, ?, ?)", params![account, invoice, amount]);
            execute("UPDATE account SET balance = balance + ? WHERE id = ?", params![amount, account]);
        }
        let (key, reply) = (format!("{:032x}", random.random::<u128>()), format!(r#"{{"invoice_id":{invoice}}}"#));
        let row = params![key, random.random::<[u8; 16]>(), reply, 1_800_000_000_000 + invoice * 977];
        execute("INSERT INTO journal VALUES (NULL, ?, ?, ?, ?)", row);
        database.commit().unwrap();
    }

    /// Brings `pages` up to date and returns those that changed.
    pub fn take_writes(&mut self) -> Vec<PageWrite> {
        let file = self.connection.serialize(MAIN_DB).unwrap();
        let mut writes = Vec::new();
        for (index, bytes) in file.chunks(PAGE_SIZE as usize).enumerate() {
            if self.pages.get(index).is_some_and(|page| page.to_bytes() == bytes) {
                continue;
            }
            let after = Page::new(PageNumber(index as u32 + 1), Bytes::copy_from_slice(bytes));
            let before = self.pages.get_mut(index).map(|page| std::mem::replace(page, after.clone()));
            if before.is_none() {
                self.pages.push(after.clone());
            }
            writes.push(PageWrite { before, after });
        }
        writes
    }
}
