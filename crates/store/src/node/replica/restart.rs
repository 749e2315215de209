//! What a group does after all of its replicas have started without a witness, which is also how a restore of all disks
//! looks to them.
//!
//! Such a replica's history is *unconfirmed*. It is confirmed once the replica has caught up and hears from a member whose
//! history is confirmed, so a group that keeps one witness pays nothing. Otherwise the leader confirms it:
//!
//! - A shard's leader holds all requests for a fixed time after the first, and meanwhile checks the receipts that they name.
//!   It has no ensemble, so no replica acknowledges anything either. A serving process that knows of a lost step thus stops
//!   the shard before any other has used it.
//! - The control group's leader skips the map versions that the lost history may have used.

use quirelog_format::get_generation;
use quirelog_protocol::control::ControlCommand;
use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::shard::{Command, KnownHistory, Query};

use super::Replica;
use super::collection::HeldRequest;
use crate::node::context::Context;
use crate::node::machine::Machine;

/// More versions than a control group commits between a backup and its restore.
pub(super) const MIN_SKIPPED_VERSION_COUNT: u64 = 1 << 24;

/// A leader's progress toward confirming its history.
#[derive(Default)]
pub struct Confirmation {
    tick_count: u64,
    /// In arrival order.
    held_requests: Vec<HeldRequest>,
    held_command_bytes: usize,
    /// The log index of the control group's `SkipVersions`.
    skip_index: Option<u64>,
}

impl Replica {
    pub(super) fn is_history_confirmed(&self) -> bool {
        !self.raft.store().record.is_history_unconfirmed
    }

    /// Also releases the held requests.
    pub(super) fn confirm_history(&mut self, context: &mut Context) {
        if self.is_history_confirmed() {
            return;
        }
        self.raft.mut_store().record.is_history_unconfirmed = false;
        self.write_record(context);
        let Some(leadership) = &mut self.leadership else { return };
        for request in std::mem::take(&mut leadership.confirmation).held_requests {
            self.handle_shard_request(context, request);
        }
    }

    /// Serves an admitted request, or holds it while the history is unconfirmed.
    pub fn handle_shard_request(&mut self, context: &mut Context, request: HeldRequest) {
        match request {
            request if !self.is_history_confirmed() => self.hold_request(context, request),
            HeldRequest::Commands(batch, responder) => self.propose_commands(context, batch, responder),
            HeldRequest::Queries(queries, responder) => self.handle_queries(context, queries, responder),
        }
    }

    fn hold_request(&mut self, context: &mut Context, request: HeldRequest) {
        for known in list_known_histories(&request) {
            // A failed check puts its evidence in the log. The applied state may only be behind, so it cannot decide that.
            if self.get_shard_machine().is_some_and(|machine| machine.check_history(known).is_err()) {
                self.handle_queries(context, vec![Query::CheckHistory(known)], Box::new(drop));
            }
        }
        let leader = self.get_leader();
        let Some(leadership) = &mut self.leadership else { return };
        let confirmation = &mut leadership.confirmation;
        let is_full = confirmation.held_requests.len() >= context.config.max_request_count
            || confirmation.held_command_bytes >= context.config.max_proposal_bytes;
        match request {
            HeldRequest::Commands(_, responder) | HeldRequest::Queries(_, responder) if is_full => {
                responder(ResponseBody::NotLeader { leader });
            }
            request => {
                if let HeldRequest::Commands(batch, _) = &request {
                    confirmation.held_command_bytes += batch.0.len();
                }
                confirmation.held_requests.push(request);
            }
        }
    }

    /// Called on every tick.
    pub(super) fn advance_confirmation(&mut self, context: &mut Context) {
        if self.is_history_confirmed() || !self.raft.raft.apply_to_current_term() {
            return;
        }
        let next_index = self.predict_last_index() + 1;
        let (Some(leadership), Some((machine, _))) = (&mut self.leadership, &self.state) else { return };
        let (is_idle, confirmation) = (leadership.is_idle(), &mut leadership.confirmation);
        let is_confirmed = match machine {
            Machine::Shard(machine) => {
                confirmation.tick_count += u64::from(!confirmation.held_requests.is_empty());
                if confirmation.tick_count == 1 {
                    tracing::info!(group = %self.group, "all replicas lack a witness; waiting for evidence of a rollback");
                }
                let is_rolled_back = machine.check_history(KnownHistory::default()).is_err();
                // A leader that is not idle may still be checking a receipt.
                is_rolled_back || (confirmation.tick_count >= context.config.restart_hold_ticks && is_idle)
            }
            Machine::Control(machine) => {
                confirmation.tick_count += 1;
                let is_skip_applied = confirmation.skip_index.is_some_and(|index| index <= self.applied.index);
                // A member with a confirmed history would have said so by now.
                if confirmation.tick_count == context.config.get_liveness_ticks() {
                    confirmation.skip_index = Some(next_index);
                    let version = machine.get_map().version;
                    self.skip_map_versions(context, version);
                }
                is_skip_applied
            }
        };
        if is_confirmed {
            self.confirm_history(context);
        }
    }

    /// A watcher knows a version that this group has not committed if an earlier restore of the same backup skipped further.
    /// The versions of a later generation belong to the group that a forced recovery put in the place of this one.
    pub(super) fn check_watched_version(&mut self, context: &mut Context, known_version: u64) {
        let (Some(leadership), Some((Machine::Control(machine), _))) = (&self.leadership, &self.state) else { return };
        let version = machine.get_map().version;
        let is_lost = known_version > version && get_generation(known_version) == get_generation(version);
        if is_lost && leadership.is_idle() && self.raft.raft.apply_to_current_term() {
            self.skip_map_versions(context, known_version);
        }
    }

    /// The distance is random, so that two restores of one backup do not use the same versions.
    fn skip_map_versions(&mut self, context: &mut Context, version: u64) {
        let min_version = version + MIN_SKIPPED_VERSION_COUNT + context.generate_random() % MIN_SKIPPED_VERSION_COUNT;
        self.queue_control_commands(vec![ControlCommand::SkipVersions { min_version }]);
    }
}

fn list_known_histories(request: &HeldRequest) -> Vec<KnownHistory> {
    match request {
        HeldRequest::Commands(batch, _) => match batch.decode().as_deref() {
            Ok([Command::ExtendHistory { known, .. }, ..]) => vec![*known],
            _ => Vec::new(),
        },
        HeldRequest::Queries(queries, _) => queries.iter().filter_map(Query::get_known_history).collect(),
    }
}
