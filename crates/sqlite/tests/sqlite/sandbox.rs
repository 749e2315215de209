//! What user SQL may and may not do.

use quirelog_sqlite::Error;
use quirelog_sqlite::rusqlite::config::DbConfig;

use crate::fixture::*;

const SCHEMA: &str = "
    CREATE TABLE _quirelog_journal (id INTEGER PRIMARY KEY, entry); INSERT INTO _quirelog_journal VALUES (1, 'x');
    CREATE INDEX journal_by_entry ON _quirelog_journal (entry);
    CREATE TABLE t (a);";

#[test]
fn forbidden_statements_are_sql_errors() {
    let mut database = TestDatabase::create(&create_pool(), SCHEMA);
    let cases = [
        ("not authorized", "ATTACH ':memory:' AS other"),
        ("not authorized", "BEGIN"),
        ("not authorized", "COMMIT"),
        ("not authorized", "END"),
        ("not authorized", "ROLLBACK"),
        ("not authorized", "RELEASE _QUIRELOG_step"),
        ("not authorized", "ROLLBACK TO _quirelog_step"),
        ("not authorized", "SAVEPOINT _quirelog_step"),
        ("not authorized", "SELECT load_extension('x')"),
        ("not authorized", "SELECT fts3_tokenizer('simple')"),
        ("not authorized", "PRAGMA journal_mode = WAL"),
        ("not authorized", "PRAGMA Writable_Schema = ON"),
        ("not authorized", "PRAGMA foreign_keys = of"),
        ("not authorized", "PRAGMA ignore_check_constraints = ON"),
        ("not authorized", "PRAGMA main.page_size = 512"),
        ("not authorized", "PRAGMA schema_version = 1"),
        ("not authorized", "PRAGMA hard_heap_limit = 1"),
        ("not authorized", "PRAGMA query_only = 0"),
        ("not authorized", "DELETE FROM _quirelog_journal"),
        ("not authorized", "UPDATE main.\"_QuireLog_Journal\" SET entry = 1"),
        ("not authorized", "REPLACE INTO _quirelog_journal VALUES (1, 2)"),
        ("not authorized", "DROP TABLE _quirelog_journal"),
        ("not authorized", "DROP INDEX journal_by_entry"),
        ("not authorized", "ALTER TABLE _quirelog_journal RENAME TO mine"),
        ("not authorized", "ALTER TABLE _quirelog_journal ADD COLUMN b"),
        ("not authorized", "ALTER TABLE _quirelog_journal DROP COLUMN entry"),
        ("not authorized", "CREATE TABLE _QUIRELOG_new (a)"),
        ("not authorized", "CREATE TEMP TABLE _quirelog_journal (a)"),
        ("not authorized", "CREATE VIEW _quirelog_new AS SELECT 1"),
        ("not authorized", "CREATE INDEX _quirelog_new ON t (a)"),
        ("not authorized", "CREATE UNIQUE INDEX i ON _quirelog_journal (entry)"),
        ("not authorized", "CREATE VIRTUAL TABLE _quirelog USING fts5 (a)"),
        ("not authorized", "CREATE TRIGGER g AFTER INSERT ON _quirelog_journal BEGIN SELECT 1; END"),
        ("not authorized", "CREATE TEMP TRIGGER g AFTER INSERT ON _quirelog_journal BEGIN SELECT 1; END"),
        ("not authorized", "CREATE TRIGGER g AFTER INSERT ON t BEGIN DELETE FROM _quirelog_journal; END; INSERT INTO t VALUES (1)"),
        (
            "not authorized",
            "CREATE VIEW v AS SELECT 1 a; CREATE TRIGGER g INSTEAD OF DELETE ON v BEGIN DELETE FROM _quirelog_journal; END;
             DELETE FROM v",
        ),
        ("cannot VACUUM", "VACUUM"),
        ("cannot VACUUM", "VACUUM INTO ':memory:'"),
        ("may not be modified", "UPDATE sqlite_schema SET sql = ''"),
        ("may not be modified", "CREATE VIRTUAL TABLE f USING fts5 (a); DELETE FROM f_data"),
        ("cannot rename", "ALTER TABLE t RENAME TO _Quirelog_new"),
        ("cannot rename", "CREATE TEMP TABLE u (id, entry); ALTER TABLE u RENAME TO _quirelog_journal"),
        ("depends on engine table", "CREATE TABLE c (a REFERENCES _QUIRELOG_JOURNAL)"),
        ("depends on engine table", "ALTER TABLE t ADD COLUMN b REFERENCES [_quirelog_future] (id)"),
    ];
    for (expected_text, sql) in cases {
        println!("{sql}");
        expect_sql_error(database.execute(sql), expected_text);
    }
}

