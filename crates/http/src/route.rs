//! The route table. Dispatch, authorization and the OpenAPI document all start from a [`Route`], and a request gets
//! one only from this table, so no route can lack its access rule or its documentation.

use std::borrow::Cow;

use http::Method;
use percent_encoding::percent_decode_str;
use quirelog_engine::error::{Error, ErrorCode, Result};

use crate::security::Access::{self, AnyToken, Cluster, Peer, Public, Session};
use crate::security::Scope::{Admin, Read, Write};

pub const SESSIONS_PREFIX: &str = "/v1/sessions/";

struct Declaration {
    method: Method,
    path: &'static str,
    access: Access,
}

macro_rules! declare_routes {
    ($($name:ident: $method:ident $path:literal, $access:expr;)*) => {
        /// The serialized name is the OpenAPI operation id.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Route {
            $($name),*
        }

        impl Route {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }

        static DECLARATIONS: [Declaration; Route::ALL.len()] =
            [$(Declaration { method: Method::$method, path: $path, access: $access }),*];
    };
}

// The table is searched in order, so the most frequent routes come first.
declare_routes! {
    Transact: POST "/v1/sessions/{session}/transactions", Session(Write);
    Query: POST "/v1/sessions/{session}/query", Session(Read);
    StartWorkflow: PUT "/v1/sessions/{session}/workflows/{id}", Session(Write);
    SignalWorkflow: POST "/v1/sessions/{session}/workflows/{id}/signals/{name}", Session(Write);
    DeliverMessages: POST "/v1/sessions/{session}/workflow-messages", Peer;
    GetWorkflow: GET "/v1/sessions/{session}/workflows/{id}", Session(Read);
    ListWorkflows: GET "/v1/sessions/{session}/workflows", Session(Read);
    ListWorkflowJournal: GET "/v1/sessions/{session}/workflows/{id}/journal", Session(Read);
    CancelWorkflow: POST "/v1/sessions/{session}/workflows/{id}/cancel", Session(Write);
    ResumeWorkflow: POST "/v1/sessions/{session}/workflows/{id}/resume", Session(Write);
    RetryWorkflow: POST "/v1/sessions/{session}/workflows/{id}/retry", Session(Write);
    ListJournal: GET "/v1/sessions/{session}/journal", Session(Read);
    GetSequence: GET "/v1/sessions/{session}/sequence", Session(Read);
    CreateSnapshot: POST "/v1/sessions/{session}/snapshots", Session(Read);
    ListSnapshots: GET "/v1/sessions/{session}/snapshots", Session(Read);
    QuerySnapshot: POST "/v1/sessions/{session}/snapshots/{snapshot_id}/query", Session(Read);
    ReleaseSnapshot: DELETE "/v1/sessions/{session}/snapshots/{snapshot_id}", Session(Read);
    ImportDatabase: PUT "/v1/sessions/{session}/database", Session(Write);
    ExportDatabase: GET "/v1/sessions/{session}/database", Session(Read);
    CloneSession: POST "/v1/sessions/{session}/clone", Session(Write);
    // How a clone reaches the owner of its target. The body is the source's id and the past point, if any.
    CopyDatabase: PUT "/v1/sessions/{session}/_copy", Peer;
    MigrateSession: POST "/v1/sessions/{session}/migrate", Session(Write);
    VacuumSession: POST "/v1/sessions/{session}/vacuum", Session(Admin);
    VerifySession: POST "/v1/sessions/{session}/verify", Session(Admin);
    CheckpointSession: POST "/v1/sessions/{session}/checkpoint", Session(Admin);
    PromoteSession: POST "/v1/sessions/{session}/promote", Session(Admin);
    CompactSession: POST "/v1/sessions/{session}/compact", Session(Admin);
    CleanUpSession: POST "/v1/sessions/{session}/cleanup", Session(Admin);
    PurgeSession: POST "/v1/sessions/{session}/purge", Session(Admin);
    // It moves every session of the slot.
    MoveSession: POST "/v1/sessions/{session}/move", Cluster(Admin);
    GetSession: GET "/v1/sessions/{session}", Session(Read);
    DeleteSession: DELETE "/v1/sessions/{session}", Session(Admin);
    ListSessions: GET "/v1/sessions", AnyToken;
    SearchWorkflows: GET "/v1/workflows", AnyToken;
    GetSlotMap: GET "/v1/slots", AnyToken;
    GetCluster: GET "/v1/cluster", Cluster(Read);
    AllocateChangeSequence: POST "/v1/cluster/sequence", Cluster(Admin);
    SetHotBudget: PUT "/v1/cluster/hot_budget", Cluster(Admin);
    SetClusterVersion: PUT "/v1/cluster/version", Cluster(Admin);
    ConfigureBackup: PUT "/v1/cluster/backup", Cluster(Admin);
    ReleaseWorkflows: POST "/v1/cluster/release_workflows", Cluster(Admin);
    GetStore: GET "/v1/cluster/stores/{name}", Cluster(Admin);
    AddStore: PUT "/v1/cluster/stores/{name}", Cluster(Admin);
    DrainStore: POST "/v1/cluster/stores/{name}/drain", Cluster(Admin);
    RemoveStore: DELETE "/v1/cluster/stores/{name}", Cluster(Admin);
    DrainServer: POST "/v1/cluster/servers/{name}/drain", Cluster(Admin);
    RemoveServer: DELETE "/v1/cluster/servers/{name}", Cluster(Admin);
    CheckHealth: GET "/healthz", Public;
    CheckReadiness: GET "/readyz", Public;
    GetMetrics: GET "/metrics", Cluster(Read);
    GetOpenapiDocument: GET "/openapi.json", AnyToken;
    DescribeProcess: GET "/_process", Peer;
    ValidateStart: POST "/_start_validation", Peer;
    ArmFaultPoints: PUT "/_fault_points", Peer;
}

