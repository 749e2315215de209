//! Which serving processes lose their slots for being stalled, slow or without the bucket.

use quirelog_protocol::control::{BucketAccess, ControlCommand, ControlReply, ServerId, ServerInfo};
use quirelog_protocol::heartbeat::{FULL_LOAD, HealthState, Heartbeat, HeartbeatReply, ServerHealth};
use quirelog_state::{ControlSupervisor, SupervisorConfig};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::control_slots::{Cluster, create_server_info};

const HEALTHY: ServerHealth = ServerHealth {
    round_trip_ms: 1,
    stall_ms: 0,
    load: 0,
    loss_permille: 0,
    is_importing: false,
    state: HealthState::Healthy,
};
const SLOW: ServerHealth = ServerHealth { round_trip_ms: 51, ..HEALTHY };
const STALLED: ServerHealth = ServerHealth { stall_ms: 1_600, ..HEALTHY };

impl Cluster {
    fn run_with_health(&mut self, duration_ms: u64, health: &[ServerHealth]) -> Vec<u64> {
        self.health = (0..).zip(health.iter().copied()).collect();
        self.run_for(duration_ms);
        let map = self.get_map();
        assert!(map.slots.iter().all(|slot| slot.server.is_some()), "every slot has an owner");
        self.live_servers.keys().copied().filter(|&server| !map.servers.contains_key(&ServerId(server))).collect()
    }

    /// Asserts that the map does not change for a minute.
    fn assert_stable(&mut self, health: &[ServerHealth]) {
        let map = self.get_map();
        self.run_with_health(60_000, health);
        assert_eq!(self.get_map().version, map.version);
    }
}

#[test]
fn slow_server_loses_its_slots_and_returns_once_it_has_recovered() {
    for server_count in [2, 3, 60] {
        let mut cluster = Cluster::start(server_count);
        assert_eq!(cluster.run_with_health(5_000, &[SLOW]), [0]);
        cluster.assert_stable(&[SLOW]);
        assert_eq!(cluster.run_with_health(19_000, &[]), [0]);
        assert!(cluster.run_with_health(15_000, &[]).is_empty());
        cluster.assert_balanced();
    }
}

#[test]
fn import_delays_the_exclusion_of_a_slow_server_by_a_minute_and_that_of_a_stalled_one_not_at_all() {
    let set_importing = |health| [ServerHealth { is_importing: true, ..health }];
    let mut cluster = Cluster::start(3);
    for _ in 0..2 {
        cluster.assert_stable(&set_importing(SLOW));
        cluster.assert_stable(&[]);
    }
    assert_eq!(cluster.run_with_health(66_000, &set_importing(SLOW)), [0]);
    assert_eq!(Cluster::start(3).run_with_health(200, &set_importing(STALLED)), [0]);
}

#[test]
fn occasional_slow_round_trips_exclude_a_server_only_if_most_seconds_have_one() {
    for (period_ms, expected_excluded) in [(1_000, &[0][..]), (3_000, &[])] {
        let mut cluster = Cluster::start(3);
        for _ in 0..5 {
            cluster.run_with_health(100, &[ServerHealth { round_trip_ms: 100, ..HEALTHY }]);
            cluster.run_with_health(period_ms - 100, &[]);
        }
        assert_eq!(cluster.run_with_health(0, &[]), expected_excluded);
    }
}

/// Counts the exclusions among 60 servers. Each round trip of the first is slow with the probability `first_share`, and of the others
/// with `common_share`. As a real process does, a suspected one sends five times as many heartbeats.
fn count_random_exclusions(duration_ms: u64, first_share: f64, common_share: f64) -> usize {
    let (mut cluster, mut random) = (Cluster::start(60), ChaCha8Rng::seed_from_u64(1));
    let (mut states, mut exclusion_count) = ([HealthState::Healthy; 60], 0);
    for _ in 0..duration_ms / 100 {
        cluster.now_ms += 100;
        for (server, state) in (0..).zip(&mut states) {
            for _ in 0..if *state == HealthState::Healthy { 1 } else { 5 } {
                let is_slow = random.random_bool(if server == 0 { first_share } else { common_share });
                let health = if is_slow { SLOW } else { HEALTHY };
                let heartbeat = Heartbeat { health, ..Heartbeat::new(ServerId(server), create_server_info(server)) };
                let reply = cluster.supervisor.record_heartbeat(cluster.now_ms, heartbeat);
                let ControlReply::Heartbeat(reply) = reply else { panic!("expected Heartbeat, got {reply:?}") };
                exclusion_count += usize::from(reply.state == HealthState::Excluded && *state != reply.state);
                *state = reply.state;
            }
        }
        cluster.tick_supervisor();
    }
    exclusion_count
}

