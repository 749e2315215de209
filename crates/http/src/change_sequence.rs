//! Orders an operator's changes, so that a late copy of one, from a client or from this process, cannot undo a later one.
//!
//! Each change has a sequence from the control group. The state machine that applies it refuses one below the last for the
//! same subject. A client that may send copies allocates the sequence itself. See journal/bug-late-copy-of-a-write.md.

use std::time::Duration;

use http::HeaderName;
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Result};
use quirelog_protocol::control::{ChangeSubject, ControlCommand};
use serde_json::json;

use super::cluster::change_cluster;
use super::{Response, build_json_response};

pub const CHANGE_SEQUENCE: HeaderName = HeaderName::from_static("quirelog-change-sequence");
/// The cluster version from which the state machines compare sequences.
const SEQUENCE_VERSION: u32 = 4;
const MAP_CATCH_UP_TIMEOUT: Duration = Duration::from_secs(1);

pub fn supports_sequences(engine: &Engine) -> bool {
    engine.membership.get_routes().map.cluster_version >= SEQUENCE_VERSION
}

async fn allocate_sequence(engine: &Engine) -> Result<Option<u64>> {
    if !supports_sequences(engine) {
        return Ok(None);
    }
    change_cluster(engine, ControlCommand::AllocateSequence).await.map(Some)
}

pub async fn serve_allocation(engine: &Engine) -> Result<Response> {
    Ok(build_json_response(&json!({"sequence": allocate_sequence(engine).await?})))
}

/// Returns the client's sequence, or a new one. A sequence that was never allocated would block all later changes.
pub async fn resolve_sequence(engine: &Engine, client_sequence: Option<u64>) -> Result<Option<u64>> {
    let allocate = async || allocate_sequence(engine).await.map_err(Error::mark_not_committed);
    let Some(sequence) = client_sequence else { return allocate().await };
    let catch_up = engine.membership.wait_for_routes(|routes| routes.map.cluster_version >= SEQUENCE_VERSION);
    let is_valid = tokio::time::timeout(MAP_CATCH_UP_TIMEOUT, catch_up).await.is_ok()
        && (sequence <= engine.membership.get_routes().map.version || Some(sequence) < allocate().await?);
    let detail = || format!("{CHANGE_SEQUENCE} {sequence} was not returned by POST /v1/cluster/sequence");
    is_valid.then_some(client_sequence).ok_or_else(|| Error::invalid_request(detail()))
}

pub async fn change_in_sequence(
    engine: &Engine,
    subject: ChangeSubject,
    client_sequence: Option<u64>,
    command: ControlCommand,
) -> Result<()> {
    let command = match resolve_sequence(engine, client_sequence).await? {
        Some(sequence) => ControlCommand::Sequenced { subject, sequence, command: Box::new(command) },
        None => command,
    };
    change_cluster(engine, command).await.map(drop)
}
