//! The engine's math functions against SQLite's own, which `.cargo/config.toml` compiles in for this comparison.

use quirelog_sqlite::rusqlite::Connection;

use crate::fixture::*;

const UNARY_NAMES: &str = "ceil ceiling floor trunc ln log log10 log2 exp sqrt radians degrees \
    cos sin tan acos asin atan cosh sinh tanh acosh asinh atanh";
const BINARY_NAMES: &str = "log pow power mod atan2";
const ARGUMENTS: &str = "WITH RECURSIVE
    series(value) AS (SELECT -9.7 UNION ALL SELECT value + 0.37 FROM series WHERE value < 9),
    argument(value) AS (SELECT value FROM series UNION ALL VALUES (NULL), (0), (-0.0), (1), (-1), (2), (1e-300), (1e300),
        (9e999), (-9e999), (9007199254740993), ('7'), (' 2.5 '), ('3 apples'), (''), (x'31'))";

#[test]
fn math_functions_equal_those_of_sqlite() {
    let database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    let reference = Connection::open_in_memory().unwrap();
    let unary = UNARY_NAMES.split_whitespace().map(|name| format!("{name}(value) FROM argument"));
    let binary =
        BINARY_NAMES.split_whitespace().map(|name| format!("{name}(a.value, b.value) FROM argument a, argument b"));
    for selection in unary.chain(binary).chain(["pi()".to_string()]) {
        let sql = format!("{ARGUMENTS} SELECT {selection}");
        let rows = database.read(|db| query_rows(db, &sql)).unwrap();
        // The text tells 0.0 from -0.0.
        assert_eq!(format!("{rows:?}"), format!("{:?}", query_rows(&reference, &sql).unwrap()), "{selection}");
    }
}

#[test]
fn schema_can_use_the_engines_math_functions() {
    let schema =
        "CREATE TABLE t (a, b AS (floor(a))); CREATE INDEX by_root ON t (sqrt(a)); INSERT INTO t VALUES (6.25)";
    let database = TestDatabase::create(&create_pool(), schema);
    assert_eq!(database.query::<f64>("SELECT b FROM t WHERE sqrt(a) = 2.5"), 6.0);
    assert_eq!(
        database.query::<i64>("SELECT count(*) FROM pragma_function_list WHERE name = 'floor' AND NOT builtin"),
        1
    );
}
