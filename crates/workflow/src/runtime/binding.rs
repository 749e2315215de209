//! Binds a message to the incarnation that its target has when the workflow sends it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{try_join, try_join_all};
use quirelog_engine::Engine;
use quirelog_engine::error::Result;
use quirelog_engine::session::Session;
use quirelog_format::SessionId;
use quirelog_protocol::shard::Tombstone;

use crate::message::{Binding, OutgoingMessage};

/// The binding of a message for the incarnation that `session` is, or would become by its first write.
pub fn get_own_binding(session: &Session) -> Binding {
    let last_delete = session.pages().last_delete();
    Binding::from_tombstone(last_delete.map(|sequence| Tombstone { sequence, is_recreated: session.exists() }))
}

/// The binding of a message that `sender` sends now.
pub async fn fetch_binding(engine: &Engine, sender: &Session, target: &SessionId) -> Result<Binding> {
    // The write that created the sender may not have reached the shard yet.
    if target == sender.id() {
        return Ok(get_own_binding(sender));
    }
    let tombstone = engine.fetch_tombstone(target).await?;
    if tombstone.is_some() {
        engine.order_commits(target, sender.id()).await?;
    }
    Ok(Binding::from_tombstone(tombstone))
}

/// Decides for each target, and whether its step may create it, if a message is sent. An error is the step's result, and then
/// nothing may enter the outbox. No message recreates a deleted session. The lookups are concurrent, one for each target.
pub async fn check_targets(
    engine: &Engine,
    sender: &Session,
    targets: &[(SessionId, bool)],
) -> Result<Vec<Result<Binding, crate::Error>>> {
    let lookups = BTreeSet::from_iter(targets).into_iter().map(|request @ (target, may_create)| async move {
        check_target(engine, sender, target, *may_create).await.map(|decision| (request, decision))
    });
    let decisions = BTreeMap::from_iter(try_join_all(lookups).await?);
    Ok(targets.iter().map(|request| decisions[request].clone()).collect())
}

async fn check_target(
    engine: &Engine,
    sender: &Session,
    target: &SessionId,
    may_create: bool,
) -> Result<Result<Binding, crate::Error>> {
    let needs_lookup = !may_create && target != sender.id();
    let find_session = async { if needs_lookup { engine.fetch_existence(target).await } else { Ok(true) } };
    // In either order, a delete between the lookups gives `Deleted`, an absent session, or a binding that drops the message.
    let (binding, exists) = try_join(fetch_binding(engine, sender, target), find_session).await?;
    if binding == Binding::Deleted {
        return Ok(Err(build_deleted_target_error(target)));
    }
    if !exists {
        return Ok(Err(crate::Error::not_run(format!("session {:?} does not exist", target.as_str()))));
    }
    if needs_lookup {
        // A restore that has the message must have the creation of `target`.
        engine.order_commits(target, sender.id()).await?;
    }
    Ok(Ok(binding))
}

pub fn build_deleted_target_error(target: &SessionId) -> crate::Error {
    crate::Error::not_run(format!("session {:?} had been deleted", target.as_str()))
}

/// Resolves the bindings of `messages`, which may create their targets. A step must not commit without its
/// binding: a later lookup could not tell whether a delete came before or after the step.
pub async fn bind_messages(engine: &Engine, sender: &Session, messages: &mut [&mut OutgoingMessage]) -> Result<()> {
    let targets = Vec::from_iter(messages.iter().map(|outgoing| (outgoing.target.clone(), true)));
    for (outgoing, decision) in messages.iter_mut().zip(check_targets(engine, sender, &targets).await?) {
        outgoing.message.resolve_binding(decision.unwrap_or(Binding::Deleted));
    }
    Ok(())
}
