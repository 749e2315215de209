//! Heartbeats of serving processes and map watches.

use quirelog_protocol::control::{ControlReply, ControlRequest, ServerId, ServerInfo};
use quirelog_protocol::envelope::{RequestBody, ResponseBody};
use quirelog_store::node::Input;
use quirelog_store::storage::GroupId;

use super::cluster::{CONNECTION, Cluster};

fn create_heartbeat(server: u64) -> RequestBody {
    let info = ServerInfo { name: format!("server-{server}"), url: "http://server".to_owned(), is_draining: false };
    RequestBody::Control(ControlRequest::Heartbeat { server: ServerId(server), info, load: Vec::new() })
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
    let known_version = cluster.get_map(leader).version;
    let watch = cluster.send_request(leader, RequestBody::Control(ControlRequest::WatchMap { known_version }));
    assert_eq!(watch.poll_response(), None);
    cluster.send_input(leader, Input::ClientClosed(CONNECTION));
    cluster.run_ticks(1);
    let response = watch.poll_response();
    assert!(matches!(response, Some(ResponseBody::Control(Ok(ControlReply::Map(map)))) if map.servers.is_empty()));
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
