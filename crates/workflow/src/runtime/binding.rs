//! Binds a message to the incarnation that its target has when the workflow sends it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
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

/// Resolves the bindings of `messages`, with one concurrent lookup for each target. A step must not commit without its
/// binding: a later lookup could not tell whether a delete came before or after the step.
pub async fn bind_messages(engine: &Engine, sender: &Session, messages: &mut [&mut OutgoingMessage]) -> Result<()> {
    let targets: BTreeSet<_> = messages.iter().map(|outgoing| outgoing.target.clone()).collect();
    let lookups = targets
        .into_iter()
        .map(|target| async move { fetch_binding(engine, sender, &target).await.map(|binding| (target, binding)) });
    let bindings: BTreeMap<_, _> = try_join_all(lookups).await?.into_iter().collect();
    for OutgoingMessage { target, message } in messages {
        message.resolve_binding(bindings[target]);
    }
    Ok(())
}
