//! The children and the descendants of a workflow.

use quirelog_api::workflow_tree;
use reqwest::Method;

use crate::{ChildListOptions, ChildPage, Error, Request, Session, TreeOptions, Workflow, encode_path_segment};

pub type WorkflowTree = workflow_tree::WorkflowTree<Workflow>;
pub type TreeNode = workflow_tree::TreeNode<Workflow>;

impl Session {
    /// Returns one page of the workflows that the current run of `workflow_id` has started. It can be empty before the last.
    pub async fn list_workflow_children(
        &self,
        workflow_id: &str,
        options: &ChildListOptions,
    ) -> Result<ChildPage, Error> {
        let ChildListOptions { awaited, cursor, limit } = options;
        let path =
            format!("/children?awaited={awaited}&cursor={}{}", encode_path_segment(cursor), format_limit(*limit));
        self.get_client().call(self.build_workflow_request(Method::GET, workflow_id, &path)?).await
    }

    /// Returns the workflow and its descendants, each with its state.
    pub async fn get_workflow_tree(&self, workflow_id: &str, options: TreeOptions) -> Result<WorkflowTree, Error> {
        self.get_client().call(self.build_tree_request(workflow_id, options)?).await
    }

    /// The request of `get_workflow_tree`, for `Client::call`.
    pub fn build_tree_request(
        &self,
        workflow_id: &str,
        TreeOptions { awaited, limit }: TreeOptions,
    ) -> Result<Request, Error> {
        let path = format!("/tree?awaited={awaited}{}", format_limit(limit));
        Ok(self.build_workflow_request(Method::GET, workflow_id, &path)?.without_timeout())
    }
}

fn format_limit(limit: Option<u32>) -> String {
    limit.map(|limit| format!("&limit={limit}")).unwrap_or_default()
}
