//! The timing decisions of a shard's leader. Each timeout starts when this leader first sees the renewal that it
//! guards, so a change of leader can only lengthen it.

use std::collections::BTreeMap;

use quirelog_protocol::control::ClusterMap;
use quirelog_protocol::shard::{CREDIT_VALIDITY_MS, Command, LeaderCommand, Ownership};

use super::ShardMachine;
use super::session::{Owner, SessionRecord};

const SCAN_INTERVAL_MS: u64 = 50;
/// A longer gap between ticks means that the leader was paused, with renewals waiting in its sockets.
const MAX_TICK_GAP_MS: u64 = 1_000;
/// The delay before a command that has not taken effect is proposed again.
const RETRY_DELAY_MS: u64 = 1_000;
/// How long a former owner may finish its work after its slot has moved.
const HANDOVER_TIMEOUT_MS: u64 = 10_000;
/// How long a placeholder may go without a reservation. An import can wait out a long bulk storage outage.
const PLACEHOLDER_TIMEOUT_MS: u64 = 3_600_000;

/// Create one each time the replica becomes the leader.
#[derive(Default)]
pub struct ShardSupervisor {
    last_scan_ms: Option<u64>,
    /// When to propose each command, by the command and its timeout. A renewal changes the command.
    deadlines_ms: BTreeMap<(LeaderCommand, u64), u64>,
}

impl ShardSupervisor {
    /// Call about every 100 ms with a monotonic clock and the newest known map. Returns commands to propose.
    pub fn tick(&mut self, now_ms: u64, machine: &ShardMachine, map: Option<&ClusterMap>) -> Vec<Command> {
        let gap_ms = self.last_scan_ms.map_or(SCAN_INTERVAL_MS, |last_scan_ms| now_ms.saturating_sub(last_scan_ms));
        if gap_ms < SCAN_INTERVAL_MS {
            return Vec::new();
        }
        self.last_scan_ms = Some(now_ms);
        if gap_ms > MAX_TICK_GAP_MS {
            for deadline_ms in self.deadlines_ms.values_mut() {
                *deadline_ms = (*deadline_ms).max(now_ms + RETRY_DELAY_MS);
            }
        }
        self.scan_timeouts(now_ms, machine, map)
    }

    pub(crate) fn scan_timeouts(
        &mut self,
        now_ms: u64,
        machine: &ShardMachine,
        map: Option<&ClusterMap>,
    ) -> Vec<Command> {
        let mut commands = Vec::new();
        let update_deadline = |(command, timeout_ms): (LeaderCommand, u64)| {
            let mut deadline_ms =
                self.deadlines_ms.get(&(command, timeout_ms)).copied().unwrap_or(now_ms.saturating_add(timeout_ms));
            if deadline_ms <= now_ms {
                commands.push(Command::Leader(command));
                deadline_ms = now_ms + RETRY_DELAY_MS;
            }
            ((command, timeout_ms), deadline_ms)
        };
        self.deadlines_ms = machine.iterate_timeouts(map).map(update_deadline).collect();
        commands
    }
}

impl ShardMachine {
    /// Returns each command that becomes due if nothing changes, with its timeout.
    fn iterate_timeouts(&self, map: Option<&ClusterMap>) -> impl Iterator<Item = (LeaderCommand, u64)> {
        let budget = &self.header.budget;
        let pins = self.uids_by_pin.iter().map(|(&id, uid)| {
            let pin = &self.sessions[uid].pins[&id];
            (LeaderCommand::ExpirePin { pin: id, sequence: pin.sequence }, pin.ttl_ms)
        });
        let credit = budget.accounts.iter().map(|(&(server, class), account)| {
            (LeaderCommand::ExpireCredit { server, class, sequence: account.sequence }, 2 * CREDIT_VALIDITY_MS)
        });
        let epochs = self.index.with_epoch_resources.iter().filter_map(move |&uid| {
            let session = &self.sessions[&uid];
            let owner = session.owner?;
            let ownership = Ownership { uid, epoch: session.epoch };
            let timeout_ms = get_epoch_timeout_ms(session, &owner, map)?;
            Some((LeaderCommand::ExpireEpoch { ownership, sequence: owner.activity_sequence }, timeout_ms))
        });
        let resize = map
            .filter(|map| map.version > budget.map_version)
            .filter(|map| map.settings.hot_budget_bytes != budget.settings.hot_budget_bytes)
            .map(|map| {
                let hot_budget_bytes = map.settings.hot_budget_bytes;
                (LeaderCommand::SetHotBudget { hot_budget_bytes, map_version: map.version }, 0)
            });
        let upgrade = map
            .filter(|map| map.cluster_version > self.protocol_version)
            .map(|map| (LeaderCommand::SetProtocolVersion(map.cluster_version), 0));
        pins.chain(self.archive.iterate_hold_timeouts()).chain(credit).chain(epochs).chain(resize).chain(upgrade)
    }
}

fn get_epoch_timeout_ms(session: &SessionRecord, owner: &Owner, map: Option<&ClusterMap>) -> Option<u64> {
    let assignment = map.and_then(|map| map.slots.get(usize::from(session.id.slot().0)));
    if assignment.is_some_and(|slot| slot.version > owner.assignment_version && slot.server != Some(owner.server)) {
        Some(HANDOVER_TIMEOUT_MS)
    } else {
        (!session.is_visible()).then_some(PLACEHOLDER_TIMEOUT_MS)
    }
}
