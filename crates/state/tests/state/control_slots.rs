use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use quirelog_format::{SLOT_COUNT, SlotId};
use quirelog_protocol::control::*;
use quirelog_protocol::heartbeat::{Heartbeat, ServerHealth};
use quirelog_state::{ControlMachine, ControlSupervisor, MemoryStorage, SupervisorConfig};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Poisson};

use crate::fixture::{SETTINGS, assert_invalid};

const SHARD_COUNT: u16 = 8;
const RESTARTED_ID_OFFSET: u64 = 1_000;

pub fn create_server_info(server: u64) -> ServerInfo {
    ServerInfo { name: format!("server-{server}"), url: String::new(), is_draining: false }
}

/// A control leader, and servers that send it a heartbeat every 100 ms.
pub struct Cluster {
    pub machine: ControlMachine,
    pub supervisor: ControlSupervisor,
    pub now_ms: u64,
    pub live_servers: BTreeMap<u64, ServerInfo>,
    /// By server. The others report the default.
    pub health: BTreeMap<u64, ServerHealth>,
    /// Of the servers, which take them in turn.
    pub zones: &'static [&'static str],
    /// Per heartbeat.
    load: Vec<(SlotId, u32)>,
    /// It reports twice the load for the same slots.
    slow_server: Option<u64>,
}

impl Cluster {
    pub fn start(server_count: u64) -> Self {
        Self::start_in_zones(server_count, &[""])
    }

    pub fn start_in_zones(server_count: u64, zones: &'static [&'static str]) -> Self {
        let mut cluster = Self {
            machine: ControlMachine::create(ClusterSettings { shard_count: SHARD_COUNT, ..SETTINGS }, BTreeMap::new()),
            supervisor: ControlSupervisor::new(SupervisorConfig::default()),
            now_ms: 0,
            live_servers: (0..server_count).map(|server| (server, create_server_info(server))).collect(),
            health: BTreeMap::new(),
            zones,
            load: Vec::new(),
            slow_server: None,
        };
        cluster.run_for(100);
        cluster
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 100 {
            self.now_ms += 100;
            let map = self.get_map();
            for (&server, info) in &self.live_servers {
                let is_owned =
                    |(slot, _): &(SlotId, u32)| map.slots[usize::from(slot.0)].server == Some(ServerId(server));
                let cost = if self.slow_server == Some(server) { 2 } else { 1 };
                let load: Vec<_> = self.load.iter().map(|&(slot, load)| (slot, cost * load)).filter(is_owned).collect();
                let health = self.health.get(&server).copied().unwrap_or_default();
                let profile =
                    ServerProfile { zone: self.zones[server as usize % self.zones.len()].into(), code_hash: 0 };
                let heartbeat = Heartbeat { profile, load, health, ..Heartbeat::new(ServerId(server), info.clone()) };
                self.supervisor.record_heartbeat(self.now_ms, heartbeat);
            }
            self.tick_supervisor();
        }
    }

    pub fn tick_supervisor(&mut self) {
        for command in self.supervisor.tick(self.now_ms, &self.machine) {
            self.machine.apply(command).unwrap();
        }
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.machine.get_map().clone()
    }

    fn get_slots(&self, server: u64) -> Vec<SlotId> {
        let map = self.get_map();
        (0..SLOT_COUNT)
            .filter(|&slot| map.slots[usize::from(slot)].server == Some(ServerId(server)))
            .map(SlotId)
            .collect()
    }

    pub fn assert_balanced(&self) {
        let share = usize::from(SLOT_COUNT) / self.live_servers.len();
        for &server in self.live_servers.keys() {
            let slots = self.get_slots(server);
            assert!((share..=share + 1).contains(&slots.len()), "server {server} has {} slots", slots.len());
            for shard in 0..SHARD_COUNT {
                let slot_count = slots.iter().filter(|slot| slot.shard(SHARD_COUNT).0 == shard).count();
                assert!(slot_count.abs_diff(share / usize::from(SHARD_COUNT)) <= 3, "{slot_count} in shard {shard}");
            }
        }
    }
}

