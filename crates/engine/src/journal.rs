//! The session's journal and idempotency records: rows written in the step's own transaction.
//!
//! A step appends one row to `_quirelog_journal`, and a keyed step adds one entry to `_quirelog_keys`. That index only
//! points at candidate rows: the journal row decides, so an entry that outlives its row is harmless. A large session
//! puts `key_filters` in front of the index. The layout is explained in journal/journal-table-layout.md.

mod commit_times;
mod key_filters;
mod keyless_replies;
mod kind;
mod undone;

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

pub use commit_times::{find_earliest_time_ms, has_table as has_commit_times, mark_unpruned};
use key_filters::{FilterId, Insertion};
pub use keyless_replies::{erase_unclaimable_replies, mark_keyless_reply, unmark_reply};
pub use kind::StepKind;
use quirelog_api::session::StepEntry;
use quirelog_format::Lsn;
use quirelog_sqlite::has_schema_object;
use rusqlite::{Connection, OptionalExtension, params};
pub use undone::{copy_undone_entries, has_expired_entries};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use crate::clock::format_time;
use crate::error::{Error, ErrorCode, Result};
use crate::idempotency_key::canonicalize_key;

const SCHEMA_VERSION: i64 = 1;
/// Adds the table of `key_filters`.
const SCHEMA_VERSION_WITH_FILTERS: i64 = 2;

/// The version is a view because a view has no page to read.
const SCHEMA: &str = "
    CREATE VIEW _quirelog_version(version) AS SELECT 1;
    CREATE TABLE _quirelog_journal(lsn INTEGER PRIMARY KEY, committed_at_ms INTEGER NOT NULL, kind TEXT NOT NULL, \
        name TEXT NOT NULL, request_hash INTEGER, reply BLOB);
    CREATE TABLE _quirelog_keys(position INTEGER, lsn INTEGER, PRIMARY KEY(position, lsn)) WITHOUT ROWID;";

/// The first journaled step of each interval of this many LSNs prunes. It removes more rows than an interval can add,
/// so a backlog drains.
const PRUNE_INTERVAL_STEPS: u64 = 64;
const PRUNED_ROW_COUNT: i64 = 128;
const SWEPT_KEY_COUNT: i64 = 256;
/// Both statements delete by a range of the primary key. For `IN (SELECT ...)`, SQLite may scan the whole table.
/// The last row stays, because a restored session continues after its LSN.
const PRUNE_ROWS_SQL: &str = "DELETE FROM _quirelog_journal WHERE committed_at_ms < ?2 AND lsn < coalesce(\
    (SELECT lsn FROM _quirelog_journal ORDER BY lsn LIMIT 1 OFFSET ?1), (SELECT max(lsn) FROM _quirelog_journal))";
const SWEEP_KEYS_SQL: &str = "DELETE FROM _quirelog_keys WHERE position BETWEEN ?1 AND \
    (SELECT max(position) FROM (SELECT position FROM _quirelog_keys WHERE position >= ?1 ORDER BY position LIMIT ?2)) \
    AND lsn < (SELECT min(lsn) FROM _quirelog_journal)";
/// Below this LSN the index has so few pages that it stays warm without filters.
const MIN_FILTERED_LSN: i64 = 1_024;

/// What an open session remembers about its journal. It holds only facts read from committed states.
#[derive(Default)]
pub struct Journal {
    has_schema: AtomicBool,
    is_free_of_statistics: AtomicBool,
    oldest_committed_at_ms: AtomicU64,
    /// An interval of LSNs that already has a row.
    pruned_interval: AtomicU64,
}

/// Work on the journal's tables that reads old pages.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum JournalTask {
    /// Removes a bounded number of the rows committed before `cutoff_ms`.
    Prune {
        cutoff_ms: u64,
    },
    FlushFilter(FilterId),
    /// Only worthwhile if the index can be cold.
    AddFilter,
}

pub struct NewEntry<'a> {
    pub lsn: Lsn,
    pub committed_at_ms: u64,
    /// A lower bound for the commit time, if `committed_at_ms` may be late. Requires cluster version 4.
    pub earliest_ms: Option<u64>,
    pub kind: StepKind<'a>,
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

