//! Files as users save them.

use std::sync::Arc;

use quirelog_format::Lsn;
use quirelog_sqlite::rusqlite::Connection;
use quirelog_sqlite::{ConnectionPool, Error, FileSplitter, LimitExceeded, Limits};

use crate::fixture::*;

/// Runs `sql` in a plain SQLite, and returns the file.
pub fn create_file(sql: &str) -> Vec<u8> {
    quirelog_sqlite::initialize_sqlite();
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.db");
    Connection::open(&path).unwrap().execute_batch(&format!("PRAGMA synchronous = OFF; {sql}")).unwrap();
    std::fs::read(path).unwrap()
}

pub fn import_file(pool: &ConnectionPool, contents: &[u8], limits: &Limits) -> StepResult<TestDatabase> {
    let (mut splitter, mut snapshot) = (FileSplitter::new(limits), Snapshot::default());
    // The first chunks split the header, and the others are aligned to no page size.
    let (start, rest) = contents.split_at(contents.len().min(150));
    for chunk in start.chunks(7).chain(rest.chunks(10_007)) {
        snapshot.pages.extend(splitter.split_chunk(chunk)?);
    }
    splitter.check_complete()?;
    for page in &snapshot.pages {
        let state = &mut snapshot.state;
        (state.lsn, state.page_size, state.page_count) = (Lsn(1), page.size_bytes() as u32, page.number().0);
        state.checksum ^= page.hash();
    }
    let reset_sql = "DROP TABLE IF EXISTS _quirelog_journal; CREATE TABLE _quirelog_journal (entry)";
    let source = Arc::new(snapshot.clone());
    let ((), write_set) =
        pool.import(source, limits, |transaction| transaction.get_engine_connection().execute_batch(reset_sql))?;
    snapshot.apply(write_set.unwrap());
    Ok(TestDatabase::open(pool, snapshot))
}

fn create_ledger_file(pragmas: &str) -> Vec<u8> {
    let integers = select_integers(300);
    create_file(&format!(
        "{pragmas}; CREATE TABLE t AS SELECT n, 'é' || hex(zeroblob(200)) AS memo FROM {integers};
         CREATE TABLE _quirelog_journal AS SELECT * FROM t;"
    ))
}

#[track_caller]
fn check_import(pool: &ConnectionPool, contents: &[u8]) -> TestDatabase {
    let mut database = import_file(pool, contents, &Limits::default()).unwrap();
    database.execute("DELETE FROM t WHERE n > 10").unwrap();
    assert_eq!(database.query::<i64>("SELECT sum(n) FROM t WHERE memo LIKE 'é0%'"), 55);
    assert_eq!(database.query::<i64>("SELECT count(*) FROM _quirelog_journal"), 0);
    assert_eq!(database.snapshot.dump_as_file(), database.read(dump_database).unwrap());
    database
}

#[test]
fn every_page_size_journal_mode_encoding_and_vacuum_mode_imports() {
    let pool = create_tiny_pool(4096);
    let settings =
        ["journal_mode = WAL", "encoding = 'UTF-16le'", "encoding = 'UTF-16be'", "auto_vacuum = 1", "auto_vacuum = 2"];
    for page_size in (9..=16).map(|exponent| 1 << exponent) {
        for setting in settings {
            let mut database =
                check_import(&pool, &create_ledger_file(&format!("PRAGMA page_size = {page_size}; PRAGMA {setting}")));
            database.execute("PRAGMA incremental_vacuum").unwrap();
            database.vacuum();
            assert_eq!(database.snapshot.state.page_size, page_size);
        }
    }
}

#[test]
fn stale_page_count_and_trailing_bytes_are_accepted() {
    let (pool, contents) = (create_pool(), create_ledger_file(""));
    check_import(&pool, &[&contents[..], &[0; 10_000]].concat());
    let mut legacy_contents = contents;
    legacy_contents[28..32].copy_from_slice(&2_u32.to_be_bytes());
    legacy_contents[92..96].fill(0xff);
    check_import(&pool, &legacy_contents);
}

#[test]
fn unusable_files_get_an_error_that_names_the_cause() {
    let (pool, contents) = (create_pool(), create_ledger_file(""));
    let replace_byte = |offset: usize, value| {
        let mut contents = contents.clone();
        contents[offset] = value;
        contents
    };
    let create_dependent_file = |sql| create_file(&format!("CREATE TABLE _quirelog_journal (id PRIMARY KEY); {sql}"));
    for (expected_text, contents) in [
        ("0 bytes", Vec::new()),
        ("SQLite format 3", b"id,amount\n".repeat(50)),
        ("truncated", contents[..contents.len() - 4096].to_vec()),
        ("truncated", contents[..contents.len() - 1].to_vec()),
        ("page size", replace_byte(17, 1)),
        ("read version 3", replace_byte(19, 3)),
        ("text encoding", replace_byte(59, 9)),
        ("not a database", replace_byte(21, 0)),
        ("unsupported file format", replace_byte(47, 9)),
        ("malformed", replace_byte(100, 0)),
        ("depends on engine table", create_dependent_file("CREATE TABLE t (a REFERENCES _quirelog_journal)")),
        (
            "depends on engine table",
            create_dependent_file("CREATE TRIGGER g DELETE ON _quirelog_journal BEGIN SELECT 1; END"),
        ),
    ] {
        match import_file(&pool, &contents, &Limits::default()).map(drop) {
            Err(Error::InvalidDatabase(reason)) if reason.contains(expected_text) => {}
            other => panic!("expected {expected_text:?}, got {other:?}"),
        }
    }
}

