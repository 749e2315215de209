//! Decides which serving processes join and leave the map, and proposes that in batches.
//!
//! Silence is measured only over time in which this leader was running. A new leader, or one that was paused, has
//! heard nothing for reasons of its own, so it gives everyone a full timeout. So does one that hears no server at all:
//! it may be the one that is cut off, and there would be no server to give the slots to.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_protocol::control::{ClusterMap, ControlCommand, NewServer, ServerId};
use quirelog_protocol::heartbeat::{HEARTBEAT_INTERVAL_MS, HealthState, Heartbeat};

use super::delays::{DelayTracker, MAX_TIMEOUT_PERCENT};
use super::health::HealthMonitor;
use super::supervisor::{MAX_TICK_GAP_MS, RETRY_DELAY_MS};

/// A stall of the workers may last this much longer than a silence.
const STALL_MARGIN_MS: u64 = 1_000;
/// Processes that failed together sent their last heartbeats within this time, and are removed by one change.
const COMMON_FAILURE_MS: u64 = HEARTBEAT_INTERVAL_MS * 3 / 2;
/// Outside one zone, one in this many members may be removed as silent at once, but always one.
const SCATTERED_FAILURE_DIVISOR: usize = 10;
/// Each member handles each change, so joins wait this long after a change for each ten members.
const JOIN_DELAY_MS_PER_TEN_MEMBERS: u64 = 20;

struct ServerContact {
    heard_at_ms: u64,
    /// From the last heartbeat.
    registration: Option<NewServer>,
    stall_ms: u32,
    is_disconnected: bool,
}

impl ServerContact {
    fn new(heard_at_ms: u64) -> Self {
        Self { heard_at_ms, registration: None, stall_ms: 0, is_disconnected: false }
    }
}

pub struct MembershipMonitor {
    silence_timeout_ms: u64,
    stall_timeout_ms: u64,
    last_heartbeat_ms: u64,
    servers: BTreeMap<ServerId, ServerContact>,
    /// The last drained process of each name. One that was silent meanwhile does not know of its drain.
    drained_servers: BTreeMap<String, ServerId>,
    delays: DelayTracker,
    pub health_monitor: HealthMonitor,
    /// The map version and the time of the last proposed `ChangeServers`.
    last_change: Option<(u64, u64)>,
}

impl MembershipMonitor {
    pub fn new(silence_timeout_ms: u64) -> Self {
        Self {
            silence_timeout_ms,
            stall_timeout_ms: silence_timeout_ms.saturating_add(STALL_MARGIN_MS),
            last_heartbeat_ms: 0,
            servers: BTreeMap::new(),
            drained_servers: BTreeMap::new(),
            delays: DelayTracker::default(),
            health_monitor: HealthMonitor::default(),
            last_change: None,
        }
    }

    pub fn record_heartbeat(&mut self, now_ms: u64, heartbeat: Heartbeat) -> HealthState {
        let Heartbeat { server, info, profile, health, .. } = heartbeat;
        self.last_heartbeat_ms = now_ms;
        let registration = Some(NewServer { server, info, profile });
        let contact = ServerContact { registration, stall_ms: health.stall_ms, ..ServerContact::new(now_ms) };
        if let Some(previous) = self.servers.insert(server, contact).filter(|previous| !previous.is_disconnected) {
            let silence_ms = now_ms.saturating_sub(previous.heard_at_ms);
            self.delays.record_delay(now_ms, server, silence_ms, self.silence_timeout_ms);
            if health.stall_ms < previous.stall_ms {
                self.delays.record_delay(now_ms, server, previous.stall_ms.into(), self.stall_timeout_ms);
            }
        }
        let is_stalled = u64::from(health.stall_ms) >= self.delays.compute_timeout_ms(server, self.stall_timeout_ms);
        self.health_monitor.record_health(server, health, is_stalled);
        self.health_monitor.get_state(server)
    }

