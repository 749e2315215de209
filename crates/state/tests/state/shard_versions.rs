//! The protocol version of a shard.

use quirelog_format::ShardId;
use quirelog_protocol::version::{BASE_VERSION, PROTOCOL_VERSION};
use quirelog_state::{ControlMachine, MemoryStorage, ShardMachine, ShardSupervisor};

use crate::fixture::SETTINGS;

#[test]
fn shard_adopts_the_cluster_version_and_stores_it() {
    let mut machine = ShardMachine::create_at_version(ShardId(0), SETTINGS, BASE_VERSION);
    let mut map = ControlMachine::create(SETTINGS, Default::default()).get_map().as_ref().clone();
    let (mut supervisor, mut storage) = (ShardSupervisor::default(), MemoryStorage::default());
    for (now_ms, cluster_version) in [(0, BASE_VERSION), (100, PROTOCOL_VERSION)] {
        map.cluster_version = cluster_version;
        for command in supervisor.tick(now_ms, &machine, Some(&map)) {
            assert_eq!(command.get_required_version(), cluster_version);
            assert!(machine.apply(command).is_ok());
        }
        storage.write_changes(machine.flush());
        assert_eq!(ShardMachine::load(&storage).unwrap().unwrap().get_protocol_version(), cluster_version);
    }
    assert_eq!(supervisor.tick(10_000, &machine, Some(&map)), []);
}
