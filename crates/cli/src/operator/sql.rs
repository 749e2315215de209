//! `quirelog sql`. Each input, whether it has one statement or many, is one atomic request.

use std::ffi::CString;
use std::io::IsTerminal;

use anyhow::{Context, ensure};
use quirelog_client::{Method, Session, Statement, StatementResult, StepReply};
use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;
use serde_json::{Value, json};

use super::connection::Connection;
use super::output::format_table;

/// Of these, `WITH` and `PRAGMA` can also start a write.
const QUERY_KEYWORDS: [&str; 5] = ["SELECT", "VALUES", "EXPLAIN", "WITH", "PRAGMA"];

#[derive(clap::Args)]
pub struct SqlOptions {
    /// Session id. The first write creates the session
    session: String,
    /// Statements separated by semicolons, run as one transaction [default: standard input, or a prompt]
    sql: Option<String>,
    /// Idempotency key, which makes repeating this command safe
    #[arg(long)]
    key: Option<String>,
}

pub async fn run_command(options: SqlOptions, connection: &Connection) -> anyhow::Result<()> {
    let session = connection.client.session(options.session);
    let sql = match options.sql {
        Some(sql) => sql,
        None if std::io::stdin().is_terminal() => {
            ensure!(options.key.is_none(), "--key identifies one transaction, so it cannot be used with the prompt");
            return run_prompt(connection, &session).await;
        }
        None => std::io::read_to_string(std::io::stdin()).context("cannot read standard input")?,
    };
    run_script(connection, &session, &sql, options.key.as_deref()).await
}

async fn run_prompt(connection: &Connection, session: &Session) -> anyhow::Result<()> {
    eprintln!("End statements with a semicolon. Those entered together are one transaction. Ctrl-D exits.");
    let (mut editor, mut sql) = (DefaultEditor::new()?, String::new());
    loop {
        let prompt = if sql.trim().is_empty() { format!("{}> ", session.id()) } else { "...> ".into() };
        match tokio::task::block_in_place(|| editor.readline(&prompt)) {
            Ok(line) => sql = sql + &line + "\n",
            Err(ReadlineError::Interrupted) => sql.clear(),
            Err(ReadlineError::Eof) => return Ok(()),
            Err(error) => return Err(error.into()),
        }
        if is_complete(&sql) {
            editor.add_history_entry(sql.trim())?;
            if let Err(error) = run_script(connection, session, &std::mem::take(&mut sql), None).await {
                eprintln!("error: {:#}", super::describe_outcome(error));
            }
        }
    }
}

async fn run_script(connection: &Connection, session: &Session, sql: &str, key: Option<&str>) -> anyhow::Result<()> {
    let statements = split_statements(sql.trim_start_matches('\u{feff}'));
    ensure!(!statements.is_empty(), "the input has no SQL statement");
    let send = async |path, key: &str| {
        let request = session.build_request(Method::POST, path)?.with_body(json!({ "statements": statements }));
        // The server's step timeout bounds the request.
        connection.client.call::<StepReply>(request.with_key(key).without_timeout()).await
    };
    let key = key.map_or_else(|| uuid::Uuid::now_v7().to_string(), str::to_owned);
    // A query needs only the read scope and adds no journal entry.
    let is_query = statements.iter().all(|statement| starts_with_query_keyword(&statement.sql));
    let reply = match send(if is_query { "/query" } else { "/transactions" }, &key).await {
        Err(error) if is_query && error.code() == Some("sql_error") && error.to_string().contains("readonly") => {
            send("/transactions", &key).await?
        }
        result => result?,
    };
    let tables: Vec<_> = reply.results.iter().map(format_result).collect();
    connection.output.print_message(&json!(reply), tables.join("\n\n"))
}

fn format_result(result: &StatementResult) -> String {
    if result.columns.is_empty() {
        return format!("ok, {} changed", result.changes);
    }
    let format_value = |value: &Value| match value {
        Value::Null => "NULL".to_owned(),
        Value::String(text) => text.clone(),
        value => value.to_string(),
    };
    let rows = result.rows.iter().map(|row| row.iter().map(format_value).collect());
    format_table([result.columns.clone()].into_iter().chain(rows))
}

fn split_statements(sql: &str) -> Vec<Statement> {
    let (mut texts, mut start) = (Vec::new(), 0);
    for (index, _) in sql.match_indices(';') {
        if is_complete(&sql[start..=index]) {
            texts.push(&sql[start..=index]);
            start = index + 1;
        }
    }
    texts.push(&sql[start..]);
    texts.into_iter().map(skip_comments).filter(|text| !matches!(*text, "" | ";")).map(Statement::new).collect()
}

/// Whether `sql` ends with a semicolon that is outside any string, comment or trigger body.
#[allow(unsafe_code)]
fn is_complete(sql: &str) -> bool {
    // SAFETY: the argument is NUL-terminated and outlives the call, which only reads it.
    CString::new(sql).is_ok_and(|sql| unsafe { quirelog::rusqlite::ffi::sqlite3_complete(sql.as_ptr()) } == 1)
}

fn skip_comments(mut sql: &str) -> &str {
    loop {
        sql = sql.trim_start();
        let terminator = match sql.get(..2) {
            Some("--") => "\n",
            Some("/*") => "*/",
            _ => return sql,
        };
        sql = sql[2..].split_once(terminator).map_or("", |(_, rest)| rest);
    }
}

fn starts_with_query_keyword(sql: &str) -> bool {
    let first_word = sql.split(|character: char| !character.is_ascii_alphabetic()).next().unwrap_or_default();
    QUERY_KEYWORDS.iter().any(|keyword| keyword.eq_ignore_ascii_case(first_word))
}
