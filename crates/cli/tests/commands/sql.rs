use crate::cli::start_cluster;

const SCRIPT: &str = "\u{feff}-- schema; with a comment\r
CREATE TABLE invoice(id INTEGER PRIMARY KEY, note TEXT);\r
CREATE TABLE audit(id);;
CREATE TRIGGER record AFTER INSERT ON invoice BEGIN INSERT INTO audit VALUES (new.id); SELECT 1; END;
insert into invoice values (9007199254740993, 'a;b'), (2, NULL), (3, char(27) || '[2J' || char(10)) /* last; */
-- no semicolon";

#[tokio::test(flavor = "multi_thread")]
async fn an_input_is_one_transaction_and_a_query_commits_nothing() {
    let (_cluster, cli) = start_cluster(1).await;
    cli.expect_error(&["sql", "books", "SELECT 1"], "does not exist");
    assert!(cli.with_input(SCRIPT).expect_text(&["sql", "books"]).ends_with("ok, 3 changed"));
    let table = cli.expect_text(&["sql", "books", "/* all */ select * from invoice order by id"]);
    assert_eq!(table, "id note\n2 NULL\n3 \\u{1b}[2J\\n\n9007199254740993 a;b");

    cli.expect_error(&["sql", "books", "DELETE FROM audit; DELETE FROM absent"], "no such table: absent");
    assert_eq!(cli.expect_text(&["sql", "books", " ; -- nothing"]), "ok, no statements");
    cli.expect_error(&["sql", "books", "SELECT 1; -- first\rDELETE FROM audit;\r"], "CR alone");
    cli.expect_error(&["sql", "books", " "], "the input is empty");
    let reply = cli.expect_json(&["sql", "books", "WITH a AS (SELECT * FROM audit) SELECT count(*) FROM a"]);
    assert_eq!((&reply["lsn"], &reply["results"][0]["rows"][0][0]), (&1.into(), &3.into()));

    for _ in 0..2 {
        cli.expect_text(&["sql", "books", "--key", "once", "WITH a AS (SELECT 7) INSERT INTO audit SELECT * FROM a"]);
    }
    cli.expect_text(&["sql", "books", "PRAGMA user_version = 5"]);
    let tables = cli.expect_text(&["sql", "books", "SELECT count(*) FROM audit; PRAGMA user_version"]);
    assert_eq!(tables, "count(*)\n4\n\nuser_version\n5");
}

/// In the shape of the `sqlite3` shell's `.dump`, which lists a child table first if it was created first.
const DUMP: &str = "/* WARNING */
PRAGMA foreign_keys=OFF;
BEGIN TRANSACTION;
CREATE TABLE line(invoice REFERENCES invoice DEFERRABLE INITIALLY DEFERRED, [a;b], `c;d`, \"e;\"\"f\");
INSERT INTO line VALUES(1,'it''s; -- no comment',X'00ff',unistr('a\\u000ab'));
CREATE TABLE IF NOT EXISTS \"invoice\"(id INTEGER PRIMARY KEY AUTOINCREMENT, at DEFAULT CURRENT_TIMESTAMP);
INSERT INTO invoice VALUES(1,'blåbær');
ANALYZE sqlite_schema;
INSERT INTO sqlite_stat1 VALUES('line',NULL,'1');
PRAGMA writable_schema=ON;
CREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq);
DELETE FROM sqlite_sequence;
INSERT INTO sqlite_sequence VALUES('invoice',40);
CREATE TRIGGER check_line BEFORE INSERT ON line BEGIN SELECT CASE WHEN 0 THEN 1 END; END;
PRAGMA writable_schema=OFF;
COMMIT;
";

