//! The search for workflows across sessions.

use reqwest::Method;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::{Client, Error, Request, Workflow, encode_path_segment};

/// The default matches every workflow that the token may read.
#[derive(Clone, Debug, Default)]
pub struct WorkflowFilter {
    /// A search that includes `completed` opens the sessions that may have such a workflow.
    pub status: Option<String>,
    pub name: Option<String>,
    /// The start of the session's id.
    pub prefix: Option<String>,
    /// Only workflows whose run has this journal version, and that are neither completed nor cancelled.
    pub journal_version: Option<u32>,
}

/// A page can be empty before the last one.
pub type WorkflowPage = quirelog_api::workflow::SearchPage<FoundWorkflow>;

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Box<RawValue>")]
pub struct FoundWorkflow {
    pub session: String,
    /// Without its output.
    pub workflow: Workflow,
}

/// `serde(flatten)` does not support the `RawValue` in a workflow's reply.
impl TryFrom<Box<RawValue>> for FoundWorkflow {
    type Error = serde_json::Error;

    fn try_from(json: Box<RawValue>) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        struct Location {
            session: String,
        }
        let Location { session } = serde_json::from_str(json.get())?;
        Ok(Self { session, workflow: serde_json::from_str(json.get())? })
    }
}

impl WorkflowFilter {
    /// The request for the first page, for `Client::call`.
    pub fn build_request(&self) -> Request {
        self.build_page_request(None)
    }

    fn build_page_request(&self, cursor: Option<&str>) -> Request {
        let (status, name, prefix) = (self.status.as_deref(), self.name.as_deref(), self.prefix.as_deref());
        let journal_version = self.journal_version.map(|version| version.to_string());
        let parameters = [
            ("status", status),
            ("name", name),
            ("prefix", prefix),
            ("journal_version", journal_version.as_deref()),
            ("cursor", cursor),
        ]
        .into_iter();
        let query: Vec<_> =
            parameters.filter_map(|(key, value)| Some(format!("{key}={}", encode_path_segment(value?)))).collect();
        Request::new(Method::GET, format!("/v1/workflows?{}", query.join("&"))).without_timeout()
    }
}

impl Client {
    /// Returns the first page of the matching workflows, or the page at `cursor`, a previous page's `next_cursor`.
    pub async fn search_workflows(&self, filter: &WorkflowFilter, cursor: Option<&str>) -> Result<WorkflowPage, Error> {
        self.call(filter.build_page_request(cursor)).await
    }
}
