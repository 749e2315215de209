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

fn check_against_sqlite(database: &TestDatabase, schema: &str, sql: &str) {
    let reference = Connection::open_in_memory().unwrap();
    reference.execute_batch(schema).unwrap();
    let (rows, expected_rows) =
        (database.read(|db| query_rows(db, sql)).unwrap(), query_rows(&reference, sql).unwrap());
    assert_eq!(rows.len(), expected_rows.len());
    for (row, expected_row) in rows.iter().zip(&expected_rows) {
        assert_eq!(row, expected_row, "{sql}");
    }
}

#[test]
fn text_functions_equal_those_of_sqlite() {
    for encoding in ["UTF-8", "UTF-16le"] {
        let schema = format!("PRAGMA encoding = '{encoding}'; {ARGUMENTS}");
        let database = TestDatabase::create(&create_pool(), &schema);
        assert_eq!(database.query::<String>("PRAGMA encoding"), encoding);
        for call in CALLS {
            let sql = format!(
                "SELECT a.rowid || ' ' || group_concat(typeof({call}) || hex({call})) FROM argument a, argument b GROUP BY a.rowid"
            );
            check_against_sqlite(&database, &schema, &sql);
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
fn pattern_functions_equal_those_of_sqlite() {
    let build_strings = |pieces: &str, piece_count| {
        format!(
            "WITH RECURSIVE piece(value) AS (VALUES {pieces}), string(value, size) AS
                (SELECT '', 0 UNION ALL SELECT string.value || piece.value, size + 1 FROM string, piece WHERE size < {piece_count})
            SELECT value FROM string UNION ALL VALUES (NULL), (1), (x'61')"
        )
    };
    let like_pieces = "('%'), ('_'), ('A'), ('é'), ('!'), (x'c3'), (x'00')";
    for (call, pattern_pieces, piece_count, text_pieces) in [
        ("a.value LIKE b.value", like_pieces, 4, like_pieces.replace('A', "a")),
        ("a.value LIKE b.value ESCAPE '!'", like_pieces, 4, "('%'), ('_'), ('a'), ('!')".into()),
        ("a.value LIKE b.value ESCAPE '%'", like_pieces, 4, "('%'), ('_'), ('a')".into()),
        ("a.value LIKE b.value ESCAPE '_'", like_pieces, 4, "('%'), ('_'), ('a')".into()),
        ("a.value LIKE b.value ESCAPE NULL", like_pieces, 1, "('a')".into()),
        ("a.value GLOB b.value", "('*'), ('?'), ('a'), ('é'), ('[A-a]')", 4, "('a'), ('A'), ('é')".into()),
        ("a.value GLOB '*[' || b.value", "(']'), ('^'), ('-'), ('A'), ('a')", 5, "(']'), ('-'), ('B')".into()),
    ] {
        let (patterns, texts) = (build_strings(pattern_pieces, piece_count), build_strings(&text_pieces, 3));
        let schema = format!("CREATE TABLE pattern AS {patterns}; CREATE TABLE string AS {texts}");
        let mut database = TestDatabase::create(&create_pool(), &schema);
        database.limits.allows_long_patterns = true;
        let sql = format!(
            "SELECT hex(b.value), group_concat(quote({call})) FROM pattern b CROSS JOIN string a GROUP BY b.rowid"
        );
        check_against_sqlite(&database, &schema, &sql);
    }
}

#[test]
fn long_pattern_needs_a_rerun_that_can_be_interrupted() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a TEXT COLLATE NOCASE UNIQUE)");
    database.limits.execution_timeout = Duration::from_millis(100);
    for (operator, wildcard) in [("LIKE", '%'), ("GLOB", '*')] {
        let build_query = |size_bytes| {
            format!("SELECT {LONG_TEXT} {operator} printf('{wildcard}{wildcard}%.*cb', {size_bytes}, 'a')")
        };
        database.limits.allows_long_patterns = false;
        let ignore_error = database.read(|db| Ok(query_rows(db, &build_query(40_000)).is_ok()));
        assert!(matches!(ignore_error, Err(Error::LongPattern)), "{ignore_error:?}");
        database.limits.allows_long_patterns = true;
        let result = database.read(|db| query_rows(db, &build_query(40_000)));
        assert!(matches!(result, Err(Error::Timeout(_))), "{result:?}");
        expect_sql_error(database.read(|db| query_rows(db, "SELECT 1 LIKE zeroblob(50001)")), "pattern too complex");
    }
    expect_sql_error(database.read(|db| query_rows(db, "SELECT 1 LIKE 1 ESCAPE 'ab'")), "a single character");

    // The connection that has the replacements does not return to the pool.
    database.read(|db| query_rows(db, "SELECT 1")).unwrap();
    database.limits.allows_long_patterns = false;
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

/// Objects with duplicate, escaped and deleted keys. Those with 1,500 keys are patched in pieces.
const JSON_DOCUMENTS: &str = r#"CREATE TABLE object AS
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1500), size(count, step) AS (VALUES (3, 1), (1500, 1), (1500, 7))
        SELECT '{' || group_concat(iif(i % 5, '"k', '"\u006b') || (i * step % 1400) || '":'
            || CASE (i + step) % 4 WHEN 0 THEN 'null' WHEN 1 THEN i WHEN 2 THEN '[null]' ELSE '{"a":null,"b' || step || '":0x1F}' END) || '}' AS value
        FROM size, n WHERE i <= count GROUP BY count, step;
    CREATE TABLE document (value);
    INSERT INTO document SELECT value FROM object UNION ALL SELECT jsonb(value) FROM object
        UNION ALL SELECT '{"k1":{"x":1,"y":' || value || '},"z":[' || value || '],"k1":{"x":null}}' FROM object
        UNION ALL VALUES (NULL), (1), (1.5), ('"é"'), ('null'), ('{}'), ('{"k1":{"y":2}}'), (printf('[%.*c]', 40000, ' '))"#;

#[test]
fn json_patch_equals_that_of_sqlite() {
    let database = TestDatabase::create(&create_pool(), JSON_DOCUMENTS);
    let calls = "json_array(json_patch(a.value, b.value)), typeof(jsonb_patch(a.value, b.value)), json(jsonb_patch(a.value, b.value))";
    check_against_sqlite(&database, JSON_DOCUMENTS, &format!("SELECT {calls} FROM document a, document b"));
    for arguments in ["'{', '{}'", "'{}', '{'", "'{}', printf('%.*c', 40000, '{')"] {
        let result = database.read(|db| query_rows(db, &format!("SELECT json_patch({arguments})")));
        expect_sql_error(result, "malformed JSON");
    }
}

/// SQLite's own would take hours.
#[test]
fn json_patch_with_many_keys_is_interrupted_at_the_step_timeout() {
    let schema = "CREATE TABLE t AS WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 500000)
        SELECT json_group_object('k' || i, i) AS value FROM n";
    let mut database = TestDatabase::create(&create_pool(), schema);
    database.limits.execution_timeout = Duration::from_millis(200);
    for call in ["json_patch(value, value)", "jsonb_patch('{}', '{\"a\":' || value || '}')"] {
        let result = database.read(|db| query_rows(db, &format!("SELECT length({call}) FROM t")));
        assert!(matches!(result, Err(Error::Timeout(_))), "{call}: {result:?}");
    }
}

#[test]
fn snippet_and_highlight_equal_those_of_sqlite() {
    for options in ["tokenize = unicode61", "tokenize = trigram", "detail = column", "content = ''"] {
        let schema = format!(
            "CREATE VIRTUAL TABLE memo USING fts5(title, body, {options});
            CREATE TABLE piece (value);
            INSERT INTO piece VALUES (''), ('aaa '), ('aaa bbb. '), ('bbb: ccc '), ('é ccc ccc ccc, '), ('aaaa.bbb' || char(10));
            INSERT INTO memo SELECT nullif(d.value || a.value, ''), a.value || b.value || c.value || d.value FROM piece a, piece b, piece c, piece d"
        );
        let database = TestDatabase::create(&create_pool(), &schema);
        let phrases = if options == "detail = column" { "aaa OR aaa" } else { r#""aaa bbb" OR "bbb ccc" OR bbb"# };
        for query in ["aaa", "aaa OR ccc", "title: bbb", "aaa*", phrases] {
            let snippets = [(-1, 0), (-1, 1), (-1, 3), (0, 2), (1, 4), (1, 7), (-5, 100)]
                .map(|(column, size)| format!("snippet(memo, {column}, '[', ']', '...', {size})"));
            let highlights =
                [-1, 0, 1, 2].map(|column| format!("highlight(memo, {column}, '[', iif(rowid % 2, ']', NULL))"));
            let sql = format!("SELECT {}, {} FROM memo('{query}')", snippets.join(", "), highlights.join(", "));
            check_against_sqlite(&database, &schema, &sql);
        }
        for (call, message) in [("snippet(memo, 2, 1, 1, 1, 1)", "out of range"), ("highlight(memo)", "wrong number")] {
            expect_sql_error(database.read(|db| query_rows(db, &format!("SELECT {call} FROM memo('aaa')"))), message);
        }
    }
}

/// SQLite's own `snippet` would take 20 minutes.
#[test]
fn many_matches_are_highlighted_within_the_step_timeout() {
    let schema = "CREATE VIRTUAL TABLE memo USING fts5(body);
        INSERT INTO memo VALUES (replace(printf('%.*c', 300000, 'a'), 'a', 'a. '))";
    let database = TestDatabase::create(&create_pool(), schema);
    assert_eq!(database.query::<String>("SELECT snippet(memo, 0, '[', ']', '~', 2) FROM memo('a')"), "[a]. [a]~");
    assert_eq!(database.query::<i64>("SELECT length(highlight(memo, 0, '[', ']')) FROM memo('a')"), 1_500_000);
}
