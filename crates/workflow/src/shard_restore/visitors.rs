//! What the settlement reads of each session's archived states.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quirelog_engine::error::Result;
use quirelog_format::{SessionId, ShardId};

use super::LostSend;
use super::state_reader::{OpenRange, SessionVisitor};
use super::surviving_sequences::SurvivingSequences;
use crate::message::{Message, MessageBatch, OutboxPosition};
use crate::tables::traffic::{self, LastKeys, Positions, Traffic};

#[derive(Default)]
pub struct RestoredShards {
    pub shards: Vec<ShardId>,
    pub shard_count: u16,
    /// That of `SettlementStates`.
    pub first_lost_generations: BTreeMap<ShardId, u64>,
}

/// Reads a restored session.
#[derive(Default)]
pub struct RestoredSession {
    /// False if the visit has failed. The other fields are then incomplete.
    pub is_readable: bool,
    pub traffic: Traffic,
    pub has_callee_with_deadline: bool,
    /// The ids of the workflows to look up. The visit removes those that the session has.
    pub absent_workflow_ids: BTreeSet<String>,
    /// The keys of the workflows to look up. The visit sets the ids of those that the session has.
    pub ids_by_key: BTreeMap<i64, Option<String>>,
}

/// Follows a session of another shard.
pub struct OtherSession {
    restored_shards: Arc<RestoredShards>,
    /// At the restored cut.
    pub first_received: Option<Positions>,
    /// The highest positions of all states.
    pub traffic: Traffic,
    /// For each origin under which it has enqueued in those states.
    pub own_sequences: BTreeMap<String, SurvivingSequences>,
    /// The messages for the restored shards, by target and origin.
    pub outboxes: BTreeMap<(SessionId, String), SentMessages>,
}

#[derive(Default)]
pub struct SentMessages {
    /// That of the first state that has one of them.
    pub first_lsn: u64,
    pub first_origin: Option<String>,
    pub messages: BTreeMap<i64, Message>,
    /// The first of them that is still in the outbox.
    pending_sequence: Option<i64>,
}

/// Finds the steps of a session that received messages of lost steps.
pub struct ArrivalSearch {
    /// For each origin in question, the last message that is accounted for, and the later ones that have survived.
    positions: BTreeMap<String, (i64, SurvivingSequences)>,
    last_keys: LastKeys,
    /// Each such step with the position of its last message. The caller sets `sender`.
    pub arrivals: Vec<(OutboxPosition, LostSend)>,
}

impl SentMessages {
    pub fn from_first_origin(first_origin: Option<String>) -> Self {
        Self { first_origin, ..Self::default() }
    }
}

fn raise_positions(positions: &mut Positions, others: Positions) {
    for (origin, sequence) in others {
        let position = positions.entry(origin).or_default();
        *position = sequence.max(*position);
    }
}

impl SessionVisitor for RestoredSession {
    fn visit_range(&mut self, range: &OpenRange) -> Result<()> {
        range.query_state(*range.get_lsns().end(), |db| {
            self.traffic = traffic::read_traffic(db)?;
            self.has_callee_with_deadline = traffic::has_callee_with_deadline(db)?;
            for (key, id) in &mut self.ids_by_key {
                *id = traffic::find_workflow_id(db, *key)?;
            }
            for id in self.absent_workflow_ids.clone() {
                if traffic::has_workflow(db, &id)? {
                    self.absent_workflow_ids.remove(&id);
                }
            }
            self.is_readable = true;
            Ok(())
        })
    }
}

impl RestoredShards {
    pub fn contains_session(&self, session: &SessionId) -> bool {
        self.shards.contains(&session.slot().shard(self.shard_count))
    }

    pub fn get_first_lost_generation(&self, session: &SessionId) -> u64 {
        self.first_lost_generations.get(&session.slot().shard(self.shard_count)).copied().unwrap_or(0)
    }
}

impl OtherSession {
    pub fn new(restored_shards: Arc<RestoredShards>) -> Self {
        let (first_received, traffic, own_sequences, outboxes) = Default::default();
        Self { restored_shards, first_received, traffic, own_sequences, outboxes }
    }

    fn read_outbox(&mut self, range: &OpenRange, lsn: u64) -> Result<()> {
        let is_restored = |target: &SessionId| self.restored_shards.contains_session(target);
        let batches = range.query_state(lsn, |db| traffic::list_next_batches(db, is_restored))?;
        self.outboxes.values_mut().for_each(|sent| sent.pending_sequence = None);
        for (target, MessageBatch { origin, first_origin, messages, .. }) in batches {
            if !messages.iter().any(|(_, message)| message.is_unresolved()) {
                let create_entry = || SentMessages { first_lsn: lsn, first_origin, ..SentMessages::default() };
                let sent = self.outboxes.entry((target, origin)).or_insert_with(create_entry);
                sent.pending_sequence = messages.first().map(|(sequence, _)| *sequence);
                sent.messages.extend(messages);
            }
        }
        Ok(())
    }
}

impl SessionVisitor for OtherSession {
    fn visit_range(&mut self, range: &OpenRange) -> Result<()> {
        let (first_lsn, last_lsn) = range.get_lsns().into_inner();
        let first = range.query_state(first_lsn, traffic::read_traffic)?;
        let last = range.query_state(last_lsn, traffic::read_traffic)?;
        // The last state also shows which of the earlier ranges' messages are still pending.
        let lsns = if first.has_outbox_rows || first.sent != last.sent { first_lsn } else { last_lsn }..=last_lsn;
        for Traffic { origin, sent, .. } in [&first, &last] {
            let Some(origin) = origin else { continue };
            let sequences = self.own_sequences.entry(origin.clone()).or_default();
            sequences.add_state(sent[origin]);
        }
        self.first_received.get_or_insert(first.received);
        raise_positions(&mut self.traffic.sent, first.sent);
        raise_positions(&mut self.traffic.sent, last.sent);
        raise_positions(&mut self.traffic.received, last.received);
        // No message leaves a held session, and its release may discard or rebind them.
        lsns.filter(|lsn| !range.is_held(*lsn)).try_for_each(|lsn| self.read_outbox(range, lsn))?;
        // A delete discards the messages that were not acknowledged.
        for sent in self.outboxes.values_mut().filter(|_| range.range.ends_with_delete) {
            sent.messages.retain(|sequence, _| sent.pending_sequence.is_none_or(|pending| *sequence < pending));
        }
        Ok(())
    }
}

impl ArrivalSearch {
    pub fn new(positions: BTreeMap<String, (i64, SurvivingSequences)>) -> Self {
        Self { positions, last_keys: LastKeys::default(), arrivals: Vec::new() }
    }
}

impl SessionVisitor for ArrivalSearch {
    fn visit_range(&mut self, range: &OpenRange) -> Result<()> {
        range.get_lsns().try_for_each(|lsn| {
            range.query_state(lsn, |db| {
                for (origin, (position, surviving_sequences)) in &mut self.positions {
                    let sequence = traffic::read_position(db, origin)?;
                    if sequence > *position && surviving_sequences.is_lost(sequence) {
                        *position = sequence;
                        let send = LostSend {
                            sender: None,
                            target: range.range.get_session().clone(),
                            target_lsn: lsn,
                            started_workflows: traffic::list_workflows_after(db, self.last_keys)?,
                            inbox_messages: traffic::list_inbox_messages_after(db, self.last_keys, lsn)?,
                        };
                        self.arrivals.push((OutboxPosition { origin: origin.clone(), sequence }, send));
                    }
                }
                self.last_keys = traffic::read_last_keys(db)?;
                Ok(())
            })
        })
    }
}