impl Journal {
    /// Returns the step recorded under `key`, or `idempotency_conflict` if its request had another hash.
    pub fn find_keyed_step(&self, connection: &Connection, key: &str, request_hash: u64) -> Result<Option<KeyedStep>> {
        if !self.check_schema(connection)? {
            return Ok(None);
        }
        // Earlier releases stored a key as it was sent.
        let (mut row, canonical_key) = (find_keyed_row(connection, key)?, canonicalize_key(key));
        if row.is_none() && canonical_key != key {
            row = find_keyed_row(connection, &canonical_key)?;
        }
        let Some((lsn, recorded_hash, reply, is_undone)) = row else { return Ok(None) };
        if is_undone {
            return Err(undone::build_refusal(key, lsn));
        }
        if recorded_hash as u64 != request_hash {
            let detail = format!("idempotency key {key:?} was used at LSN {lsn} for a different request");
            return Err(Error::new(ErrorCode::IdempotencyConflict, detail));
        }
        Ok(Some(KeyedStep { lsn: Lsn(lsn as u64), reply }))
    }

    /// Must be the transaction's last call on the journal. Rows committed before `cutoff_ms` may be pruned.
    /// `defer_task` returns whether it will have the task run later.
    pub fn append(
        &self,
        connection: &Connection,
        entry: &NewEntry<'_>,
        cutoff_ms: u64,
        mut defer_task: impl FnMut(JournalTask) -> bool,
    ) -> Result<()> {
        if !self.check_schema(connection)? {
            connection.execute_batch(SCHEMA)?;
        }
        if !self.is_free_of_statistics.load(Ordering::Relaxed) {
            self.is_free_of_statistics.store(!remove_engine_statistics(connection)?, Ordering::Relaxed);
        }
        let should_prune = self.oldest_committed_at_ms.load(Ordering::Relaxed) < cutoff_ms
            && self.is_first_in_interval(connection, entry.lsn)?;
        let lsn = entry.lsn.0 as i64;
        let name = if entry.record.is_some() { canonicalize_key(entry.name) } else { entry.name.into() };
        let request_hash = entry.record.as_ref().map(|record| record.request_hash as i64);
        let reply = entry.record.as_ref().map(|record| record.reply);
        connection
            .prepare_cached("INSERT INTO _quirelog_journal VALUES (?1, ?2, ?3, ?4, ?5, ?6)")?
            .execute(params![lsn, entry.committed_at_ms as i64, &*entry.kind.encode(), &*name, request_hash, reply])?;
        if let Some(earliest_ms) = entry.earliest_ms {
            commit_times::insert_earliest_time(connection, entry.lsn, earliest_ms)?;
        }
        let key_task = if entry.record.is_some() { insert_key(connection, &name, lsn)? } else { None };
        for task in key_task.into_iter().chain(should_prune.then_some(JournalTask::Prune { cutoff_ms })) {
            if !defer_task(task) && task != JournalTask::AddFilter {
                self.run_task_on_tables(connection, task)?;
            }
        }
        Ok(())
    }

    /// The step that deferred `task` may have been rolled back, and with it the tables.
    pub fn run_task(&self, connection: &Connection, task: JournalTask) -> Result<()> {
        if self.check_schema(connection)? { self.run_task_on_tables(connection, task) } else { Ok(()) }
    }

    fn run_task_on_tables(&self, connection: &Connection, task: JournalTask) -> Result<()> {
        match task {
            JournalTask::Prune { cutoff_ms } => self.prune(connection, cutoff_ms),
            JournalTask::FlushFilter(id) => key_filters::flush_entries(connection, id),
            JournalTask::AddFilter => {
                if !has_filters(connection)? {
                    connection.execute_batch(key_filters::SCHEMA)?;
                }
                key_filters::extend_coverage(connection)
            }
        }
    }

