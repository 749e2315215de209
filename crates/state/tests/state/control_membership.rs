//! How joins and removals of serving processes are batched and limited.

use quirelog_protocol::control::{ControlCommand, MapUpdate, ServerId};
use quirelog_state::{ControlMachine, MemoryStorage};

use crate::control_slots::{Cluster, create_server_info};

const ZONES: &[&str] = &["a", "b", "c"];

impl Cluster {
    fn pause_servers(&mut self, servers: impl IntoIterator<Item = u64>, duration_ms: u64) {
        let mut running_servers = self.live_servers.clone();
        servers.into_iter().for_each(|server| drop(running_servers.remove(&server)));
        let all_servers = std::mem::replace(&mut self.live_servers, running_servers);
        self.run_for(duration_ms);
        self.live_servers = all_servers;
        self.run_for(100);
    }

    /// Returns the time until the first removal, and the number of servers that it removes.
    fn silence_servers(&mut self, is_silent: impl Fn(u64) -> bool) -> (u64, usize) {
        let (started_at_ms, member_count) = (self.now_ms, self.get_map().servers.len());
        self.live_servers.retain(|&server, _| !is_silent(server));
        while self.get_map().servers.len() == member_count {
            assert!(self.now_ms < started_at_ms + 60_000, "no server is removed");
            self.run_for(100);
        }
        (self.now_ms - started_at_ms, member_count - self.get_map().servers.len())
    }
}

#[test]
fn servers_that_start_together_join_with_one_change_and_keep_their_zones() {
    let mut cluster = Cluster::start_in_zones(240, ZONES);
    let (map, mut storage) = (cluster.get_map(), MemoryStorage::default());
    assert_eq!((map.version, map.servers.len(), map.get_server_zone(ServerId(4))), (2, 240, "b"));
    storage.write_changes(cluster.machine.flush());
    assert_eq!(ControlMachine::load(&storage).unwrap().unwrap().get_map(), &map);

    cluster.live_servers.insert(240, create_server_info(240));
    cluster.live_servers.remove(&0);
    cluster.run_for(1_000);
    assert_eq!(cluster.get_map().server_profiles.len(), 240);
    assert!(MapUpdate::compute(&map, &cluster.get_map()).is_some());
}

#[test]
fn silent_zone_is_removed_with_one_change_although_its_last_heartbeats_differ() {
    for zones in [ZONES, &[""]] {
        let mut cluster = Cluster::start_in_zones(240, zones);
        cluster.live_servers.remove(&0);
        cluster.run_for(100);
        assert_eq!(cluster.silence_servers(|server| server % 3 == 0), (500, 80));
    }
}

#[test]
fn disconnects_during_a_pending_change_form_one_batch() {
    let mut cluster = Cluster::start(60);
    let mut commands = Vec::new();
    for server in 0..20 {
        cluster.live_servers.remove(&server);
        cluster.supervisor.record_disconnect(ServerId(server));
        commands.extend(cluster.supervisor.tick(cluster.now_ms, &cluster.machine));
    }
    assert_eq!(commands, [ControlCommand::ChangeServers { removed: vec![ServerId(0)], added: Vec::new() }]);
    let version = cluster.get_map().version;
    cluster.machine.apply(commands.remove(0)).unwrap();
    cluster.tick_supervisor();
    assert_eq!((cluster.get_map().version, cluster.get_map().servers.len()), (version + 2, 40));
}

#[test]
fn slots_of_a_failing_zone_go_to_the_other_zones() {
    let mut cluster = Cluster::start_in_zones(12, ZONES);
    let map = cluster.get_map();
    assert_eq!(cluster.silence_servers(|server| [0, 3].contains(&server)), (600, 2));
    let new_map = cluster.get_map();
    let moved_slots = new_map.slots.iter().filter(|slot| slot.version > map.version);
    assert!(moved_slots.map(|slot| new_map.get_server_zone(slot.server.unwrap())).all(|zone| zone != "a"));
}

#[test]
fn silence_of_many_servers_that_no_zone_explains_takes_the_longest_timeout() {
    assert_eq!(Cluster::start_in_zones(60, ZONES).silence_servers(|server| server < 9), (600, 9));
    assert_eq!(Cluster::start_in_zones(60, ZONES).silence_servers(|server| server < 15), (4_800, 15));
    assert_eq!(Cluster::start(60).silence_servers(|server| server < 45), (4_800, 45));
}

#[test]
fn restart_of_all_servers_takes_the_normal_timeout() {
    let mut cluster = Cluster::start_in_zones(60, ZONES);
    cluster.live_servers = (0..60).map(|server| (100 + server, create_server_info(server))).collect();
    cluster.run_for(800);
    assert!(cluster.get_map().servers.keys().map(|server| server.0).eq(100..160));
}

#[test]
fn delays_of_several_live_servers_lengthen_the_timeout_of_all_for_a_while() {
    for (delayed_count, later_ms, expected_timeout_ms) in [(1, 0, 600), (2, 0, 1_000), (2, 10_000, 600)] {
        let mut cluster = Cluster::start(60);
        cluster.pause_servers(0..delayed_count, 400);
        cluster.run_for(later_ms);
        assert_eq!(cluster.silence_servers(|server| server == 59), (expected_timeout_ms, 1));
    }
}

#[test]
fn server_that_keeps_pausing_is_removed_only_once() {
    let mut cluster = Cluster::start(3);
    cluster.pause_servers([0], 1_000);
    cluster.run_for(4_000);
    let get_first_version = |cluster: &Cluster| {
        cluster.get_map().slots.iter().filter(|slot| slot.server == Some(ServerId(0))).map(|slot| slot.version).min()
    };
    let first_version = get_first_version(&cluster);
    assert!(first_version > Some(2), "the first pause removes the server");
    (0..30).for_each(|_| cluster.pause_servers([0], 1_000));
    assert_eq!(get_first_version(&cluster), first_version);
}
