//! Random steps on several databases that share a pool, each compared with its own plain SQLite.
//! `QUIRELOG_TEST_SEED_COUNT` sets the length of the run.

use quirelog_format::PageReadError;
use quirelog_sqlite::rusqlite::{self, Connection};
use quirelog_sqlite::{ConnectionPool, Error, Limits};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;
use crate::import::{create_file, import_file};

const SCHEMA: &str = "
    CREATE TABLE t0 (id INTEGER PRIMARY KEY, a, b); CREATE TABLE t1 (id INTEGER PRIMARY KEY, a, b);
    CREATE INDEX i1 ON t1 (a);";

/// What user code observes of a statement: `changes()` and a digest of one table, or an error code and message.
type Observation = Result<(u64, i64), (Option<i32>, String)>;

struct Step {
    statements: Vec<String>,
    /// The step returns an error after its statements.
    is_aborted: bool,
}

fn generate_statement(random: &mut ChaCha8Rng, allows_ddl: bool) -> String {
    let table = format!("t{}", random.random_range(0..if allows_ddl { 3 } else { 2 }));
    let (id, divisor) = (random.random_range(0..400), random.random_range(1..5));
    let max_size = [20, 300, 6000][random.random_range(0..3)];
    let value = format!("printf('%.{}c', char({}))", random.random_range(1..max_size), random.random_range(65..91));
    let rows = format!("SELECT n + {id}, n * {divisor}, {value} FROM {}", select_integers(random.random_range(1..60)));
    let savepoint = format!("s{}", random.random_range(0..2));
    match random.random_range(0..if allows_ddl { 28 } else { 20 }) {
        0..=5 => format!("INSERT OR REPLACE INTO {table} (id, a, b) {rows}"),
        6 => format!("INSERT INTO {table} (id, a, b) {rows}"),
        7 => format!("INSERT OR FAIL INTO {table} (id, a, b) {rows}"),
        8 => format!("INSERT OR ROLLBACK INTO {table} (id, a, b) {rows}"),
        9..=10 => format!("UPDATE {table} SET b = {value}, a = a + 1 WHERE id % {divisor} = 0 AND id > {id}"),
        11..=12 => format!("DELETE FROM {table} WHERE id % {divisor} = 0 AND id < {id}"),
        13 => format!("DELETE FROM {table}"),
        14..=15 => format!("SAVEPOINT {savepoint}"),
        16 => format!("ROLLBACK TO {savepoint}"),
        17 => format!("RELEASE {savepoint}"),
        18 => format!("PRAGMA user_version = {id}"),
        19 => "PRAGMA incremental_vacuum".to_owned(),
        20..=22 => format!("CREATE TABLE {table} (id INTEGER PRIMARY KEY, a, b, c DEFAULT {id})"),
        23 => format!("DROP TABLE {table}"),
        24 => format!("CREATE INDEX i{divisor} ON {table} (b)"),
        25 => format!("DROP INDEX i{divisor}"),
        26 => format!("ALTER TABLE {table} ADD COLUMN c{divisor} DEFAULT {id}"),
        _ => format!(
            "CREATE TRIGGER g{divisor} AFTER DELETE ON {table} BEGIN UPDATE t0 SET a = {id} WHERE id = old.id; END"
        ),
    }
}

/// rusqlite wraps one compile error differently in `prepare` and in the recompilation of a cached statement.
fn describe_error(error: rusqlite::Error) -> (Option<i32>, String) {
    match error {
        rusqlite::Error::SqlInputError { error, msg, .. } => (Some(error.extended_code.get()), msg),
        other => (other.sqlite_error().map(|error| error.extended_code.get()), other.to_string()),
    }
}

/// Ignores errors as careless user code does, but stops observing after a full rollback.
fn run_statements(db: &Connection, step: &Step) -> Vec<Observation> {
    let mut observations = Vec::new();
    let mut is_rolled_back = false;
    for sql in &step.statements {
        let observation = query_rows(db, sql).and_then(|_| {
            let change_count = if sql.starts_with("INSERT") { db.changes() } else { 0 };
            Ok((change_count, query_value(db, "SELECT coalesce(sum(id + a + length(b)), 0) FROM t0")?))
        });
        if !is_rolled_back {
            observations.push(observation.map_err(describe_error));
        }
        is_rolled_back |= db.is_autocommit();
    }
    observations
}

