//! An in-memory database that checks every write set as it applies it.

use std::collections::BTreeSet;
use std::sync::Arc;

use quirelog_format::{Checksum, DatabaseState, Page, PageNumber, PageReadError, PageSource, WriteSet, WrittenPages};
use quirelog_sqlite::rusqlite::types::{FromSql, Value};
use quirelog_sqlite::rusqlite::{self, Connection};
use quirelog_sqlite::{ConnectionPool, Database, Error, Limits, PoolOptions, Transaction};

pub type StepResult<T> = Result<T, Error<rusqlite::Error>>;

#[derive(Clone, Default)]
pub struct Snapshot {
    pub state: DatabaseState,
    pub pages: Vec<Page>,
    pub missing_numbers: BTreeSet<u32>,
}

impl PageSource for Snapshot {
    fn state(&self) -> DatabaseState {
        self.state
    }

    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        if self.missing_numbers.contains(&number.0) {
            return Err(PageReadError::Miss(number));
        }
        Ok(self.pages[number.0 as usize - 1].clone())
    }
}

impl Snapshot {
    pub fn apply(&mut self, write_set: WriteSet) {
        let written_pages = match write_set.pages {
            WrittenPages::Memory(writes) => {
                for write in &writes {
                    assert_eq!(write.before.as_ref(), self.pages.get(write.after.number().0 as usize - 1));
                }
                writes.into_iter().map(|write| write.after).collect()
            }
            WrittenPages::Spilled(mut spilled) => {
                let pages: Vec<_> = std::iter::from_fn(|| spilled.read_next_page().unwrap()).collect();
                assert_eq!(pages.len(), spilled.page_count() as usize);
                pages
            }
        };
        assert!(written_pages.is_sorted_by(|first, second| first.number() < second.number()));
        self.pages.truncate(write_set.page_count as usize);
        for page in written_pages {
            assert_eq!(page.size_bytes(), write_set.page_size as usize);
            let index = page.number().0 as usize - 1;
            if index == self.pages.len() {
                self.pages.push(page);
            } else {
                assert_ne!(self.pages[index], page, "the write set holds an unchanged page");
                self.pages[index] = page;
            }
        }
        assert_eq!(self.pages.len(), write_set.page_count as usize);
        assert_eq!(self.pages[0].to_bytes()[28..32], write_set.page_count.to_be_bytes());
        let checksum = self.pages.iter().fold(Checksum::default(), |checksum, page| checksum ^ page.hash());
        assert_eq!(write_set.checksum, checksum);
        let WriteSet { page_size, page_count, .. } = write_set;
        self.state = DatabaseState { lsn: self.state.lsn.next(), page_size, page_count, checksum };
    }

    /// Writes the pages to a file, and dumps it with SQLite's own VFS.
    pub fn dump_as_file(&self) -> Vec<Vec<Value>> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, self.pages.iter().map(Page::to_vec).collect::<Vec<_>>().concat()).unwrap();
        let connection = Connection::open(&file).unwrap();
        assert_eq!(query_rows(&connection, "PRAGMA integrity_check").unwrap(), [[Value::Text("ok".into())]]);
        dump_database(&connection).unwrap()
    }
}

pub struct TestDatabase {
    pub database: Database,
    pub snapshot: Snapshot,
    pub limits: Limits,
}

impl TestDatabase {
    /// Runs `schema` as the engine.
    pub fn create(pool: &ConnectionPool, schema: &str) -> Self {
        let mut database = Self::open(pool, Snapshot::default());
        database.write(|transaction| transaction.get_engine_connection().execute_batch(schema)).unwrap();
        database
    }

    pub fn open(pool: &ConnectionPool, snapshot: Snapshot) -> Self {
        Self { database: pool.create_database(), snapshot, limits: Limits::default() }
    }

    pub fn get_source(&self) -> Arc<Snapshot> {
        Arc::new(self.snapshot.clone())
    }

    pub fn write<T>(&mut self, body: impl FnOnce(&mut Transaction) -> rusqlite::Result<T>) -> StepResult<T> {
        let (value, write_set) = self.database.write(self.get_source(), &self.limits, body)?;
        write_set.into_iter().for_each(|write_set| self.snapshot.apply(write_set));
        Ok(value)
    }

    pub fn run_step<T>(&mut self, body: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> StepResult<T> {
        self.write(|transaction| transaction.run_application_sql(body))
    }

    pub fn execute(&mut self, sql: &str) -> StepResult<()> {
        self.run_step(|db| db.execute_batch(sql))
    }

    pub fn read<T>(&self, body: impl FnOnce(&Connection) -> rusqlite::Result<T>) -> StepResult<T> {
        self.database.read(self.get_source(), &self.limits, |transaction| transaction.run_application_sql(body))
    }

    pub fn query<T: FromSql>(&self, sql: &str) -> T {
        self.read(|db| query_value(db, sql)).unwrap()
    }

    pub fn vacuum(&mut self) {
        let write_set = self.database.vacuum(self.get_source(), &self.limits).unwrap();
        write_set.into_iter().for_each(|write_set| self.snapshot.apply(write_set));
    }
}

pub fn create_pool() -> ConnectionPool {
    ConnectionPool::new(PoolOptions::default())
}

/// A pool in which modest transactions overflow the page cache and spill to disk.
pub fn create_tiny_pool(page_size: u32) -> ConnectionPool {
    let size_bytes = 12 * u64::from(page_size);
    ConnectionPool::new(PoolOptions {
        page_size,
        cache_size_bytes: size_bytes,
        spill_threshold_bytes: size_bytes,
        ..PoolOptions::default()
    })
}

/// A query with the integers `1..=row_count` in column `n`.
pub fn select_integers(row_count: u64) -> String {
    format!("(WITH RECURSIVE s(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM s WHERE n < {row_count}) SELECT n FROM s)")
}

pub fn query_value<T: FromSql>(connection: &Connection, sql: &str) -> rusqlite::Result<T> {
    connection.prepare_cached(sql)?.query_row([], |row| row.get(0))
}

pub fn query_rows(connection: &Connection, sql: &str) -> rusqlite::Result<Vec<Vec<Value>>> {
    let mut statement = connection.prepare_cached(sql)?;
    statement.query_map([], |row| (0..row.as_ref().column_count()).map(|index| row.get(index)).collect())?.collect()
}

/// The schema and all rows, in an order that does not depend on the page layout.
pub fn dump_database(connection: &Connection) -> rusqlite::Result<Vec<Vec<Value>>> {
    let schema = query_rows(connection, "SELECT type, name, sql FROM sqlite_schema ORDER BY name")?;
    let mut rows = query_rows(connection, "PRAGMA user_version")?;
    for object in &schema {
        if let [Value::Text(kind), Value::Text(name), _] = &object[..]
            && kind == "table"
        {
            rows.extend(query_rows(connection, &format!("SELECT * FROM {name} ORDER BY 1"))?);
        }
    }
    Ok([schema, rows].concat())
}

#[track_caller]
pub fn expect_sql_error<T: std::fmt::Debug>(result: StepResult<T>, expected_text: &str) {
    match result {
        Err(Error::Body(error)) if error.to_string().contains(expected_text) => {}
        other => panic!("expected a SQL error with {expected_text:?}, got {other:?}"),
    }
}
