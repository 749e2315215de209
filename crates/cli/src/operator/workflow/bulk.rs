//! Retries, resumes or cancels every workflow that matches a search.

use futures::{StreamExt, stream};
use quirelog_client::{Client, FoundWorkflow, Method, WorkflowFilter};
use serde_json::json;

use crate::operator::connection::Connection;
use crate::operator::output::{RawObject, format_items, start_progress};

const REQUEST_CONCURRENCY: usize = 16;

#[derive(clap::Args)]
pub struct Filter {
    /// Only workflows that are registered under this name
    #[arg(long)]
    name: Option<String>,
    /// Only sessions whose id starts with this
    #[arg(long, value_name = "TEXT")]
    prefix: Option<String>,
    /// Only workflows whose run has this journal version and can still take steps
    #[arg(long, value_name = "VERSION", value_parser = clap::value_parser!(u32).range(1..=2))]
    journal_version: Option<u32>,
}

impl Filter {
    pub fn with_status(self, status: Option<String>) -> WorkflowFilter {
        WorkflowFilter { status, name: self.name, prefix: self.prefix, journal_version: self.journal_version }
    }
}

#[derive(Clone, Copy)]
pub enum Action {
    Retry,
    Resume,
    Cancel { force: bool },
}

/// Continues after a workflow's error, and fails at the end if there was one.
pub async fn apply_action(connection: &Connection, action: Action, status: &str, filter: Filter) -> anyhow::Result<()> {
    let Connection { client, output } = connection;
    let filter = filter.with_status(Some(status.into()));
    let progress = start_progress("searching", None);
    let (mut accepted_count, mut errors, mut cursor) = (0_u64, Vec::new(), None);
    loop {
        let page = match client.search_workflows(&filter, cursor.as_deref()).await {
            Ok(page) => page,
            Err(error) => {
                errors.push(json!({"session": null, "id": null, "error": error.to_string()}));
                let Some(next_cursor) = error.get_next_cursor() else { break };
                cursor = Some(next_cursor.to_owned());
                continue;
            }
        };
        let mut results = stream::iter(&page.workflows)
            .map(|found| async move { (found, send_action(client, action, found).await) })
            .buffer_unordered(REQUEST_CONCURRENCY);
        while let Some((found, result)) = results.next().await {
            match result {
                Ok(()) => accepted_count += 1,
                Err(error) => {
                    errors.push(json!({"session": found.session, "id": found.workflow.id, "error": error.to_string()}))
                }
            }
            progress.set_message(format!("{accepted_count} accepted, {} errors", errors.len()));
        }
        let Some(next_cursor) = &page.next_cursor else { break };
        cursor = Some(next_cursor.clone());
    }
    drop(progress);
    let mut text = format!("{accepted_count} workflows accepted the request");
    if !errors.is_empty() {
        text = format!("{text}\n{}", format_items(&errors, &["session", "id", "error"]));
    }
    output.print_message(&json!({"accepted_count": accepted_count, "errors": errors}), text)?;
    anyhow::ensure!(errors.is_empty(), "the request failed for {} workflows or searches", errors.len());
    Ok(())
}

async fn send_action(client: &Client, action: Action, found: &FoundWorkflow) -> anyhow::Result<()> {
    let path = match action {
        Action::Retry => "/retry".into(),
        Action::Resume => "/resume".into(),
        Action::Cancel { force } => format!("/cancel?force={force}&wait_ms=0"),
    };
    let request = client.session(&found.session).build_workflow_request(Method::POST, &found.workflow.id, &path)?;
    Ok(client.call::<RawObject>(request).await.map(drop)?)
}
