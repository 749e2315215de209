//! Imports of a damaged SQLite file, which pass through the header check and the reader of the schema's pages.

#![no_main]

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use quirelog_format::{Checksum, DatabaseState, Lsn, Page, PageNumber, PageReadError, PageSource};
use quirelog_fuzz::apply_edits;
use quirelog_sqlite::rusqlite::Connection;
use quirelog_sqlite::{ConnectionPool, Error, FileSplitter, Limits, PoolOptions};

static POOL: LazyLock<ConnectionPool> = LazyLock::new(|| ConnectionPool::new(PoolOptions::default()));
static FILE: LazyLock<Vec<u8>> = LazyLock::new(create_file);

libfuzzer_sys::fuzz_target!(|input: &[u8]| quirelog_fuzz::run_with_allocation_limit(|| check_input(input)));

struct Pages(Vec<Page>);

impl PageSource for Pages {
    fn state(&self) -> DatabaseState {
        let checksum = self.0.iter().fold(Checksum::default(), |checksum, page| checksum ^ page.hash());
        let (page_size, page_count) = (self.0[0].size_bytes() as u32, self.0.len() as u32);
        DatabaseState { lsn: Lsn(1), page_size, page_count, checksum }
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        Ok(self.0[number.0 as usize - 1].clone())
    }
}

fn check_input(input: &[u8]) {
    let [removed_size, chunk_size, edits @ ..] = input else { return };
    let mut contents = FILE[..FILE.len().saturating_sub(usize::from(*removed_size) * 32).max(1)].to_vec();
    apply_edits(&mut contents, edits);
    let limits =
        Limits { execution_timeout: Duration::from_secs(1), max_database_size_bytes: 1 << 20, ..Limits::default() };
    let pages = split_file(&contents, contents.len(), &limits).ok();
    assert_eq!(split_file(&contents, 1 + usize::from(*chunk_size) * 3, &limits).ok(), pages);
    if let Some(pages) = pages {
        let sql = "DROP TABLE IF EXISTS _quirelog_journal; CREATE TABLE _quirelog_journal (entry)";
        let _ = POOL.import(Arc::new(Pages(pages)), &limits, |transaction| {
            transaction.get_engine_connection().execute_batch(sql)
        });
    }
}

fn split_file(contents: &[u8], chunk_bytes: usize, limits: &Limits) -> Result<Vec<Page>, Error<()>> {
    let (mut splitter, mut pages) = (FileSplitter::new(limits), Vec::new());
    for chunk in contents.chunks(chunk_bytes) {
        pages.extend(splitter.split_chunk(chunk)?);
    }
    splitter.check_complete().map(|()| pages)
}

/// The schema has an interior page and an overflow page, and the file has a free page.
fn create_file() -> Vec<u8> {
    quirelog_sqlite::initialize_sqlite();
    let file = tempfile::NamedTempFile::new().unwrap();
    let default_value = "x".repeat(700);
    let sql = format!(
        "PRAGMA page_size = 512;
         CREATE TABLE invoice (id INTEGER PRIMARY KEY, memo DEFAULT '{default_value}');
         CREATE INDEX invoice_by_memo ON invoice (memo);
         CREATE VIEW totals AS SELECT count(*) AS invoice_count, max(id) AS last_id, min(id) AS first_id FROM invoice;
         CREATE TABLE _quirelog_journal AS SELECT 1 AS entry;
         CREATE TABLE dropped (value);
         DROP TABLE dropped;"
    );
    Connection::open(file.path()).unwrap().execute_batch(&sql).unwrap();
    std::fs::read(file.path()).unwrap()
}
