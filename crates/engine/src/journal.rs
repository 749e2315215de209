//! The session's journal and idempotency records: rows written in the step's own transaction.
//!
//! A step appends one row to `_quirelog_journal`, and a keyed step adds one entry to `_quirelog_keys`. That index only
//! points at candidate rows: the journal row decides, so an entry that outlives its row is harmless. The layout is
//! explained in journal/journal-table-layout.md.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use quirelog_format::Lsn;
use rusqlite::{Connection, OptionalExtension, params};
use serde::Serialize;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::format_time;
use crate::error::{Error, ErrorCode, Result};
use crate::idempotency_key::canonicalize_key;

const SCHEMA_VERSION: i64 = 1;

/// The version is a view because a view has no page to read.
pub const SCHEMA: &str = "
    CREATE VIEW _quirelog_version(version) AS SELECT 1;
    CREATE TABLE _quirelog_journal(lsn INTEGER PRIMARY KEY, committed_at_ms INTEGER NOT NULL, kind TEXT NOT NULL, \
        name TEXT NOT NULL, request_hash INTEGER, reply BLOB);
    CREATE TABLE _quirelog_keys(position INTEGER, lsn INTEGER, PRIMARY KEY(position, lsn)) WITHOUT ROWID;";

/// The first journaled step of each interval of this many LSNs prunes. It removes more rows than an interval can add,
/// so a backlog drains.
const PRUNE_INTERVAL_STEPS: u64 = 64;
const PRUNED_ROW_COUNT: i64 = 128;
const SWEPT_KEY_COUNT: i64 = 256;

/// What an open session remembers about its journal. It holds only facts read from committed states.
#[derive(Default)]
pub struct Journal {
    has_schema: AtomicBool,
    oldest_committed_at_ms: AtomicU64,
    /// An interval of LSNs that already has a row.
    pruned_interval: AtomicU64,
}

pub struct NewEntry<'a> {
    pub lsn: Lsn,
    pub committed_at_ms: u64,
    pub kind: &'a str,
    /// The idempotency key if there is a `record`.
    pub name: &'a str,
    pub record: Option<IdempotencyRecord<'a>>,
}

pub struct IdempotencyRecord<'a> {
    pub request_hash: u64,
    pub reply: &'a [u8],
}

pub struct KeyedStep {
    pub lsn: Lsn,
    pub reply: Vec<u8>,
}

#[derive(Serialize, schemars::JsonSchema)]
pub struct Entry {
    pub lsn: i64,
    pub kind: String,
    pub key: Option<String>,
    pub name: Option<String>,
    pub committed_at: String,
}

impl Journal {
    /// Returns the step recorded under `key`, or `idempotency_conflict` if its request had another hash.
    pub fn find_keyed_step(&self, connection: &Connection, key: &str, request_hash: u64) -> Result<Option<KeyedStep>> {
        if !self.check_schema(connection)? {
            return Ok(None);
        }
        let mut statement = connection.prepare_cached(
            "SELECT lsn, request_hash, reply FROM _quirelog_keys CROSS JOIN _quirelog_journal USING (lsn) \
             WHERE position = ?1 AND name = ?2",
        )?;
        let mut find_row = |key: &str| {
            let parameters = params![compute_position(key), key];
            statement.query_row(parameters, |row| <(i64, i64, Vec<u8>)>::try_from(row)).optional()
        };
        // Earlier releases stored a key as it was sent.
        let (mut row, canonical_key) = (find_row(key)?, canonicalize_key(key));
        if row.is_none() && canonical_key != key {
            row = find_row(&canonical_key)?;
        }
        let Some((lsn, recorded_hash, reply)) = row else { return Ok(None) };
        if recorded_hash as u64 != request_hash {
            let detail = format!("idempotency key {key:?} was used at LSN {lsn} for a different request");
            return Err(Error::new(ErrorCode::IdempotencyConflict, detail));
        }
        Ok(Some(KeyedStep { lsn: Lsn(lsn as u64), reply }))
    }