    pub fn check_schema(&self, connection: &Connection) -> Result<bool> {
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

    fn prune(&self, connection: &Connection, cutoff_ms: u64) -> Result<()> {
        let (first_lsn, committed_at_ms, name) = connection
            .prepare_cached("SELECT lsn, committed_at_ms, name FROM _quirelog_journal ORDER BY lsn LIMIT 1")?
            .query_row([], |row| <(i64, i64, String)>::try_from(row))?;
        if committed_at_ms as u64 >= cutoff_ms {
            self.oldest_committed_at_ms.store(committed_at_ms as u64, Ordering::Relaxed);
            return Ok(());
        }
        connection.prepare_cached(PRUNE_ROWS_SQL)?.execute([PRUNED_ROW_COUNT, cutoff_ms as i64])?;
        commit_times::prune_rows(connection)?;
        // Deleting each row's own index entry would touch one random page per row. A run of adjacent entries is swept
        // instead: one at a random position among the hashed keys, and one at the start of the time-ordered keys.
        let mut sweep = connection.prepare_cached(SWEEP_KEYS_SQL)?;
        for start_position in [compute_hashed_position(&format!("{first_lsn}{name}")), 0] {
            sweep.execute([start_position, SWEPT_KEY_COUNT])?;
        }
        Ok(())
    }
}

/// The LSN, the request hash, the reply, and whether a restore has undone the step.
type KeyedRow = (i64, i64, Vec<u8>, bool);

fn find_keyed_row(connection: &Connection, key: &str) -> Result<Option<KeyedRow>> {
    let position = compute_position(key);
    let find_row = |sql, number: i64| {
        connection.prepare_cached(sql)?.query_row(params![number, key], |row| row.try_into()).optional()
    };
    if may_have_filter(connection, position)?
        && let Some(candidates) = key_filters::find_candidates(connection, position)?
    {
        let sql = "SELECT lsn, request_hash, reply, substr(kind, 1, 7) = 'undone_' FROM _quirelog_journal \
            WHERE lsn = ?1 AND name = ?2";
        let row = candidates.pending_lsns.into_iter().find_map(|lsn| find_row(sql, lsn).transpose()).transpose()?;
        if row.is_some() || !candidates.may_be_indexed {
            return Ok(row);
        }
    }
    let sql = "SELECT lsn, request_hash, reply, substr(kind, 1, 7) = 'undone_' \
        FROM _quirelog_keys CROSS JOIN _quirelog_journal USING (lsn) WHERE position = ?1 AND name = ?2 AND request_hash IS NOT NULL";
    Ok(find_row(sql, position)?)
}

fn insert_key(connection: &Connection, key: &str, lsn: i64) -> Result<Option<JournalTask>> {
    let position = compute_position(key);
    if may_have_filter(connection, position)? {
        match key_filters::insert_entry(connection, position, lsn)? {
            Insertion::Buffered => return Ok(None),
            Insertion::FlushDue(id) => return Ok(Some(JournalTask::FlushFilter(id))),
            Insertion::Uncovered => {}
        }
    }
    connection.prepare_cached("INSERT INTO _quirelog_keys VALUES (?1, ?2)")?.execute([position, lsn])?;
    Ok((is_hashed(position) && lsn >= MIN_FILTERED_LSN).then_some(JournalTask::AddFilter))
}

fn may_have_filter(connection: &Connection, position: i64) -> Result<bool> {
    Ok(is_hashed(position) && has_filters(connection)?)
}

/// The schemas that an imported file must match, given the tables that it has.
pub fn list_schemas(has_table: impl Fn(&str) -> bool) -> Vec<&'static str> {
    let schemas = [
        ("_quirelog_journal", SCHEMA),
        (key_filters::TABLE_NAME, key_filters::SCHEMA),
        (commit_times::TABLE_NAME, commit_times::SCHEMA),
    ];
    let has_journal = has_table("_quirelog_journal");
    schemas.into_iter().filter(|(table, _)| has_journal && has_table(table)).map(|(_, schema)| schema).collect()
}

/// Fails if an imported file, which matches `list_schemas`, has a malformed key filter.
pub fn check_key_filters(connection: &Connection) -> Result<()> {
    if has_filters(connection)? { key_filters::check_rows(connection) } else { Ok(()) }
}

/// Returns up to `limit` entries after `after_lsn`, in order.
pub fn list_entries(connection: &Connection, after_lsn: i64, limit: u32) -> Result<Vec<StepEntry>> {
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
        let (kind, committed_at) = (StepKind::decode(&kind), format_time(committed_at_ms as u64));
        Ok(StepEntry {
            lsn,
            kind: kind.name.into(),
            key,
            name,
            committed_at,
            token_name: kind.token_name.map(Into::into),
        })
    })?;
    Ok(entries.collect::<rusqlite::Result<_>>()?)
}

