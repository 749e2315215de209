//! Orders an operator's changes, so that a late copy of one, from a client or from this process, cannot undo a later one.
//!
//! Each change has a sequence from the control group. The state machine that applies it refuses one below the last for the
//! same subject. A client that may send copies allocates the sequence itself. See journal/bug-late-copy-of-a-write.md.

use quirelog_engine::Engine;
use quirelog_engine::error::{Error, Outcome, Result};
use quirelog_protocol::StoreError;
use quirelog_protocol::control::{ChangeSubject, ControlCommand, ControlReply, ControlRequest};
use quirelog_protocol::shard::Rejection;

pub async fn allocate_sequence(engine: &Engine) -> Result<u64> {
    change_cluster(engine, ControlCommand::AllocateSequence).await
}

/// Returns the client's sequence, or a new one. A sequence that was never allocated would block all later changes.
pub async fn resolve_sequence(engine: &Engine, client_sequence: Option<u64>) -> Result<u64> {
    let allocate = async || allocate_sequence(engine).await.map_err(Error::mark_not_committed);
    let Some(sequence) = client_sequence else { return allocate().await };
    let is_valid = sequence <= engine.membership.get_routes().map.version || sequence < allocate().await?;
    let detail = || format!("quirelog-change-sequence {sequence} was not returned by POST /v1/cluster/sequence");
    is_valid.then_some(sequence).ok_or_else(|| Error::invalid_request(detail()))
}

pub async fn change_in_sequence(
    engine: &Engine,
    subject: ChangeSubject,
    client_sequence: Option<u64>,
    command: ControlCommand,
) -> Result<()> {
    let sequence = resolve_sequence(engine, client_sequence).await?;
    change_cluster(engine, ControlCommand::Sequenced { subject, sequence, command: Box::new(command) }).await.map(drop)
}

/// Returns the version of the resulting map, by which this process then routes.
pub async fn change_cluster(engine: &Engine, command: ControlCommand) -> Result<u64> {
    match engine.store.call_control(ControlRequest::Change(command)).await {
        Ok(ControlReply::Map(map)) => {
            if map.cluster_version > engine.membership.get_routes().map.cluster_version {
                // The store client refuses the new version's commands until its own map has that version.
                let _ = engine.store.call_control(ControlRequest::WatchMap { known_version: map.version - 1 }).await;
            }
            engine.membership.update_map(map.clone());
            Ok(map.version)
        }
        Ok(_) => Err(Error::from_unexpected_reply("Change")),
        Err(StoreError::Rejected(rejection @ Rejection::SequenceUnallocated)) => {
            Err(StoreError::Unavailable(rejection.to_string()).into())
        }
        Err(StoreError::Rejected(rejection)) if rejection != Rejection::Superseded => {
            Err(Error::invalid_request(rejection.to_string()).with_outcome(Outcome::NotCommitted))
        }
        Err(error) => Err(error.into()),
    }
}
