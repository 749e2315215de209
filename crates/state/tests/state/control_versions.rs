//! The cluster version.

use quirelog_protocol::control::{ChangeSubject, ControlCommand, NodeId, ServerId, StoreInfo};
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

fn create_sequenced_raise(sequence: u64) -> ControlCommand {
    ControlCommand::Sequenced { subject: ChangeSubject::ClusterVersion, sequence, command: Box::new(RAISE) }
}

#[test]
fn version_rises_only_while_every_member_reports_it() {
    let mut machine = create_machine();
    machine.apply(ControlCommand::AddServer { server: ServerId(1), info: create_server_info(1) }).unwrap();
    let (store, server) = (Member::Store(NodeId(1)), Member::Server(ServerId(1)));
    let is_allowed = |reports: &[(Member, u32)], now_ms| {
        let mut versions = MemberVersions::default();
        reports.iter().for_each(|&(member, version)| versions.record_report(0, member, version));
        let is_allowed = versions.review_command(now_ms, machine.get_map(), RAISE) == RAISE;
        let sequenced = create_sequenced_raise(1);
        assert_eq!(versions.review_command(now_ms, machine.get_map(), sequenced.clone()) == sequenced, is_allowed);
        is_allowed
    };
    let upgraded = [(store, NEXT_VERSION), (server, NEXT_VERSION)];
    assert!(is_allowed(&upgraded, 1_999));
    assert!(!is_allowed(&upgraded, 2_000));
    for (member, _) in upgraded {
        assert!(!is_allowed(&[(member, NEXT_VERSION)], 0));
        assert!(!is_allowed(&[upgraded[0], upgraded[1], (member, PROTOCOL_VERSION)], 0));
    }
}

#[test]
fn delayed_duplicate_of_a_refused_raise_is_refused_after_the_last_upgrade() {
    let (mut machine, mut versions) = (create_machine(), MemberVersions::default());
    let mut submit_raise = |sequence, member_version| {
        machine.apply(ControlCommand::AllocateSequence).unwrap();
        versions.record_report(0, Member::Store(NodeId(1)), member_version);
        let result = machine.apply(versions.review_command(0, machine.get_map(), create_sequenced_raise(sequence)));
        (result.err().map(|rejection| rejection.to_string()), machine.get_map().cluster_version)
    };
    let (refusal, cluster_version) = submit_raise(2, PROTOCOL_VERSION);
    assert!(refusal.as_ref().is_some_and(|reason| reason.contains("store-1 supports at most")), "{refusal:?}");
    assert_eq!(cluster_version, PROTOCOL_VERSION);
    assert_eq!(submit_raise(2, NEXT_VERSION), (refusal, PROTOCOL_VERSION));
    assert_eq!(submit_raise(3, NEXT_VERSION), (None, NEXT_VERSION));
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
