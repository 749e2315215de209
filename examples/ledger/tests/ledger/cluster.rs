//! The application on a cluster of real processes. It needs the `quirelog` binary of the same build.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quirelog_client::{Session, Statement, Workflow};
use quirelog_testkit::{DevOptions, Role, TestCluster, wait_until};
use serde_json::{Value, json};

pub const LEDGER_BINARY: &str = env!("CARGO_BIN_EXE_ledger");
pub const LEDGER_COUNT: usize = 8;
pub const CAPITAL_CENTS: i64 = 1_000_000_000;
pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const DAY: Duration = Duration::from_secs(86_400);

/// The words before the program in a node's command. `replace_server` changes the last one.
const WRAPPER: [&str; 3] = ["env", "QUIRELOG_LOG=warn,ledger=info", "QUIRELOG_CLOCK_OFFSET_MS=0"];

pub async fn start_cluster() -> Result<(TestCluster, Vec<Session>)> {
    open_ledgers(TestCluster::start(configure_application).await?).await
}

pub fn configure_application(options: &mut DevOptions) {
    options.server_binary = Some(LEDGER_BINARY.into());
    options.wrapper = WRAPPER.map(String::from).into();
}

pub fn find_example(name: &str) -> Result<PathBuf> {
    let path = Path::new(LEDGER_BINARY).with_file_name("examples").join(name);
    ensure!(path.is_file(), "{} is absent; run `cargo build -p ledger --examples`", path.display());
    Ok(path)
}

pub fn list_ledgers(cluster: &TestCluster) -> Vec<Session> {
    (0..LEDGER_COUNT).map(|index| cluster.client.session(format!("ledger-{index}"))).collect()
}

pub async fn open_ledgers(cluster: TestCluster) -> Result<(TestCluster, Vec<Session>)> {
    let ledgers = list_ledgers(&cluster);
    for ledger in &ledgers {
        run_workflow(ledger, "open", "open_ledger", json!({ "capital_cents": CAPITAL_CENTS })).await?;
    }
    Ok((cluster, ledgers))
}

/// Stops a serving process with SIGKILL, and starts `program` in its place with a clock that is `clock_offset` ahead.
pub fn replace_server(cluster: &mut TestCluster, name: &str, program: &Path, clock_offset: Duration) -> Result<()> {
    cluster.kill_node(name)?;
    let mut node = cluster.find_node(name)?.clone();
    node.command[WRAPPER.len() - 1] = format!("QUIRELOG_CLOCK_OFFSET_MS={}", clock_offset.as_millis());
    node.command[WRAPPER.len()] = program.display().to_string();
    cluster.define_node(node);
    cluster.start_node(name)
}

/// Kills every process at once, and starts them again with `program` as the application.
pub async fn restart_cluster(
    cluster: &mut TestCluster,
    program: impl AsRef<Path>,
    clock_offset: Duration,
) -> Result<()> {
    cluster.kill_all_nodes()?;
    for server in cluster.list_nodes(Role::Server) {
        replace_server(cluster, &server.name, program.as_ref(), clock_offset)?;
    }
    cluster.start_stopped_nodes()?;
    cluster.wait_until_ready().await
}

pub async fn run_workflow(ledger: &Session, id: &str, name: &str, input: Value) -> Result<()> {
    ledger.start_workflow(id, name, input).await?;
    let workflow = ledger.wait_for_workflow(id, TIMEOUT).await?;
    assert_eq!(workflow.status, "completed", "{workflow:?}");
    Ok(())
}

/// Returns once the invoice is issued and waits for its payment.
pub async fn start_invoice(ledger: &Session, id: &str, payment_term: Duration) -> Result<()> {
    let invoice = json!({ "customer": id, "amount_cents": 700, "payment_term_seconds": payment_term.as_secs() });
    ledger.start_workflow(id, "collect_invoice", invoice).await?;
    wait_for_status(ledger, id, "waiting").await;
    Ok(())
}

pub async fn wait_for_status(ledger: &Session, id: &str, status: &str) -> Workflow {
    wait_until(&format!("workflow {id} is {status}"), async || {
        ledger.get_workflow(id).await.ok().filter(|workflow| workflow.status == status)
    })
    .await
}

pub async fn query_row(ledger: &Session, sql: &str) -> Result<Value> {
    Ok(json!(ledger.query(&[Statement::new(sql)]).await?.results[0].rows[0]))
}

/// The recipient and idempotency key of each mail that a serving process has logged, with repeats.
pub fn read_sent_mails(cluster: &TestCluster) -> Result<Vec<(String, String)>> {
    let mut mails = Vec::new();
    for server in cluster.list_nodes(Role::Server) {
        let log = std::fs::read_to_string(server.log_file)?;
        for line in log.split_inclusive('\n').filter(|line| line.contains("sending mail") && line.ends_with('\n')) {
            let record: Value = serde_json::from_str(line)?;
            let get_field = |name: &str| record["fields"][name].as_str().map(String::from);
            mails.push(get_field("recipient").zip(get_field("idempotency_key")).context("a mail lacks a field")?);
        }
    }
    Ok(mails)
}

/// Counts the distinct mails to `recipient`, without a request that could wake a session.
pub fn count_mails(cluster: &TestCluster, recipient: &str) -> usize {
    let mails = read_sent_mails(cluster).expect("the logs are readable").into_iter();
    mails.filter(|mail| mail.0 == recipient).collect::<std::collections::BTreeSet<_>>().len()
}

pub async fn wait_for_mail(cluster: &TestCluster, recipient: &str) {
    wait_until(&format!("{recipient} has a mail"), async || (count_mails(cluster, recipient) > 0).then_some(())).await
}