    pub fn record_disconnect(&mut self, server: ServerId) {
        self.servers.entry(server).or_insert(ServerContact::new(0)).is_disconnected = true;
    }

    /// `tick_gap_ms` is the time since the last call.
    pub fn plan_changes(&mut self, now_ms: u64, tick_gap_ms: u64, map: &ClusterMap) -> Vec<ControlCommand> {
        if tick_gap_ms.max(now_ms.saturating_sub(self.last_heartbeat_ms)) > MAX_TICK_GAP_MS {
            self.servers.values_mut().for_each(|contact| contact.heard_at_ms = now_ms);
        }
        for (&server, info) in &map.servers {
            if info.is_draining {
                self.drained_servers.insert(info.name.clone(), server);
            }
            self.servers.entry(server).or_insert(ServerContact::new(now_ms));
        }
        self.delays.update_shared_delay(now_ms, map.servers.len());
        let failed_servers = self.find_failed_servers(now_ms, map);
        self.update_exclusions(now_ms, map, &failed_servers);

        let (mut commands, mut removed, mut added) = (Vec::new(), Vec::new(), Vec::<NewServer>::new());
        for (&server, contact) in &mut self.servers {
            let may_serve = !failed_servers.contains(&server) && !self.health_monitor.is_excluded(server);
            let member = map.servers.get(&server);
            match (member, &contact.registration) {
                (Some(_), _) if !may_serve => removed.push(server),
                (Some(member), Some(new)) if new.info.is_draining && !member.is_draining => {
                    commands.push(ControlCommand::DrainServer(server));
                }
                (None, Some(new))
                    if may_serve
                        && !self.health_monitor.is_on_probation(server)
                        && !is_drained(&self.drained_servers, new) =>
                {
                    // Waiting for a namesake to go keeps two live processes from replacing each other in turn.
                    let mut others = map.servers.values().chain(added.iter().map(|other| &other.info));
                    if others.all(|other| other.name != new.info.name) {
                        added.push(new.clone());
                    }
                }
                _ => {}
            }
            // Only a later heartbeat may register a member again after its removal.
            if member.is_some() || failed_servers.contains(&server) {
                contact.registration.take_if(|new| !new.info.is_draining);
            }
        }
        // A removed process is remembered for as long as its return would count as a delay.
        let max_timeout_ms = self.get_max_timeout_ms();
        self.servers.retain(|server, contact| {
            let may_return = !contact.is_disconnected && now_ms.saturating_sub(contact.heard_at_ms) < max_timeout_ms;
            may_return || map.servers.contains_key(server)
        });
        if self.is_change_due(now_ms, map, !removed.is_empty(), !added.is_empty()) {
            self.last_change = Some((map.version, now_ms));
            let failed_members = removed.iter().filter(|server| failed_servers.contains(server));
            failed_members.for_each(|&server| self.health_monitor.start_probation(server));
            // A process may join and leave before the next tick.
            added
                .iter()
                .for_each(|new| _ = self.servers.entry(new.server).and_modify(|contact| contact.registration = None));
            commands.push(ControlCommand::ChangeServers { removed, added });
        }
        commands
    }

    /// Changes that become due while one is being committed form the next batch.
    fn is_change_due(&self, now_ms: u64, map: &ClusterMap, has_removals: bool, has_joins: bool) -> bool {
        let Some((map_version, proposed_at_ms)) = self.last_change else { return has_removals || has_joins };
        let join_delay_ms = JOIN_DELAY_MS_PER_TEN_MEMBERS * (map.servers.len() / 10) as u64;
        let is_pending = map.version == map_version && now_ms < proposed_at_ms + RETRY_DELAY_MS;
        !is_pending && (has_removals || (has_joins && now_ms >= proposed_at_ms + join_delay_ms))
    }

    fn get_max_timeout_ms(&self) -> u64 {
        self.silence_timeout_ms.saturating_mul(MAX_TIMEOUT_PERCENT / 100)
    }

