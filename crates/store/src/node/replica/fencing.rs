//! Sends and admits the messages on which a quorum depends; see `incarnation`.

use quirelog_faults::{Defect, has_defect};
use quirelog_protocol::control::NodeId;
use raft::StateRole;

use super::Replica;
use super::peer_heartbeat::PeerHeartbeatState;
use crate::node::context::Context;
use crate::node::incarnation::{Incarnation, Standing};
use crate::node::message::{GroupMessage, MemberMessage};
use crate::node::record::Loss;

impl Replica {
    pub(super) fn get_incarnation(&self, node: NodeId) -> Incarnation {
        self.raft.store().record.incarnations.get(node)
    }

    /// Sends `message` once the log write numbered `sequence` is durable, and the incarnations that it names are.
    pub(super) fn send_to_member(&self, context: &mut Context, sequence: u64, to: NodeId, message: MemberMessage) {
        context.send_after(
            sequence.max(self.record_write_sequence),
            to,
            self.group,
            self.add_incarnations(to, message),
        );
    }

    /// As `send_to_member`, through the node `relay`.
    pub(super) fn relay_to_member(&self, context: &mut Context, relay: NodeId, target: NodeId, message: MemberMessage) {
        let (origin, message) = (self.get_node(), Box::new(self.add_incarnations(target, message)));
        context.send_after(
            self.record_write_sequence,
            relay,
            self.group,
            GroupMessage::Relayed { origin, target, message },
        );
    }

    fn add_incarnations(&self, to: NodeId, message: MemberMessage) -> GroupMessage {
        let (sender, recipient) = (self.get_incarnation(self.get_node()), self.get_incarnation(to));
        let voters = &self.get_newest_membership().voters;
        let other_voters = voters.iter().filter(|&&voter| voters.len() > 3 && voter != to && voter != self.get_node());
        let others = other_voters.map(|&voter| (voter, self.get_incarnation(voter))).collect();
        GroupMessage::Member { sender, recipient, others, message }
    }

    /// Every later message to a member waits for this write. A replica that has never held anything stores nothing.
    pub(super) fn write_record(&mut self, context: &mut Context) {
        if self.has_data() || self.get_vote_floor().is_some() {
            self.write_sequence = context.write_log(self.raft.store().record.to_write(self.group));
            self.record_write_sequence = self.write_sequence;
        }
    }

    /// A report shows its sender's membership, which may be newer than any that this replica knows.
    pub(super) fn get_standing(&self, from: NodeId, message: &MemberMessage) -> Standing {
        let membership = match (self.get_reported_membership(), message) {
            (known, MemberMessage::Report { report, .. }) if report.membership.index > known.index => {
                &report.membership
            }
            (known, _) => known,
        };
        // Raft counts the voters of the applied membership, which is older while the log is replayed.
        let is_counted = !matches!(message, MemberMessage::Report { .. })
            && self.raft.raft.state != StateRole::Follower
            && self.raft.store().membership.voters.contains(&from);
        if membership.voters.contains(&from) || is_counted {
            Standing::Voter
        } else if membership.learners.contains(&from) {
            Standing::Learner
        } else {
            Standing::Outsider
        }
    }

    /// Returns whether `message`, from the incarnation `sender` of `from` to `recipient` of this node, may be handled.
    pub(super) fn admit_message(
        &mut self,
        context: &mut Context,
        from: NodeId,
        standing: Standing,
        [sender, recipient]: [Incarnation; 2],
        message: &MemberMessage,
    ) -> bool {
        let (known, recipient) = (self.get_incarnation(from), standing.limit_evidence_on_recipient(recipient));
        if !has_defect(Defect::NoIncarnationCheck) {
            if recipient.supersedes(self.get_incarnation(self.get_node())) {
                if standing == Standing::Outsider && self.get_vote_floor().is_some() {
                    self.request_proof_of_membership(context, from, message);
                    return false;
                }
                self.renew_incarnation(context, recipient);
            }
            // A process that was started by mistake does not displace one that works.
            let is_duplicate = sender.is_after(known)
                && !sender.is_verified()
                && known.is_verified()
                && self.is_member_live(context, from);
            if known.is_after(sender) || is_duplicate {
                metrics::counter!("quirelog_store_fenced_messages_total").increment(1);
                return false;
            }
        }
        // Every seed node answers a request for reports, also one that never had a replica.
        let is_from_outside =
            matches!(message, MemberMessage::Report { .. }) && !self.get_newest_membership().contains(from);
        if sender != known && !is_from_outside {
            self.learn_incarnation(context, from, sender);
        }
        self.last_message_ticks.insert(from, context.tick);
        // The sequence numbers of a presence mean something only to the incarnation that it was sent to.
        !matches!(message, MemberMessage::PeerHeartbeat(_))
            || !self.get_incarnation(self.get_node()).is_after(recipient)
    }