#[test]
fn denial_reason_names_the_rule() {
    let reason = TestDatabase::create(&create_pool(), SCHEMA).write(|transaction| {
        transaction.run_application_sql(|db| db.execute_batch("PRAGMA journal_mode = wal")).unwrap_err();
        Ok(transaction.take_denial_reason())
    });
    assert_eq!(reason.unwrap().unwrap(), "PRAGMA journal_mode cannot be set to wal; remove the statement");
}

#[test]
fn user_code_cannot_reuse_a_cached_engine_statement() {
    const SQL: &str = "DELETE FROM _quirelog_journal";
    let result = TestDatabase::create(&create_pool(), SCHEMA).write(|transaction| {
        transaction.get_engine_connection().prepare_cached(SQL)?.execute([])?;
        transaction.run_application_sql(|db| db.prepare_cached(SQL)?.execute([]))
    });
    expect_sql_error(result, "not authorized");
}

#[test]
fn user_savepoint_cannot_undo_engine_writes() {
    let result = TestDatabase::create(&create_pool(), SCHEMA).write(|transaction| {
        transaction.run_application_sql(|db| db.execute_batch("SAVEPOINT s")).unwrap_err();
        transaction.get_engine_connection().execute_batch("INSERT INTO _quirelog_journal VALUES (2, 'y')")?;
        transaction.run_application_sql(|db| db.execute_batch("ROLLBACK TO s"))
    });
    expect_sql_error(result, "no such savepoint");
}

#[test]
fn commit_inside_the_closure_is_vetoed() {
    let result = TestDatabase::create(&create_pool(), SCHEMA).write(|transaction| {
        transaction.get_engine_connection().execute_batch("INSERT INTO t VALUES (1); COMMIT").unwrap_err();
        Ok(())
    });
    assert!(matches!(result, Err(Error::RolledBack)), "{result:?}");
}

#[test]
fn read_transaction_refuses_writes() {
    let database = TestDatabase::create(&create_pool(), SCHEMA);
    for sql in ["INSERT INTO t VALUES (1)", "CREATE TABLE u (a)", "CREATE TEMP TABLE u (a)", "PRAGMA user_version = 3"]
    {
        expect_sql_error(database.read(|db| db.execute_batch(sql)), "readonly");
    }
    expect_sql_error(database.read(|db| db.execute_batch("PRAGMA temp.user_version = 3")), "readonly");
}

#[test]
fn read_transaction_on_the_connection_of_a_write_refuses_its_cached_statement() {
    let pool = create_pool();
    let mut database = TestDatabase::create(&pool, "CREATE TABLE t (a)");
    let insert_row = |db: &rusqlite::Connection| db.prepare_cached("INSERT INTO t VALUES (1)")?.execute([]);
    let initial_count = pool.opened_connection_count();
    for row_count in 1..=3 {
        database.write(|transaction| transaction.run_application_sql(insert_row)).unwrap();
        assert_eq!(database.query::<i64>("SELECT changes() + total_changes() + last_insert_rowid()"), 0);
        expect_sql_error(database.read(insert_row), "readonly");
        assert_eq!(database.query::<i64>("SELECT count(*) FROM t"), row_count);
    }
    assert_eq!(pool.opened_connection_count(), initial_count + 1);
}

#[test]
fn analyze_skips_engine_tables() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a); INSERT INTO t VALUES (1)");
    let sql = "CREATE TABLE _quirelog_rows (a UNIQUE); INSERT INTO _quirelog_rows VALUES (1)";
    database.write(|transaction| transaction.get_engine_connection().execute_batch(sql)).unwrap();
    database.execute("ANALYZE; ANALYZE _quirelog_rows; PRAGMA optimize = 0x10002").unwrap();
    assert_eq!(database.query::<String>("SELECT group_concat(tbl) FROM sqlite_stat1"), "t");
}