#[test]
fn file_above_the_size_limit_is_refused() {
    let limits = Limits { max_database_size_bytes: 8192, ..Limits::default() };
    let result = import_file(&create_pool(), &create_ledger_file(""), &limits).map(drop);
    assert!(matches!(result, Err(Error::Limit(LimitExceeded::DatabaseSize { .. }))), "{result:?}");
}

/// Creates a file from `sql`, and then replaces `old_text` in the `column` of its schema rows with `new_text_sql`.
fn create_edited_file(sql: &str, column: &str, old_text: &str, new_text_sql: &str) -> Vec<u8> {
    create_file(&format!(
        "{sql}; PRAGMA writable_schema = ON;
         UPDATE sqlite_schema SET {column} = replace({column}, '{old_text}', {new_text_sql})"
    ))
}

#[test]
fn file_with_a_table_that_cannot_be_written_is_refused() {
    for (schema, old_text) in [
        ("CREATE TABLE t (a COLLATE nocase UNIQUE)", "nocase"),
        ("CREATE TABLE t (a); CREATE INDEX i ON t (a COLLATE nocase)", "nocase"),
        ("CREATE TABLE t (a); CREATE INDEX i ON t (lower(a))", "lower"),
        ("CREATE TABLE t (a CHECK (lower(a)))", "lower"),
        ("CREATE TABLE t (a DEFAULT (lower('a')))", "lower"),
        ("CREATE TABLE t (a, b AS (lower(a)) STORED)", "lower"),
        ("CREATE TABLE t (a, b); CREATE TRIGGER g AFTER UPDATE OF b ON t BEGIN SELECT lower(1); END", "lower"),
        ("CREATE VIRTUAL TABLE t USING fts5 (a)", "fts5"),
        ("CREATE VIRTUAL TABLE t USING fts5 (a, tokenize = porter)", "porter"),
    ] {
        let file = create_edited_file(schema, "sql", old_text, "'custom'");
        let error = import_file(&create_pool(), &file, &Limits::default()).err();
        let is_named = |reason: &str| reason.contains("table t cannot be written") && reason.contains("custom");
        assert!(matches!(&error, Some(Error::InvalidDatabase(reason)) if is_named(reason)), "{schema}: {error:?}");
    }
}

#[test]
fn trigger_on_an_engine_table_is_refused_in_any_letter_case() {
    let schema = "CREATE TABLE _quirelog_keys (a); CREATE TRIGGER g AFTER INSERT ON _quirelog_keys BEGIN SELECT 1; END";
    let file = create_edited_file(schema, "type", "trigger", "'TRIGGER'");
    let error = import_file(&create_pool(), &file, &Limits::default()).err();
    assert!(matches!(&error, Some(Error::InvalidDatabase(reason)) if reason.contains("depends on")), "{error:?}");
}

#[test]
fn column_name_that_is_not_utf8_is_readable() {
    let schema = "CREATE TABLE t (id, amount_X DEFAULT CURRENT_TIMESTAMP)";
    let file = create_edited_file(schema, "sql", "_X", "CAST(x'e5' AS TEXT)");
    let database = import_file(&create_pool(), &file, &Limits::default()).unwrap();
    let mut names = Vec::new();
    let result = database.read(|db| {
        let _other_statement = db.prepare("SELECT 1, 2")?;
        quirelog_sqlite::visit_column_names(db, &db.prepare("SELECT * FROM t")?, |name| names.push(name.to_owned()));
        Ok(())
    });
    result.unwrap();
    assert_eq!(names, ["id", "amount\u{fffd}"]);
}

#[test]
fn file_with_a_foreign_key_whose_names_are_not_utf8_is_refused() {
    for schema in [
        "CREATE TABLE p_X (id PRIMARY KEY); CREATE TABLE c (a REFERENCES p_X)",
        "CREATE TABLE p (id PRIMARY KEY); CREATE TABLE c_X (a REFERENCES p)",
        "CREATE TABLE p (id PRIMARY KEY); CREATE TABLE c (a_X REFERENCES p)",
    ] {
        let mut file = create_file(schema);
        for index in memchr::memmem::find_iter(&file.clone(), "_X") {
            file[index + 1] = 0xe5;
        }
        let error = import_file(&create_pool(), &file, &Limits::default()).err();
        assert!(matches!(&error, Some(Error::InvalidDatabase(reason)) if reason.contains("UTF-8")), "{error:?}");
    }
}

#[test]
fn column_with_an_unknown_collation_is_refused() {
    let file = create_edited_file("CREATE TABLE t (a COLLATE nocase)", "sql", "nocase", "'custom'");
    let error = import_file(&create_pool(), &file, &Limits::default()).err();
    assert!(matches!(&error, Some(Error::InvalidDatabase(reason)) if reason.contains("custom")), "{error:?}");
}

#[test]
fn json_patch_reads_a_blob_in_the_encoding_of_the_database() {
    for encoding in ["UTF-8", "UTF-16le", "UTF-16be"] {
        let file = create_file(&format!("PRAGMA encoding = '{encoding}'; CREATE TABLE t (a)"));
        let database = import_file(&create_pool(), &file, &Limits::default()).unwrap();
        let sql = r#"SELECT json_patch(CAST('{"a":1}' AS BLOB), jsonb('{"b":2}'))"#;
        assert_eq!(database.query::<String>(sql), r#"{"a":1,"b":2}"#);
    }
}