#[test]
fn slow_round_trips_that_all_servers_have_equally_often_exclude_none() {
    let counts = [0.001, 0.003, 0.01, 0.03].map(|share| count_random_exclusions(300_000, share, share));
    assert_eq!(counts, [0; 4]);
}

#[test]
fn server_with_far_more_slow_round_trips_than_its_peers_is_excluded() {
    let counts =
        [(0.05, 0.0), (0.05, 0.003), (0.2, 0.01)].map(|(own, common)| count_random_exclusions(10_000, own, common));
    assert_eq!(counts, [1; 3]);
}

#[test]
fn nothing_moves_when_most_servers_are_slow_or_all_are_stalled() {
    for health in [[SLOW; 3], [SLOW, SLOW, HEALTHY], [STALLED; 3]] {
        Cluster::start(3).assert_stable(&health);
    }
    Cluster::start(1).assert_stable(&[STALLED]);
}

#[test]
fn only_a_server_that_is_slower_than_its_peers_is_asked_for_more_heartbeats() {
    for (health, state) in [([SLOW, HEALTHY, HEALTHY], HealthState::Suspected), ([SLOW; 3], HealthState::Healthy)] {
        let mut cluster = Cluster::start(3);
        cluster.run_with_health(1_000, &health);
        let heartbeat = Heartbeat { health: SLOW, ..Heartbeat::new(ServerId(0), create_server_info(0)) };
        let reply = cluster.supervisor.record_heartbeat(cluster.now_ms, heartbeat);
        assert_eq!(reply, ControlReply::Heartbeat(HeartbeatReply { state, notices: Vec::new() }));
    }
}

#[test]
fn at_most_a_third_of_the_servers_is_excluded_for_being_slow() {
    let mut cluster = Cluster::start(60);
    assert_eq!(cluster.run_with_health(8_000, &[SLOW; 29]).len(), 20);
    cluster.assert_stable(&[SLOW; 29]);
}

#[test]
fn slow_server_stays_if_it_is_saturated_or_the_others_would_be() {
    let set_load = |health, percent: u32| ServerHealth { load: FULL_LOAD / 100 * percent, ..health };
    Cluster::start(3).assert_stable(&[set_load(SLOW, 90)]);
    Cluster::start(3).assert_stable(&[SLOW, HEALTHY, HEALTHY].map(|health| set_load(health, 60)));
    let health = [SLOW, HEALTHY, HEALTHY].map(|health| set_load(health, 50));
    assert_eq!(Cluster::start(3).run_with_health(5_000, &health), [0]);
}

/// The health of 60 servers with a load of `percent`. The first three have the health `first`.
fn create_fleet_health(first: ServerHealth, percent: u32) -> Vec<ServerHealth> {
    let load = FULL_LOAD / 100 * percent;
    (0..60).map(|server| if server < 3 { first } else { ServerHealth { load, ..HEALTHY } }).collect()
}

#[test]
fn gaps_in_a_shared_overload_exclude_no_slow_server() {
    let mut cluster = Cluster::start(60);
    for _ in 0..5 {
        assert!(cluster.run_with_health(10_000, &create_fleet_health(SLOW, 90)).is_empty());
        assert!(cluster.run_with_health(5_000, &create_fleet_health(SLOW, 20)).is_empty());
    }
    assert_eq!(cluster.run_with_health(15_000, &create_fleet_health(SLOW, 20)), [0, 1, 2]);
}

#[test]
fn lasting_overload_ends_an_exclusion_for_slowness_but_not_one_for_a_stall() {
    for (health, expected_excluded) in [(SLOW, &[][..]), (STALLED, &[0, 1, 2])] {
        let mut cluster = Cluster::start(60);
        assert_eq!(cluster.run_with_health(5_000, &create_fleet_health(health, 20)), [0, 1, 2]);
        // The opens after an exclusion cause such a peak.
        assert_eq!(cluster.run_with_health(2_000, &create_fleet_health(SLOW, 90)), [0, 1, 2]);
        assert_eq!(cluster.run_with_health(2_000, &create_fleet_health(SLOW, 20)), [0, 1, 2]);
        assert_eq!(cluster.run_with_health(5_000, &create_fleet_health(SLOW, 90)), expected_excluded);
        assert_eq!(cluster.run_with_health(5_000, &create_fleet_health(SLOW, 20)), expected_excluded);
    }
}

#[test]
fn stalled_servers_lose_their_slots_at_once() {
    let mut cluster = Cluster::start(3);
    cluster.assert_stable(&[ServerHealth { stall_ms: 1_500, ..HEALTHY }]);
    assert_eq!(cluster.run_with_health(100, &[STALLED, STALLED]), [0, 1]);
    cluster.assert_stable(&[STALLED, STALLED]);
}

