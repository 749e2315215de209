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
    cli.expect_error(&["sql", "books", " ; -- nothing"], "no SQL statement");
    let reply = cli.expect_json(&["sql", "books", "WITH a AS (SELECT * FROM audit) SELECT count(*) FROM a"]);
    assert_eq!((&reply["lsn"], &reply["results"][0]["rows"][0][0]), (&1.into(), &3.into()));

    for _ in 0..2 {
        cli.expect_text(&["sql", "books", "--key", "once", "WITH a AS (SELECT 7) INSERT INTO audit SELECT * FROM a"]);
    }
    cli.expect_text(&["sql", "books", "PRAGMA user_version = 5"]);
    let tables = cli.expect_text(&["sql", "books", "SELECT count(*) FROM audit; PRAGMA user_version"]);
    assert_eq!(tables, "count(*)\n4\n\nuser_version\n5");
}
