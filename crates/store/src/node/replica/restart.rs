//! What a group does after a quorum of its replicas has started without a witness, which is also how a restore of their
//! disks looks to them.
//!
//! Such a replica's history is *unconfirmed*. It is confirmed once the replica has caught up and knows that every quorum
//! includes a member whose history is confirmed, so the reboot of a minority costs nothing. Otherwise the leader confirms it:
//!
//! - A shard's leader holds all requests for a fixed time after the first, and meanwhile checks the receipts that they name.
//!   It has no ensemble, so no replica acknowledges anything either. A serving process that knows of a lost step thus stops
//!   the shard before any other has used it. The hold ends only after a process has presented the receipts in the bucket.
//! - The control group's leader skips the map versions that the lost history may have used.

use quirelog_format::get_generation;
use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::shard::{Command, HistoryStatus, KnownHistory, Query, Reply};
use raft::StateRole;

use super::Replica;
use super::bucket_checks::BucketChecks;
use super::collection::HeldRequest;
use crate::node::Responder;
use crate::node::context::Context;
use crate::node::machine::Machine;
use crate::node::restriction::Partners;

/// More versions than a control group commits between a backup and its restore.
pub(super) const MIN_SKIPPED_VERSION_COUNT: u64 = 1 << 24;

const UNCHECKED_MESSAGE: &str = "the shard's disks may have been restored from backups, so it serves nothing until a \
    serving process has read the marker in the bucket; if none was restored, `quirelog cluster skip-bucket-check` ends the wait";

/// A leader's progress toward confirming its history.
#[derive(Default)]
pub struct Confirmation {
    tick_count: u64,
    /// In arrival order.
    held_requests: Vec<HeldRequest>,
    held_command_bytes: usize,
    bucket_checks: BucketChecks,
    /// The log index of the control group's `SkipVersions`.
    skip_index: Option<u64>,
}

impl Replica {
    pub(super) fn is_history_confirmed(&self) -> bool {
        !self.raft.store().record.is_history_unconfirmed
    }

    /// Whether a leader must hold requests. Its own witness is not enough: it may have lagged behind two restored disks.
    pub(super) fn is_history_in_doubt(&self) -> bool {
        !self.is_history_confirmed() || !self.has_confirmed_member_in_each_quorum()
    }

    /// A leader's report confirms its followers, and one that a candidate sends may arrive after its election.
    pub(super) fn can_report_confirmed_history(&self) -> bool {
        if matches!(self.raft.raft.state, StateRole::Follower | StateRole::PreCandidate) {
            self.is_history_confirmed()
        } else {
            !self.is_history_in_doubt()
        }
    }

    fn has_confirmed_member_in_each_quorum(&self) -> bool {
        let is_confirmed = |node: NodeId| {
            if node == self.get_node() {
                self.is_history_confirmed()
            } else {
                self.presence.confirmed_members.contains(&node)
            }
        };
        let voters = &self.get_newest_membership().voters;
        // A stale map costs no data, so one confirmed member is enough for the control group.
        let max_unconfirmed_count =
            if self.group.to_shard().is_some() { voters.len() / 2 } else { voters.len().max(1) - 1 };
        // Every quorum has a member of each majority. If that is restricted, the quorum's leader is part of the majority too.
        let is_majority_confirmed = |partners: &Partners| {
            let is_restricted = |node: NodeId| {
                if node == self.get_node() {
                    self.get_restrictions().get_own().is_some_and(|own| own.partners == *partners)
                } else {
                    self.get_restrictions().is_restricted_to(node, partners)
                }
            };
            let mut members = partners.nodes.iter().copied().chain([self.get_node()]);
            members.clone().any(is_confirmed) && members.all(|node| is_confirmed(node) || is_restricted(node))
        };
        voters.iter().filter(|&&voter| !is_confirmed(voter)).count() <= max_unconfirmed_count
            || self.list_known_partners().any(is_majority_confirmed)
    }

    /// With `is_group_confirmed`, `member` leads and has no doubt.
    pub(super) fn record_confirmed_member(&mut self, context: &mut Context, member: NodeId, is_group_confirmed: bool) {
        if self.get_vote_floor().is_none() {
            return;
        }
        self.presence.confirmed_members.insert(member);
        if self.is_caught_up() && (is_group_confirmed || self.has_confirmed_member_in_each_quorum()) {
            let was_confirmed = self.is_history_confirmed();
            self.confirm_history(context);
            // A leader that does not hear the third voter holds requests until it learns of this.
            if !was_confirmed {
                self.exchange_peer_heartbeat(context);
            }
        }
    }

