//! Deep and long inputs of each construct that SQLite or rusqlite processes by recursion.

use std::time::Duration;

use quirelog_client::Statement;
use serde_json::json;

use super::CappedServer;
use crate::fixture::*;

/// The last nearly fills a request. The first stays within the memory limit, and so reaches further into SQLite.
const SQL_SIZES_BYTES: [usize; 2] = [400 << 10, 15 << 20];
/// Only a hang reaches it.
const REPLY_TIMEOUT: Duration = Duration::from_secs(180);

/// Replaces `<this>` and `<previous>` in `template` with the numbers of each link.
fn build_links(link_count: usize, template: &str) -> Vec<String> {
    let build_link =
        |index: usize| template.replace("<this>", &(index + 1).to_string()).replace("<previous>", &index.to_string());
    (0..link_count).map(build_link).collect()
}

fn build_cte_chain(link_count: usize, selection: &str) -> String {
    let links = build_links(link_count, &format!(", c<this> AS ({selection})")).concat();
    format!("WITH c0 AS (SELECT a FROM c0_rows){links} SELECT a FROM c{link_count}")
}

fn build_generated_table(link_count: usize, expression: &str) -> String {
    format!("CREATE TABLE chain (c0{})", build_links(link_count, &format!(", c<this> AS ({expression})")).concat())
}

fn list_long_statements(size_bytes: usize) -> Vec<String> {
    let repeat_to_limit =
        |start: &str, part: &str, end: &str| format!("{start}{}{end}", part.repeat(size_bytes / part.len()));
    let nest_to_limit = |start: &str, opening: &str, center: &str, closing: &str, end: &str| {
        let depth = size_bytes / (opening.len() + closing.len());
        format!("{start}{}{center}{}{end}", opening.repeat(depth), closing.repeat(depth))
    };
    let mut cases = vec![
        repeat_to_limit("", "SELECT 1;", ""),
        repeat_to_limit("SELECT 1", ";", ""),
        repeat_to_limit("SELECT 1", ";/**/", ""),
        repeat_to_limit("SELECT 1", "+1", ""),
        repeat_to_limit("SELECT 1 WHERE 1", " AND 1", ""),
        repeat_to_limit("SELECT 1", " COLLATE nocase", ""),
        repeat_to_limit("SELECT ", "~", "1"),
        repeat_to_limit("SELECT 1", " UNION SELECT 1", ""),
        repeat_to_limit("SELECT count(*) FROM (VALUES (1)", ",(random())", ")"),
        repeat_to_limit("SELECT 1 FROM c0_rows", ",c0_rows", ""),
        repeat_to_limit("INSERT INTO c0_rows VALUES (1)", " ON CONFLICT (a) DO NOTHING", ""),
        repeat_to_limit("SELECT json_set('{}', '$", ".a", "', 1)"),
        repeat_to_limit("SELECT 'a' LIKE '", "%a", "'"),
        repeat_to_limit("CREATE VIRTUAL TABLE stems USING fts5 (a, tokenize = '", "porter ", "')"),
        nest_to_limit("SELECT ", "(", "1", ")", ""),
        nest_to_limit("SELECT ", "abs(", "1", ")", ""),
        nest_to_limit("SELECT ", "(SELECT ", "1", ")", ""),
        nest_to_limit("SELECT ", "CASE WHEN ", "1", " THEN 1 END", ""),
        nest_to_limit("", "SELECT * FROM (", "SELECT 1", ")", ""),
        nest_to_limit("", "WITH c AS (", "SELECT 1", ") SELECT * FROM c", ""),
        nest_to_limit("SELECT json('", "[", "", "]", "')"),
    ];
    for table in ["search4", "search5"] {
        let start = format!("SELECT count(*) FROM {table} WHERE {table} MATCH '");
        cases.extend(["a OR ", "a NOT ", "a NEAR "].map(|part| repeat_to_limit(&start, part, "a'")));
        cases.push(nest_to_limit(&start, "(", "a", ")", "'"));
    }
    cases
}

fn list_chained_statements() -> Vec<String> {
    let sum = "+1".repeat(900);
    vec![
        build_cte_chain(100, &format!("SELECT a{sum} AS a FROM c<previous>")),
        build_cte_chain(100, "SELECT a + a AS a FROM c<previous>"),
        build_cte_chain(100, "SELECT x.a FROM c<previous> x, c<previous> y"),
        build_cte_chain(100, &format!("SELECT (SELECT a FROM c<previous>){sum} AS a")),
        build_cte_chain(900, "SELECT sum(a) OVER () AS a FROM c<previous>"),
        build_cte_chain(100_000, "SELECT a FROM c<previous>"),
        build_generated_table(100, &format!("c<previous>{sum}")),
        build_generated_table(100, "c<previous> + c<previous>"),
    ]
}

