//! Heartbeats of serving processes and map watches.

use quirelog_format::{SLOT_COUNT, SlotId};
use quirelog_protocol::codec::encode_message;
use quirelog_protocol::control::{ClusterMap, ControlCommand, ControlReply, ControlRequest, ServerId, ServerInfo};
use quirelog_protocol::envelope::{RequestBody, ResponseBody};
use quirelog_protocol::heartbeat::Heartbeat;
use quirelog_store::node::Input;
use quirelog_store::storage::GroupId;

use super::cluster::{CONNECTION, Cluster};

fn create_heartbeat(server: u64) -> RequestBody {
    let info = ServerInfo { name: format!("server-{server}"), url: "http://server".to_owned(), is_draining: false };
    RequestBody::Control(ControlRequest::Heartbeat(Heartbeat::new(ServerId(server), info)))
}

/// Returns the control group's leader.
fn register_server(cluster: &mut Cluster) -> u64 {
    cluster.call_leader(create_heartbeat(9));
    let leader = cluster.find_leader(GroupId::CONTROL).unwrap();
    cluster.wait_until(|cluster| cluster.get_map(leader).servers.contains_key(&ServerId(9)));
    leader
}

#[test]
fn closed_connection_removes_a_server_and_wakes_watchers_without_a_timeout() {
    let mut cluster = Cluster::create(3);
    let leader = register_server(&mut cluster);
    let known_map = cluster.get_map(leader);
    let known_version = known_map.version;
    let watch = cluster.send_request(leader, RequestBody::Control(ControlRequest::WatchMap { known_version }));
    assert_eq!(watch.poll_response(), None);
    cluster.send_input(leader, Input::ClientClosed(CONNECTION));
    cluster.run_ticks(1);
    let map = read_watched_map(&known_map, watch.poll_response().unwrap());
    assert!(map.servers.is_empty() && map == *cluster.get_map(leader));
}

pub fn read_watched_map(known_map: &ClusterMap, response: ResponseBody) -> ClusterMap {
    match response {
        ResponseBody::Control(Ok(ControlReply::Map(map))) => ClusterMap::clone(&map),
        ResponseBody::Control(Ok(ControlReply::MapUpdates(updates))) => {
            updates.iter().try_fold(known_map.clone(), |map, update| update.apply(map)).unwrap()
        }
        response => panic!("expected a map, got {response:?}"),
    }
}

#[test]
fn watcher_gets_only_the_changes_unless_they_are_many_or_concern_the_store() {
    let mut cluster = Cluster::create(3);
    let leader = register_server(&mut cluster);
    let mut change_and_watch = |commands: Vec<ControlCommand>| {
        let known_map = cluster.get_map(leader);
        for command in commands {
            cluster.call_leader(RequestBody::Control(ControlRequest::Change(command)));
        }
        let watch = ControlRequest::WatchMap { known_version: known_map.version };
        let response = cluster.call_leader(RequestBody::Control(watch));
        let size_bytes = encode_message(&response).len();
        assert_eq!(read_watched_map(&known_map, response), *cluster.get_map(leader));
        size_bytes
    };
    let add_server = |server: u64| {
        let info = ServerInfo { name: format!("server-{server}"), url: String::new(), is_draining: false };
        ControlCommand::AddServer { server: ServerId(server), info }
    };
    let move_slot = |slot| ControlCommand::MoveSlot { slot: SlotId(slot), server_name: "server-9".to_owned() };
    let map_size_bytes = change_and_watch(vec![ControlCommand::SetHotBudget { hot_budget_bytes: 1 << 35 }]);
    assert!(map_size_bytes > usize::from(SLOT_COUNT));
    assert!(change_and_watch((10..20).map(add_server).collect()) < 2 * map_size_bytes);
    assert!(change_and_watch(vec![ControlCommand::RemoveServer(ServerId(10)), move_slot(1)]) < map_size_bytes / 4);
    assert!(change_and_watch(vec![move_slot(2), move_slot(3)]) < 50);
}

#[test]
fn silent_server_is_removed_while_another_is_heard() {
    let mut cluster = Cluster::create(3);
    let leader = register_server(&mut cluster);
    cluster.wait_until(|cluster| {
        cluster.send_request(leader, create_heartbeat(10));
        cluster.get_map(leader).servers.keys().eq([&ServerId(10)])
    });
}

#[test]
fn watch_of_an_unchanged_map_times_out() {
    let mut cluster = Cluster::create(3);
    let response = cluster.call_leader(RequestBody::Control(ControlRequest::WatchMap { known_version: u64::MAX }));
    assert_eq!(response, ResponseBody::Control(Ok(ControlReply::Done)));
}