#[test]
fn starting_cluster_is_balanced_at_once_and_then_stable() {
    let mut cluster = Cluster::start(60);
    cluster.assert_balanced();
    let map = cluster.get_map();
    cluster.run_for(10_000);
    assert_eq!(cluster.get_map(), map);
}

#[test]
fn closed_connection_spreads_only_that_servers_slots_over_all_survivors() {
    let mut cluster = Cluster::start(60);
    let (old_map, lost_slots) = (cluster.get_map(), cluster.get_slots(7));
    cluster.live_servers.remove(&7);
    cluster.supervisor.record_disconnect(ServerId(7));
    cluster.tick_supervisor();

    let map = cluster.get_map();
    let moved_slots = (0..SLOT_COUNT).filter(|&slot| map.slots[usize::from(slot)] != old_map.slots[usize::from(slot)]);
    assert_eq!(moved_slots.map(SlotId).collect::<Vec<_>>(), lost_slots);
    let assignments: Vec<_> = lost_slots.iter().map(|slot| map.slots[usize::from(slot.0)]).collect();
    assert!(assignments.iter().all(|assignment| assignment.version > old_map.version));
    assert_eq!(assignments.iter().map(|assignment| assignment.server).collect::<BTreeSet<_>>().len(), 59);
    cluster.run_for(300);
    assert_eq!(cluster.get_map(), map, "the dead server's last heartbeat does not register it again");
}

#[test]
fn silent_server_is_removed_and_rejoins_gradually() {
    let mut cluster = Cluster::start(4);
    cluster.run_for(6_000);
    let info = cluster.live_servers.remove(&0).unwrap();
    cluster.run_for(500);
    assert_eq!(cluster.get_map().servers.len(), 4);
    cluster.run_for(100);
    assert_eq!(cluster.get_map().servers.len(), 3);

    cluster.live_servers.insert(0, info);
    cluster.run_for(1_000);
    assert_eq!(cluster.get_map().servers.len(), 3, "it is on probation");
    cluster.run_for(3_000);
    assert!((1..=1_024).contains(&cluster.get_slots(0).len()));
    cluster.run_for(10_000);
    cluster.assert_balanced();
}

#[test]
fn new_leader_grants_everyone_a_full_timeout() {
    let mut cluster = Cluster::start(3);
    cluster.supervisor = ControlSupervisor::new(SupervisorConfig::default());
    cluster.now_ms += 60_000;
    cluster.live_servers.retain(|&server, _| server == 0);
    cluster.run_for(600);
    assert_eq!(cluster.get_map().servers.len(), 3);
    cluster.run_for(100);
    assert_eq!(cluster.get_slots(0).len(), usize::from(SLOT_COUNT));
}

#[test]
fn leader_that_hears_no_server_expires_nobody_until_one_returns() {
    let mut cluster = Cluster::start(3);
    let map = cluster.get_map();
    cluster.live_servers.clear();
    cluster.run_for(5_000);
    cluster.live_servers.insert(0, create_server_info(0));
    cluster.run_for(500);
    assert_eq!(cluster.get_map(), map);
    cluster.run_for(100);
    assert_eq!(cluster.get_slots(0).len(), usize::from(SLOT_COUNT));
}

#[test]
fn leader_that_was_paused_expires_nobody() {
    let mut cluster = Cluster::start(3);
    let map = cluster.get_map();
    cluster.now_ms += 3_000;
    cluster.tick_supervisor();
    assert_eq!(cluster.get_map(), map);
}

#[test]
fn two_live_servers_with_one_name_do_not_replace_each_other() {
    let mut cluster = Cluster::start(2);
    let map = cluster.get_map();
    cluster.live_servers.insert(9, create_server_info(0));
    cluster.run_for(2_000);
    assert_eq!(cluster.get_map(), map);
    cluster.live_servers.remove(&0);
    cluster.run_for(1_000);
    assert_eq!(cluster.get_map().servers.keys().collect::<Vec<_>>(), [&ServerId(1), &ServerId(9)]);
}