/// Drops the journal and every other `_quirelog_*` object that describes the session, for a database that starts a new one.
pub fn drop_engine_tables(connection: &Connection) -> Result<()> {
    quirelog_sqlite::set_user_actions_enabled(connection, false)?;
    let list_objects = || -> rusqlite::Result<Vec<(String, String)>> {
        let sql = r"SELECT lower(type), name FROM sqlite_schema WHERE name LIKE '\_quirelog\_%' ESCAPE '\'";
        connection.prepare(sql)?.query_map([], |row| row.try_into())?.collect()
    };
    for (object_type, name) in list_objects()? {
        // The file is untrusted, so its `type` column is never used as SQL.
        let keyword = ["view", "index", "trigger"].into_iter().find(|&keyword| keyword == object_type);
        let name = name.replace('"', "\"\"");
        connection.execute(&format!("DROP {} IF EXISTS \"{name}\"", keyword.unwrap_or("table")), [])?;
    }
    // A `DROP` leaves a row that disagrees with its SQL, which the unchecked source of a clone may have.
    list_objects()?.first().map_or(Ok(()), |(_, name)| {
        Err(Error::new(ErrorCode::InvalidDatabase, format!("the schema row of {name:?} contradicts its SQL")))
    })
}

/// In earlier releases, `ANALYZE` covered the engine's tables. If they were small then, SQLite scans them ever after.
/// Returns whether there were such statistics.
fn remove_engine_statistics(connection: &Connection) -> Result<bool> {
    let mut has_removed = false;
    for table in ["sqlite_stat1", "sqlite_stat4"] {
        let rows = format!(r"FROM {table} WHERE tbl LIKE '\_quirelog\_%' ESCAPE '\'");
        // Compiling the DELETE costs the connection, even if it matches no row.
        if connection.table_exists(None, table)? && connection.prepare_cached(&format!("SELECT 1 {rows}"))?.exists([])?
        {
            has_removed |= connection.execute(&format!("DELETE {rows}"), [])? > 0;
        }
    }
    Ok(has_removed)
}

fn has_schema(connection: &Connection) -> Result<bool> {
    if !has_schema_object(connection, "_quirelog_version")? {
        return Ok(false);
    }
    match read_version(connection)? {
        SCHEMA_VERSION | SCHEMA_VERSION_WITH_FILTERS => Ok(true),
        version => Err(Error::unavailable(format!(
            "the session's journal has schema version {version}, but this process supports only {SCHEMA_VERSION} and \
            {SCHEMA_VERSION_WITH_FILTERS}"
        ))),
    }
}

fn has_filters(connection: &Connection) -> Result<bool> {
    Ok(has_schema_object(connection, key_filters::TABLE_NAME)?)
}

fn read_version(connection: &Connection) -> Result<i64> {
    Ok(connection.prepare_cached("SELECT version FROM _quirelog_version")?.query_row([], |row| row.get(0))?)
}

/// The sort key of `key` in the index. Version 7 UUIDs sort by time above all other keys, so that looking one up reads
/// the page that the previous step wrote. Part of the stored format.
pub fn compute_position(key: &str) -> i64 {
    match Uuid::try_parse(key) {
        Ok(uuid) if uuid.get_version_num() == 7 => {
            let time_ms = uuid.as_u64_pair().0 >> 16;
            (time_ms << 15 | xxh3_64(key.as_bytes()) >> 49) as i64
        }
        _ => compute_hashed_position(key),
    }
}

fn is_hashed(position: i64) -> bool {
    position < 0
}

/// A negative number that SQLite stores in six bytes.
fn compute_hashed_position(key: &str) -> i64 {
    !((xxh3_64(key.as_bytes()) >> 17) as i64)
}

#[cfg(test)]
mod tests {
    use rusqlite::StatementStatus;

    use super::*;

    fn append_key(connection: &Connection, lsn: u64, cutoff_ms: u64, defer_task: impl FnMut(JournalTask) -> bool) {
        let record = Some(IdempotencyRecord { request_hash: lsn, reply: b"" });
        let name = &format!("key-{lsn}");
        let entry = NewEntry { lsn: Lsn(lsn), committed_at_ms: lsn, earliest_ms: None, kind: "".into(), name, record };
        Journal::default().append(connection, &entry, cutoff_ms, defer_task).unwrap();
    }

    fn find_key(connection: &Connection, lsn: u64) -> Option<u64> {
        Journal::default().find_keyed_step(connection, &format!("key-{lsn}"), lsn).unwrap().map(|step| step.lsn.0)
    }