/// Each case creates a chain of schema objects, and then uses its last link.
fn list_schema_chains() -> Vec<Vec<String>> {
    let sum = "+1".repeat(900);
    let view = format!("CREATE VIEW c<this> AS SELECT a{sum} AS a FROM c<previous>");
    let trigger = "CREATE TRIGGER g<this> AFTER DELETE ON c<this> BEGIN DELETE FROM c<previous>; END";
    let search = "CREATE VIRTUAL TABLE c<this> USING fts4 (a, content=c<previous>)";
    let cases: [(&[&str], usize, &str); 4] = [
        (&[&view], 60, "SELECT a FROM c60"),
        (&["CREATE TABLE c<this> (a)", trigger], 1100, "DELETE FROM c1100"),
        (&["CREATE TABLE c<this> (a PRIMARY KEY REFERENCES c<previous> ON DELETE CASCADE)"], 1100, "DELETE FROM c0"),
        (&[search], 300, "SELECT * FROM c300"),
    ];
    let build_case = |(templates, link_count, last_sql): (&[&str], usize, &str)| {
        let links = templates.iter().flat_map(|template| build_links(link_count, template));
        ["CREATE TABLE c0 (a PRIMARY KEY)".into()].into_iter().chain(links).chain([last_sql.into()]).collect()
    };
    cases.map(build_case).into()
}

async fn assert_answered(server: &CappedServer, path: &str, statements: &[String]) {
    println!("{:.100}", statements[statements.len().min(2) - 1]);
    let statements = statements.iter().map(|sql| json!({ "sql": sql })).collect();
    let code = tokio::time::timeout(REPLY_TIMEOUT, server.send_statements(path, statements)).await.unwrap();
    assert!(["none", "sql_error", "limit_exceeded", "step_timeout"].contains(&&*code), "{code}");
}

#[tokio::test]
async fn deep_and_long_statements_get_a_reply() {
    let mut server = CappedServer::start(&["--step-timeout=2s"]).await;
    let statements = SQL_SIZES_BYTES.into_iter().flat_map(list_long_statements).chain(list_chained_statements());
    for (index, sql) in statements.enumerate() {
        let setup = [
            "CREATE TABLE c0_rows (a UNIQUE)",
            "CREATE VIRTUAL TABLE search4 USING fts4 (a)",
            "CREATE VIRTUAL TABLE search5 USING fts5 (a)",
        ];
        server.cluster.client.session(format!("s{index}")).transact(&setup.map(Statement::new)).await.unwrap();
        assert_answered(&server, &format!("s{index}/transactions"), &[sql]).await;
    }
    server.assert_memory_was_bounded();
}

#[tokio::test]
async fn chains_of_schema_objects_get_a_reply() {
    let mut server = CappedServer::start(&["--step-timeout=10s"]).await;
    for (index, statements) in list_schema_chains().into_iter().enumerate() {
        assert_answered(&server, &format!("s{index}/transactions"), &statements).await;
    }
    server.assert_memory_was_bounded();
}

#[tokio::test]
async fn deep_sql_fails_only_its_workflow_query_or_import() {
    let mut server = CappedServer::start(&[]).await;
    let client = build_single_attempt_client(&server.cluster);
    let ledger = client.session("ledger");
    execute_sql(&ledger, "CREATE TABLE c0_rows (a)").await;
    let sum = "+1".repeat(900);
    for (id, sql, expected_code) in [
        ("long", "SELECT 1;".repeat(100_000), "sql_error"),
        ("deep", build_cte_chain(200, &format!("SELECT a{sum} AS a FROM c<previous>")), "limit_exceeded"),
    ] {
        let statements = json!([{ "sql": sql }]);
        assert_eq!(server.send_statements("ledger/query", statements.clone()).await, expected_code);
        ledger.start_workflow(id, "sql_script", json!({"steps": [{"statements": statements}]})).await.unwrap();
        assert_eq!(ledger.wait_for_workflow(id, REPLY_TIMEOUT).await.unwrap().status, "failed");
    }

    // Editing the schema row keeps this process from compiling the columns.
    let file = tempfile::NamedTempFile::new().unwrap();
    let database = rusqlite::Connection::open(&file).unwrap();
    let schema = "CREATE TABLE chain (c0); CREATE TRIGGER g AFTER INSERT ON chain BEGIN SELECT c200 FROM chain; END";
    database.execute_batch(&format!("{schema}; PRAGMA writable_schema = ON")).unwrap();
    let table = build_generated_table(200, &format!("c<previous>{sum}"));
    database.execute("UPDATE sqlite_schema SET sql = ? WHERE name = 'chain'", [table]).unwrap();
    let error = client.session("imported").import(std::fs::read(&file).unwrap()).await.unwrap_err();
    assert!(error.to_string().contains("stack"), "{error}");
    server.assert_memory_was_bounded();
}
