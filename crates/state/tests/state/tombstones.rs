use quirelog_format::ShardId;
use quirelog_protocol::shard::*;
use quirelog_protocol::version::PROTOCOL_VERSION;
use quirelog_state::ShardMachine;

use crate::expect_reply;
use crate::fixture::*;

fn get_tombstone(shard: &Shard, id: &str) -> Option<Tombstone> {
    expect_reply!(shard.query(Query::GetTombstone(parse_id(id))), Reply::Tombstone(tombstone) => tombstone)
}

fn get_sequence(shard: &Shard) -> ShardSequence {
    let query = Query::ListDue { slots: Vec::new(), until_ms: 0, limit: 1 };
    expect_reply!(shard.query(query), Reply::Due { sequence, .. } => sequence)
}

#[test]
fn tombstone_follows_every_earlier_sequence_and_outlives_a_recreation() {
    let mut shard = Shard::new();
    let owner = shard.create_session("a", SMALL_PAGE_COUNT);
    assert_eq!(get_tombstone(&shard, "a"), None);
    let sequence_before = get_sequence(&shard);
    shard.apply(Command::Delete(owner.ownership)).unwrap();
    let sequence = get_sequence(&shard);
    assert!(sequence > sequence_before);
    shard.restart();

    let opened = shard.apply(create_open_command("a", 1, 1, true));
    assert_eq!(expect_reply!(opened, Reply::Opened { image, .. } => image.last_delete), Some(sequence));
    assert_eq!(get_tombstone(&shard, "a"), Some(Tombstone { sequence, is_recreated: false }));

    shard.create_session("a", SMALL_PAGE_COUNT);
    shard.apply(Command::Delete(owner.ownership)).unwrap();
    shard.restart();
    assert_eq!(get_tombstone(&shard, "a"), Some(Tombstone { sequence, is_recreated: true }));
}

#[test]
fn closed_placeholder_leaves_no_tombstone() {
    let mut shard = Shard::new();
    let owner = shard.open_session("a", 1);
    shard.apply(Command::Close(owner.ownership)).unwrap();
    assert_eq!(get_tombstone(&shard, "a"), None);
}

/// Replicas apply such an entry before or after their upgrade, and must reach the same state.
#[test]
fn delete_from_an_old_log_allocates_no_sequence() {
    let mut shard = Shard::new();
    let owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let sequence_before = get_sequence(&shard);
    let old_variant_index = 7u8;
    let mut entry = Vec::new();
    postcard::to_extend(&(old_variant_index, owner.ownership), &mut entry).unwrap();
    shard.apply(postcard::from_bytes(&entry).unwrap()).unwrap();
    assert_eq!(shard.query(Query::GetSession(parse_id("a"))), Err(Rejection::NotFound));
    assert_eq!((get_tombstone(&shard, "a"), get_sequence(&shard)), (None, sequence_before));
}

#[test]
fn repeated_deletes_of_the_longest_id_store_one_tombstone_that_can_be_repaired() {
    let (mut shard, id) = (Shard::new(), "x".repeat(256));
    for _ in 0..2 {
        let owner = shard.create_session(&id, SMALL_PAGE_COUNT);
        shard.apply(Command::Delete(owner.ownership)).unwrap();
        shard.restart();
    }
    let keys: Vec<_> = shard.storage.0.keys().filter(|key| key.starts_with(b"d")).cloned().collect();
    assert_eq!(keys.len(), 1);
    shard.storage.0.insert(keys[0].clone(), "damaged".into());
    shard.machine.discard_value(&keys[0]);
    shard.restart();
    assert_eq!(get_tombstone(&shard, &id), Some(Tombstone { sequence: get_sequence(&shard), is_recreated: false }));
}

#[test]
fn tombstone_under_the_key_of_an_earlier_release_is_repaired_and_replaced() {
    const RELEASED_KEY_BYTES: usize = 9;
    for is_damaged in [false, true] {
        let mut shard = Shard::new();
        let delete_session = |shard: &mut Shard| {
            let owner = shard.create_session("a", SMALL_PAGE_COUNT);
            shard.apply(Command::Delete(owner.ownership)).unwrap();
            shard.restart();
        };
        let list_keys =
            |shard: &Shard| Vec::from_iter(shard.storage.0.keys().filter(|key| key.starts_with(b"d")).cloned());
        delete_session(&mut shard);
        let key = list_keys(&shard).remove(0);
        let value = shard.storage.0.remove(&key).unwrap();
        shard.storage.0.insert(key[..RELEASED_KEY_BYTES].to_vec(), value);
        if is_damaged {
            shard.machine.discard_value(&key[..RELEASED_KEY_BYTES]);
            shard.restart();
        } else {
            delete_session(&mut shard);
        }
        assert_eq!(list_keys(&shard).iter().map(Vec::len).collect::<Vec<_>>(), [key.len()]);
        assert_eq!(get_tombstone(&shard, "a"), Some(Tombstone { sequence: get_sequence(&shard), is_recreated: false }));
    }
}

#[test]
fn shard_reports_no_absence_until_its_restore_has_finished() {
    let mut shard = Shard::new();
    let point = RestorePoint { source: quirelog_format::ClusterId(7), cut: Cut::default() };
    let queries = [
        Query::GetSession(parse_id("a")),
        Query::GetTombstone(parse_id("a")),
        Query::ListPins(parse_id("a")),
        Query::ListSessions { prefix: String::new(), after: None, filter: SessionFilter::All, limit: 1 },
    ];
    for (command, is_refused) in
        [(RestoreCommand::Begin { point, generation: 1 }, true), (RestoreCommand::Finish, false)]
    {
        shard.apply(Command::Archive(ArchiveCommand::Restore(command))).unwrap();
        for query in &queries {
            assert_eq!(shard.query(query.clone()) == Err(Rejection::Restoring), is_refused, "{query:?}");
        }
    }
}

#[test]
fn purge_covers_no_live_incarnation_below_a_restored_tombstone() {
    let machine = ShardMachine::create_at_version(ShardId(0), SETTINGS, PROTOCOL_VERSION);
    let (mut shard, id) = (Shard { machine, ..Shard::new() }, parse_id("a"));
    let point = RestorePoint { source: quirelog_format::ClusterId(7), cut: Cut::default() };
    let tombstone = ShardSequence(quirelog_format::skip_to_next_generation(0) + 1000);
    for command in [
        RestoreCommand::Begin { point, generation: 1 },
        RestoreCommand::AddTombstones(vec![(id.clone(), tombstone)]),
        RestoreCommand::Finish,
    ] {
        shard.apply(Command::Archive(ArchiveCommand::Restore(command))).unwrap();
    }
    let live_uid = shard.create_session("a", SMALL_PAGE_COUNT).ownership.uid;
    shard.apply(Command::Archive(ArchiveCommand::RequestPurge(id))).unwrap();
    let reply = shard.query(Query::Archive(ArchiveQuery::GetStatus));
    let purges = expect_reply!(reply, Reply::ArchiveStatus(status) => status.purges);
    assert!(purges[0].tombstone.0 <= live_uid.sequence(), "the purge covers the live incarnation");
    assert_eq!(purges[0].tombstone, ShardSequence(live_uid.sequence()));
}