#[test]
fn each_further_exclusion_lasts_twice_as_long() {
    let mut cluster = Cluster::start(3);
    for duration_ms in [20_000, 40_000, 80_000] {
        assert_eq!(cluster.run_with_health(100, &[STALLED]), [0]);
        assert_eq!(cluster.run_with_health(duration_ms - 2_000, &[]), [0]);
        assert!(cluster.run_with_health(4_000, &[]).is_empty());
    }
}

#[test]
fn excluded_server_returns_when_the_others_fail() {
    let mut cluster = Cluster::start(2);
    assert_eq!(cluster.run_with_health(5_000, &[SLOW]), [0]);
    assert_eq!(cluster.run_with_health(200, &[SLOW, STALLED]), [1]);

    let mut cluster = Cluster::start(2);
    assert_eq!(cluster.run_with_health(5_000, &[SLOW]), [0]);
    cluster.live_servers.remove(&1);
    assert!(cluster.run_with_health(1_000, &[SLOW]).is_empty());
}

#[test]
fn silence_does_not_end_an_exclusion() {
    let mut cluster = Cluster::start(3);
    cluster.run_with_health(5_000, &[SLOW]);
    let info = cluster.live_servers.remove(&0).unwrap();
    cluster.run_for(30_000);
    cluster.live_servers.insert(0, info);
    cluster.assert_stable(&[SLOW]);
}

#[test]
fn new_leader_continues_an_exclusion_that_the_server_reports() {
    for server_count in [2, 3] {
        let mut cluster = Cluster::start(server_count);
        assert_eq!(cluster.run_with_health(5_000, &[SLOW]), [0]);
        cluster.supervisor = ControlSupervisor::new(SupervisorConfig::default());
        // The excluded server sends heartbeats more often, so it finds the new leader first.
        let (excluded, members) =
            (ServerHealth { state: HealthState::Excluded, ..SLOW }, cluster.live_servers.split_off(&1));
        assert_eq!(cluster.run_with_health(100, &[excluded]), [0]);
        cluster.live_servers.extend(members);
        cluster.assert_stable(&[excluded]);
        assert!(cluster.run_with_health(25_000, &[]).is_empty());
    }
}

#[test]
fn slow_server_that_is_removed_as_silent_before_its_exclusion_does_not_rejoin() {
    let mut cluster = Cluster::start(3);
    let info = cluster.live_servers.remove(&0).unwrap();
    cluster.run_for(7_000);
    cluster.live_servers.insert(0, info);
    cluster.assert_stable(&[SLOW]);
}

#[test]
fn probation_ends_if_the_server_is_needed() {
    let set_load = |health| ServerHealth { load: FULL_LOAD / 100 * 60, ..health };
    let mut cluster = Cluster::start(3);
    let info = cluster.live_servers.remove(&0).unwrap();
    cluster.run_for(1_000);
    cluster.live_servers.insert(0, info.clone());
    assert!(cluster.run_with_health(8_000, &[SLOW, HEALTHY, HEALTHY].map(set_load)).is_empty());

    let mut cluster = Cluster::start(2);
    cluster.live_servers.remove(&0);
    cluster.run_for(1_000);
    cluster.live_servers = [(0, info)].into();
    assert!(cluster.run_with_health(700, &[]).is_empty());
}

#[test]
fn retransmissions_exclude_a_server_only_if_its_round_trips_show_them_and_its_peers_have_few() {
    // TCP repairs these losses within the margin for a slow network.
    let lossy = ServerHealth { round_trip_ms: 20, loss_permille: 8, ..HEALTHY };
    assert_eq!(Cluster::start(3).run_with_health(5_000, &[lossy]), [0]);
    Cluster::start(3).assert_stable(&[ServerHealth { loss_permille: 0, ..lossy }]);
    Cluster::start(3).assert_stable(&[ServerHealth { round_trip_ms: 2, ..lossy }]);
    let peer = ServerHealth { loss_permille: 4, ..HEALTHY };
    Cluster::start(3).assert_stable(&[lossy, peer, peer]);
}

#[test]
fn at_most_half_of_the_servers_are_excluded_for_stalls() {
    let mut cluster = Cluster::start(60);
    assert_eq!(cluster.run_with_health(100, &[STALLED; 50]).len(), 30);
    cluster.assert_stable(&[STALLED; 50]);
}

