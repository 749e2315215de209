//! Compares the restored sessions with what the others have sent and received since the restored cut.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quirelog_backup::{SessionStates, SettlementStates, StateRange};
use quirelog_engine::error::Result;
use quirelog_format::{SessionId, SessionUid, ShardId, get_generation, skip_to_next_generation};
use quirelog_pages::ImageVerifier;

use super::redelivery::{Queue, build_batches, list_started_ids};
use super::state_reader::StateReader;
use super::surviving_sequences::SurvivingSequences;
use super::visitors::{ArrivalSearch, OtherSession, RestoredSession, RestoredShards, SentMessages};
use super::{LostSend, LostTarget, Repairs, Settlement, StartedWorkflow, decode_repairs};
use crate::message::{
    Binding, LostStart, MAX_PAYLOAD_BYTES, Message, MessageBatch, OutboxPosition, Redelivery, format_signal_arguments,
};
use crate::tables::outbox::MAX_BATCH_MESSAGE_COUNT;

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
    // A copy that was exported in the lost steps has their sequence numbers, which must not hide their messages.
    for (id, (_, RestoredSession { traffic, .. })) in restored {
        senders.extend(traffic.origin.iter().map(|origin| (origin.as_str(), (id, traffic.sent[origin]))));
    }
    senders
}

/// The sequence numbers of each origin of the restored shards' sessions. The surviving states can span several generations.
fn list_surviving_sequences<'a>(
    restored_shards: &RestoredShards,
    restored: &'a RestoredSessions,
    others: &'a OtherSessions,
) -> BTreeMap<&'a str, SurvivingSequences> {
    let mut sequences_by_origin = BTreeMap::new();
    for (id, session) in others.values().filter(|(id, _)| restored_shards.contains_session(id)) {
        let generation = restored_shards.get_first_lost_generation(id);
        for (origin, sequences) in &session.own_sequences {
            let sequences = sequences_by_origin.entry(origin.as_str()).or_insert_with(|| sequences.clone());
            sequences.raise_settled_sequence((0..generation).fold(0, |start, _| skip_to_next_generation(start)) as i64);
        }
    }
    for (_, RestoredSession { traffic, .. }) in restored.values() {
        if let Some(origin) = &traffic.origin {
            sequences_by_origin.entry(origin.as_str()).or_default().add_state(traffic.sent[origin]);
        }
    }
    sequences_by_origin
}

/// Removes the messages from `others`, and returns them by target.
fn take_queues(others: &mut OtherSessions) -> BTreeMap<SessionId, Vec<Queue>> {
    let mut queues_by_target = BTreeMap::<_, Vec<_>>::new();
    for (sender, session) in others.values_mut() {
        let mut outboxes = Vec::from_iter(std::mem::take(&mut session.outboxes));
        outboxes.sort_by_key(|(_, sent)| sent.first_lsn);
        for ((target, origin), sent) in outboxes {
            queues_by_target.entry(target).or_default().push(Queue::new(Some(sender.clone()), origin, sent));
        }
    }
    queues_by_target
}