    /// Must be the transaction's last call on the journal. Rows committed before `cutoff_ms` may be pruned.
    pub fn append(&self, connection: &Connection, entry: &NewEntry<'_>, cutoff_ms: u64) -> Result<()> {
        if !self.check_schema(connection)? {
            connection.execute_batch(SCHEMA)?;
        }
        let should_prune = self.is_first_in_interval(connection, entry.lsn)?;
        let lsn = entry.lsn.0 as i64;
        let name = if entry.record.is_some() { canonicalize_key(entry.name) } else { entry.name.into() };
        let request_hash = entry.record.as_ref().map(|record| record.request_hash as i64);
        let reply = entry.record.as_ref().map(|record| record.reply);
        connection
            .prepare_cached("INSERT INTO _quirelog_journal VALUES (?1, ?2, ?3, ?4, ?5, ?6)")?
            .execute(params![lsn, entry.committed_at_ms as i64, entry.kind, &*name, request_hash, reply])?;
        if entry.record.is_some() {
            let mut statement = connection.prepare_cached("INSERT INTO _quirelog_keys VALUES (?1, ?2)")?;
            statement.execute([compute_position(&name), lsn])?;
        }
        if should_prune {
            self.prune(connection, cutoff_ms)?;
        }
        Ok(())
    }

    fn check_schema(&self, connection: &Connection) -> Result<bool> {
        if self.has_schema.load(Ordering::Relaxed) {
            return Ok(true);
        }
        let has_schema = has_schema(connection)?;
        self.has_schema.store(has_schema, Ordering::Relaxed);
        Ok(has_schema)
    }

    /// Not every LSN has a row, so the last row decides. It is on the page that the step appends to.
    fn is_first_in_interval(&self, connection: &Connection, lsn: Lsn) -> Result<bool> {
        let interval = lsn.0 / PRUNE_INTERVAL_STEPS;
        if self.pruned_interval.load(Ordering::Relaxed) == interval {
            return Ok(false);
        }
        let mut statement = connection.prepare_cached("SELECT coalesce(max(lsn), 0) FROM _quirelog_journal")?;
        let last_interval = statement.query_row([], |row| row.get::<_, i64>(0))? as u64 / PRUNE_INTERVAL_STEPS;
        self.pruned_interval.store(last_interval, Ordering::Relaxed);
        Ok(last_interval != interval)
    }

    /// Removes a bounded number of the rows committed before `cutoff_ms`.
    fn prune(&self, connection: &Connection, cutoff_ms: u64) -> Result<()> {
        if self.oldest_committed_at_ms.load(Ordering::Relaxed) >= cutoff_ms {
            return Ok(());
        }
        let (first_lsn, committed_at_ms, name) = connection
            .prepare_cached("SELECT lsn, committed_at_ms, name FROM _quirelog_journal ORDER BY lsn LIMIT 1")?
            .query_row([], |row| <(i64, i64, String)>::try_from(row))?;
        if committed_at_ms as u64 >= cutoff_ms {
            self.oldest_committed_at_ms.store(committed_at_ms as u64, Ordering::Relaxed);
            return Ok(());
        }
        connection
            .prepare_cached(
                "DELETE FROM _quirelog_journal \
                 WHERE lsn IN (SELECT lsn FROM _quirelog_journal ORDER BY lsn LIMIT ?1) AND committed_at_ms < ?2",
            )?
            .execute([PRUNED_ROW_COUNT, cutoff_ms as i64])?;
        // Deleting each row's own index entry would touch one random page per row. A run of adjacent entries is swept
        // instead: one at a random position among the hashed keys, and one at the start of the time-ordered keys.
        let mut sweep = connection.prepare_cached(
            "DELETE FROM _quirelog_keys WHERE (position, lsn) IN \
                 (SELECT position, lsn FROM _quirelog_keys WHERE position >= ?1 ORDER BY position LIMIT ?2) \
             AND lsn < (SELECT min(lsn) FROM _quirelog_journal)",
        )?;
        for start_position in [compute_hashed_position(&format!("{first_lsn}{name}")), 0] {
            sweep.execute([start_position, SWEPT_KEY_COUNT])?;
        }
        Ok(())
    }
}

