//! `quirelog workflow`.

mod bulk;
mod tree;

use std::time::Duration;

use anyhow::Context;
use bulk::{Action, Filter};
use quirelog_client::{Client, Method, Request, TreeOptions, encode_path_segment};
use quirelog_process::{parse_duration, read_text_file};
use serde_json::value::{RawValue, to_raw_value};

use super::connection::{Connection, ListLimit};
use super::output::{RawObject, run_with_spinner};

const STATUS_FIELDS: &[&str] =
    &["id", "name", "status", "created_at", "waiting_for", "wake_at", "output", "error", "warning"];
const LINEAGE_FIELDS: &[&str] = &["parent", "token_name", "input"];
const CHILD_FIELDS: &[&str] = &["index", "kind", "session", "id", "name", "is_awaited"];
const LIST_FIELDS: &[&str] = &["id", "name", "status", "created_at", "waiting_for", "wake_at", "error", "warning"];
const SEARCH_FIELDS: &[&str] = &["session", "id", "name", "status", "waiting_for", "wake_at", "error", "warning"];
const STATUSES: [&str; 6] = ["running", "waiting", "paused", "completed", "failed", "cancelled"];
const JOURNAL_FIELDS: &[&str] = &["index", "name", "kind", "session", "committed_at", "output", "error"];

#[derive(clap::Args)]
pub struct WorkflowReference {
    session: String,
    /// The workflow's id in the session
    id: String,
}

#[derive(clap::Args)]
pub struct WaitOption {
    /// Wait up to this long for the workflow to finish or pause (at most 10m)
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
}

#[derive(clap::Subcommand)]
pub enum WorkflowCommand {
    /// Start a workflow. Repeating the command with the same id starts nothing
    Start {
        #[command(flatten)]
        workflow: WorkflowReference,
        /// The name that the workflow is registered under, such as sql_script
        name: String,
        /// JSON, or @FILE
        #[arg(value_parser = parse_json, default_value = "null")]
        input: Box<RawValue>,
        #[command(flatten)]
        wait: WaitOption,
    },
    /// List a session's workflows
    List {
        session: String,
        #[arg(long, value_parser = STATUSES)]
        status: Option<String>,
        /// Only workflows whose run has this journal version and can still take steps
        #[arg(long, value_name = "VERSION", value_parser = clap::value_parser!(u32).range(1..=2))]
        journal_version: Option<u32>,
        #[command(flatten)]
        limit: ListLimit,
    },
    /// Find workflows across all sessions
    Search {
        #[arg(long, value_parser = STATUSES)]
        status: Option<String>,
        #[command(flatten)]
        filter: Filter,
        #[command(flatten)]
        limit: ListLimit,
    },
    /// Show a workflow's status, output and input, and what started it
    Status {
        #[command(flatten)]
        workflow: WorkflowReference,
        #[command(flatten)]
        wait: WaitOption,
    },
    /// Show a workflow and its descendants in all sessions, with what each waits for
    Tree {
        #[command(flatten)]
        workflow: WorkflowReference,
        /// Follow only the calls whose reply has not arrived
        #[arg(long)]
        awaited: bool,
        /// Most workflows to print, up to 1000. Awaited ones are chosen first
        #[arg(long, value_name = "COUNT", default_value = "100")]
        limit: u32,
    },
    /// List the workflows that a workflow has started
    Children {
        #[command(flatten)]
        workflow: WorkflowReference,
        /// Only the calls whose reply has not arrived
        #[arg(long)]
        awaited: bool,
        #[command(flatten)]
        limit: ListLimit,
    },
    /// Show a workflow's committed steps
    Journal {
        #[command(flatten)]
        workflow: WorkflowReference,
        #[command(flatten)]
        limit: ListLimit,
    },
    /// Send a signal, which is buffered until the workflow waits for it
    Signal {
        #[command(flatten)]
        workflow: WorkflowReference,
        name: String,
        /// JSON, or @FILE
        #[arg(value_parser = parse_json, default_value = "null")]
        payload: Box<RawValue>,
        /// Idempotency key, which makes repeating this command safe
        #[arg(long)]
        key: Option<String>,
    },
    /// Ask a workflow to stop
    Cancel {
        #[command(flatten)]
        workflow: WorkflowReference,
        /// End it at once, without running any more of its code
        #[arg(long)]
        force: bool,
    },
    /// Run a paused workflow again
    Resume(WorkflowReference),
    /// Continue a failed workflow from the step that failed
    Retry {
        #[command(flatten)]
        workflow: WorkflowReference,
        #[command(flatten)]
        wait: WaitOption,
    },
    /// Make the next attempt of each step that is in its backoff
    RetryNow {
        #[command(flatten)]
        workflow: WorkflowReference,
        #[command(flatten)]
        wait: WaitOption,
    },
    /// Retry every failed workflow that matches
    RetryAll(Filter),
    /// Resume every paused workflow that matches
    ResumeAll(Filter),
    /// Cancel every workflow that matches
    CancelAll {
        #[arg(long, value_parser = ["running", "waiting", "paused"])]
        status: String,
        #[command(flatten)]
        filter: Filter,
        /// End them at once, without running any more of their code
        #[arg(long)]
        force: bool,
    },
}

