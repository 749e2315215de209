//! `quirelog test-server`: a `TestEngine` behind the ordinary API, for the test engines of the worker SDKs.
//!
//! A second port takes the control requests, so that a crash does not interrupt them.

use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use axum::extract::State;
use axum::http::StatusCode;
use axum::serve::ListenerExt;
use axum::{Json, Router, routing};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::{mpsc, oneshot};

use super::{CrashPlan, TestEngine};
use crate::App;

/// Most call the method of [`TestEngine`] that has their name.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum ControlRequest {
    GetState,
    /// An SDK sends it when it has started a worker.
    WaitForWorker,
    RunUntilIdle,
    AdvanceClock {
        duration_ms: u64,
    },
    SetClockBack {
        duration_ms: u64,
    },
    SimulateOutage {
        duration_ms: u64,
    },
    Crash,
    SetCrashPlan {
        plan: CrashPlan,
    },
    SetEviction {
        is_at_every_step: bool,
    },
    SetReplayChecks {
        is_enabled: bool,
    },
}

#[derive(Serialize)]
struct EngineState {
    now: Timestamp,
    crash_count: u32,
}

type ControlSender = mpsc::Sender<(ControlRequest, oneshot::Sender<Result<EngineState>>)>;

/// Prints its two URLs as one line of JSON, and serves until standard input is closed, as it is when the parent ends.
pub async fn run_test_server() -> Result<()> {
    let address = SocketAddr::from((Ipv4Addr::LOCALHOST, 0));
    let (api_listener, control_listener) = (TcpListener::bind(address).await?, TcpListener::bind(address).await?);
    let urls = serde_json::json!({
        "url": format!("http://{}", api_listener.local_addr()?),
        "control_url": format!("http://{}/", control_listener.local_addr()?),
    });
    let mut app = App::new();
    app.registry.expects_worker = true;
    let engine = TestEngine::start_with_listener(app, Some(Arc::new(api_listener))).await?;
    writeln!(std::io::stdout(), "{urls}")?;

    let (sender, requests) = mpsc::channel(1);
    let router = Router::new().route("/", routing::post(forward_request)).with_state(sender);
    let control_listener = control_listener.tap_io(|socket| _ = socket.set_nodelay(true));
    let (mut stdin, mut sink) = (tokio::io::stdin(), tokio::io::sink());
    tokio::select! {
        result = run_engine(engine, requests) => result,
        result = axum::serve(control_listener, router) => Ok(result?),
        result = tokio::io::copy(&mut stdin, &mut sink) => Ok(result.map(drop)?),
    }
}

async fn forward_request(
    State(sender): State<ControlSender>,
    Json(request): Json<ControlRequest>,
) -> Result<Json<EngineState>, (StatusCode, String)> {
    let (reply_sender, reply) = oneshot::channel();
    _ = sender.send((request, reply_sender)).await;
    let result = reply.await.unwrap_or_else(|error| Err(error.into()));
    result.map(Json).map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, format!("{error:#}")))
}

/// Restarts the process after each crash, since a client cannot.
async fn run_engine(
    mut engine: TestEngine,
    mut requests: mpsc::Receiver<(ControlRequest, oneshot::Sender<Result<EngineState>>)>,
) -> Result<()> {
    loop {
        let connection = engine.ensure_process().await?.connection.clone();
        tokio::select! {
            () = connection.wait_until_cut() => {}
            Some((request, reply_sender)) = requests.recv() => {
                _ = reply_sender.send(apply_request(&mut engine, request).await);
            }
        }
    }
}

async fn apply_request(engine: &mut TestEngine, request: ControlRequest) -> Result<EngineState> {
    match request {
        ControlRequest::GetState => {}
        ControlRequest::WaitForWorker => engine.call_process(async |service| service.wait_for_worker().await).await??,
        ControlRequest::RunUntilIdle => engine.run_until_idle().await?,
        ControlRequest::AdvanceClock { duration_ms } => {
            engine.advance_clock(Duration::from_millis(duration_ms)).await?
        }
        ControlRequest::SetClockBack { duration_ms } => engine.set_clock_back(Duration::from_millis(duration_ms)),
        ControlRequest::SimulateOutage { duration_ms } => engine.simulate_outage(Duration::from_millis(duration_ms)),
        ControlRequest::Crash => engine.crash(),
        ControlRequest::SetCrashPlan { plan } => engine.set_crash_plan(plan),
        ControlRequest::SetEviction { is_at_every_step } => engine.set_eviction(is_at_every_step),
        ControlRequest::SetReplayChecks { is_enabled } => engine.set_replay_checks(is_enabled),
    }
    // The test's next request must not reach a process that has crashed.
    engine.ensure_process().await?;
    Ok(EngineState { now: engine.now(), crash_count: engine.get_crash_count() })
}
