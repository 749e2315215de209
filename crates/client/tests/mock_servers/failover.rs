//! Routing by the slot map, and which late requests are sent again, against mock serving processes.

use std::sync::Arc;
use std::time::Duration;

use axum::http::{HeaderMap, Uri};
use axum::response::{IntoResponse, Response};
use axum::{Json, Router};
use futures::future::join_all;
use parking_lot::Mutex;
use quirelog_client::{Client, ClientOptions, Error, Method, SlotMap};
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::proxy::{Transport, bind_behind_proxy};

const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, PartialEq)]
enum Mode {
    Replying,
    /// Session requests wait, and the other routes reply.
    HoldingSteps,
    Silent,
}

struct Server {
    url: String,
    mode: watch::Sender<Mode>,
    slot_map: Arc<Mutex<SlotMap>>,
    requests: Mutex<Vec<ReceivedRequest>>,
    identity: Mutex<Option<&'static str>>,
}

#[derive(Clone, Debug, PartialEq)]
struct ReceivedRequest {
    path: String,
    key: Option<String>,
    bound_sequence: Option<String>,
}

impl Server {
    async fn handle_request(self: Arc<Self>, uri: Uri, headers: HeaderMap) -> Response {
        let get_header = |name| headers.get(name).map(|value| value.to_str().unwrap().to_owned());
        let (key, bound_sequence) = (get_header("idempotency-key"), get_header("quirelog-bound-sequence"));
        let path = uri.path().to_owned();
        let is_step = path.starts_with("/v1/sessions/");
        self.requests.lock().push(ReceivedRequest { path: path.clone(), key, bound_sequence });
        let may_reply = |mode: &Mode| *mode == Mode::Replying || (*mode == Mode::HoldingSteps && !is_step);
        self.mode.subscribe().wait_for(may_reply).await.unwrap();
        let slot_map = self.slot_map.lock().clone();
        let response = match path.as_str() {
            "/v1/slots" => Json(slot_map).into_response(),
            _ => ([("quirelog-owner", &slot_map.urls[0])], Json(json!({"lsn": 1, "results": []}))).into_response(),
        };
        (self.identity.lock().map(|identity| [("quirelog-cluster-identity", identity)]), response).into_response()
    }

    fn list_requests(&self, path_prefix: &str) -> Vec<ReceivedRequest> {
        self.requests.lock().iter().filter(|request| request.path.starts_with(path_prefix)).cloned().collect()
    }

    fn list_steps(&self, session: &str) -> Vec<ReceivedRequest> {
        self.list_requests(&format!("/v1/sessions/{session}"))
    }

    /// Each probe of the client follows 100 ms in which a request was late.
    async fn wait_for_probes(&self, probe_count: usize) {
        let expected_count = self.list_requests("/healthz").len() + probe_count;
        wait_until(async || self.list_requests("/healthz").len() >= expected_count).await;
    }

    /// The first of `members` owns every slot.
    fn set_members(&self, members: &[&Arc<Server>]) {
        let mut slot_map = self.slot_map.lock();
        slot_map.map_version += 1;
        slot_map.urls = members.iter().map(|server| server.url.clone()).collect();
    }
}