/// Adds the messages of `earlier_repairs` that the queues lack, unless their sender has lost them since.
fn add_earlier_messages(
    queues_by_target: &mut BTreeMap<SessionId, Vec<Queue>>,
    earlier_repairs: &Repairs,
    restored: &RestoredSessions,
) {
    let traffic = restored.values().map(|(_, session)| &session.traffic);
    let last_sequences: BTreeMap<_, _> =
        traffic.filter_map(|traffic| traffic.origin.as_ref().map(|origin| (origin, traffic.sent[origin]))).collect();
    for (target, repair) in earlier_repairs {
        for batch in repair.batches.iter().filter(|batch| !batch.messages.is_empty()) {
            let queues = queues_by_target.entry(target.clone()).or_default();
            let index = queues.iter().position(|queue| queue.origin == batch.origin).unwrap_or_else(|| {
                let sent = SentMessages::from_first_origin(batch.first_origin.clone());
                queues.push(Queue::new(None, batch.origin.clone(), sent));
                queues.len() - 1
            });
            let (messages, last_sequence) = (&mut queues[index].messages, last_sequences.get(&batch.origin));
            for (sequence, message) in &batch.messages {
                if last_sequence.is_none_or(|last_sequence| sequence <= last_sequence)
                    && let Err(index) = messages.binary_search_by_key(sequence, |(other, _)| *other)
                {
                    messages.insert(index, (*sequence, message.clone()));
                }
            }
        }
    }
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
    /// `shards` are those of `restored_states`. `earlier_plans` are the results of `encode_repairs` that an earlier run has stored
    /// for their present generations.
    pub async fn plan(
        SettlementStates { restored: restored_states, later: later_states, first_lost_generations }: SettlementStates,
        earlier_plans: &[Vec<u8>],
        verifier: ImageVerifier,
        shards: Vec<ShardId>,
        shard_count: u16,
    ) -> Result<Self> {
        let (reader, mut settlement) = (StateReader::new(verifier), Self::default());
        let restored_shards = Arc::new(RestoredShards { shards, shard_count, first_lost_generations });
        let mut others = OtherSessions::new();
        for states in &later_states {
            settlement.unchecked.extend_from_slice(&states.problems);
            let create_visitor = |_: &_| OtherSession::new(restored_shards.clone());
            others.extend(reader.visit_sessions(states, create_visitor, &mut settlement.unchecked).await?);
        }
        let (mut queues_by_target, mut restored) = (take_queues(&mut others), RestoredSessions::new());
        for states in &restored_states {
            let create_visitor = |range: &StateRange| {
                let ids = queues_by_target.get(range.get_session()).map(|queues| list_signalled_ids(queues));
                RestoredSession { absent_workflow_ids: ids.unwrap_or_default(), ..RestoredSession::default() }
            };
            let sessions = reader.visit_sessions(states, create_visitor, &mut settlement.unchecked).await?;
            restored.extend(sessions.into_iter().map(|(uid, (id, session))| (id, (uid, session))));
        }
        settlement.add_lost_sends(&reader, later_states, &restored_shards, &restored, &others).await?;
        let mut earlier_repairs = Repairs::new();
        for bytes in earlier_plans {
            earlier_repairs.extend(decode_repairs(bytes)?);
        }
        for (id, _) in earlier_repairs.iter().filter(|(_, repair)| repair.is_damaged) {
            restored.entry(id.clone()).and_modify(|(_, session)| session.is_readable = false);
            settlement.repairs.entry(id.clone()).or_default().is_damaged = true;
        }
        // What this run cannot read may have been purged or have expired since an earlier one.
        if settlement.unchecked.is_empty() {
            earlier_repairs.clear();
        }
        add_earlier_messages(&mut queues_by_target, &earlier_repairs, &restored);
        settlement.mark_restored_parents(&reader, restored_states, &restored, &queues_by_target).await?;
        // A session of a recovered shard can have received a message in a surviving step, and have been deleted afterwards.
        let mut received_by_id = BTreeMap::<_, Vec<_>>::new();
        for (id, session) in others.values() {
            received_by_id.entry(id).or_default().push(&session.traffic.received);
        }
        for (target, mut queues) in queues_by_target {
            for positions in received_by_id.get(&target).into_iter().flatten() {
                queues.iter_mut().for_each(|queue| queue.remove_received(positions));
            }
            settlement.add_redeliveries(&target, queues, restored.get(&target));
        }
        settlement.add_lost_starts(&earlier_repairs);
        settlement.add_holds(&restored, &earlier_repairs);
        settlement.mark_skippable_repairs(&restored);
        Ok(settlement)
    }

    async fn add_lost_sends(
        &mut self,
        reader: &StateReader,
        later_states: Vec<SessionStates>,
        restored_shards: &RestoredShards,
        restored: &RestoredSessions,
        others: &OtherSessions,
    ) -> Result<()> {
        let senders = list_senders(restored, others);
        let sequences_by_origin = list_surviving_sequences(restored_shards, restored, others);
        let mut unexplained_origins = BTreeMap::<SessionUid, BTreeMap<_, _>>::new();
        for (uid, (_, session)) in others {
            for (origin, &sequence) in &session.traffic.received {
                let first_sequence =
                    session.first_received.as_ref().and_then(|positions| positions.get(origin).copied());
                let sequences = sequences_by_origin.get(origin.as_str());
                let sent_sequence = (sequences.map(SurvivingSequences::find_last_contiguous))
                    .or(senders.get(origin.as_str()).map(|(_, sequence)| *sequence));
                let known_sequence = first_sequence.max(sent_sequence).unwrap_or(0);
                if sequence > known_sequence {
                    let position = (known_sequence, sequences.cloned().unwrap_or_default());
                    unexplained_origins.entry(*uid).or_default().insert(origin.clone(), position);
                }
            }
        }
        let mut arrivals = Vec::new();
        for mut states in later_states {
            states.retain_sessions(|uid| unexplained_origins.contains_key(&uid));
            let create_visitor = |range: &StateRange| ArrivalSearch::new(unexplained_origins[&range.get_uid()].clone());
            let searches = reader.visit_sessions(&states, create_visitor, &mut self.unchecked).await?;
            arrivals.extend(searches.into_values().flat_map(|(_, search)| search.arrivals));
        }
        // A lost step may have created an origin. Its starts name their parent's session, and so do the receipts of its signals.
        let mut sessions_by_origin = BTreeMap::<_, Vec<_>>::new();
        for (OutboxPosition { origin, .. }, send) in &arrivals {
            let sessions = sessions_by_origin
                .entry(origin.clone())
                .or_insert_with(|| Vec::from_iter(senders.get(origin.as_str()).map(|(id, _)| (*id).clone())));
            let parents = send.started_workflows.iter().filter_map(|workflow| workflow.parent.as_ref());
            let receipts = send.inbox_messages.iter().filter_map(|message| message.receipt.as_ref());
            let ids = parents.map(|parent| &parent.session).chain(receipts.map(|receipt| &receipt.session));
            sessions.extend(ids.filter_map(|id| SessionId::new(id).ok()));
            sessions.dedup();
        }
        for (OutboxPosition { origin, sequence }, mut send) in arrivals {
            let sessions = &sessions_by_origin[&origin];
            // The interval can start before a loss that an earlier release has settled.
            let is_settled =
                |session| get_generation(sequence as u64) < restored_shards.get_first_lost_generation(session);
            if sessions.is_empty() || !sessions.iter().all(is_settled) {
                send.sender = sessions.iter().find(|session| restored_shards.contains_session(session)).cloned();
                self.lost_sends.push(send);
            }
        }
        Ok(())
    }

    /// Finds out whether the sending workflow of each start and signal in `lost_sends` is restored. It looks up by key those that
    /// an earlier release has not named.
    async fn mark_restored_parents(
        &mut self,
        reader: &StateReader,
        restored_states: Vec<SessionStates>,
        restored: &RestoredSessions,
        queues_by_target: &BTreeMap<SessionId, Vec<Queue>>,
    ) -> Result<()> {
        let mut parent_ids_by_uid = BTreeMap::<SessionUid, BTreeSet<String>>::new();
        let mut workflow_ids_by_uid = BTreeMap::<SessionUid, BTreeMap<i64, Option<String>>>::new();
        for send in &self.lost_sends {
            let Some((uid, _)) = send.sender.as_ref().and_then(|sender| restored.get(sender)) else { continue };
            let ids = send.started_workflows.iter().filter_map(|workflow| workflow.parent.as_ref()?.id.clone());
            let sender_ids = send.inbox_messages.iter().filter_map(|message| message.sent_by.clone());
            parent_ids_by_uid.entry(*uid).or_default().extend(ids.chain(sender_ids));
            let keys = send.inbox_messages.iter().filter_map(|message| Some(message.receipt.as_ref()?.workflow_key));
            let keys = keys.chain(send.started_workflows.iter().filter_map(|workflow| workflow.caller_key));
            workflow_ids_by_uid.entry(*uid).or_default().extend(keys.map(|key| (key, None)));
        }
        let list_queued_ids = |(target, queues): (&SessionId, &Vec<Queue>)| (target.clone(), list_started_ids(queues));
        let mut restored_ids: BTreeMap<_, _> = queues_by_target.iter().map(list_queued_ids).collect();
        for mut states in restored_states {
            states.retain_sessions(|uid| parent_ids_by_uid.contains_key(&uid));
            let create_visitor = |range: &StateRange| RestoredSession {
                absent_workflow_ids: parent_ids_by_uid[&range.get_uid()].clone(),
                ids_by_key: workflow_ids_by_uid[&range.get_uid()].clone(),
                ..RestoredSession::default()
            };
            for (uid, (id, session)) in reader.visit_sessions(&states, create_visitor, &mut self.unchecked).await? {
                let ids = restored_ids.entry(id).or_default();
                ids.extend(&parent_ids_by_uid[&uid] - &session.absent_workflow_ids);
                ids.extend(session.ids_by_key.values().flatten().cloned());
                workflow_ids_by_uid.insert(uid, session.ids_by_key);
            }
        }
        for send in &mut self.lost_sends {
            let ids_by_key = send.sender.as_ref().and_then(|sender| workflow_ids_by_uid.get(&restored.get(sender)?.0));
            let find_id = |key| ids_by_key?.get(&key)?.clone();
            let ids = send.sender.as_ref().and_then(|sender| restored_ids.get(sender));
            let is_restored = |id: &String| ids.is_some_and(|ids| ids.contains(id));
            for message in &mut send.inbox_messages {
                message.sent_by = message.sent_by.take().or_else(|| find_id(message.receipt.as_ref()?.workflow_key));
                message.is_sender_restored = message.sent_by.as_ref().map(is_restored);
            }
            for workflow in &mut send.started_workflows {
                let Some(parent) = &mut workflow.parent else { continue };
                parent.id = parent.id.take().or_else(|| find_id(workflow.caller_key?));
                workflow.is_parent_restored = parent.id.as_ref().map(is_restored);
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
        let is_unreadable = restored.is_some_and(|(_, session)| !session.is_readable);
        for queue in &mut queues {
            restored.into_iter().for_each(|(_, session)| queue.remove_received(&session.traffic.received));
            self.redelivered_message_count += queue.messages.len() as u64;
            for (_, message) in &queue.messages {
                if is_unreadable || lacks_receiver(message) {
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

    /// Tells each sender what it has sent, so that it pauses before a changed message. Call it after `add_redeliveries`,
    /// whose messages may start that sender.
    fn add_lost_starts(&mut self, earlier_repairs: &Repairs) {
        let mut starts_by_sender = BTreeMap::<_, Vec<_>>::new();
        for (sender, send) in self.lost_sends.iter().filter_map(|send| Some((send.sender.as_ref()?, send))) {
            for StartedWorkflow { id, name, input, parent, .. } in &send.started_workflows {
                let parent_id = parent.as_ref().and_then(|parent| parent.id.clone());
                let start = parent_id.map(|parent_id| LostStart {
                    parent_id,
                    name: name.clone(),
                    workflow_id: id.clone(),
                    target: send.target.clone(),
                    input: input.clone(),
                });
                starts_by_sender.entry(sender).or_default().extend(start);
            }
            let signals = send.inbox_messages.iter().filter_map(|message| {
                Some(LostStart {
                    parent_id: message.sent_by.clone()?,
                    name: message.name.strip_prefix("signal:")?.to_owned(),
                    workflow_id: message.receipt.as_ref()?.signal_id.clone(),
                    target: send.target.clone(),
                    input: format_signal_arguments(&message.workflow_id, &message.value),
                })
            });
            starts_by_sender.entry(sender).or_default().extend(signals);
        }
        for (sender, repair) in earlier_repairs {
            let starts = starts_by_sender.entry(sender).or_default();
            let ids = BTreeSet::from_iter(starts.iter().map(|start| start.workflow_id.clone()));
            let earlier_starts = repair.batches.iter().flat_map(|batch| &batch.lost_starts);
            starts.extend(earlier_starts.filter(|start| !ids.contains(&start.workflow_id)).cloned());
        }
        starts_by_sender.retain(|_, starts| !starts.is_empty());
        for (sender, starts) in starts_by_sender {
            let (batches, mut starts) =
                (&mut self.repairs.entry(sender.clone()).or_default().batches, starts.into_iter());
            while starts.len() > 0 {
                let (mut lost_starts, mut input_bytes) = (Vec::new(), 0);
                for start in starts.by_ref().take(MAX_BATCH_MESSAGE_COUNT as usize) {
                    input_bytes += start.input.len();
                    lost_starts.push(start);
                    if input_bytes >= MAX_PAYLOAD_BYTES / 2 {
                        break;
                    }
                }
                let redelivery = Some(Redelivery { needs_hold: false });
                batches.push(MessageBatch { redelivery, lost_starts, ..MessageBatch::default() });
            }
        }
    }

    fn add_holds(&mut self, restored: &RestoredSessions, earlier_repairs: &Repairs) {
        let senders = self.lost_sends.iter().filter_map(|send| send.sender.clone());
        let mut held_ids: BTreeSet<_> =
            senders.chain(self.lost_targets.iter().map(|lost| lost.target.clone())).collect();
        held_ids.extend(earlier_repairs.iter().filter(|(_, repair)| repair.needs_hold).map(|(id, _)| id.clone()));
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

    /// Lets the release pass the unreadable sessions, except the known senders of lost starts and signals: without its hold, such a session
    /// could send them again once it is repaired.
    fn mark_skippable_repairs(&mut self, restored: &RestoredSessions) {
        let has_start_or_signal = |send: &&LostSend| {
            !send.started_workflows.is_empty()
                || send.inbox_messages.iter().any(|message| message.name.starts_with("signal:"))
        };
        let sends = self.lost_sends.iter().filter(has_start_or_signal);
        let senders = BTreeSet::from_iter(sends.filter_map(|send| send.sender.as_ref()));
        for (id, repair) in &mut self.repairs {
            let is_sender = senders.contains(id) || repair.batches.iter().any(|batch| !batch.lost_starts.is_empty());
            repair.is_skippable = !is_sender && restored.get(id).is_some_and(|(_, session)| !session.is_readable);
            if repair.is_skippable {
                self.unchecked.push(format!(
                    "session {:?}: if it is damaged at the release, it is not held, and gets only those of its listed messages \
                     that are still in an outbox, once it is repaired",
                    id.as_str()
                ));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tables::traffic::Traffic;

    /// Returns the sender of the origin `o` and its last known sequence number. The restored session has the number 3, and a
    /// session of another shard has 7.
    fn find_sender(restored_origin: &str) -> (String, i64) {
        let create_traffic = |origin: &str, sequence| Traffic {
            origin: Some(origin.to_owned()),
            sent: [(origin.to_owned(), sequence), ("o".to_owned(), sequence)].into(),
            ..Traffic::default()
        };
        let mut other = OtherSession::new(Arc::new(RestoredShards::default()));
        other.traffic = create_traffic(if restored_origin == "o" { "copy" } else { "o" }, 7);
        let others = [(SessionUid(1), (SessionId::new("other").unwrap(), other))].into();
        let session = RestoredSession { traffic: create_traffic(restored_origin, 3), ..RestoredSession::default() };
        let restored = [(SessionId::new("restored").unwrap(), (SessionUid(2), session))].into();
        let (id, sequence) = list_senders(&restored, &others)["o"];
        (id.as_str().to_owned(), sequence)
    }

    #[test]
    fn imported_copy_does_not_account_for_the_messages_of_its_source() {
        assert_eq!(find_sender("o"), ("restored".to_owned(), 3));
        assert_eq!(find_sender("copy"), ("other".to_owned(), 7));
    }
}
