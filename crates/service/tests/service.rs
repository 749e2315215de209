//! The service without any transport: two processes on one in-memory store, whose link is a function call.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, join_all};
use futures::{StreamExt, stream};
use object_store::memory::InMemory;
use parking_lot::Mutex;
use quirelog_api::activity::ServerActivity;
use quirelog_api::session::{CloneOptions, EngineState, ImportOptions, SessionListOptions};
use quirelog_api::sql::{Parameters, SqlValue, Statement, StatementList, StepReply};
use quirelog_api::workflow::NewWorkflow;
use quirelog_engine::clock::SystemClock;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_engine::{Engine, EngineConfig};
use quirelog_format::SessionId;
use quirelog_service::{
    Forwarding, Grant, OwnerRequest, PeerLink, ProcessDescription, RequestContext, RequestOptions, Scope,
    SessionService, StatementRequest, Statements, Upload,
};
use quirelog_state::MemoryStore;
use serde_json::json;

/// Each service by its URL. It carries only transactions.
#[derive(Default)]
struct DirectLink(Mutex<BTreeMap<String, Weak<SessionService>>>);

impl DirectLink {
    fn find_service(&self, url: &str) -> Result<Arc<SessionService>> {
        self.0.lock().get(url).and_then(Weak::upgrade).ok_or_else(|| Error::ownership_lost(format!("{url} is down")))
    }
}

impl PeerLink for DirectLink {
    fn forward_request<'a>(
        &'a self,
        owner_url: &'a str,
        assignment_version: u64,
        context: &'a RequestContext,
        request: OwnerRequest<'a>,
    ) -> BoxFuture<'a, Result<Bytes>> {
        Box::pin(async move {
            let OwnerRequest::Transact(request) = request else { panic!("{:?}", request.get_operation()) };
            let request = decode_json(request.statements.encode_json()?);
            let options = RequestOptions {
                idempotency_key: Some(context.idempotency_key.clone()),
                bound_sequence: Some(context.get_bound_sequence().0),
                request_id: None,
                forwarding: Some(Forwarding {
                    assignment_version,
                    is_unbound: context.is_unbound,
                    has_client_key: context.has_client_key,
                    token_id: context.token_id,
                    token_name: context.token_name.clone(),
                }),
            };
            let owner = self.find_service(owner_url)?;
            let context = owner.create_context(context.session.clone(), Grant::Peer, options);
            Ok(owner.execute_transaction(&context, &request).await?.into_json())
        })
    }

    fn describe_process<'a>(&'a self, url: &'a str) -> BoxFuture<'a, Result<ProcessDescription>> {
        Box::pin(async move { self.find_service(url)?.describe_process(&Grant::Peer) })
    }

    fn fetch_activity<'a>(&'a self, url: &'a str) -> BoxFuture<'a, Result<ServerActivity>> {
        Box::pin(async move { self.find_service(url)?.get_server_activity(&Grant::Peer) })
    }

    fn validate_start<'a>(&'a self, url: &'a str, workflow: &'a NewWorkflow<'a>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { self.find_service(url)?.validate_start(&Grant::Peer, workflow).await })
    }
}

async fn start_services(service_count: usize) -> Vec<Arc<SessionService>> {
    let (store, bulk) = (Arc::new(MemoryStore::new(MemoryStore::DEFAULT_SETTINGS)), Arc::new(InMemory::new()));
    let (link, mut services) = (Arc::new(DirectLink::default()), Vec::new());
    for index in 0..service_count {
        let url = format!("http://server-{index}.invalid");
        let config = EngineConfig { name: format!("server-{index}"), url: url.clone(), ..EngineConfig::default() };
        let engine = Engine::connect(store.clone(), bulk.clone(), Arc::new(SystemClock), config).await.unwrap();
        let service = SessionService::start(engine, Arc::default(), link.clone()).await;
        link.0.lock().insert(url, Arc::downgrade(&service));
        services.push(service);
    }
    services
}

fn decode_json(json: impl Into<Bytes>) -> StatementRequest {
    StatementRequest { statements: Statements::from_json(json.into()), options: Default::default() }
}

fn build_request(sql: &'static str, values: Vec<SqlValue<'static>>) -> StatementRequest {
    let statement = Statement { sql: sql.into(), params: Parameters::Positional(values), ..Statement::default() };
    let list = StatementList { statements: vec![statement], ..StatementList::default() };
    StatementRequest { statements: Statements::from_list(list), options: Default::default() }
}

fn create_context(service: &SessionService, session: &str, grant: &Grant) -> RequestContext {
    service.create_context(SessionId::new(session).unwrap(), grant.clone(), RequestOptions::default())
}

async fn transact(service: &SessionService, session: &str, key: &str, request: &StatementRequest) -> Result<StepReply> {
    let options = RequestOptions { idempotency_key: Some(key.into()), ..RequestOptions::default() };
    let context = service.create_context(SessionId::new(session).unwrap(), Grant::Peer, options);
    let result = tokio::time::timeout(Duration::from_secs(60), service.execute_transaction(&context, request)).await;
    result.expect("the transaction ends before the timeout")?.into_value()
}

