//! Compares the restored sessions with what the others have sent and received since the restored cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quirelog_backup::{RestorePlan, SessionStates, StateRange};
use quirelog_engine::error::Result;
use quirelog_format::{SessionId, SessionUid, ShardId};
use quirelog_pages::ImageVerifier;

use super::redelivery::{Queue, build_batches, list_started_ids};
use super::state_reader::StateReader;
use super::visitors::{ArrivalSearch, OtherSession, RestoredSession, RestoredShards};
use super::{LostSend, LostTarget, Settlement};
use crate::message::{Binding, Message};
use crate::tables::traffic::Positions;

type RestoredSessions = BTreeMap<SessionId, (SessionUid, RestoredSession)>;
type OtherSessions = BTreeMap<SessionUid, (SessionId, OtherSession)>;

/// The session of each origin, and the last sequence number that a surviving state has under it.
fn list_senders<'a>(
    restored: &'a RestoredSessions,
    others: &'a OtherSessions,
) -> BTreeMap<&'a str, (&'a SessionId, i64)> {
    let other_traffic = others.values().map(|(id, session)| (id, &session.traffic));
    let mut senders = BTreeMap::<&str, (&SessionId, i64)>::new();
    for (id, traffic) in other_traffic.chain(restored.iter().map(|(id, (_, session))| (id, &session.traffic))) {
        for (origin, &sequence) in &traffic.sent {
            // An imported copy has the origin of its source too, up to its export.
            if senders.get(origin.as_str()).is_none_or(|(_, known_sequence)| *known_sequence <= sequence) {
                senders.insert(origin, (id, sequence));
            }
        }
    }
    senders
}

/// Removes the messages from `others`, and returns them by target.
fn take_queues(others: &mut OtherSessions) -> BTreeMap<SessionId, Vec<Queue>> {
    let mut queues_by_target = BTreeMap::<_, Vec<_>>::new();
    for (sender, session) in others.values_mut() {
        let mut outboxes = Vec::from_iter(std::mem::take(&mut session.outboxes));
        outboxes.sort_by_key(|(_, sent)| sent.first_lsn);
        for ((target, origin), sent) in outboxes {
            queues_by_target.entry(target).or_default().push(Queue::new(sender.clone(), origin, sent));
        }
    }
    queues_by_target
}

/// The workflows that `queues` signal and do not start.
fn list_signalled_ids(queues: &[Queue]) -> BTreeSet<String> {
    let find_id = |(_, message): &(i64, Message)| match message {
        Message::Signal(signal) => Some(signal.workflow_id.clone()),
        _ => None,
    };
    let ids: BTreeSet<_> = queues.iter().flat_map(|queue| &queue.messages).filter_map(find_id).collect();
    &ids - &list_started_ids(queues)
}

impl Settlement {
    /// `later_states` is the result of `RestorePlan::read_later_states`. `shards` are those of `plan`.
    pub async fn plan(
        plan: &RestorePlan,
        later_states: Vec<SessionStates>,
        verifier: ImageVerifier,
        shards: Vec<ShardId>,
        shard_count: u16,
    ) -> Result<Self> {
        let (reader, mut settlement) = (StateReader::new(verifier), Self::default());
        let (restored_shards, mut others) = (Arc::new(RestoredShards { shards, shard_count }), OtherSessions::new());
        for states in &later_states {
            settlement.unchecked.extend_from_slice(&states.problems);
            let create_visitor = |_: &_| OtherSession::new(restored_shards.clone());
            others.extend(reader.visit_sessions(states, create_visitor, &mut settlement.unchecked).await?);
        }
        let (queues_by_target, mut restored) = (take_queues(&mut others), RestoredSessions::new());
        for states in plan.list_restored_states() {
            let create_visitor = |range: &StateRange| {
                let ids = queues_by_target.get(range.get_session()).map(|queues| list_signalled_ids(queues));
                RestoredSession { absent_workflow_ids: ids.unwrap_or_default(), ..RestoredSession::default() }
            };
            let sessions = reader.visit_sessions(&states, create_visitor, &mut settlement.unchecked).await?;
            restored.extend(sessions.into_iter().map(|(uid, (id, session))| (id, (uid, session))));
        }
        settlement.add_lost_sends(&reader, later_states, &restored, &others).await?;
        for (target, queues) in queues_by_target {
            settlement.add_redeliveries(&target, queues, restored.get(&target));
        }
        settlement.add_holds(&restored);
        Ok(settlement)
    }