/// The servers share one slot map, which lists the first two.
async fn start_servers<const COUNT: usize>(transport: Transport) -> [Arc<Server>; COUNT] {
    let slot_map = Arc::new(Mutex::new(SlotMap {
        map_version: 0,
        urls: vec![],
        owners: Some(vec![Some(0); 16_384]),
        sequences: vec![],
    }));
    let mut servers = Vec::new();
    for _ in 0..COUNT {
        let (listener, url) = bind_behind_proxy(transport).await;
        let mode = watch::Sender::new(Mode::Replying);
        let server = Arc::new(Server {
            url,
            mode,
            slot_map: slot_map.clone(),
            requests: Mutex::default(),
            identity: Mutex::default(),
        });
        servers.push(server.clone());
        let router = Router::new().fallback(move |uri, headers| server.clone().handle_request(uri, headers));
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    servers[0].set_members(&[&servers[0], &servers[1]]);
    std::array::from_fn(|index| servers[index].clone())
}

async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll_condition = async {
        while !condition().await {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TIMEOUT, poll_condition).await.expect("the condition is met");
}

/// No attempt times out, so only the detection of a stall can send a request again.
fn create_client(servers: &[&Arc<Server>], uses_only_given_urls: bool) -> Client {
    let options = ClientOptions { attempt_timeout: 2 * TIMEOUT, uses_only_given_urls, ..ClientOptions::default() };
    Client::with_options(servers.iter().map(|server| &server.url), options).unwrap()
}

async fn send_step(client: Client, session: impl Into<String>) -> Result<u64, Error> {
    Ok(timeout(TIMEOUT, client.session(session).transact(&[])).await.expect("the step gets a reply")?.lsn)
}

/// Returns once the first request of a new session has gone straight to `owner`.
async fn learn_slot_map(client: &Client, owner: &Server) {
    let mut sessions = (0..).map(|index| format!("new-{index}/"));
    wait_until(async || {
        let (session, request_count) = (sessions.next().unwrap(), owner.list_steps("new").len());
        join_all((0..10).map(|index| send_step(client.clone(), format!("{session}{index}")))).await;
        owner.list_steps("new").len() == request_count + 10
    })
    .await;
}

async fn first_request_of_a_session_goes_to_its_owner_and_follows_a_new_map(transport: Transport) {
    let [owner, other, given] = start_servers(transport).await;
    let client = create_client(&[&given], false);
    learn_slot_map(&client, &owner).await;
    given.set_members(&[&other, &owner]);
    learn_slot_map(&client, &other).await;
}

async fn request_to_a_silent_owner_is_sent_again_with_its_key_and_sequence(transport: Transport) {
    let [owner, other] = start_servers(transport).await;
    let client = create_client(&[&owner, &other], false);
    learn_slot_map(&client, &owner).await;
    owner.mode.send_replace(Mode::Silent);
    send_step(client.clone(), "late").await.unwrap();
    let [first_attempt] = &owner.list_steps("late")[..] else { panic!("the owner gets one attempt") };
    assert!(first_attempt.key.is_some() && first_attempt.bound_sequence.is_some());
    assert_eq!(other.list_steps("late"), std::slice::from_ref(first_attempt));

    send_step(client.clone(), "next").await.unwrap();
    assert_eq!(owner.list_steps("next"), []);
    owner.mode.send_replace(Mode::Replying);
    learn_slot_map(&client, &owner).await;
}

async fn write_without_a_key_is_sent_again_with_one_key_and_sequence(transport: Transport) {
    for path in
        ["/transactions", "/workflows/w/cancel?force=false", "/workflows/w/resume", "/workflows/w/signals/query"]
    {
        let [owner, other] = start_servers(transport).await;
        let client = create_client(&[&owner, &other], false);
        learn_slot_map(&client, &owner).await;
        owner.mode.send_replace(Mode::Silent);
        client.call::<Value>(client.session("late").build_request(Method::POST, path).unwrap()).await.unwrap();
        let [first_attempt] = &owner.list_steps("late")[..] else { panic!("the owner gets one attempt") };
        assert!(first_attempt.key.is_some() && first_attempt.bound_sequence.is_some(), "{first_attempt:?}");
        assert_eq!(other.list_steps("late"), std::slice::from_ref(first_attempt));
    }
}

async fn client_with_one_url_fails_over_to_a_process_of_the_map(transport: Transport) {
    let [owner, other] = start_servers(transport).await;
    let client = create_client(&[&other], false);
    learn_slot_map(&client, &owner).await;
    owner.set_members(&[&other, &owner]);
    learn_slot_map(&client, &other).await;
    other.mode.send_replace(Mode::Silent);
    send_step(client, "late").await.unwrap();
    assert_eq!(owner.list_steps("late").len(), 1);
}

async fn slow_steps_of_a_live_owner_are_sent_once(transport: Transport) {
    let [owner, other] = start_servers(transport).await;
    let client = create_client(&[&owner, &other], false);
    learn_slot_map(&client, &owner).await;
    owner.mode.send_replace(Mode::HoldingSteps);
    let steps = tokio::spawn(join_all([(); 50].map(|()| send_step(client.clone(), "slow"))));
    owner.wait_for_probes(8).await;
    owner.mode.send_replace(Mode::Replying);
    assert!(steps.await.unwrap().iter().all(Result::is_ok));
    assert_eq!((owner.list_steps("slow").len(), other.list_steps("slow").len()), (50, 0));
}

async fn first_attempt_can_still_succeed_after_a_wrong_suspicion(transport: Transport) {
    let [owner, other] = start_servers(transport).await;
    let client = create_client(&[&owner, &other], false);
    learn_slot_map(&client, &owner).await;
    owner.mode.send_replace(Mode::Silent);
    other.mode.send_replace(Mode::HoldingSteps);
    let step = tokio::spawn(send_step(client, "late"));
    wait_until(async || other.list_steps("late").len() == 1).await;
    owner.mode.send_replace(Mode::Replying);
    step.await.unwrap().unwrap();
    assert_eq!(owner.list_steps("late").len(), 1);
}

async fn copy_is_sent_again_only_when_its_process_has_left_the_cluster(transport: Transport) {
    let [owner, other, third] = start_servers(transport).await;
    owner.set_members(&[&owner, &other, &third]);
    let client = create_client(&[&owner, &other], false);
    learn_slot_map(&client, &owner).await;
    owner.mode.send_replace(Mode::Silent);
    other.mode.send_replace(Mode::HoldingSteps);
    let step = tokio::spawn(send_step(client.clone(), "late"));
    wait_until(async || other.list_steps("late").len() == 1).await;
    other.mode.send_replace(Mode::Silent);
    // The client asks `third` for the map only while it suspects both given URLs.
    wait_until(async || third.list_requests("/v1/slots").len() >= 3).await;
    assert_eq!(third.list_steps("late"), []);
    third.set_members(&[&third]);
    step.await.unwrap().unwrap();
}

async fn delete_is_not_sent_again(transport: Transport) {
    let [owner, other] = start_servers(transport).await;
    let client = create_client(&[&owner, &other], false);
    learn_slot_map(&client, &owner).await;
    owner.mode.send_replace(Mode::Silent);
    let session = client.session("deleted");
    let delete = tokio::spawn(async move { session.delete().await });
    wait_until(async || owner.list_steps("deleted").len() == 1).await;
    send_step(client, "late").await.unwrap();
    owner.mode.send_replace(Mode::Replying);
    delete.await.unwrap().unwrap();
    assert_eq!(other.list_steps("deleted"), []);
}

async fn no_request_goes_to_an_owner_that_is_unreachable_or_not_given(transport: Transport) {
    for uses_only_given_urls in [false, true] {
        let [owner, _, balancer] = start_servers(transport).await;
        owner.mode.send_replace(if uses_only_given_urls { Mode::Replying } else { Mode::Silent });
        let client = create_client(&[&balancer], uses_only_given_urls);
        for _ in 0..50 {
            send_step(client.clone(), "ledger").await.unwrap();
        }
        assert_eq!((balancer.list_steps("ledger").len(), owner.list_steps("ledger").len()), (50, 0));
        assert_eq!(owner.list_requests("/").is_empty(), uses_only_given_urls);
    }
}

async fn late_request_behind_a_load_balancer_is_sent_again_when_a_process_leaves(transport: Transport) {
    let [owner, other, balancer] = start_servers(transport).await;
    let client = create_client(&[&balancer], true);
    send_step(client.clone(), "ledger").await.unwrap();
    balancer.mode.send_replace(Mode::HoldingSteps);
    let step = tokio::spawn(send_step(client, "late"));
    balancer.wait_for_probes(4).await;
    balancer.set_members(&[&other, &owner]);
    balancer.wait_for_probes(4).await;
    assert_eq!(balancer.list_steps("late").len(), 1);

    balancer.set_members(&[&other]);
    wait_until(async || balancer.list_steps("late").len() == 2).await;
    balancer.mode.send_replace(Mode::Replying);
    step.await.unwrap().unwrap();
}

async fn client_outlives_its_given_url_and_the_end_of_an_upgrade(transport: Transport) {
    let [owner, other, given] = start_servers(transport).await;
    let client = create_client(&[&given], false);
    learn_slot_map(&client, &owner).await;
    *other.identity.lock() = Some("1-1");
    given.mode.send_replace(Mode::Silent);
    *owner.identity.lock() = Some("1-1");
    send_step(client, "upgraded").await.unwrap();
    assert_eq!(owner.list_steps("upgraded").len(), 1);
}

test_both_transports! {
    first_request_of_a_session_goes_to_its_owner_and_follows_a_new_map,
    request_to_a_silent_owner_is_sent_again_with_its_key_and_sequence,
    write_without_a_key_is_sent_again_with_one_key_and_sequence,
    client_with_one_url_fails_over_to_a_process_of_the_map,
    slow_steps_of_a_live_owner_are_sent_once,
    first_attempt_can_still_succeed_after_a_wrong_suspicion,
    copy_is_sent_again_only_when_its_process_has_left_the_cluster,
    delete_is_not_sent_again,
    no_request_goes_to_an_owner_that_is_unreachable_or_not_given,
    late_request_behind_a_load_balancer_is_sent_again_when_a_process_leaves,
    client_outlives_its_given_url_and_the_end_of_an_upgrade,
}
