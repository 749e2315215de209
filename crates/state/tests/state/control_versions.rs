//! The cluster version.

use quirelog_protocol::control::{ControlCommand, NodeId, ServerId, StoreInfo};
use quirelog_protocol::version::PROTOCOL_VERSION;
use quirelog_state::{ControlMachine, Member, MemberVersions, MemoryStorage};

use crate::control_slots::create_server_info;
use crate::fixture::SETTINGS;

const NEXT_VERSION: u32 = PROTOCOL_VERSION + 1;
const RAISE: ControlCommand = ControlCommand::SetClusterVersion(NEXT_VERSION);

fn create_machine() -> ControlMachine {
    let info = StoreInfo { name: "store-1".into(), address: String::new(), zone: String::new(), is_draining: false };
    ControlMachine::create(SETTINGS, [(NodeId(1), info)].into())
}

#[test]
fn version_rises_only_while_every_member_reports_it() {
    let mut machine = create_machine();
    machine.apply(ControlCommand::AddServer { server: ServerId(1), info: create_server_info(1) }).unwrap();
    let (store, server) = (Member::Store(NodeId(1)), Member::Server(ServerId(1)));
    let is_allowed = |reports: &[(Member, u32)], now_ms| {
        let mut versions = MemberVersions::default();
        reports.iter().for_each(|&(member, version)| versions.record_report(0, member, version));
        versions.check_command(now_ms, machine.get_map(), &RAISE).is_ok()
    };
    let upgraded = [(store, NEXT_VERSION), (server, NEXT_VERSION)];
    assert!(is_allowed(&upgraded, 1_999));
    assert!(!is_allowed(&upgraded, 2_000));
    for (member, _) in upgraded {
        assert!(!is_allowed(&[(member, NEXT_VERSION)], 0));
        assert!(!is_allowed(&[upgraded[0], upgraded[1], (member, PROTOCOL_VERSION)], 0));
    }
}

/// A known issue: see journal/bug-refused-change-takes-effect.md.
#[test]
#[should_panic(expected = "the late copy of the refused command was accepted")]
fn delayed_duplicate_of_a_refused_raise_is_refused_after_the_last_upgrade() {
    let (machine, mut versions) = (create_machine(), MemberVersions::default());
    versions.record_report(0, Member::Store(NodeId(1)), PROTOCOL_VERSION);
    assert!(versions.check_command(0, machine.get_map(), &RAISE).is_err());
    versions.record_report(1_000, Member::Store(NodeId(1)), NEXT_VERSION);
    let result = versions.check_command(1_000, machine.get_map(), &RAISE);
    assert!(result.is_err(), "the late copy of the refused command was accepted");
}

#[test]
fn version_is_stored_and_never_lowered() {
    let (mut machine, mut storage) = (create_machine(), MemoryStorage::default());
    for cluster_version in [PROTOCOL_VERSION, NEXT_VERSION] {
        machine.apply(ControlCommand::SetClusterVersion(cluster_version)).unwrap();
        storage.write_changes(machine.flush());
        machine = ControlMachine::load(&storage).unwrap().unwrap();
        assert_eq!(machine.get_map().cluster_version, cluster_version);
    }
    assert!(machine.apply(ControlCommand::SetClusterVersion(PROTOCOL_VERSION)).is_err());
}