/// Returns up to `limit` entries after `after_lsn`, in order.
pub fn list_entries(connection: &Connection, after_lsn: i64, limit: u32) -> Result<Vec<Entry>> {
    if !has_schema(connection)? {
        return Ok(Vec::new());
    }
    let mut statement = connection.prepare_cached(
        "SELECT lsn, committed_at_ms, kind, name, request_hash IS NOT NULL FROM _quirelog_journal \
         WHERE lsn > ?1 ORDER BY lsn LIMIT ?2",
    )?;
    let entries = statement.query_map(params![after_lsn, limit], |row| {
        let (lsn, committed_at_ms, kind, name, is_keyed) = <(i64, i64, String, String, bool)>::try_from(row)?;
        let (key, name) = if is_keyed { (Some(name), None) } else { (None, Some(name)) };
        Ok(Entry { lsn, kind, key, name, committed_at: format_time(committed_at_ms as u64) })
    })?;
    Ok(entries.collect::<rusqlite::Result<_>>()?)
}

/// Drops the journal and every other `_quirelog_*` object, for a database that starts a new session.
pub fn drop_engine_tables(connection: &Connection) -> Result<()> {
    let objects: Vec<(String, String)> = connection
        .prepare("SELECT lower(type), name FROM sqlite_schema WHERE name LIKE '\\_quirelog\\_%' ESCAPE '\\'")?
        .query_map([], |row| row.try_into())?
        .collect::<rusqlite::Result<_>>()?;
    for (object_type, name) in objects {
        // The file is untrusted, so its `type` column is never used as SQL.
        let keyword = ["view", "index", "trigger"].into_iter().find(|&keyword| keyword == object_type);
        let name = name.replace('"', "\"\"");
        connection.execute(&format!("DROP {} IF EXISTS \"{name}\"", keyword.unwrap_or("table")), [])?;
    }
    Ok(())
}

fn has_schema(connection: &Connection) -> Result<bool> {
    if !connection.prepare_cached("SELECT 1 FROM sqlite_schema WHERE name = '_quirelog_version'")?.exists([])? {
        return Ok(false);
    }
    match connection.prepare_cached("SELECT version FROM _quirelog_version")?.query_row([], |row| row.get(0))? {
        SCHEMA_VERSION => Ok(true),
        version => Err(Error::unavailable(format!(
            "the session's journal has schema version {version}, but this process supports only {SCHEMA_VERSION}"
        ))),
    }
}

/// The sort key of `key` in the index. Version 7 UUIDs sort by time above all other keys, so that looking one up reads
/// the page that the previous step wrote. Part of the stored format.
fn compute_position(key: &str) -> i64 {
    match Uuid::try_parse(key) {
        Ok(uuid) if uuid.get_version_num() == 7 => {
            let time_ms = uuid.as_u64_pair().0 >> 16;
            (time_ms << 15 | xxh3_64(key.as_bytes()) >> 49) as i64
        }
        _ => compute_hashed_position(key),
    }
}

/// A negative number that SQLite stores in six bytes.
fn compute_hashed_position(key: &str) -> i64 {
    !((xxh3_64(key.as_bytes()) >> 17) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_that_an_earlier_release_stored_as_sent_is_found() {
        let connection = Connection::open_in_memory().unwrap();
        connection.execute_batch(SCHEMA).unwrap();
        let keys = ["B0", "B0 ", "\"B0\""];
        for (lsn, key) in (1..).zip(keys) {
            let sql = "INSERT INTO _quirelog_journal VALUES (?1, 0, 'transaction', ?2, ?1, x'')";
            connection.execute(sql, params![lsn, key]).unwrap();
            connection.execute("INSERT INTO _quirelog_keys VALUES (?1, ?2)", [compute_position(key), lsn]).unwrap();
        }
        for (lsn, key) in (1..).zip(keys) {
            let step = Journal::default().find_keyed_step(&connection, key, lsn).unwrap();
            assert_eq!(step.map(|step| step.lsn), Some(Lsn(lsn)), "{key:?}");
        }
    }
}