#[test]
fn ordinary_sqlite_features_work() {
    let mut database = TestDatabase::create(&create_pool(), SCHEMA);
    for sql in [
        "PRAGMA foreign_keys = ON; PRAGMA user_version = 7",
        "CREATE TABLE parent (id INTEGER PRIMARY KEY AUTOINCREMENT, body TEXT, unused ANY) STRICT",
        "CREATE TABLE child (id REFERENCES parent ON DELETE CASCADE); CREATE VIRTUAL TABLE search USING fts5 (body)",
        "CREATE VIRTUAL TABLE area USING rtree (id, low, high); INSERT INTO area VALUES (1, 2, 3)",
        "CREATE TRIGGER g AFTER INSERT ON parent BEGIN INSERT INTO search VALUES (new.body ->> 'memo'); END",
        "INSERT INTO parent (body) VALUES (json_object('memo', 'overdue rent')), ('{}'); INSERT INTO child VALUES (1), (2)",
        "SAVEPOINT s; DELETE FROM parent; ROLLBACK TO s; RELEASE s; DELETE FROM parent WHERE id = 2",
        "ALTER TABLE parent DROP COLUMN unused; ALTER TABLE child RENAME TO line; ALTER TABLE line RENAME id TO parent_id",
        "ALTER TABLE line ADD COLUMN b NOT NULL DEFAULT 1 CHECK (b > 0); ALTER TABLE search RENAME TO f; ALTER TABLE f RENAME TO search",
        "CREATE VIEW entries AS SELECT entry FROM _quirelog_journal; ANALYZE; REINDEX; PRAGMA optimize",
        "PRAGMA defer_foreign_keys = ON; INSERT INTO line VALUES (9, 1); DELETE FROM line WHERE parent_id = 9",
    ] {
        database.execute(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
    for (sql, expected) in [
        ("PRAGMA user_version", 7),
        ("SELECT count(*) FROM line", 1),
        ("SELECT count(*) FROM entries", 1),
        ("SELECT count(*) FROM area WHERE low < 5", 1),
        ("SELECT instr(highlight(search, 0, '[', ']'), '[') FROM search WHERE search MATCH 'rent' ORDER BY rank", 9),
        ("SELECT sum(value) FROM json_each('[1, 2]')", 3),
        ("SELECT count(*) FROM pragma_table_info('line')", 2),
        ("SELECT row_number() OVER () WHERE 'a' LIKE 'A' AND unixepoch() > 1700000000 AND current_date > '2020'", 1),
    ] {
        assert_eq!(database.query::<i64>(sql), expected, "{sql}");
    }
    assert_eq!(
        database.run_step(|db| query_value::<i64>(db, "INSERT INTO parent DEFAULT VALUES RETURNING id")).unwrap(),
        3
    );
    assert_eq!(database.query::<String>("PRAGMA integrity_check"), "ok");
}

#[test]
fn function_names_in_defaults_ignore_letter_case() {
    let mut database = TestDatabase::create(&create_pool(), SCHEMA);
    database
        .execute(
            "CREATE TABLE u (a DEFAULT CURRENT_TIMESTAMP, b DEFAULT (Lower(HEX(RandomBlob(2)))), c DEFAULT (POW(2, 3)));
             INSERT INTO u DEFAULT VALUES",
        )
        .unwrap();
    assert_eq!(database.query::<i64>("SELECT length(a) + length(b) + CAST(c AS INTEGER) FROM u"), 31);
    let result = database.execute("CREATE TABLE v (a DEFAULT (LOAD_EXTENSION('x'))); INSERT INTO v DEFAULT VALUES");
    expect_sql_error(result, "not authorized");
}

#[test]
fn foreign_keys_that_db_config_disables_are_checked() {
    let schema = "CREATE TABLE parent (id INTEGER PRIMARY KEY); CREATE TABLE child (id REFERENCES parent)";
    for is_enabled_at_end in [false, true] {
        let (mut database, insert) = (TestDatabase::create(&create_pool(), schema), "INSERT INTO child VALUES (?)");
        database.run_step(|db| db.prepare_cached(insert)?.execute([None::<i64>])).unwrap();
        let mut insert_rows = |parent_id: i64| {
            database.run_step(|db| {
                db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
                db.prepare_cached(insert)?.execute([7])?;
                db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, is_enabled_at_end)?;
                db.execute("INSERT INTO parent VALUES (?)", [parent_id])
            })
        };
        expect_sql_error(insert_rows(8), "child(id) = (7)");
        insert_rows(7).unwrap();
    }
}

#[test]
fn db_config_cannot_make_the_schema_writable() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE item (a)");
    let result = database.run_step(|db| {
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_WRITABLE_SCHEMA, true)?;
        db.execute_batch("DELETE FROM sqlite_schema WHERE name = 'item'")
    });
    expect_sql_error(result, "not authorized");
    database.execute("INSERT INTO item VALUES (1)").unwrap();
}