pub async fn run_command(command: WorkflowCommand, connection: &Connection) -> anyhow::Result<()> {
    let Connection { client, output } = connection;
    let is_cancel = matches!(command, WorkflowCommand::Cancel { .. });
    let is_status = matches!(command, WorkflowCommand::Status { .. });
    let request = match command {
        WorkflowCommand::Tree { workflow, awaited, limit } => {
            let options = TreeOptions { awaited, limit: Some(limit) };
            let request = client.session(workflow.session).build_tree_request(&workflow.id, options)?;
            return tree::print_tree(connection, request).await;
        }
        WorkflowCommand::Children { workflow, awaited, limit } => {
            let request = workflow.build_request(client, Method::GET, &format!("/children?awaited={awaited}"))?;
            return output.print_items(&connection.fetch_items(request, "children", limit).await?, CHILD_FIELDS);
        }
        WorkflowCommand::List { session, status, journal_version, limit } => {
            let status = status.map(|status| format!("status={status}"));
            let parameters =
                status.into_iter().chain(journal_version.map(|version| format!("journal_version={version}")));
            let query = parameters.reduce(|query, parameter| format!("{query}&{parameter}"));
            let filter = query.map(|query| format!("?{query}")).unwrap_or_default();
            let request = client.session(session).build_request(Method::GET, &format!("/workflows{filter}"))?;
            return output.print_items(&connection.fetch_items(request, "workflows", limit).await?, LIST_FIELDS);
        }
        WorkflowCommand::Search { status, filter, limit } => {
            let request = filter.with_status(status).build_request();
            let mut errors = Vec::new();
            let search = connection.fetch_readable_items(request, "workflows", String::new(), limit, |error| {
                errors.push(error.to_string());
                Ok(())
            });
            output.print_items(&run_with_spinner("searching", search).await?, SEARCH_FIELDS)?;
            anyhow::ensure!(errors.is_empty(), "the search left out {} sessions: {}", errors.len(), errors.join("; "));
            return Ok(());
        }
        WorkflowCommand::RetryAll(filter) => {
            return bulk::apply_action(connection, Action::Retry, "failed", filter).await;
        }
        WorkflowCommand::ResumeAll(filter) => {
            return bulk::apply_action(connection, Action::Resume, "paused", filter).await;
        }
        WorkflowCommand::CancelAll { status, filter, force } => {
            return bulk::apply_action(connection, Action::Cancel { force }, &status, filter).await;
        }
        WorkflowCommand::Journal { workflow, limit } => {
            let request = workflow.build_request(client, Method::GET, "/journal")?;
            return output.print_items(&connection.fetch_items(request, "entries", limit).await?, JOURNAL_FIELDS);
        }
        WorkflowCommand::Start { workflow, name, input, wait } => {
            let body = RawObject::from([("name".into(), to_raw_value(&name)?), ("input".into(), input)]);
            wait.apply_to(workflow.build_request(client, Method::PUT, "")?).with_raw_body(to_raw_value(&body)?)
        }
        WorkflowCommand::Status { workflow, wait } => {
            wait.apply_to(workflow.build_request(client, Method::GET, "?include_input=true")?)
        }
        WorkflowCommand::Signal { workflow, name, payload, key } => {
            let request =
                workflow.build_request(client, Method::POST, &format!("/signals/{}", encode_path_segment(&name)))?;
            Request { idempotency_key: key, ..request.with_raw_body(payload) }
        }
        WorkflowCommand::Cancel { workflow, force } => {
            workflow.build_request(client, Method::POST, &format!("/cancel?force={force}"))?
        }
        WorkflowCommand::Resume(workflow) => workflow.build_request(client, Method::POST, "/resume")?,
        WorkflowCommand::Retry { workflow, wait } => {
            wait.apply_to(workflow.build_request(client, Method::POST, "/retry")?)
        }
        WorkflowCommand::RetryNow { workflow, wait } => {
            wait.apply_to(workflow.build_request(client, Method::POST, "/retry_now")?)
        }
    };
    let workflow = run_with_spinner("waiting for the workflow", client.call::<RawObject>(request)).await?;
    output.print_object(&workflow, &[STATUS_FIELDS, if is_status { LINEAGE_FIELDS } else { &[] }].concat())?;
    if workflow.get("is_started").is_some_and(|is_started| is_started.get() == "false") {
        eprintln!("nothing was started, because the workflow above has this id; to run it again, choose another id");
    }
    if is_cancel && workflow.get("status").is_some_and(|status| status.get() == r#""failed""#) {
        eprintln!("the workflow is failed and not cancelled, so a retry can still continue it");
    }
    Ok(())
}

impl WorkflowReference {
    fn build_request(&self, client: &Client, method: Method, path: &str) -> anyhow::Result<Request> {
        Ok(client.session(&self.session).build_workflow_request(method, &self.id, path)?)
    }
}

impl WaitOption {
    fn apply_to(self, request: Request) -> Request {
        let Some(wait) = self.wait else { return request };
        let separator = if request.path.contains('?') { '&' } else { '?' };
        Request {
            path: format!("{}{separator}wait_ms={}", request.path, wait.as_millis()),
            ..request.without_timeout()
        }
    }
}

fn parse_json(argument: &str) -> Result<Box<RawValue>, String> {
    let parse = || match argument.strip_prefix('@') {
        Some(path) => serde_json::from_str(&read_text_file(path)?).context("the file is not JSON"),
        None => serde_json::from_str(argument).context("not JSON"),
    };
    parse().map_err(|error| format!("{error:#}"))
}
