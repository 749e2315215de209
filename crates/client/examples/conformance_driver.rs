//! Runs the commands of `clients/conformance` on this client. Its README has the protocol.

use std::error::Error as StdError;
use std::time::Duration;

use futures::future::try_join_all;
use quirelog_client::api::transaction::WorkflowActions;
use quirelog_client::{
    Client, ClientOptions, Error, Session, SessionVersion, Statement, StatementResult, StepReply, Transaction,
    TransactionOptions, build_file_body,
};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

type Result<T> = std::result::Result<T, Box<dyn StdError + Send + Sync>>;
type TaggedValue = Option<(String, String)>;

#[derive(Deserialize)]
struct Options {
    urls: Vec<String>,
    timeout_s: f64,
    retry_timeout_s: f64,
    uses_only_given_urls: bool,
    uses_stream: bool,
    token: Option<String>,
    ca_file: Option<String>,
}

#[derive(Deserialize)]
struct TaggedStatement {
    sql: String,
    params: Vec<TaggedValue>,
    expect_changes: Option<u64>,
}

#[derive(Deserialize)]
struct Command {
    id: u64,
    session: String,
    method: String,
    arguments: Value,
    #[serde(default)]
    statements: Vec<TaggedStatement>,
    key: Option<String>,
    if_version: Option<(String, String)>,
    #[serde(default)]
    workflows: WorkflowActions,
    #[serde(default)]
    steps: Vec<(String, String)>,
}

fn decode_statement(tagged: &TaggedStatement) -> Result<Statement> {
    let mut statement = Statement { expect_changes: tagged.expect_changes, ..Statement::new(&tagged.sql) };
    for value in &tagged.params {
        statement = match value.as_ref().map(|(kind, text)| (kind.as_str(), text.as_str())) {
            None => statement.bind(()),
            Some(("integer", text)) => statement.bind(text.parse::<i64>()?),
            Some(("real", text)) => statement.bind(text.parse::<f64>()?),
            Some(("blob", text)) => statement.bind(json!({ "$base64": text })),
            Some((_, text)) => statement.bind(text),
        };
    }
    Ok(statement)
}

fn encode_value(value: &Value) -> Value {
    match value {
        Value::Number(number) => json!([if number.is_f64() { "real" } else { "integer" }, number.to_string()]),
        Value::String(text) => json!(["text", text]),
        Value::Object(blob) => json!(["blob", blob["$base64"]]),
        other => other.clone(),
    }
}

fn encode_rows(result: &StatementResult) -> Value {
    result.rows.iter().map(|row| row.iter().map(encode_value).collect::<Value>()).collect()
}

fn encode_reply(reply: StepReply) -> Value {
    let rows: Value = reply.results.iter().map(encode_rows).collect();
    json!({ "lsn": reply.lsn, "timeline": reply.timeline.to_string(), "rows": rows })
}

