//! The route table: the method and path of each `Operation` of the service. Dispatch, authorization and the OpenAPI
//! document all start from a [`Route`], so no route can lack its access rule or its documentation.

use std::borrow::Cow;

use http::Method;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_service::{Access, Operation};

use crate::console::CONSOLE_PREFIX;

const ENCODED_BYTES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'-');
pub const SESSIONS_PREFIX: &str = "/v1/sessions/";
pub const LIBSQL_PREFIX: &str = "/libsql/";

struct Declaration {
    method: Method,
    path: &'static str,
    operation: Operation,
}

macro_rules! declare_routes {
    ($($name:ident: $method:ident $path:literal;)*) => {
        /// The serialized name is the OpenAPI operation id.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
        #[serde(rename_all = "snake_case")]
        pub enum Route {
            $($name),*
        }

        impl Route {
            pub const ALL: &[Self] = &[$(Self::$name),*];
        }

        impl From<Operation> for Route {
            fn from(operation: Operation) -> Self {
                match operation {
                    $(Operation::$name => Self::$name),*
                }
            }
        }

        static DECLARATIONS: [Declaration; Route::ALL.len()] =
            [$(Declaration { method: Method::$method, path: $path, operation: Operation::$name }),*];
    };
}

// The table is searched in order, so the most frequent routes come first.
declare_routes! {
    Transact: POST "/v1/sessions/{session}/transactions";
    Query: POST "/v1/sessions/{session}/query";
    TransactInteractively: POST "/v1/sessions/{session}/transactions/interactive";
    QueryInteractively: POST "/v1/sessions/{session}/query/interactive";
    StartWorkflow: PUT "/v1/sessions/{session}/workflows/{id}";
    SignalWorkflow: POST "/v1/sessions/{session}/workflows/{id}/signals/{name}";
    DeliverMessages: POST "/v1/sessions/{session}/workflow-messages";
    GetWorkflow: GET "/v1/sessions/{session}/workflows/{id}";
    ListWorkflows: GET "/v1/sessions/{session}/workflows";
    ListWorkflowJournal: GET "/v1/sessions/{session}/workflows/{id}/journal";
    ListWorkflowChildren: GET "/v1/sessions/{session}/workflows/{id}/children";
    GetWorkflowTree: GET "/v1/sessions/{session}/workflows/{id}/tree";
    CancelWorkflow: POST "/v1/sessions/{session}/workflows/{id}/cancel";
    ResumeWorkflow: POST "/v1/sessions/{session}/workflows/{id}/resume";
    RetryWorkflow: POST "/v1/sessions/{session}/workflows/{id}/retry";
    RetryWorkflowNow: POST "/v1/sessions/{session}/workflows/{id}/retry_now";
    ListJournal: GET "/v1/sessions/{session}/journal";
    GetSequence: GET "/v1/sessions/{session}/sequence";
    CreateSnapshot: POST "/v1/sessions/{session}/snapshots";
    ListSnapshots: GET "/v1/sessions/{session}/snapshots";
    QuerySnapshot: POST "/v1/sessions/{session}/snapshots/{snapshot_id}/query";
    ReleaseSnapshot: DELETE "/v1/sessions/{session}/snapshots/{snapshot_id}";
    ImportDatabase: PUT "/v1/sessions/{session}/database";
    ExportDatabase: GET "/v1/sessions/{session}/database";
    CloneSession: POST "/v1/sessions/{session}/clone";
    CopyDatabase: PUT "/v1/sessions/{session}/_copy";
    RestoreSession: POST "/v1/sessions/{session}/restore";
    GetHeldWork: GET "/v1/sessions/{session}/held_work";
    ReleaseSessionWorkflows: POST "/v1/sessions/{session}/release_workflows";
    MigrateSession: POST "/v1/sessions/{session}/migrate";
    VacuumSession: POST "/v1/sessions/{session}/vacuum";
    VerifySession: POST "/v1/sessions/{session}/verify";
    CheckpointSession: POST "/v1/sessions/{session}/checkpoint";
    PromoteSession: POST "/v1/sessions/{session}/promote";
    OffloadSession: POST "/v1/sessions/{session}/offload";
    CompactSession: POST "/v1/sessions/{session}/compact";
    CleanUpSession: POST "/v1/sessions/{session}/cleanup";
    PurgeSession: POST "/v1/sessions/{session}/purge";
    MoveSession: POST "/v1/sessions/{session}/move";
    GetSession: GET "/v1/sessions/{session}";
    DeleteSession: DELETE "/v1/sessions/{session}";
    ExecuteLibsqlPipeline: POST "/libsql/{session}/db/v3/pipeline";
    ExecuteLibsqlV2Pipeline: POST "/libsql/{session}/db/v2/pipeline";
    ExecuteLibsqlCursor: POST "/libsql/{session}/db/v3/cursor";
    CheckLibsqlVersion: GET "/libsql/{session}/db/v3";
    CheckLibsqlV2Version: GET "/libsql/{session}/db/v2";
    ListSessions: GET "/v1/sessions";
    SearchWorkflows: GET "/v1/workflows";
    ListWorkers: GET "/v1/workers";
    ListMigrations: GET "/v1/migrations";
    RegisterMigrations: PUT "/v1/migrations";
    GetSlotMap: GET "/v1/slots";
    OpenStream: GET "/v1/stream";
    GetCluster: GET "/v1/cluster";
    GetClusterActivity: GET "/v1/cluster/activity";
    AllocateChangeSequence: POST "/v1/cluster/sequence";
    SetHotBudget: PUT "/v1/cluster/hot_budget";
    SetReplicaCount: PUT "/v1/cluster/replica_count";
    SetClusterVersion: PUT "/v1/cluster/version";
    ConfigureBackup: PUT "/v1/cluster/backup";
    ReleaseWorkflows: POST "/v1/cluster/release_workflows";
    SkipBucketCheck: POST "/v1/cluster/skip_bucket_check";
    GetStore: GET "/v1/cluster/stores/{name}";
    AddStore: PUT "/v1/cluster/stores/{name}";
    DrainStore: POST "/v1/cluster/stores/{name}/drain";
    RemoveStore: DELETE "/v1/cluster/stores/{name}";
    DrainServer: POST "/v1/cluster/servers/{name}/drain";
    RemoveServer: DELETE "/v1/cluster/servers/{name}";
    CheckHealth: GET "/healthz";
    CheckReadiness: GET "/readyz";
    GetMetrics: GET "/metrics";
    GetOpenapiDocument: GET "/openapi.json";
    GetConsole: GET "/ui";
    GetConsoleIndex: GET "/ui/";
    GetConsoleFile: GET "/ui/{directory}/{name}";
    GetServerActivity: GET "/_activity";
    DescribeProcess: GET "/_process";
    ValidateStart: POST "/_start_validation";
    ArmFaultPoints: PUT "/_fault_points";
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
        DECLARATIONS[self as usize].operation.get_access()
    }

    pub fn is_session_route(self) -> bool {
        self.path().starts_with(SESSIONS_PREFIX) || self.is_libsql_route()
    }

    pub fn is_libsql_route(self) -> bool {
        self.path().starts_with(LIBSQL_PREFIX)
    }

    pub fn is_console_route(self) -> bool {
        self.path().starts_with(CONSOLE_PREFIX)
    }

    pub fn is_write(self) -> bool {
        DECLARATIONS[self as usize].operation.is_write()
    }

    /// A message of a stream holds only JSON.
    pub(crate) fn check_stream_support(self) -> Result<Self> {
        if matches!(self, Self::ImportDatabase | Self::ExportDatabase)
            || self.is_libsql_route()
            || self.is_console_route()
        {
            let (method, path) = (self.method(), self.path());
            return Err(Error::invalid_request(format!("{method} {path} needs HTTP, not a stream")));
        }
        Ok(self)
    }

    /// Whether the route takes `Quirelog-Change-Sequence`.
    pub fn is_sequenced_change(self) -> bool {
        use Route::*;
        matches!(
            self,
            MoveSession
                | SetHotBudget
                | SetReplicaCount
                | SetClusterVersion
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

    /// Replaces each placeholder of the path with the next of `parameters`.
    pub(crate) fn format_path(self, parameters: &[&str]) -> String {
        let (mut path, mut parameters) = (String::new(), parameters.iter());
        for segment in self.path().split('/').skip(1) {
            path.push('/');
            match segment.starts_with('{').then(|| parameters.next()).flatten() {
                Some(parameter) => path.extend(utf8_percent_encode(parameter, ENCODED_BYTES)),
                None => path.push_str(segment),
            }
        }
        path
    }

    /// The error of a dispatcher that does not serve this route.
    pub(crate) fn reject_dispatch(self) -> Error {
        Error::internal(format!("{} {} has no handler", self.method(), self.path()))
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

pub fn encode_segment(text: &str) -> String {
    utf8_percent_encode(text, ENCODED_BYTES).to_string()
}

/// Whether the SQL of a request for `path` stops when its client leaves: a query, or the trial of a registration. A step does
/// not, since its client may come back for the result, under the same idempotency key. A libSQL request can have both.
pub(crate) fn is_cancellable(path: &str) -> bool {
    path.ends_with("/query")
        || path.ends_with("/query/interactive")
        || path.starts_with(LIBSQL_PREFIX)
        || path == "/v1/migrations"
}