#[test]
fn stalls_that_ended_lengthen_the_stall_timeout_of_all_servers() {
    let mut cluster = Cluster::start(10);
    cluster.run_with_health(100, &[ServerHealth { stall_ms: 1_200, ..HEALTHY }; 2]);
    cluster.run_with_health(100, &[]);
    assert!(cluster.run_with_health(500, &[HEALTHY, HEALTHY, STALLED]).is_empty());
    assert_eq!(cluster.run_with_health(100, &[HEALTHY, HEALTHY, ServerHealth { stall_ms: 2_400, ..HEALTHY }]), [2]);
}

#[test]
fn draining_process_outside_the_map_does_not_replace_the_only_server() {
    for health in [SLOW, STALLED] {
        let mut cluster = Cluster::start(1);
        cluster.live_servers.insert(1, ServerInfo { is_draining: true, ..create_server_info(1) });
        cluster.assert_stable(&[health]);
    }
}

#[test]
fn drained_server_stays_drained_when_it_is_slow() {
    let mut cluster = Cluster::start(3);
    cluster.machine.apply(ControlCommand::DrainServer(ServerId(0))).unwrap();
    cluster.assert_stable(&[SLOW]);
}

#[test]
fn removed_server_that_missed_its_drain_is_not_registered_again() {
    let mut cluster = Cluster::start(3);
    for command in [ControlCommand::DrainServer(ServerId(0)), ControlCommand::RemoveServer(ServerId(0))] {
        cluster.machine.apply(command).unwrap();
        cluster.run_for(1_000);
    }
    assert_eq!(cluster.run_with_health(5_000, &[]), [0]);
}

#[test]
fn removed_server_that_missed_its_drain_does_not_replace_the_only_server() {
    for health in [SLOW, STALLED] {
        let mut cluster = Cluster::start(2);
        for command in [ControlCommand::DrainServer(ServerId(1)), ControlCommand::RemoveServer(ServerId(1))] {
            cluster.machine.apply(command).unwrap();
            cluster.run_for(1_000);
        }
        cluster.assert_stable(&[health]);
    }
}

/// The recovered disk may be a copy, whose nodes must not contact those of the original.
#[test]
fn forced_recovery_leaves_no_address_in_the_map_and_running_servers_register_again() {
    let mut cluster = Cluster::start(3);
    cluster.machine.start_generation(&[]);
    let map = cluster.machine.get_map();
    assert!(map.servers.is_empty() && map.stores.values().all(|info| info.address.is_empty()), "{:?}", map.stores);
    assert!(cluster.run_with_health(1_000, &[]).is_empty());
    cluster.assert_balanced();
}

const WITH_BUCKET: BucketAccess = BucketAccess { has_access: true, first_check_age_ms: 60_000, last_check_age_ms: 0 };
const WITHOUT_BUCKET: BucketAccess = BucketAccess { has_access: false, ..WITH_BUCKET };

fn run_with_bucket_access(cluster: &mut Cluster, duration_ms: u64, reports: &[BucketAccess]) -> Vec<u64> {
    (0..).zip(reports).for_each(|(server, access)| cluster.supervisor.record_bucket_access(ServerId(server), *access));
    cluster.run_with_health(duration_ms, &[])
}

#[test]
fn servers_without_the_bucket_lose_their_slots_until_they_have_it_again() {
    let mut cluster = Cluster::start(3);
    assert_eq!(run_with_bucket_access(&mut cluster, 200, &[WITHOUT_BUCKET, WITHOUT_BUCKET, WITH_BUCKET]), [0, 1]);
    cluster.assert_stable(&[]);
    assert_eq!(run_with_bucket_access(&mut cluster, 200, &[WITH_BUCKET]), [1]);
    assert!(run_with_bucket_access(&mut cluster, 200, &[WITHOUT_BUCKET; 3]).is_empty());
}

#[test]
fn outage_of_the_bucket_and_its_random_errors_move_nothing() {
    let set_age = |access, first_check_age_ms| BucketAccess { first_check_age_ms, ..access };
    // This check was sent before the outage ended, and took until its timeout.
    let unanswered = BucketAccess { last_check_age_ms: 30_000, ..WITHOUT_BUCKET };
    for reports in [
        [WITHOUT_BUCKET; 3],
        [set_age(WITHOUT_BUCKET, 9_000), WITH_BUCKET, WITH_BUCKET],
        [unanswered, set_age(WITH_BUCKET, 29_000), set_age(WITH_BUCKET, 29_000)],
        [WITHOUT_BUCKET, WITH_BUCKET, set_age(WITHOUT_BUCKET, 2_000)],
    ] {
        let mut cluster = Cluster::start(3);
        assert!(run_with_bucket_access(&mut cluster, 200, &reports).is_empty(), "{reports:?}");
        cluster.assert_stable(&[]);
    }
}