/// In the shape of Django's `sqlmigrate`, which has no foreign key pragma.
const MIGRATION: &str = "BEGIN;
--
-- Add field memo to invoice
--
CREATE TABLE new__invoice (id integer NOT NULL PRIMARY KEY AUTOINCREMENT, at, memo text NOT NULL);
INSERT INTO new__invoice (id, at, memo) SELECT id, at, '' FROM invoice;
DROP TABLE invoice;
ALTER TABLE new__invoice RENAME TO invoice;
COMMIT;";

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_and_a_migration_load_whole_or_not_at_all() {
    let (_cluster, cli) = start_cluster(1).await;
    let virtual_table = "INSERT INTO sqlite_schema(type,name,tbl_name,rootpage,sql)VALUES('table','f','f',0,'');";
    for (last_line, expected_message) in [
        (&b""[..], "BEGIN has no COMMIT"),
        (b"ROLLBACK; -- due to errors", "BEGIN has no COMMIT"),
        (b"SELECT absent; COMMIT;", "line 16: sql_error"),
        (b"INSERT INTO line(invoice) VALUES(9); COMMIT;", "line(invoice) = (9) has no row in invoice"),
        (b"SELECT '\xe5'; COMMIT;", "line 16 is not valid UTF-8"),
        (virtual_table.as_bytes(), "quirelog session import"),
    ] {
        let input = [DUMP.strip_suffix("COMMIT;\n").unwrap().as_bytes(), last_line].concat();
        cli.with_input(input).expect_error(&["sql", "books"], expected_message);
    }
    cli.expect_error(&["session", "status", "books"], "not_found");

    let utf16_dump = format!("\u{feff}{DUMP}").encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
    for (session, dump) in [("books", DUMP.as_bytes()), ("windows", &utf16_dump)] {
        cli.with_input(dump).expect_text(&["sql", session]);
        assert_eq!(cli.expect_text(&["sql", session, "INSERT INTO invoice DEFAULT VALUES RETURNING id"]), "id\n41");
        cli.with_input(MIGRATION).expect_text(&["sql", session]);
        let table = cli.expect_text(&["sql", session, "SELECT at, [a;b] FROM line JOIN invoice ON id = invoice"]);
        assert_eq!(table, "at a;b\nblåbær it's; -- no comment");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pragma_that_writes_creates_the_session() {
    let (_cluster, cli) = start_cluster(1).await;
    for (session, sql) in [("first", "pragma user_version=2"), ("second", "PRAGMA main.user_version(2)")] {
        cli.expect_error(&["sql", session, "PRAGMA table_info(t)"], "does not exist");
        cli.expect_text(&["sql", session, sql]);
        assert_eq!(cli.expect_text(&["sql", session, "PRAGMA user_version"]), "user_version\n2");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_whose_transactions_are_not_paired_in_order_is_refused() {
    let (_cluster, cli) = start_cluster(1).await;
    cli.expect_error(&["sql", "books", "COMMIT; BEGIN; CREATE TABLE item(value)"], "COMMIT has no BEGIN");
    cli.expect_error(
        &["sql", "books", "BEGIN; BEGIN; CREATE TABLE item(value); COMMIT; COMMIT"],
        "BEGIN has no COMMIT",
    );
    cli.expect_text(&["sql", "books", "BEGIN; CREATE TABLE item(value); COMMIT; BEGIN; DELETE FROM item; END"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_loads_although_its_last_autoincrement_table_was_dropped() {
    let (_cluster, cli) = start_cluster(1).await;
    let dump = "PRAGMA foreign_keys=OFF; BEGIN TRANSACTION; CREATE TABLE item(value); INSERT INTO item VALUES(7);
                DELETE FROM sqlite_sequence; COMMIT;";
    cli.expect_text(&["sql", "books", dump]);
    assert_eq!(cli.expect_text(&["sql", "books", "SELECT value FROM item"]), "value\n7");

    cli.expect_text(&[
        "sql",
        "books",
        "CREATE TABLE line(id INTEGER PRIMARY KEY AUTOINCREMENT); INSERT INTO line VALUES(9)",
    ]);
    cli.expect_text(&[
        "sql",
        "books",
        "PRAGMA foreign_keys=OFF; BEGIN; DELETE FROM line; DELETE FROM sqlite_sequence; COMMIT;",
    ]);
    assert_eq!(cli.expect_text(&["sql", "books", "INSERT INTO line DEFAULT VALUES RETURNING id"]), "id\n1");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_script_whose_outermost_savepoint_is_not_released_is_refused() {
    let (_cluster, cli) = start_cluster(1).await;
    cli.expect_text(&["sql", "books", "CREATE TABLE item(value)"]);
    let insert = "INSERT INTO item VALUES(1)";
    for (script, expected_message) in [
        (format!("SAVEPOINT a; {insert};"), "SAVEPOINT has no RELEASE"),
        (format!("SAVEPOINT a; SAVEPOINT a; {insert}; RELEASE a"), "SAVEPOINT has no RELEASE"),
        (format!("SAVEPOINT 'a''b'; SAVEPOINT b; {insert}; RELEASE b"), "SAVEPOINT has no RELEASE"),
        (format!("SAVEPOINT a; ROLLBACK TO a; {insert}"), "SAVEPOINT has no RELEASE"),
        (format!("SAVEPOINT a; {insert}; BEGIN; COMMIT"), "SAVEPOINT has no RELEASE"),
        (format!("BEGIN; {insert}; SAVEPOINT a; COMMIT; ROLLBACK TO a"), "no such savepoint: a"),
    ] {
        cli.expect_error(&["sql", "books", &script], expected_message);
    }
    for script in [
        format!("SAVEPOINT \"A\"; SAVEPOINT b; {insert}; RELEASE SAVEPOINT [a];"),
        format!("SAVEPOINT 'a''b'; {insert}; RELEASE`a'b`"),
        format!("SAVEPOINT a; SAVEPOINT b; SAVEPOINT a; {insert}; ROLLBACK TRANSACTION TO b; {insert}; RELEASE a"),
        format!("BEGIN; SAVEPOINT a; {insert}; COMMIT"),
    ] {
        cli.expect_text(&["sql", "books", &script]);
    }
    assert_eq!(cli.expect_text(&["sql", "books", "SELECT count(*) AS n FROM item"]), "n\n4");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_migration_may_leave_the_transaction_of_its_runner() {
    let (_cluster, cli) = start_cluster(1).await;
    let migration = "PRAGMA foreign_keys = OFF; BEGIN; CREATE TABLE item(value); COMMIT; PRAGMA foreign_keys = ON;";
    for (script, expected_message) in [
        (format!("COMMIT; {migration}"), "COMMIT has no BEGIN"),
        (format!("{migration} BEGIN;"), "BEGIN has no COMMIT"),
        ("COMMIT; BEGIN; CREATE TABLE item(value);".to_owned(), "COMMIT has no BEGIN"),
        ("COMMIT; BEGIN; CREATE TABLE item(value); BEGIN;".to_owned(), "BEGIN has no COMMIT"),
    ] {
        cli.expect_error(&["sql", "books", &script], expected_message);
    }
    cli.expect_text(&[
        "sql",
        "books",
        &format!("COMMIT TRANSACTION; {migration} BEGIN TRANSACTION; -- for the runner\n"),
    ]);
    assert_eq!(cli.expect_text(&["sql", "books", "SELECT count(*) AS n FROM item"]), "n\n0");
}
