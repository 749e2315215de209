//! The engine's string functions against SQLite's own.

use std::time::Duration;

use quirelog_sqlite::Error;
use quirelog_sqlite::rusqlite::Connection;

use crate::fixture::*;

/// All strings of up to three pieces, among them NUL and the parts of invalid UTF-8, and values of the other types.
const ARGUMENTS: &str = "CREATE TABLE piece (value);
    INSERT INTO piece VALUES (''), ('a'), ('1'), ('é'), (x'00'), (x'c3'), (x'a9'), (x'ff');
    CREATE TABLE argument (value);
    INSERT INTO argument SELECT DISTINCT a.value || b.value || c.value FROM piece a, piece b, piece c;
    INSERT INTO argument SELECT DISTINCT CAST(a.value || b.value AS BLOB) FROM piece a, piece b;
    INSERT INTO argument VALUES (NULL), (1), (11), (1.5), (x'61'), (zeroblob(0)), (zeroblob(2)), ('1a-é-FF'), ('-é'), ('𝄞a𝄞'),
        (char(65533)), (CAST(x'eda080' AS TEXT)), (CAST(x'c1a1' AS TEXT))";
const CALLS: [&str; 8] = [
    "instr(a.value, b.value)",
    "replace(a.value, b.value, 'éx')",
    "replace(a.value, 'a', b.value)",
    "replace(a.value, b.value, NULL)",
    "trim(a.value, b.value)",
    "ltrim(a.value, b.value)",
    "rtrim(a.value, b.value)",
    "unhex(a.value, b.value)",
];
const LONG_TEXT: &str = "printf('%.*c', 4000000, 'a')";

#[test]
fn text_functions_equal_those_of_sqlite() {
    for encoding in ["UTF-8", "UTF-16le"] {
        let schema = format!("PRAGMA encoding = '{encoding}'; {ARGUMENTS}");
        let database = TestDatabase::create(&create_pool(), &schema);
        assert_eq!(database.query::<String>("PRAGMA encoding"), encoding);
        let reference = Connection::open_in_memory().unwrap();
        reference.execute_batch(&schema).unwrap();
        for call in CALLS {
            let sql = format!(
                "SELECT a.rowid || ' ' || group_concat(typeof({call}) || hex({call})) FROM argument a, argument b GROUP BY a.rowid"
            );
            let rows = database.read(|db| query_rows(db, &sql)).unwrap();
            let expected_rows = query_rows(&reference, &sql).unwrap();
            assert_eq!(rows.len(), expected_rows.len());
            for (row, expected_row) in rows.iter().zip(&expected_rows) {
                assert_eq!(row, expected_row, "{call} in {encoding}");
            }
        }
    }
}

/// SQLite's own would compare 4 TB, and exceed the step timeout.
#[test]
fn long_near_match_is_searched_within_the_step_timeout() {
    let database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    let needle = "printf('%.*c', 2000000, 'a') || 'b'";
    assert_eq!(database.query::<i64>(&format!("SELECT instr({LONG_TEXT} || 'b', {needle})")), 2_000_001);
    assert_eq!(database.query::<i64>(&format!("SELECT length(replace({LONG_TEXT} || 'b', {needle}, ''))")), 2_000_000);
}

#[test]
fn long_character_set_is_interrupted_at_the_step_timeout() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    database.limits.execution_timeout = Duration::from_millis(100);
    for name in ["trim", "ltrim", "rtrim", "unhex"] {
        let sql = format!("SELECT {name}(printf('%.*c', 100000, '-'), printf('%.*c', 100000, '+') || '-')");
        let result = database.read(|db| query_rows(db, &sql));
        assert!(matches!(result, Err(Error::Timeout(_))), "{name}: {result:?}");
    }
}

#[test]
fn long_pattern_is_refused_and_a_prefix_pattern_uses_its_index() {
    let database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a TEXT COLLATE NOCASE UNIQUE)");
    for operator in ["LIKE", "GLOB"] {
        let build_query = |size_bytes| format!("SELECT 'b' {operator} printf('%.*c', {size_bytes}, 'a')");
        assert!(!database.query::<bool>(&build_query(1_000)));
        expect_sql_error(database.read(|db| query_rows(db, &build_query(1_001))), "LIKE or GLOB pattern too complex");
    }
    let plan = database.read(|db| query_rows(db, "EXPLAIN QUERY PLAN SELECT a FROM t WHERE a LIKE 'x%'")).unwrap();
    assert!(format!("{plan:?}").contains("SEARCH"), "{plan:?}");
}

#[test]
fn replacement_keeps_the_value_limit_and_works_in_a_schema() {
    let schema =
        "CREATE TABLE t (a); CREATE INDEX by_part ON t (instr(a, '-'), trim(a, '-')); INSERT INTO t VALUES ('a-')";
    let database = TestDatabase::create(&create_pool(), schema);
    assert_eq!(database.query::<String>("SELECT trim(a, '-') FROM t WHERE instr(a, '-') = 2"), "a");
    let sql = format!("SELECT replace({LONG_TEXT}, 'a', {LONG_TEXT})");
    expect_sql_error(database.read(|db| query_rows(db, &sql)), "too big");
}