    /// Also releases the held requests, unless a doubt remains.
    pub(super) fn confirm_history(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.raft.mut_store().record.is_history_unconfirmed) {
            self.write_record(context);
        }
        let is_in_doubt = self.is_history_in_doubt();
        let Some(leadership) = self.leadership.as_mut().filter(|_| !is_in_doubt) else { return };
        for request in std::mem::take(&mut leadership.confirmation).held_requests {
            self.handle_shard_request(context, request);
        }
    }

    /// Serves an admitted request, or holds it while the history is in doubt.
    pub fn handle_shard_request(&mut self, context: &mut Context, request: HeldRequest) {
        if let (HeldRequest::Queries(queries, _), Some(leadership)) = (&request, &mut self.leadership) {
            let receipts = queries.iter().filter_map(Query::get_known_history).map(|known| known.recorded);
            let generation =
                receipts.filter(|receipt| *receipt != Default::default()).map(|receipt| receipt.generation).max();
            leadership.recorded_generation = leadership.recorded_generation.max(generation);
        }
        match request {
            HeldRequest::Queries(queries, responder) if queries.iter().any(Query::is_history_status_query) => {
                self.answer_status_queries(context, &queries, responder);
            }
            request if self.is_history_in_doubt() => self.hold_request(context, request),
            HeldRequest::Commands(batch, responder) => self.propose_commands(context, batch, responder),
            HeldRequest::Queries(queries, responder) => self.handle_queries(context, queries, responder),
        }
    }

    fn answer_status_queries(&mut self, context: &mut Context, queries: &[Query], responder: Responder) {
        let (is_in_doubt, has_absent_voter) =
            (self.is_history_in_doubt(), !self.reaches_all_voters(context, self.get_node()));
        for query in queries {
            self.check_known_histories(context, query.get_known_history());
            let Query::ReportBucketCheck { hold_id, histories } = query else { continue };
            self.check_known_histories(context, histories.iter().copied());
            let Some(confirmation) = self.leadership.as_mut().map(|leadership| &mut leadership.confirmation) else {
                return;
            };
            if confirmation.bucket_checks.record_report(*hold_id) {
                // If the bucket was down, a process that cannot reach this shard has yet to publish its receipts.
                confirmation.tick_count = confirmation.tick_count.min(context.config.restart_hold_ticks / 2);
            }
        }
        let Some(leadership) = &mut self.leadership else { return };
        let Confirmation { tick_count, bucket_checks, .. } = &mut leadership.confirmation;
        // The last check overlaps the last tenth of the hold.
        let is_hold_ending = *tick_count >= context.config.restart_hold_ticks * 9 / 10;
        let hold_id =
            is_in_doubt.then(|| bucket_checks.find_hold_id(is_hold_ending, || context.generate_random())).flatten();
        let is_selected = queries.contains(&Query::OfferBucketCheck) && bucket_checks.select_process(context.tick);
        let recorded_generation = leadership.recorded_generation;
        let status = HistoryStatus { hold_id, is_selected, has_absent_voter, recorded_generation };
        responder(ResponseBody::Replies(vec![Ok(Reply::HistoryStatus(status)); queries.len()]));
    }

    fn check_known_histories(&mut self, context: &mut Context, histories: impl IntoIterator<Item = KnownHistory>) {
        for known in histories {
            // A failed check puts its evidence in the log. The applied state may only be behind, so it cannot decide that.
            if self.get_shard_machine().is_some_and(|machine| machine.check_history(known).is_err()) {
                self.handle_queries(context, vec![Query::CheckHistory(known)], Box::new(drop));
            }
        }
    }

    fn hold_request(&mut self, context: &mut Context, request: HeldRequest) {
        self.check_known_histories(context, list_known_histories(&request));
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
        if !self.is_history_in_doubt() {
            // A change of the members can end the doubt too.
            return self.confirm_history(context);
        }
        if !self.raft.raft.apply_to_current_term() {
            return;
        }
        let next_index = self.predict_last_index() + 1;
        let (Some(leadership), Some((machine, _))) = (&mut self.leadership, &self.state) else { return };
        let (is_idle, confirmation) = (leadership.is_idle(), &mut leadership.confirmation);
        let is_confirmed = match machine {
            Machine::Shard(machine) => {
                confirmation.tick_count +=
                    u64::from(confirmation.tick_count > 0 || !confirmation.held_requests.is_empty());
                if confirmation.tick_count == 1 {
                    tracing::info!(group = %self.group, "most replicas lack a witness; waiting for evidence of a rollback");
                }
                let is_rolled_back = machine.check_history(KnownHistory::default()).is_err();
                let has_waited = confirmation.tick_count >= context.config.restart_hold_ticks;
                let awaits_bucket = context.config.requires_bucket_check && !confirmation.bucket_checks.are_complete();
                // The last check may take as long as the hold before the held requests fail.
                let hold_count = 1 + u64::from(confirmation.bucket_checks.has_reached_bucket());
                if awaits_bucket
                    && !is_rolled_back
                    && confirmation.tick_count >= hold_count * context.config.restart_hold_ticks
                {
                    confirmation.held_command_bytes = 0;
                    for request in confirmation.held_requests.drain(..) {
                        let (HeldRequest::Commands(_, responder) | HeldRequest::Queries(_, responder)) = request;
                        responder(ResponseBody::Failed(UNCHECKED_MESSAGE.to_owned()));
                    }
                    return;
                }
                // A leader that is not idle may still be checking a receipt.
                is_rolled_back || (has_waited && is_idle && !awaits_bucket)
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
            self.presence.confirmed_members.extend(self.get_newest_membership().voters.clone());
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