/// Returns the observations, and whether the step committed.
fn run_on_reference(reference: &Connection, step: &Step) -> (Vec<Observation>, bool) {
    reference.execute_batch("BEGIN").unwrap();
    let mut observations = Vec::new();
    for sql in &step.statements {
        observations.extend(run_statements(reference, &Step { statements: vec![sql.clone()], is_aborted: false }));
        if reference.is_autocommit() {
            return (observations, false);
        }
    }
    reference.execute_batch(if step.is_aborted { "ROLLBACK" } else { "COMMIT" }).unwrap();
    (observations, !step.is_aborted)
}

/// Reruns the step after each miss, and journals it even if it fails, as the engine does.
fn run_on_database(database: &mut TestDatabase, step: &Step, random: &mut ChaCha8Rng) -> (Vec<Observation>, bool) {
    let page_count = database.snapshot.state.page_count;
    database.snapshot.missing_numbers =
        (0..random.random_range(0..4)).map(|_| random.random_range(1..=page_count)).collect();
    loop {
        let result = database.write(|transaction| {
            let mut observations = Vec::new();
            let result = transaction.run_application_sql(|db| {
                observations = run_statements(db, step);
                for name in ["s0", "s1"] {
                    while !db.is_autocommit() && db.execute_batch(&format!("RELEASE {name}")).is_ok() {}
                }
                if step.is_aborted { Err(rusqlite::Error::InvalidQuery) } else { Ok(()) }
            });
            transaction
                .get_engine_connection()
                .prepare_cached("INSERT INTO _quirelog_journal VALUES (?)")?
                .execute([result.is_ok()])?;
            Ok((observations, result.is_ok()))
        });
        match result {
            Err(Error::Page(PageReadError::Miss(number))) => {
                assert!(database.snapshot.missing_numbers.remove(&number.0))
            }
            result => {
                database.snapshot.missing_numbers.clear();
                return result.unwrap();
            }
        }
    }
}

fn create_pair(pool: &ConnectionPool, pragmas: &str) -> (TestDatabase, Connection) {
    let database = import_file(pool, &create_file(&format!("{pragmas} {SCHEMA}")), &Limits::default()).unwrap();
    let reference = Connection::open_in_memory().unwrap();
    reference.execute_batch(&format!("{SCHEMA} CREATE TABLE _quirelog_journal (entry)")).unwrap();
    (database, reference)
}

fn run_seed(seed: u64) {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let page_size = 512 << (seed % 8);
    let pool = if random.random_bool(0.7) { create_tiny_pool(page_size) } else { create_pool() };
    let pragmas = format!("PRAGMA page_size = {page_size}; PRAGMA auto_vacuum = {};", seed % 3);
    let mut pairs = [(); 3].map(|()| create_pair(&pool, &pragmas));
    for step_index in 0..90 {
        let (database, reference) = &mut pairs[random.random_range(0..3)];
        // The first half has no DDL, so that the databases keep sharing connections.
        let statements =
            (0..random.random_range(1..8)).map(|_| generate_statement(&mut random, step_index >= 45)).collect();
        let step = Step { statements, is_aborted: random.random_bool(0.15) };
        let description = format!("seed {seed}, step {step_index}: {:#?}", step.statements);

        // The engine may drop a write set, when the shard rejects it.
        if random.random_bool(0.1) {
            let snapshot = database.snapshot.clone();
            run_on_database(database, &step, &mut random);
            database.snapshot = snapshot;
            continue;
        }
        let expected = run_on_reference(reference, &step);
        reference.execute("INSERT INTO _quirelog_journal VALUES (?)", [expected.1]).unwrap();
        assert_eq!(run_on_database(database, &step, &mut random), expected, "{description}");
        if random.random_bool(0.05) {
            database.vacuum();
        }
        let expected_dump = dump_database(reference).unwrap();
        assert!(database.read(dump_database).unwrap() == expected_dump, "{description}");
        assert!(database.snapshot.dump_as_file() == expected_dump, "{description}");
    }
}

#[test]
fn random_steps_match_plain_sqlite() {
    let seed_count = std::env::var("QUIRELOG_TEST_SEED_COUNT").map_or(8, |count| count.parse().unwrap());
    (0..seed_count).for_each(run_seed);
}