    /// `from` may have joined the group after a successor replaced this process, which its report would show.
    fn request_proof_of_membership(&self, context: &mut Context, from: NodeId, message: &MemberMessage) {
        if !matches!(message, MemberMessage::Report { .. } | MemberMessage::ReportRequest { .. }) {
            self.send_to_member(context, 0, from, MemberMessage::ReportRequest { generation: self.generation });
        }
    }

    /// Call it before handling the message that names them. `standing` is its sender's.
    pub(super) fn learn_other_incarnations(
        &mut self,
        context: &mut Context,
        standing: Standing,
        others: Vec<(NodeId, Incarnation)>,
    ) {
        if !has_defect(Defect::CountEarlierIncarnation) {
            for (node, incarnation) in others {
                self.learn_incarnation(context, node, standing.limit_evidence(incarnation));
            }
        }
    }

    /// `node` is another node.
    pub(super) fn learn_incarnation(&mut self, context: &mut Context, node: NodeId, incarnation: Incarnation) {
        let record = &mut self.raft.mut_store().record;
        let is_new = incarnation.is_after(record.incarnations.get(node));
        if is_new {
            record.restrictions.reset_sequence(node);
            // The other voters may have been restored too, so what they said before no longer counts.
            if !record.known_membership.learners.contains(&node) {
                self.presence.confirmed_members.clear();
            }
        }
        if record.incarnations.merge(node, incarnation) {
            self.write_record(context);
        }
        if is_new {
            self.void_acknowledgements(node);
        }
    }

    /// For an unverified replica without data. Its node may be outside the group, and have heard a process that the members
    /// refuse. Such a replica stores nothing, so a restart would forget the same.
    pub(super) fn forget_other_nodes(&mut self, context: &Context) {
        self.raft.mut_store().record.incarnations.forget_other_nodes(context.config.node);
        self.reports.clear();
        self.last_message_ticks.clear();
        self.presence = PeerHeartbeatState::new(context);
    }

    /// `node` may have forgotten its vote and its entries, and been verified without this replica.
    fn void_acknowledgements(&mut self, node: NodeId) {
        let raft = &mut self.raft.raft;
        if raft.state == StateRole::Candidate && raft.prs().votes().get(&node.0) == Some(&true) {
            raft.become_follower(raft.term, raft::INVALID_ID);
        }
        self.reset_progress(node, self.raft.raft.term);
    }

    /// Counts from this replica's start for a member that has sent nothing.
    pub(super) fn count_silent_ticks(&self, context: &Context, node: NodeId) -> u64 {
        context.tick - self.last_message_ticks.get(&node).copied().unwrap_or(self.presence.start_tick)
    }

    pub(super) fn is_member_absent(&self, context: &Context, node: NodeId) -> bool {
        node != self.get_node() && self.count_silent_ticks(context, node) > context.config.absence_ticks
    }

    /// Members exchange a message at every heartbeat.
    pub(super) fn is_member_live(&self, context: &Context, node: NodeId) -> bool {
        self.last_message_ticks
            .get(&node)
            .is_some_and(|tick| context.tick - tick <= context.config.get_liveness_ticks())
    }

    /// Leaves Raft until the replica is verified again, under an incarnation after `known`.
    fn renew_incarnation(&mut self, context: &mut Context, known: Incarnation) {
        let (node, has_data) = (self.get_node(), self.has_data());
        let record = &mut self.raft.mut_store().record;
        if known.is_verified_after(record.incarnations.get(node)) {
            record.record_loss(Loss::Superseded);
        }
        if record.vote_floor.take().is_some() && has_data {
            tracing::error!(group = %self.group, "another process has used this --node-id; verifying the replica again");
        }
        record.incarnations.merge(node, known);
        self.raft.mut_store().record.begin_incarnation(context);
        self.raft.raft.become_follower(self.raft.raft.term, raft::INVALID_ID);
        self.update_leadership(context);
        self.reports.clear();
        self.buffer.replace_id(context, self.raft.store().record.loss.is_some());
        self.presence = PeerHeartbeatState::new(context);
        self.write_record(context);
    }
}