    #[test]
    fn every_retained_key_is_found_while_filters_are_added_flushed_split_and_rebuilt() {
        const UNFILTERED_KEY_COUNT: u64 = 5_000;
        const RETAINED_KEY_COUNT: u64 = 10_000;
        const KEY_COUNT: u64 = 40_000;
        let connection = Connection::open_in_memory().unwrap();
        let query_count = |sql| connection.query_row(sql, [], |row| row.get::<_, i64>(0)).unwrap();
        let mut tasks = Vec::new();
        for lsn in 1..=KEY_COUNT {
            assert_eq!(find_key(&connection, lsn), None);
            append_key(&connection, lsn, lsn.saturating_sub(RETAINED_KEY_COUNT), |task| {
                tasks.extend((lsn > UNFILTERED_KEY_COUNT && !tasks.contains(&task)).then_some(task));
                lsn > UNFILTERED_KEY_COUNT
            });
            // The tasks stall for 4,000 steps, as in an outage of bulk storage.
            if lsn.is_multiple_of(100) && !(20_000..24_000).contains(&lsn) {
                tasks.drain(..).for_each(|task| Journal::default().run_task(&connection, task).unwrap());
            }
            for earlier_lsn in [lsn, lsn - lsn * 7_919 % 10_007 % lsn.min(RETAINED_KEY_COUNT)] {
                assert_eq!(find_key(&connection, earlier_lsn), Some(earlier_lsn), "at LSN {lsn}");
            }
        }
        assert!((KEY_COUNT - RETAINED_KEY_COUNT..=KEY_COUNT).all(|lsn| find_key(&connection, lsn) == Some(lsn)));
        assert_eq!(find_key(&connection, KEY_COUNT - 2 * RETAINED_KEY_COUNT), None);
        assert_eq!(query_count("SELECT max(last_position) FROM _quirelog_key_filters"), -1);
        let filter_count = query_count("SELECT count(*) FROM _quirelog_key_filters");
        assert!((6..20).contains(&filter_count), "{filter_count} filters for {RETAINED_KEY_COUNT} keys");
        check_key_filters(&connection).unwrap();
    }

    #[test]
    fn earliest_time_is_pruned_with_its_entry_and_does_not_shorten_the_retention() {
        let (connection, journal) = (Connection::open_in_memory().unwrap(), Journal::default());
        for lsn in 1..=3 {
            let entry = NewEntry {
                lsn: Lsn(lsn),
                committed_at_ms: 10 * lsn,
                earliest_ms: Some(lsn),
                kind: "".into(),
                name: "",
                record: None,
            };
            journal.append(&connection, &entry, 0, |_| false).unwrap();
        }
        journal.run_task(&connection, JournalTask::Prune { cutoff_ms: 15 }).unwrap();
        let earliest_times_ms = [1, 2, 3].map(|lsn| find_earliest_time_ms(&connection, Lsn(lsn)).unwrap());
        assert_eq!(earliest_times_ms, [None, Some(2), Some(3)]);
        assert_eq!(list_entries(&connection, 0, 10).unwrap().len(), 2);
    }

    #[test]
    fn pruning_scans_no_table() {
        let connection = Connection::open_in_memory().unwrap();
        (1..=20_000).for_each(|lsn| append_key(&connection, lsn, 0, |_| false));
        Journal::default().run_task(&connection, JournalTask::Prune { cutoff_ms: 1_000 }).unwrap();
        assert_eq!([find_key(&connection, 128), find_key(&connection, 129)], [None, Some(129)]);
        for sql in [PRUNE_ROWS_SQL, SWEEP_KEYS_SQL] {
            let instruction_count = connection.prepare_cached(sql).unwrap().get_status(StatementStatus::VmStep);
            assert!((1..20_000).contains(&instruction_count), "{instruction_count} instructions for {sql}");
        }
    }

    #[test]
    fn first_step_removes_the_statistics_that_an_earlier_release_gathered_on_engine_tables() {
        let connection = Connection::open_in_memory().unwrap();
        append_key(&connection, 1, 0, |_| false);
        connection.execute_batch("CREATE TABLE items(a UNIQUE); INSERT INTO items VALUES (1); ANALYZE").unwrap();
        append_key(&connection, 2, 0, |_| false);
        let sql = "SELECT group_concat(tbl) FROM (SELECT tbl FROM sqlite_stat1 UNION SELECT tbl FROM sqlite_stat4)";
        assert_eq!(connection.query_row(sql, [], |row| row.get::<_, String>(0)).unwrap(), "items");
    }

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