    async fn add_lost_sends(
        &mut self,
        reader: &StateReader,
        later_states: Vec<SessionStates>,
        restored: &RestoredSessions,
        others: &OtherSessions,
    ) -> Result<()> {
        let senders = list_senders(restored, others);
        let mut unexplained_origins = BTreeMap::<SessionUid, Positions>::new();
        for (uid, (_, session)) in others {
            for (origin, &sequence) in &session.traffic.received {
                let first_sequence =
                    session.first_received.as_ref().and_then(|positions| positions.get(origin).copied());
                let sent_sequence = senders.get(origin.as_str()).map(|(_, sequence)| *sequence);
                let known_sequence = first_sequence.max(sent_sequence).unwrap_or(0);
                if sequence > known_sequence {
                    unexplained_origins.entry(*uid).or_default().insert(origin.clone(), known_sequence);
                }
            }
        }
        for mut states in later_states {
            states.retain_sessions(|uid| unexplained_origins.contains_key(&uid));
            let create_visitor = |range: &StateRange| ArrivalSearch::new(unexplained_origins[&range.get_uid()].clone());
            for (target, search) in
                reader.visit_sessions(&states, create_visitor, &mut self.unchecked).await?.into_values()
            {
                for (origin, target_lsn, started_workflows) in search.arrivals {
                    let sender = senders.get(origin.as_str()).map(|(id, _)| *id).filter(|id| restored.contains_key(id));
                    self.lost_sends.push(LostSend {
                        sender: sender.cloned(),
                        target: target.clone(),
                        target_lsn,
                        started_workflows,
                    });
                }
            }
        }
        Ok(())
    }

    /// Adds those messages of `queues` that the restored state of `target` lacks. That includes the ones that are still in their
    /// outbox, whose sender may yet get an acknowledgement of the lost shard.
    fn add_redeliveries(
        &mut self,
        target: &SessionId,
        mut queues: Vec<Queue>,
        restored: Option<&(SessionUid, RestoredSession)>,
    ) {
        let lacks_receiver = |message: &Message| {
            let Some(Binding::After(last_delete)) = message.get_binding() else { return false };
            let Some((uid, session)) = restored else { return true };
            // An incarnation's uid follows the delete of its predecessor.
            uid.sequence() < last_delete.0
                || matches!(message, Message::Signal(signal) if session.absent_workflow_ids.contains(&signal.workflow_id))
        };
        for queue in &mut queues {
            let position = restored.and_then(|(_, session)| session.traffic.received.get(&queue.origin).copied());
            queue.messages.retain(|(sequence, _)| Some(*sequence) > position);
            self.redelivered_message_count += queue.messages.len() as u64;
            for (_, message) in &queue.messages {
                if lacks_receiver(message) {
                    let message = serde_json::to_value(message).expect("a message serializes to JSON");
                    self.lost_targets.push(LostTarget {
                        sender: queue.sender.clone(),
                        target: target.clone(),
                        message,
                    });
                }
            }
        }
        let batches = build_batches(queues);
        if !batches.is_empty() {
            self.repairs.entry(target.clone()).or_default().batches = batches;
        }
    }

    fn add_holds(&mut self, restored: &RestoredSessions) {
        let senders = self.lost_sends.iter().filter_map(|send| send.sender.clone());
        let mut held_ids: BTreeSet<_> =
            senders.chain(self.lost_targets.iter().map(|lost| lost.target.clone())).collect();
        // The first arrival of a message that is delivered again may have created the origin of an unknown sender.
        if self.lost_sends.iter().any(|send| send.sender.is_none()) {
            let lacks_origin =
                |id: &&SessionId| restored.get(*id).is_none_or(|(_, session)| session.traffic.sent.is_empty());
            held_ids.extend(self.repairs.keys().filter(lacks_origin).cloned());
        }
        for id in &held_ids {
            self.repairs.entry(id.clone()).or_default().needs_hold = true;
        }
        // Even an empty repair records that the callee may have had an effect.
        for (id, _) in restored.iter().filter(|(_, (_, session))| session.has_callee_with_deadline) {
            self.repairs.entry(id.clone()).or_default();
        }
        self.held_sessions = held_ids.into_iter().collect();
    }
}
