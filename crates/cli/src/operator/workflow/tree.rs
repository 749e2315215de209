//! `quirelog workflow tree`.

use quirelog_client::Request;
use quirelog_client::api::workflow::{Wait, WorkflowInfo};
use quirelog_client::api::workflow_tree::{TreeNode, WorkflowTree};

use crate::operator::connection::Connection;
use crate::operator::output::{format_table, run_with_spinner};

const HEADER: [&str; 6] = ["WORKFLOW", "SESSION", "ID", "RELATION", "STATUS", "DETAIL"];

pub async fn print_tree(connection: &Connection, request: Request) -> anyhow::Result<()> {
    let tree: WorkflowTree = run_with_spinner("reading the tree", connection.client.call(request)).await?;
    let rows = tree.nodes.iter().map(format_node);
    connection.output.print_message(&tree, format_table([HEADER.map(String::from).into()].into_iter().chain(rows)))?;
    if tree.nodes.iter().any(|node| node.has_more_children) {
        eprintln!(
            "note: the tree is incomplete; raise --limit, or list one workflow's children with `workflow children`"
        );
    }
    Ok(())
}

fn format_node(node: &TreeNode) -> Vec<String> {
    let relation = match node.kind {
        _ if node.is_awaited == Some(true) => "awaited".into(),
        Some(kind) => kind.to_string(),
        None => "-".into(),
    };
    let mut details = Vec::from_iter(node.read_error.clone());
    details.extend(node.workflow.iter().flat_map(|workflow| describe_workflow(workflow, node.depth == 0)));
    details.extend(node.has_more_children.then(|| "has more children".into()));
    vec![
        format!("{}{}", "  ".repeat(node.depth as usize), node.name),
        node.session.clone().unwrap_or_else(|| "-".into()),
        node.id.clone(),
        relation,
        node.workflow.as_ref().map_or("-".into(), |workflow| workflow.status.to_string()),
        details.join("; "),
    ]
}

fn describe_workflow(workflow: &WorkflowInfo, is_root: bool) -> Vec<String> {
    let waits = Vec::from_iter(workflow.waiting_for.iter().map(describe_wait));
    let describe_parent =
        |session: &str, id: Option<&str>| format!("started by {} in {session}", id.unwrap_or("a workflow"));
    let details = [
        (!waits.is_empty()).then(|| format!("waits for {}", waits.join(", "))),
        workflow.wake_at.map(|wake_at| format!("wakes at {wake_at:.0}")),
        workflow.error.as_ref().map(|error| format!("error: {error}")),
        workflow.token_name.as_ref().map(|token_name| format!("started by token {token_name}")),
        workflow
            .parent
            .as_ref()
            .filter(|_| is_root)
            .map(|parent| describe_parent(&parent.session, parent.id.as_deref())),
    ];
    details.into_iter().flatten().collect()
}

fn describe_wait(Wait { kind, name, session }: &Wait) -> String {
    format!("{kind} {name}{}", session.as_ref().map(|session| format!(" in {session}")).unwrap_or_default())
}