const BLOB_SCHEMA: &str = "CREATE TABLE _quirelog_state (a); INSERT INTO _quirelog_state VALUES ('old');
    CREATE VIRTUAL TABLE memo USING fts5(body); INSERT INTO memo VALUES ('old');
    CREATE TABLE file (a); INSERT INTO file VALUES ('old');
    CREATE TABLE parent (id PRIMARY KEY); CREATE TABLE child (id REFERENCES parent);
    INSERT INTO parent VALUES ('old'); INSERT INTO child VALUES ('old')";

#[test]
fn blob_handle_cannot_write_an_engine_table() {
    for (table, column) in [("_Quirelog_State", "a"), ("memo_content", "c0"), ("sqlite_master", "tbl_name")] {
        for (prefix, suffix) in [("", ""), ("INSERT INTO file VALUES (1)", "CREATE TABLE other (a)")] {
            let mut database = TestDatabase::create(&create_pool(), BLOB_SCHEMA);
            let checksum = database.snapshot.state.checksum;
            // The transaction commits, as it does when the engine journals a failed step.
            let result = database.write(|transaction| {
                Ok(transaction.run_application_sql(|db| {
                    db.execute_batch(prefix)?;
                    db.blob_open("main", table, column, 1, false)?.write_at(b"new", 0)?;
                    db.execute_batch(suffix)
                }))
            });
            expect_sql_error(result.unwrap().map_err(Error::Body), "a writable blob handle is not allowed on table");
            assert_eq!(database.snapshot.state.checksum, checksum, "the step wrote {table}");
        }
    }
}

#[test]
fn blob_handle_can_write_a_user_table_and_read_an_engine_table() {
    for pool in [create_pool(), create_tiny_pool(512)] {
        let mut database = TestDatabase::create(&pool, BLOB_SCHEMA);
        let result = database.write(|transaction| {
            transaction.get_engine_connection().execute_batch("INSERT INTO _quirelog_state VALUES ('dirty')")?;
            transaction.run_application_sql(|db| {
                assert_eq!(db.blob_open("main", "_quirelog_state", "a", 2, true)?.len(), 5);
                db.execute_batch("INSERT INTO memo VALUES ('rent'); INSERT INTO file VALUES (zeroblob(100000))")?;
                assert_eq!(query_value::<i64>(db, "SELECT count(*) FROM memo ('rent')")?, 1);
                let mut blob = db.blob_open("main", "file", "a", 2, false)?;
                blob.write_at(b"new", 99_997)?;
                blob.reopen(1)?;
                blob.write_at(b"new", 0)?;
                drop(blob);
                db.execute_batch("CREATE VIEW version AS SELECT 1")?;
                db.blob_open("main", "file", "a", 1, false)?.write_at(b"f", 0)
            })
        });
        result.unwrap();
        assert_eq!(database.query::<String>("SELECT group_concat(substr(a, -3)) FROM file"), "few,new");
        assert_eq!(database.snapshot.dump_as_file(), database.read(dump_database).unwrap());
    }
}

#[test]
fn child_key_that_a_blob_handle_writes_is_checked() {
    let result = TestDatabase::create(&create_pool(), BLOB_SCHEMA).run_step(|db| {
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_FKEY, false)?;
        db.blob_open("main", "child", "id", 1, false)?.write_at(b"new", 0)
    });
    expect_sql_error(result, "child(id) = (new)");
}

#[test]
fn db_config_cannot_make_a_shadow_table_writable() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE VIRTUAL TABLE memo USING fts5(body)");
    let result = database.run_step(|db| {
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, false)?;
        _ = db.execute_batch("INSERT INTO memo_content VALUES (1, 'rent')");
        db.set_db_config(DbConfig::SQLITE_DBCONFIG_DEFENSIVE, true)
    });
    expect_sql_error(result, "SQLITE_DBCONFIG_DEFENSIVE cannot be set to false");
}