#[test]
fn draining_server_hands_over_its_slots_unless_it_is_the_last() {
    let mut cluster = Cluster::start(2);
    for server in 0..2 {
        cluster.live_servers.get_mut(&server).unwrap().is_draining = true;
        cluster.run_for(2_000);
        assert_eq!(cluster.get_slots(1).len(), usize::from(SLOT_COUNT));
    }
    let command = ControlCommand::MoveSlot { slot: SlotId(0), server_name: "server-0".into() };
    assert_invalid(cluster.machine.apply(command), "no server named");
}

#[test]
fn operator_move_resists_rebalancing_for_ten_minutes() {
    let mut cluster = Cluster::start(2);
    let slot = cluster.get_slots(0)[0];
    cluster.machine.apply(ControlCommand::MoveSlot { slot, server_name: "server-1".into() }).unwrap();
    let move_back = ControlCommand::RebalanceSlots(vec![SlotMove { slot, source: ServerId(1), target: ServerId(0) }]);
    for (duration_ms, expected_server) in [(599_000, 1), (2_000, 0)] {
        cluster.run_for(duration_ms);
        cluster.machine.apply(move_back.clone()).unwrap();
        assert!(cluster.get_slots(expected_server).contains(&slot));
    }
}

#[test]
fn sustained_overload_moves_busy_slots_but_a_spike_does_not() {
    let mut cluster = Cluster::start(3);
    let (map, busy_slots) = (cluster.get_map(), cluster.get_slots(0)[..12].to_vec());
    let load: Vec<_> = busy_slots.iter().map(|&slot| (slot, 800)).collect();
    cluster.load = load.clone();
    cluster.run_for(2_000);
    cluster.load.clear();
    cluster.run_for(30_000);
    assert_eq!(cluster.get_map(), map);

    cluster.load = load;
    cluster.run_for(60_000);
    for server in 0..3 {
        let busy_count = cluster.get_slots(server).iter().filter(|slot| busy_slots.contains(slot)).count();
        assert!((3..=5).contains(&busy_count), "server {server} has {busy_count} busy slots");
    }
    let map = cluster.get_map();
    cluster.run_for(300_000);
    assert_eq!(cluster.get_map(), map);
}

#[test]
fn server_with_long_round_trips_sheds_busy_slots_within_seconds_but_one_in_a_farther_zone_does_not() {
    for (round_trips_ms, should_shed) in [([25, 8], true), ([1, 0], false)] {
        let mut cluster = Cluster::start(8);
        let busy_slots: Vec<_> = (0..8).flat_map(|server| cluster.get_slots(server)[..20].to_vec()).collect();
        cluster.load = busy_slots.iter().map(|&slot| (slot, 200)).collect();
        cluster.run_for(20_000);
        let create_health =
            |server| ServerHealth { round_trip_ms: round_trips_ms[usize::from(server > 0)], ..Default::default() };
        cluster.health = (0..8).map(|server| (server, create_health(server))).collect();
        cluster.run_for(9_000);
        let busy_count = cluster.get_slots(0).iter().filter(|slot| busy_slots.contains(slot)).count();
        assert!(if should_shed { (6..=14).contains(&busy_count) } else { busy_count == 20 }, "{busy_count} busy slots");
    }
}

#[test]
fn single_dominant_slot_does_not_move_back_and_forth() {
    let mut cluster = Cluster::start(3);
    let map = cluster.get_map();
    cluster.load = vec![(SlotId(5), 10_000)];
    cluster.run_for(60_000);
    assert_eq!(cluster.get_map(), map);
}