fn encode_error(error: &(dyn StdError + 'static)) -> Value {
    let detail = format!("{error:?}");
    match error.downcast_ref::<Error>() {
        None | Some(Error::InvalidArgument(_)) => json!({ "code": "local", "detail": detail }),
        Some(error) => {
            let problem = if let Error::Problem(problem) = error { Some(problem) } else { None };
            json!({
                "code": error.code().unwrap_or("transport"),
                "detail": detail,
                "outcome": error.outcome(),
                "retryable": error.is_retryable(),
                "statement_index": problem.and_then(|problem| problem.statement_index),
                "sqlite_code": problem.and_then(|problem| problem.sqlite_code),
            })
        }
    }
}

async fn run_steps(transaction: Transaction, command: &Command) -> Result<i64> {
    let parse_value =
        |text: &Option<Box<RawValue>>| serde_json::from_str(text.as_deref().map_or("null", RawValue::get));
    for start in &command.workflows.start {
        transaction.start_workflow(&start.id, &start.name, parse_value(&start.input)?);
    }
    for signal in &command.workflows.signal {
        transaction.signal_workflow(&signal.id, &signal.name, parse_value(&signal.payload)?);
    }
    let mut value = 0;
    for (kind, sql) in &command.steps {
        let statement = Statement::new(sql);
        match kind.as_str() {
            "execute" => value = transaction.query_value(statement).await?.as_i64().unwrap_or(value),
            "try" => _ = transaction.execute(statement).await,
            "defer" => transaction.defer_statement(if sql.contains('?') { statement.bind(value) } else { statement }),
            _ => return Err("the function has failed".into()),
        }
    }
    Ok(value)
}

async fn run_command(session: Session, command: &Command) -> Result<Value> {
    let statements = command.statements.iter().map(decode_statement).collect::<Result<Vec<_>>>()?;
    let [first, name] = [0, 1].map(|index| command.arguments[index].as_str().unwrap_or_default());
    let value = command.arguments[2].clone();
    match command.method.as_str() {
        "transact" => {
            let if_version = match &command.if_version {
                Some((timeline, lsn)) => Some(SessionVersion { timeline: timeline.parse()?, lsn: lsn.parse()? }),
                None => None,
            };
            let options = TransactionOptions {
                idempotency_key: command.key.as_deref(),
                if_version,
                workflows: Some(&command.workflows),
            };
            return Ok(encode_reply(session.transact_with_options(options, &statements).await?));
        }
        "run_transaction" => {
            let mut run_count = 0;
            let function = |transaction| {
                run_count += 1;
                run_steps(transaction, command)
            };
            let value = match &command.key {
                Some(key) => session.run_transaction_with_key(key, function).await?,
                None => session.run_transaction(function).await?,
            };
            return Ok(json!([value, run_count]));
        }
        "query" => return Ok(encode_reply(session.query(&statements).await?)),
        "start_workflow" => {
            return Ok(json!({ "is_started": session.start_workflow(first, name, value).await?.is_started }));
        }
        "cancel_workflow" => return Ok(json!({ "is_started": session.cancel_workflow(first).await?.is_started })),
        "query_concurrently" => {
            let (statements, count) = ([Statement::new("SELECT NULL")], command.arguments[0].as_u64().unwrap_or(0));
            try_join_all((0..count).map(|_| session.query(&statements))).await?;
        }
        "signal_workflow" => session.signal_workflow(first, name, value).await?,
        "create_snapshot" => _ = session.create_snapshot(Duration::from_secs(600)).await?,
        "clone_to" => _ = session.clone_to(first).await?,
        "import_database" => _ = session.import(build_file_body(tokio::fs::File::open(first).await?)).await?,
        "export_database" => {
            tokio::fs::write(first, session.export().await?.bytes().await.map_err(Error::from)?).await?
        }
        "delete" => session.delete().await?,
        method => return Err(format!("unknown method {method}").into()),
    }
    Ok(Value::Null)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let options: Options = serde_json::from_str(&std::env::args().nth(1).ok_or("usage: conformance_driver OPTIONS")?)?;
    let client_options = ClientOptions {
        attempt_timeout: Duration::from_secs_f64(options.timeout_s),
        retry_timeout: Duration::from_secs_f64(options.retry_timeout_s),
        uses_only_given_urls: options.uses_only_given_urls,
        uses_stream: options.uses_stream,
        token: options.token,
        ca_certificates: options.ca_file.map(std::fs::read).transpose()?,
    };
    let client = Client::with_options(options.urls, client_options)?;
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    while let Some(line) = lines.next_line().await? {
        let command: Command = serde_json::from_str(&line)?;
        let session = client.session(&command.session);
        tokio::spawn(async move {
            let reply = match run_command(session, &command).await {
                Ok(result) => json!({ "id": command.id, "result": result }),
                Err(error) => json!({ "id": command.id, "error": encode_error(&*error) }),
            };
            println!("{reply}");
        });
    }
    Ok(())
}