#[test]
fn db_config_cannot_reset_the_database() {
    for (opens_blob, sql) in
        [(false, ""), (false, "PRAGMA user_version = 1"), (false, "CREATE TABLE t (a)"), (true, "")]
    {
        let mut database = TestDatabase::create(&create_pool(), BLOB_SCHEMA);
        let checksum = database.snapshot.state.checksum;
        let result = database.write(|transaction| {
            Ok(transaction.run_application_sql(|db| {
                db.set_db_config(DbConfig::SQLITE_DBCONFIG_RESET_DATABASE, true)?;
                _ = opens_blob.then(|| db.blob_open("main", "file", "a", 1, false));
                _ = db.execute_batch(sql);
                Ok(())
            }))
        });
        assert_eq!(database.snapshot.state.checksum, checksum, "{sql}");
        expect_sql_error(result.unwrap().map_err(Error::Body), "SQLITE_DBCONFIG_RESET_DATABASE cannot be set to true");
    }
}

#[test]
fn blob_handle_can_write_a_user_table_after_writes_to_virtual_tables() {
    for (module, values) in [("rtree (id, low, high)", "1, 2, 3"), ("fts4 (a)", "'rent'"), ("fts5 (a)", "'rent'")] {
        let schema = format!("{BLOB_SCHEMA}; CREATE VIRTUAL TABLE v USING {module}");
        let result = TestDatabase::create(&create_pool(), &schema).run_step(|db| {
            db.execute_batch(&format!("INSERT INTO v VALUES ({values}); SELECT * FROM v"))?;
            if module.starts_with("rtree") {
                // That closes the read-only handle that an R*Tree keeps on its shadow table after a write.
                db.execute_batch("SAVEPOINT s; RELEASE s")?;
            }
            db.blob_open("main", "file", "a", 1, false)?.write_at(b"new", 0)
        });
        result.unwrap_or_else(|error| panic!("{module}: {error}"));
    }
}

#[test]
fn blob_handle_that_is_held_across_ddl_cannot_write_the_schema() {
    let result = TestDatabase::create(&create_pool(), BLOB_SCHEMA).run_step(|db| {
        let mut blob = db.blob_open("main", "sqlite_master", "tbl_name", 1, false)?;
        db.execute_batch("CREATE TABLE other (a)")?;
        blob.write_at(b"new", 0)
    });
    expect_sql_error(result, "blob handle");
}

/// SQLite turns defensive mode off while a virtual table flushes.
#[test]
fn virtual_table_can_flush_during_an_unfinished_statement() {
    let schema = "CREATE TABLE entry (memo); CREATE VIRTUAL TABLE search USING fts5(body);
        CREATE TRIGGER t AFTER INSERT ON entry BEGIN INSERT INTO search VALUES (new.memo); END";
    for prefix in ["", "CREATE TABLE other (a)"] {
        let mut database = TestDatabase::create(&create_pool(), schema);
        let result = database.run_step(|db| {
            db.execute_batch(prefix)?;
            let sql = "INSERT INTO entry VALUES ('rent'), ('fee') RETURNING rowid";
            let mut statement = db.prepare(sql)?;
            let mut rows = statement.query([])?;
            rows.next()?;
            db.execute("INSERT INTO entry VALUES ('tax'), ('tip')", [])
        });
        assert_eq!(result.unwrap(), 2);
        assert_eq!(database.query::<i64>("SELECT count(*) FROM search ('rent')"), 1);
    }
}

#[test]
fn fts5_options_can_be_set() {
    let schema = format!(
        "{BLOB_SCHEMA}; CREATE VIEW setting AS SELECT 1 AS value; CREATE VIRTUAL TABLE r USING rtree (id, a, b)"
    );
    let mut database = TestDatabase::create(&create_pool(), &schema);
    for option in ["'rank', 'bm25(10.0)'", "'secure-delete', 1", "'automerge', 8", "'pgsz', 2048"] {
        let sql = format!(
            "CREATE VIRTUAL TABLE note USING fts5(body); INSERT INTO note (note, rank) VALUES ({option}); DROP TABLE note;
             INSERT INTO r VALUES (NULL, 1, 2); INSERT INTO memo (memo, rank) VALUES ({option})"
        );
        database.execute(&sql).unwrap_or_else(|error| panic!("{option}: {error}"));
    }
    let sql = "CREATE TRIGGER t INSTEAD OF INSERT ON setting
        BEGIN INSERT INTO memo (memo, rank) VALUES ('usermerge', new.value); END; INSERT INTO setting VALUES (4)";
    database.execute(sql).unwrap();
    assert_eq!(database.query::<i64>("SELECT count(*) FROM memo_config WHERE k != 'version'"), 5);
    assert_eq!(database.query::<i64>("SELECT count(*) FROM memo ('old')"), 1);
}

