//! How a leader brings the state of an earlier release to `MIN_PROTOCOL_VERSION`. It serves no request before that.
//!
//! Every step is a log entry that the applied state calls for, so the next leader continues an interrupted upgrade, and
//! a replica that returns later follows it like any other entries. A shard first dissolves its ensemble, which moves the
//! acknowledged records of all commit buffers to the log while the old rules still apply, and compares its
//! replicas.

use quirelog_protocol::control::ControlCommand;
use quirelog_protocol::shard::{Command, LeaderCommand};
use quirelog_protocol::version::MIN_PROTOCOL_VERSION;
use quirelog_state::DirectCommits;

use super::Replica;
use crate::node::context::Context;
use crate::node::machine::Machine;

impl Replica {
    pub(super) fn needs_upgrade(&self) -> bool {
        match &self.state {
            Some((Machine::Shard(machine), _)) => machine.needs_upgrade(),
            Some((Machine::Control(machine), _)) => machine.get_map().needs_upgrade(),
            None => false,
        }
    }

    /// Called on every tick.
    pub(super) fn advance_upgrade(&mut self, context: &Context) {
        let is_idle = self.leadership.as_ref().is_some_and(|leadership| leadership.is_idle());
        if !self.needs_upgrade() || !is_idle || self.has_unapplied_decisions() {
            return;
        }
        match self.get_shard_machine() {
            None => self.queue_control_commands(vec![ControlCommand::SetClusterVersion(MIN_PROTOCOL_VERSION)]),
            Some(machine)
                if *machine.get_direct_commits() == DirectCommits::default() && self.has_equal_replicas(context) =>
            {
                self.propose_decisions(vec![Command::Leader(LeaderCommand::SetProtocolVersion(MIN_PROTOCOL_VERSION))]);
            }
            Some(_) => return,
        }
        tracing::info!(group = %self.group, "upgrading to protocol version {MIN_PROTOCOL_VERSION}");
    }
}
