//! The linker must choose the SQLite of `build.rs`, not the copy in `libsqlite3-sys`.

use crate::fixture::*;

#[test]
fn sqlite_has_the_engines_compile_options() {
    let database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    for option in ["ENABLE_PREUPDATE_HOOK", "OMIT_SHARED_CACHE", "ENABLE_FTS5", "ENABLE_RTREE", "ENABLE_STAT4"] {
        assert!(database.query::<bool>(&format!("SELECT sqlite_compileoption_used('{option}')")), "{option}");
    }
}

#[test]
fn schema_can_use_math_functions() {
    let schema =
        "CREATE TABLE t (a, b AS (floor(a))); CREATE INDEX by_root ON t (sqrt(a)); INSERT INTO t VALUES (6.25)";
    let database = TestDatabase::create(&create_pool(), schema);
    assert_eq!(database.query::<f64>("SELECT b FROM t WHERE sqrt(a) = 2.5"), 6.0);
}