#[test]
fn unfinished_statement_does_not_hide_a_blob_handle() {
    for sql in ["SELECT a FROM file", "INSERT INTO file VALUES (1) RETURNING a"] {
        let result = TestDatabase::create(&create_pool(), BLOB_SCHEMA).run_step(|db| {
            let mut statement = db.prepare(sql)?;
            let mut rows = statement.query([])?;
            assert!(rows.next()?.is_some());
            db.blob_open("main", "memo_data", "block", 10, false)?.write_at(b"new", 0)
        });
        expect_sql_error(result, "a writable blob handle is not allowed on table memo_data");
    }
}

#[test]
fn step_that_leaves_a_savepoint_open_fails() {
    let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE t (a)");
    let run_cached = |db: &quirelog_sqlite::rusqlite::Connection, script: &str| {
        script.split(';').try_for_each(|sql| query_rows(db, sql).map(drop))
    };
    for script in [
        "SAVEPOINT Edit",
        "SAVEPOINT edit;INSERT INTO t VALUES (1);ROLLBACK TO edit",
        "SAVEPOINT edit;SAVEPOINT edit;INSERT INTO t VALUES (1);RELEASE edit",
    ] {
        // The second run finds its statements in the cache.
        for _ in 0..2 {
            expect_sql_error(database.run_step(|db| run_cached(db, script)), "savepoint edit is still open");
        }
    }
    expect_sql_error(database.read(|db| run_cached(db, "SAVEPOINT edit")), "savepoint edit is still open");
    database.execute("SAVEPOINT a; SAVEPOINT edit; INSERT INTO t VALUES (2); RELEASE A").unwrap();
    assert_eq!(database.query::<i64>("SELECT sum(a) FROM t"), 2);
}

#[test]
fn external_content_table_with_the_name_of_a_shadow_table_stays_writable() {
    const WRITES: &str = "DELETE FROM receipt_content; INSERT INTO receipt_content VALUES (1, 'rent');
        UPDATE receipt_content SET body = 'fee';";
    for definition in ["fts5 (body, content = receipt_content)", "fts4 (body, content='receipt_content')"] {
        let mut database =
            TestDatabase::create(&create_pool(), "CREATE TABLE receipt_content (id INTEGER PRIMARY KEY, body)");
        for script in [
            format!("CREATE VIRTUAL TABLE receipt USING {definition};"),
            String::new(),
            "CREATE TABLE other (a); ALTER TABLE other RENAME a TO b;".to_owned(),
            "SAVEPOINT s; DROP TABLE other; ROLLBACK TO s;".to_owned(),
        ] {
            let release = if script.contains("SAVEPOINT") { "RELEASE s" } else { "" };
            let result = database.execute(&format!("{script} {WRITES} {release}"));
            result.unwrap_or_else(|error| panic!("{definition}: {script}: {error}"));
        }
    }
    for options in ["", ", content = '', contentless_unindexed = 1", ", contents"] {
        let schema = format!("CREATE VIRTUAL TABLE receipt USING fts5 (body UNINDEXED, memo{options})");
        let result = TestDatabase::create(&create_pool(), &schema).execute("DELETE FROM receipt_content");
        expect_sql_error(result, "may not be modified");
    }
}

#[test]
fn step_whose_schema_sqlite_could_not_read_again_fails() {
    const TRIGGER: &str = "CREATE TRIGGER t AFTER INSERT ON receipt_content BEGIN SELECT 1; END;";
    let create_search =
        |name: &str| format!("CREATE VIRTUAL TABLE {name} USING fts5 (body, content = receipt_content);");
    for script in [
        format!("{} {TRIGGER}", create_search("receipt")),
        format!("{} {TRIGGER} ALTER TABLE search RENAME TO receipt", create_search("search")),
    ] {
        let mut database = TestDatabase::create(&create_pool(), "CREATE TABLE receipt_content (body)");
        let result = database.write(|transaction| {
            let error = transaction.run_application_sql(|db| db.execute_batch(&script)).unwrap_err();
            transaction.get_engine_connection().execute_batch("CREATE TABLE _quirelog_journal (lsn)")?;
            Ok(error.to_string())
        });
        assert!(result.as_ref().unwrap().contains("could not read the step's schema"), "{result:?}");
        database.execute(&format!("{TRIGGER} {}", create_search("receipt"))).unwrap();
        database.vacuum();
        database.execute("INSERT INTO receipt_content VALUES ('rent')").unwrap();
    }
}
