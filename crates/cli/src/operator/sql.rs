//! `quirelog sql`. Each input, whether it has one statement or many, is one atomic request.

mod script;

use std::io::{IsTerminal, Read};

use anyhow::{Context, bail, ensure};
use quirelog_client::{Method, Session, Statement, StatementResult, StepReply};
use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;
use script::{IMPORT_REMEDY, ScriptStatement, get_line_number, is_complete, parse_script};
use serde_json::{Value, json};

use super::connection::Connection;
use super::output::format_table;

#[derive(clap::Args)]
pub struct SqlOptions {
    /// Session id. The first write creates the session
    session: String,
    /// Statements separated by semicolons, run as one transaction [default: standard input, or a prompt]
    sql: Option<String>,
    /// Idempotency key, which makes repeating this command safe
    #[arg(long)]
    key: Option<String>,
    #[command(flatten)]
    target: Target,
}

/// The state of the session that the statements run on.
#[derive(clap::Args)]
struct Target {
    /// Use the session as it is, without running the migrations that it lacks
    #[arg(long, conflicts_with = "snapshot")]
    no_migrate: bool,
    /// Read this snapshot of the session, from `quirelog snapshot create`
    #[arg(long, value_name = "SNAPSHOT_ID", conflicts_with = "key")]
    snapshot: Option<String>,
}

pub async fn run_command(options: SqlOptions, connection: &Connection) -> anyhow::Result<()> {
    let session = connection.client.session(options.session);
    let sql = match options.sql {
        Some(sql) => sql,
        None if std::io::stdin().is_terminal() => {
            ensure!(options.key.is_none(), "--key identifies one transaction, so it cannot be used with the prompt");
            return run_prompt(connection, &session, &options.target).await;
        }
        None => read_standard_input()?,
    };
    run_script(connection, &session, &sql, options.key.as_deref(), &options.target).await
}

/// Reads UTF-8, or UTF-16 with a byte order mark.
fn read_standard_input() -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    std::io::stdin().read_to_end(&mut bytes).context("cannot read standard input")?;
    let (sql, encoding, has_errors) = encoding_rs::UTF_8.decode(&bytes);
    if has_errors {
        let line = get_line_number(&sql, sql.find(char::REPLACEMENT_CHARACTER).unwrap_or_default());
        bail!("line {line} is not valid {}; convert the input to UTF-8, or {IMPORT_REMEDY}", encoding.name());
    }
    Ok(sql.into_owned())
}

async fn run_prompt(connection: &Connection, session: &Session, target: &Target) -> anyhow::Result<()> {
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
            if let Err(error) = run_script(connection, session, &std::mem::take(&mut sql), None, target).await {
                eprintln!("error: {:#}", super::describe_outcome(error));
            }
        }
    }
}

async fn run_script(
    connection: &Connection,
    session: &Session,
    sql: &str,
    key: Option<&str>,
    target: &Target,
) -> anyhow::Result<()> {
    // An empty migration holds a comment. No input at all is more likely a failed pipe.
    ensure!(!sql.trim().is_empty(), "the input is empty");
    let script = parse_script(sql)?;
    if script.is_empty() {
        return connection.output.print_message(&json!({"results": []}), "ok, no statements".to_owned());
    }
    let statements: Vec<_> = script.iter().map(|statement| Statement::new(&*statement.sql)).collect();
    let (snapshot_id, query) = (target.snapshot.as_deref(), if target.no_migrate { "?migrate=false" } else { "" });
    let send = async |path: &str, key: &str| {
        let request = session
            .build_request(Method::POST, &format!("{path}{query}"))?
            .with_body(json!({ "statements": statements }));
        // The server's step timeout bounds the request.
        connection.client.call::<StepReply>(request.with_key(key).without_timeout()).await
    };
    let key = key.map_or_else(|| uuid::Uuid::now_v7().to_string(), str::to_owned);
    // A query needs only the read scope and adds no journal entry.
    let is_query = snapshot_id.is_none() && script.iter().all(|statement| statement.is_query);
    let snapshot_path = snapshot_id.map(|id| format!("/snapshots/{}/query", quirelog_client::encode_path_segment(id)));
    let path = snapshot_path.as_deref().unwrap_or(if is_query { "/query" } else { "/transactions" });
    let reply = match send(path, &key).await {
        Err(error) if is_query && error.code() == Some("sql_error") && error.to_string().contains("readonly") => {
            send("/transactions", &key).await
        }
        result => result,
    };
    let reply = reply.map_err(|error| describe_script_error(error, sql, &script))?;
    let tables: Vec<_> = reply.results.iter().map(format_result).collect();
    connection.output.print_message(&json!(reply), tables.join("\n\n"))
}

fn describe_script_error(error: quirelog_client::Error, sql: &str, script: &[ScriptStatement<'_>]) -> anyhow::Error {
    let quirelog_client::Error::Problem(problem) = &error else { return error.into() };
    let context = match problem.statement_index.and_then(|index| script.get(index)) {
        Some(statement) => format!("line {}", get_line_number(sql, statement.offset)),
        None if problem.code == "limit_exceeded" => format!("split the input, or {IMPORT_REMEDY}"),
        None => return error.into(),
    };
    anyhow::Error::new(error).context(context)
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