#[test]
fn slow_server_sheds_busy_slots_unless_it_has_capacity_to_spare() {
    let mut cluster = Cluster::start(4);
    let map = cluster.get_map();
    let busy_slots: Vec<_> = (0..4).flat_map(|server| cluster.get_slots(server)[..20].to_vec()).collect();
    cluster.slow_server = Some(0);
    cluster.load = busy_slots.iter().map(|&slot| (slot, 50)).collect();
    cluster.run_for(60_000);
    assert_eq!(cluster.get_map(), map);

    cluster.load = busy_slots.iter().map(|&slot| (slot, 200)).collect();
    cluster.run_for(60_000);
    let busy_count = cluster.get_slots(0).iter().filter(|slot| busy_slots.contains(slot)).count();
    assert!((10..=13).contains(&busy_count), "the slow server has {busy_count} busy slots");
    let map = cluster.get_map();
    cluster.run_for(300_000);
    assert_eq!(cluster.get_map(), map);
}

/// Runs 60 servers under 60,000 random steps a second, Zipf over 50,000 sessions. Returns, for each minute, the slots
/// that moved and the busiest server's load as a multiple of the least possible.
fn run_skewed_load(exponent: f64, minute_count: usize) -> Vec<(usize, f64)> {
    const SERVER_COUNT: u64 = 60;
    const LOAD_PER_STEP: u32 = 50;
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let weights: Vec<f64> = (1..=50_000).map(|rank| f64::from(rank).powf(-exponent)).collect();
    let rate_per_weight = 60_000.0 / weights.iter().sum::<f64>();
    let mut slot_rates = vec![f64::MIN_POSITIVE; usize::from(SLOT_COUNT)];
    for weight in weights {
        slot_rates[random.random_range(0..usize::from(SLOT_COUNT))] += weight * rate_per_weight;
    }
    let least_max_rate = slot_rates.iter().copied().fold(60_000.0 / SERVER_COUNT as f64, f64::max);
    let step_counts: Vec<_> = slot_rates.iter().map(|&rate| Poisson::new(rate).unwrap()).collect();
    let mut cluster = Cluster::start(SERVER_COUNT);
    let run_minute = |_| {
        let mut move_count = 0;
        for _ in 0..60 {
            let counts = step_counts.iter().map(|count| LOAD_PER_STEP * count.sample(&mut random) as u32);
            let load: Vec<_> = (0..).map(SlotId).zip(counts).collect();
            let heartbeat = Heartbeat { load, ..Heartbeat::new(ServerId(0), create_server_info(0)) };
            cluster.supervisor.record_heartbeat(cluster.now_ms, heartbeat);
            let version = cluster.get_map().version;
            cluster.run_for(1_000);
            move_count += cluster.get_map().slots.iter().filter(|slot| slot.version > version).count();
        }
        let sum_rates = |server| cluster.get_slots(server).iter().map(|slot| slot_rates[usize::from(slot.0)]).sum();
        (move_count, (0..SERVER_COUNT).map(sum_rates).fold(0.0, f64::max) / least_max_rate)
    };
    (0..minute_count).map(run_minute).collect()
}

#[test]
fn skewed_noisy_load_converges_and_then_moves_almost_nothing() {
    for exponent in [0.6, 0.8, 1.0, 1.2] {
        let minutes = run_skewed_load(exponent, 5);
        assert!(minutes.iter().all(|&(_, imbalance)| imbalance < 1.25), "exponent {exponent}: {minutes:?}");
        let late_move_count: usize = minutes[2..].iter().map(|(move_count, _)| move_count).sum();
        assert!(late_move_count <= 20, "exponent {exponent}: {minutes:?}");
    }
}

#[test]
fn control_machine_loads_what_it_flushed() {
    let mut cluster = Cluster::start(3);
    cluster.machine.apply(ControlCommand::MoveSlot { slot: SlotId(1), server_name: "server-1".into() }).unwrap();
    let mut storage = MemoryStorage::default();
    storage.write_changes(cluster.machine.flush());
    assert_eq!(ControlMachine::load(&storage).unwrap().unwrap(), cluster.machine);
}

impl Cluster {
    /// Starts the process named after `server` again, with a new id.
    fn restart_server(&mut self, server: u64) {
        self.live_servers.insert(server + RESTARTED_ID_OFFSET, create_server_info(server));
    }