#[tokio::test(flavor = "multi_thread")]
async fn typed_statements_repeat_their_json_form_on_the_owner_and_through_another_process() {
    let services = start_services(2).await;
    let values = vec![
        SqlValue::Null,
        SqlValue::Integer(i64::MIN),
        SqlValue::Real(1.0),
        SqlValue::Real(0.1 + 0.2),
        SqlValue::Real(1e300),
        SqlValue::Text("\"å\n".into()),
        SqlValue::Blob(vec![0, 255]),
    ];
    let typed = build_request("SELECT ?, ?, ?, ?, ?, ?, ?", values);
    let row = json!([null, i64::MIN, 1.0, 0.1 + 0.2, 1e300, "\"å\n", {"$base64": "AP8="}]);
    let text = json!({"statements": [{"sql": "SELECT ?, ?, ?, ?, ?, ?, ?", "params": row}]}).to_string();
    let expected = transact(&services[0], "a", "key", &decode_json(text)).await.unwrap();
    assert_eq!(json!(expected.results[0].rows), json!([row]));
    for service in &services {
        assert_eq!(transact(service, "a", "key", &typed).await.unwrap(), expected);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn real_that_json_cannot_hold_is_refused_on_the_owner_and_through_another_process() {
    for service in &start_services(2).await {
        for real in [f64::NAN, f64::INFINITY] {
            let request = build_request("SELECT typeof(?)", vec![SqlValue::Real(real)]);
            assert_eq!(transact(service, "a", "key", &request).await.unwrap_err().code, ErrorCode::InvalidRequest);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn concurrent_transactions_of_one_session_each_commit_their_own_statements() {
    let service = start_services(1).await.remove(0);
    transact(&service, "a", "create", &build_request("CREATE TABLE items(value)", Vec::new())).await.unwrap();
    let tasks = (0..200).map(|value| {
        let service = service.clone();
        tokio::spawn(async move {
            let text =
                json!({"statements": [{"sql": "INSERT INTO items VALUES (?) RETURNING value", "params": [value]}]});
            let reply = transact(&service, "a", &format!("key-{value}"), &decode_json(text.to_string())).await.unwrap();
            assert_eq!(reply.results[0].rows, [[value]]);
            reply.lsn
        })
    });
    let mut lsns: Vec<_> = join_all(tasks).await.into_iter().map(Result::unwrap).collect();
    lsns.sort_unstable();
    assert!(lsns.into_iter().eq(2..202));
}

/// No transport has checked these grants.
#[tokio::test(flavor = "multi_thread")]
async fn service_enforces_the_scope_and_prefix_of_a_grant() {
    let service = &start_services(1).await.remove(0);
    let select = build_request("SELECT 1", Vec::new());
    for session in ["acme/a", "other"] {
        transact(service, session, "key", &select).await.unwrap();
    }
    let [reader, writer] = [Scope::Read, Scope::Write].map(|scope| Grant::Client {
        scope,
        prefix: "acme/".into(),
        token_id: 1,
        token_name: None,
        worker_scope: None,
    });
    let (own, foreign) = (create_context(service, "acme/a", &writer), create_context(service, "other", &writer));
    let read_only = create_context(service, "acme/a", &reader);
    let forwarding = Some(Forwarding {
        assignment_version: 1,
        is_unbound: false,
        has_client_key: false,
        token_id: 0,
        token_name: None,
    });
    let options = RequestOptions { forwarding, ..RequestOptions::default() };
    let forwarded = service.create_context(own.session.clone(), writer.clone(), options);
    let clone_to = |target: &str| CloneOptions { target: target.into(), ..CloneOptions::default() };
    let upload = Upload { size_bytes: None, chunks: stream::empty().boxed() };
    let keep = ImportOptions { engine_state: Some(EngineState::Keep), ..ImportOptions::default() };
    let errors = [
        service.execute_transaction(&read_only, &select).await.err(),
        service.execute_transaction(&foreign, &select).await.err(),
        service.execute_transaction(&forwarded, &select).await.err(),
        service.execute_query(&foreign, &select).await.err(),
        service.get_session_status(&foreign).await.err(),
        service.get_sequence(&foreign).await.err(),
        service.create_snapshot(&foreign, &Default::default(), b"").await.err(),
        service.list_snapshots(&foreign).await.err(),
        service.query_snapshot(&foreign, "1", &select.statements).await.err(),
        service.release_snapshot(&foreign, "1").await.err(),
        service.export_database(&foreign).await.err(),
        service.clone_session(&foreign, &clone_to("acme/b")).await.err(),
        service.clone_session(&own, &clone_to("other-copy")).await.err(),
        service.import_database(&create_context(service, "acme/new", &writer), upload, &keep).await.err(),
        service.delete_session(&own).await.err(),
        service.purge_session(&own).await.err(),
        service.get_cluster_status(&writer).await.err(),
        service.drain_server(&writer, None, "server-0").await.err(),
        service.describe_process(&writer).err(),
    ];
    for (index, error) in errors.into_iter().enumerate() {
        assert_eq!(error.map(|error| error.code), Some(ErrorCode::Forbidden), "call {index}");
    }
    service.execute_query(&read_only, &select).await.unwrap();
    service.clone_session(&own, &clone_to("acme/b")).await.unwrap();
    let page = service.list_sessions(&reader, &SessionListOptions::default()).await.unwrap();
    assert_eq!(page.sessions.iter().map(|status| &status.id).collect::<Vec<_>>(), ["acme/a", "acme/b"]);
}