impl Route {
    /// HEAD resolves to the route of GET.
    pub fn resolve(method: &Method, path: &str) -> Result<Self> {
        let declared = if method == Method::HEAD { &Method::GET } else { method };
        if let Some(route) = Self::ALL.iter().find(|route| route.method() == declared && route.matches_path(path)) {
            return Ok(*route);
        }
        Err(match Self::list_methods(path).is_empty() {
            true => Error::not_found(format!("no route matches {path}")),
            false => Error::new(ErrorCode::MethodNotAllowed, format!("{path} does not support {method}")),
        })
    }

    pub fn list_methods(path: &str) -> Vec<&'static str> {
        let routes = Self::ALL.iter().filter(|route| route.matches_path(path));
        let mut methods: Vec<_> = routes.map(|route| route.method().as_str()).collect();
        methods.extend(methods.contains(&"GET").then_some("HEAD"));
        methods
    }

    pub fn method(self) -> &'static Method {
        &DECLARATIONS[self as usize].method
    }

    /// The path template, with each parameter in braces.
    pub fn path(self) -> &'static str {
        DECLARATIONS[self as usize].path
    }

    pub fn access(self) -> Access {
        DECLARATIONS[self as usize].access
    }

    pub fn is_session_route(self) -> bool {
        self.path().starts_with(SESSIONS_PREFIX)
    }

    pub fn is_write(self) -> bool {
        self.method() != Method::GET && !matches!(self, Self::Query | Self::QuerySnapshot)
    }

    /// Whether the route takes `Quirelog-Change-Sequence`.
    pub fn is_sequenced_change(self) -> bool {
        use Route::*;
        matches!(
            self,
            MoveSession
                | SetHotBudget
                | ConfigureBackup
                | AddStore
                | DrainStore
                | RemoveStore
                | DrainServer
                | RemoveServer
        )
    }

    /// Whether the route takes `Quirelog-Bound-Sequence`.
    pub fn is_bound_write(self) -> bool {
        self.is_session_route() && self.is_write() && !matches!(self, Self::MoveSession | Self::ReleaseSnapshot)
    }

    /// Returns the segment of `path` that stands for `placeholder`, such as `{id}`.
    pub fn decode_parameter<'a>(self, path: &'a str, placeholder: &str) -> Result<Cow<'a, str>> {
        let pair = self.path().split('/').zip(path.split('/')).find(|(expected, _)| *expected == placeholder);
        let (_, segment) = pair.ok_or_else(|| self.reject_dispatch())?;
        percent_decode_str(segment)
            .decode_utf8()
            .map_err(|_| Error::invalid_request(format!("path segment {segment:?} is not percent-encoded UTF-8")))
    }

    /// The error of a handler that does not serve this route. Only a forwarded request can cause it.
    pub fn reject_dispatch(self) -> Error {
        Error::invalid_request(format!("{} {} cannot be forwarded", self.method(), self.path()))
    }

    fn matches_path(self, path: &str) -> bool {
        // From the end, where the routes differ.
        let mut segments = path.rsplit('/');
        let matches_segment = |expected: &str, segment: &str| {
            expected == segment || expected.starts_with('{') || percent_decode_str(segment).eq(expected.bytes())
        };
        self.path().rsplit('/').all(|expected| segments.next().is_some_and(|next| matches_segment(expected, next)))
            && segments.next().is_none()
    }
}
