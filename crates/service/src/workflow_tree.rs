//! The tree of a workflow and its descendants, across sessions.
//!
//! Each node is read with the client's own grant, so of a session that the grant excludes the tree has only what the parent's
//! session holds. The nodes are read one after another, and are no snapshot.

use std::collections::VecDeque;
use std::time::Duration;

use futures::future::join_all;
use quirelog_api::workflow::{GetWorkflowOptions, WorkflowInfo};
use quirelog_api::workflow_tree::{ChildListOptions, TreeNode, TreeOptions, WorkflowChild, WorkflowTree};
use quirelog_engine::error::{Error, Result};
use tokio::time::{Instant, timeout};

use crate::context::{RequestContext, RequestOptions, parse_session_id};
use crate::operation::Operation;
use crate::service::SessionService;

const DEFAULT_NODE_COUNT: u32 = 100;
const MAX_NODE_COUNT: u32 = 1_000;
const CONCURRENT_READ_COUNT: usize = 32;
/// A child may be stuck because its session does not answer, and the tree must then say so.
const CHILD_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// No further reads begin after this time.
const MAX_TREE_DURATION: Duration = Duration::from_secs(20);
/// The error of a workflow can be as large as its output.
const MAX_ERROR_BYTES: usize = 4 << 10;

/// What the owner of a node's session has replied.
struct NodeState {
    workflow: WorkflowInfo,
    children: Vec<WorkflowChild>,
    has_more_children: bool,
}

/// The nodes that have been read, and the children that may still become nodes.
#[derive(Default)]
struct TreeBuilder {
    nodes: Vec<TreeNode>,
    /// For each node, the journal index and the node index of each of its children.
    links: Vec<Vec<(u32, usize)>>,
    /// Each child with the node index of its parent. The first queue has the awaited ones.
    queues: [VecDeque<(usize, WorkflowChild)>; 2],
}

impl SessionService {
    /// Fails only if the root cannot be read.
    pub async fn get_workflow_tree(
        &self,
        context: &RequestContext,
        id: &str,
        options: &TreeOptions,
    ) -> Result<WorkflowTree> {
        context.authorize_operation(Operation::GetWorkflowTree)?;
        let limit = options.limit.unwrap_or(DEFAULT_NODE_COUNT);
        if !(1..=MAX_NODE_COUNT).contains(&limit) {
            return Err(Error::invalid_request(format!("limit must be 1 to {MAX_NODE_COUNT}, but is {limit}")));
        }
        let (session, mut builder) = (context.session.as_str(), TreeBuilder::default());
        let root = self.read_node(context, session, id, options.awaited, limit).await?;
        let node = create_node(0, Some(session.into()), id.into(), root.workflow.name.clone());
        builder.add_node(node, Ok(root));
        let deadline = Instant::now() + MAX_TREE_DURATION;
        loop {
            let remaining_count = if Instant::now() < deadline { limit - builder.nodes.len() as u32 } else { 0 };
            let batch = builder.take_batch(remaining_count as usize);
            if batch.is_empty() {
                return Ok(builder.into_tree());
            }
            let states = join_all(batch.iter().map(|(_, child)| async move {
                let session = child.session.as_deref().ok_or_else(|| {
                    Error::not_found("a release up to 0.3.0 started the workflow, and did not record its session")
                })?;
                let read = self.read_node(context, session, &child.id, options.awaited, remaining_count);
                timeout(CHILD_READ_TIMEOUT, read).await.map_err(|_| {
                    Error::unavailable(format!("session {session:?} did not answer within {CHILD_READ_TIMEOUT:?}"))
                })?
            }));
            let states = states.await;
            for ((parent_index, child), state) in batch.into_iter().zip(states) {
                builder.add_child(parent_index, child, state);
            }
        }
    }

    /// Lists the first `limit` children, and up to `limit` awaited ones after those.
    async fn read_node(
        &self,
        client_context: &RequestContext,
        session: &str,
        id: &str,
        lists_only_awaited: bool,
        limit: u32,
    ) -> Result<NodeState> {
        let context =
            &self.create_context(parse_session_id(session)?, client_context.grant.clone(), RequestOptions::default());
        let mut workflow = self.get_workflow(context, id, &GetWorkflowOptions::default()).await?.into_value()?;
        workflow.output = None;
        if let Some(error) = &mut workflow.error {
            *error = error[..error.floor_char_boundary(MAX_ERROR_BYTES)].into();
        }
        let list_children = async |awaited, cursor| {
            let options = ChildListOptions { awaited, cursor, limit: Some(limit) };
            self.list_workflow_children(context, id, &options).await?.into_value()
        };
        let page = list_children(lists_only_awaited, String::new()).await?;
        let (mut children, has_more_children) = (page.children, page.next_cursor.is_some());
        if let Some(cursor) = page.next_cursor.filter(|_| !lists_only_awaited) {
            children.extend(list_children(true, cursor).await?.children);
        }
        Ok(NodeState { workflow, children, has_more_children })
    }
}

fn create_node(depth: u32, session: Option<String>, id: String, name: String) -> TreeNode {
    TreeNode {
        depth,
        session,
        id,
        name,
        kind: None,
        is_awaited: None,
        workflow: None,
        read_error: None,
        has_more_children: false,
    }
}

impl TreeBuilder {
    fn add_node(&mut self, mut node: TreeNode, state: Result<NodeState>) {
        match state {
            Ok(NodeState { workflow, children, has_more_children }) => {
                (node.workflow, node.has_more_children) = (Some(workflow), has_more_children);
                for child in children {
                    self.queues[usize::from(child.is_awaited != Some(true))].push_back((self.nodes.len(), child));
                }
            }
            Err(error) => node.read_error = Some(error.detail),
        }
        self.nodes.push(node);
        self.links.push(Vec::new());
    }

    fn add_child(&mut self, parent_index: usize, child: WorkflowChild, state: Result<NodeState>) {
        let WorkflowChild { index, kind, session, id, name, is_awaited } = child;
        self.links[parent_index].push((index, self.nodes.len()));
        let node = create_node(self.nodes[parent_index].depth + 1, session, id, name);
        self.add_node(TreeNode { kind: Some(kind), is_awaited, ..node }, state);
    }

    /// Drops the children that cannot be among the `remaining_count` further nodes, and returns those to read next.
    fn take_batch(&mut self, remaining_count: usize) -> Vec<(usize, WorkflowChild)> {
        for queue in &mut self.queues {
            for (parent_index, _) in queue.drain(remaining_count.min(queue.len())..) {
                self.nodes[parent_index].has_more_children = true;
            }
        }
        let queue = self.queues.iter_mut().find(|queue| !queue.is_empty());
        queue.map_or_else(Vec::new, |queue| queue.drain(..CONCURRENT_READ_COUNT.min(queue.len())).collect())
    }

    fn into_tree(mut self) -> WorkflowTree {
        let mut unordered_nodes = Vec::from_iter(self.nodes.into_iter().map(Some));
        let (mut nodes, mut stack) = (Vec::new(), vec![0]);
        while let Some(node_index) = stack.pop() {
            nodes.extend(unordered_nodes[node_index].take());
            self.links[node_index].sort_unstable();
            stack.extend(self.links[node_index].iter().rev().map(|&(_, child_index)| child_index));
        }
        WorkflowTree { nodes }
    }
}