    /// Returns the processes, members or not, that have disconnected or been silent for too long.
    fn find_failed_servers(&self, now_ms: u64, map: &ClusterMap) -> BTreeSet<ServerId> {
        let get_silence_ms = |contact: &ServerContact| now_ms.saturating_sub(contact.heard_at_ms);
        let is_silent = |server: ServerId, contact: &ServerContact, margin_ms: u64| {
            get_silence_ms(contact) + margin_ms >= self.delays.compute_timeout_ms(server, self.silence_timeout_ms)
        };
        let list_silent_members = |margin_ms| {
            let members = self.servers.iter().filter(|(server, _)| map.servers.contains_key(server));
            let silent = members.filter(move |(server, contact)| is_silent(**server, contact, margin_ms));
            silent.filter(|(_, contact)| !contact.is_disconnected).map(|(&server, _)| server)
        };
        let mut failed_servers = BTreeSet::new();
        if list_silent_members(0).next().is_some() {
            failed_servers.extend(list_silent_members(COMMON_FAILURE_MS));
        }
        let mut doubtful_servers = failed_servers.clone();
        doubtful_servers.retain(|server| !self.has_successor(&map.servers[server].name, map));
        let max_silence_ms = doubtful_servers.iter().map(|server| get_silence_ms(&self.servers[server])).max();
        if !is_plausible_failure(map, &doubtful_servers) && max_silence_ms < Some(self.get_max_timeout_ms()) {
            failed_servers.retain(|server| !doubtful_servers.contains(server));
        }
        for (&server, contact) in &self.servers {
            if contact.is_disconnected || (!map.servers.contains_key(&server) && is_silent(server, contact, 0)) {
                failed_servers.insert(server);
            }
        }
        failed_servers
    }

    /// Whether a process outside the map has `name`, which shows that the member with that name has restarted.
    fn has_successor(&self, name: &str, map: &ClusterMap) -> bool {
        let mut registrations = self.servers.values().filter_map(|contact| contact.registration.as_ref());
        registrations.any(|new| new.info.name == name && !map.servers.contains_key(&new.server))
    }

    /// A drained process takes no slots, even if the map lacks it or it has missed its drain, so it is nobody's peer.
    fn update_exclusions(&mut self, now_ms: u64, map: &ClusterMap, failed_servers: &BTreeSet<ServerId>) {
        let peers = self.servers.iter().filter(|(server, contact)| {
            let is_drained = contact.registration.as_ref().is_some_and(|new| is_drained(&self.drained_servers, new));
            !failed_servers.contains(server) && !is_drained
        });
        self.health_monitor.update_exclusions(now_ms, map, peers.map(|(&server, _)| server));
    }
}

fn is_drained(drained_servers: &BTreeMap<String, ServerId>, new: &NewServer) -> bool {
    new.info.is_draining || drained_servers.get(&new.info.name) == Some(&new.server)
}

/// Machines and zones fail. If many processes of several zones are silent, or most of a large cluster, the likelier cause is
/// an overload or this leader's network, which their removal would only make worse.
fn is_plausible_failure(map: &ClusterMap, silent_servers: &BTreeSet<ServerId>) -> bool {
    let mut counts_by_zone = BTreeMap::<&str, usize>::new();
    silent_servers.iter().for_each(|&server| *counts_by_zone.entry(map.get_server_zone(server)).or_default() += 1);
    let Some((zone, zone_count)) = counts_by_zone.into_iter().max_by_key(|(_, count)| *count) else { return true };
    let max_scattered_count = (map.servers.len() / SCATTERED_FAILURE_DIVISOR).max(1);
    // Processes without a zone may be in one all the same.
    let max_zone_count = if zone.is_empty() { map.servers.len().div_ceil(2) } else { zone_count };
    silent_servers.len() <= zone_count.min(max_zone_count) + max_scattered_count
}