    fn kill_server(&mut self, server: u64) {
        self.live_servers.remove(&server);
        self.supervisor.record_disconnect(ServerId(server));
        self.run_for(100);
    }

    fn list_owner_names(&self) -> Vec<String> {
        let map = self.get_map();
        map.slots.iter().map(|assignment| map.servers[&assignment.server.unwrap()].name.clone()).collect()
    }
}

#[test]
fn rolling_restart_gives_each_server_its_slots_back() {
    let mut cluster = Cluster::start(5);
    cluster.run_for(6_000);
    let expected_names = cluster.list_owner_names();
    for server in 0..5 {
        cluster.live_servers.get_mut(&server).unwrap().is_draining = server % 2 == 0;
        cluster.run_for(1_000);
        cluster.kill_server(server);
        cluster.restart_server(server);
        // The next one stops before this one has all of its slots.
        cluster.run_for(4_000);
    }
    cluster.run_for(20_000);
    assert!(cluster.list_owner_names() == expected_names);
}

#[test]
fn restart_of_all_servers_gives_each_its_slots_back() {
    for start_interval_ms in [300, 30_000] {
        let mut cluster = Cluster::start(4);
        cluster.run_for(6_000);
        let expected_names = cluster.list_owner_names();
        (0..4).for_each(|server| cluster.kill_server(server));
        for server in [2, 0, 3, 1] {
            cluster.restart_server(server);
            cluster.run_for(start_interval_ms);
        }
        assert!(cluster.list_owner_names() == expected_names, "start_interval_ms {start_interval_ms}");
    }
}

#[test]
fn server_that_returns_to_a_larger_cluster_gets_only_its_share() {
    let mut cluster = Cluster::start(2);
    cluster.run_for(6_000);
    let former_slots = BTreeSet::from_iter(cluster.get_slots(0));
    cluster.kill_server(0);
    cluster.live_servers.extend([2, 3].map(|server| (server, create_server_info(server))));
    cluster.run_for(20_000);
    cluster.restart_server(0);
    cluster.run_for(20_000);
    cluster.assert_balanced();
    assert!(cluster.get_slots(RESTARTED_ID_OFFSET).iter().all(|slot| former_slots.contains(slot)));
    let map = cluster.get_map();
    cluster.run_for(10_000);
    assert_eq!(cluster.get_map(), map);
}

#[test]
fn shards_per_server_concentrates_idle_slots_and_still_spreads_those_of_a_dead_server() {
    let mut cluster = Cluster::start(12);
    let busy_slots = cluster.get_slots(0).into_iter().step_by(100).collect::<BTreeSet<_>>();
    cluster.load = busy_slots.iter().map(|&slot| (slot, 1)).collect();
    let config = SupervisorConfig { shards_per_server: std::num::NonZeroU16::new(2), ..SupervisorConfig::default() };
    cluster.supervisor = ControlSupervisor::new(config);
    cluster.run_for(10_000);
    assert!(busy_slots.is_subset(&cluster.get_slots(0).into_iter().collect()));
    for server in 0..12 {
        let slots = cluster.get_slots(server);
        assert!((1_365..=1_366).contains(&slots.len()));
        let count_in_group = |group| slots.iter().filter(|slot| slot.shard(SHARD_COUNT).0 / 2 == group).count();
        let home_count = (0..SHARD_COUNT / 2).map(count_in_group).max().unwrap();
        assert!(home_count * 100 >= slots.len() * 97, "server {server} has {home_count} slots in its home shards");
    }

    let lost_slots = cluster.get_slots(7);
    cluster.kill_server(7);
    let map = cluster.get_map();
    assert_eq!(BTreeSet::from_iter(lost_slots.iter().map(|slot| map.slots[usize::from(slot.0)].server)).len(), 11);
    cluster.restart_server(7);
    cluster.run_for(30_000);
    let map = cluster.get_map();
    cluster.run_for(30_000);
    assert_eq!(cluster.get_map(), map);
}
