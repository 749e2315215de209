//! An operator's commands that arrive again after later ones, and after a restart.

use quirelog_format::SlotId;
use quirelog_protocol::control::{ChangeSubject, ControlCommand, ServerId, ServerInfo};
use quirelog_protocol::shard::{ArchiveCommand, Command, Precondition, Query, Rejection, Reply, RetentionChange};
use quirelog_state::{ControlMachine, MemoryStorage, ShardMachine};

use crate::fixture::{SETTINGS, Shard, assert_invalid, parse_id};

#[test]
fn control_group_applies_each_change_once_and_in_sequence() {
    let (mut machine, mut storage) = (ControlMachine::create(SETTINGS, [].into()), MemoryStorage::default());
    let build_change = |sequence, hot_budget_bytes| ControlCommand::Sequenced {
        subject: ChangeSubject::HotBudget,
        sequence,
        command: Box::new(ControlCommand::SetHotBudget { hot_budget_bytes }),
    };
    let [first, second] = [(); 2].map(|()| {
        machine.apply(ControlCommand::AllocateSequence).unwrap();
        machine.get_map().version
    });
    assert_eq!(machine.apply(build_change(second + 1, 1 << 30)), Err(Rejection::SequenceUnallocated));
    machine.apply(build_change(second, 1 << 30)).unwrap();
    storage.write_changes(machine.flush());
    let mut machine = ControlMachine::load(&storage).unwrap().unwrap();
    for sequence in [first, second] {
        assert_eq!(machine.apply(build_change(sequence, 1 << 29)), Err(Rejection::Superseded));
    }
    for sequence in [second, first] {
        machine.apply(build_change(sequence, 1 << 30)).unwrap();
    }
    assert_eq!(machine.apply(build_change(second, 1 << 29)), Err(Rejection::Superseded));
    assert_eq!(machine.get_map().settings.hot_budget_bytes, 1 << 30);
}

#[test]
fn copy_of_a_refused_change_is_refused_after_the_reason_has_ended() {
    let (mut machine, mut storage) = (ControlMachine::create(SETTINGS, [].into()), MemoryStorage::default());
    let build_move = |sequence| ControlCommand::Sequenced {
        subject: ChangeSubject::Slot(SlotId(0)),
        sequence,
        command: Box::new(ControlCommand::MoveSlot { slot: SlotId(0), server_name: "server-1".into() }),
    };
    let [first, second] = [(); 2].map(|()| {
        machine.apply(ControlCommand::AllocateSequence).unwrap();
        machine.get_map().version
    });
    storage.write_changes(machine.flush());
    assert_invalid(machine.apply(build_move(second)), "accepts slots");
    storage.write_changes(machine.flush());
    let mut machine = ControlMachine::load(&storage).unwrap().unwrap();
    let info = ServerInfo { name: "server-1".into(), url: "http://server-1".into(), is_draining: false };
    machine.apply(ControlCommand::AddServer { server: ServerId(1), info }).unwrap();
    assert_invalid(machine.apply(build_move(second)), "accepts slots");
    // A refused change supersedes nothing.
    machine.apply(build_move(first)).unwrap();
}

#[test]
fn shard_applies_each_retention_once_and_in_sequence() {
    let build_change = |sequence, retention_ms| Command::ConditionalArchive {
        precondition: Precondition::NoLaterRetentionChange(RetentionChange { sequence, retention_ms }),
        command: ArchiveCommand::Configure { retention_ms, time_ms: 1 },
    };
    let mut shard = Shard::new();
    shard.apply(build_change(5, 60_000)).unwrap();
    shard.flush();
    shard.machine = ShardMachine::load(&shard.storage).unwrap().unwrap();
    for sequence in [4, 5] {
        assert_eq!(shard.apply(build_change(sequence, 0)), Err(Rejection::Superseded));
    }
    for sequence in [5, 3] {
        assert_eq!(shard.apply(build_change(sequence, 60_000)), Ok(Reply::Done));
    }
    assert_eq!(shard.apply(build_change(4, 0)), Err(Rejection::Superseded));
}

#[test]
fn shard_stores_the_keys_of_deleted_sessions_and_drops_the_oldest() {
    let mut shard = Shard::new();
    for index in 0..200 {
        let (session, key_hashes) = (parse_id(&index.to_string()), (0..4_096).collect());
        shard.apply(Command::RecordDeletedKeys { session, key_hashes }).unwrap();
        if index % 50 == 49 {
            shard.restart();
        }
    }
    let has_key = |id, key_hash| shard.query(Query::FindDeletedKey { session: parse_id(id), key_hash }).is_ok();
    assert_eq!(
        [has_key("0", 1), has_key("100", 1), has_key("199", 1), has_key("199", 4_096)],
        [false, true, true, false]
    );
}
