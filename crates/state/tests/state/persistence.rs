use quirelog_protocol::shard::*;
use quirelog_state::{MemoryStorage, ShardMachine, StorageError};

use crate::expect_reply;
use crate::fixture::*;

#[test]
fn flush_writes_one_value_per_committing_session_and_no_checkpointed_record() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    shard.flush();
    for _ in 0..100 {
        shard.commit_record(&mut owner, 1_000).unwrap();
    }
    assert_eq!(shard.machine.get_unflushed_bytes(), 100_000);
    assert_eq!(shard.machine.flush().count(), 2, "the header and one segment");

    shard.commit_record(&mut owner, 100_000).unwrap();
    shard.checkpoint_session(&mut owner, 10).unwrap();
    let written_bytes: usize =
        shard.machine.flush().filter_map(|(_, value)| value).map(|value| value.count_bytes()).sum();
    assert!(written_bytes < 1_000, "wrote {written_bytes} bytes");
}

#[test]
fn blob_ranges_are_read_across_chunks() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let pack = shard.checkpoint_session(&mut owner, 700_000).unwrap();
    let blob = create_bytes(700_000);
    for _ in 0..2 {
        for (offset, size_bytes) in [(0, 700_000), (262_143, 2), (262_144, 262_144), (699_999, 1), (5, 0)] {
            let expected = blob.slice(offset as usize..(offset + size_bytes) as usize);
            assert_eq!(shard.query(Query::ReadBlob { pack, offset, size_bytes }), Ok(Reply::Blob(expected)));
        }
        assert_invalid(shard.query(Query::ReadBlob { pack, offset: u32::MAX, size_bytes: 2 }), "exceeds");
        shard.restart();
    }
}

#[test]
fn preload_prefers_bulk_indexes_then_the_newest_hot_packs() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    shard.promote_session(&mut owner).unwrap();
    for _ in 0..2 {
        shard.commit_record(&mut owner, 100).unwrap();
        shard.checkpoint_session(&mut owner, 1_000).unwrap();
    }
    let reply = shard.query(Query::LoadSession { ownership: owner.ownership, preload_bytes: 2_000 });
    let ids = owner.get_pack_ids();
    let expected = [(ids[0], create_bytes(INDEX_BYTES)), (ids[2], create_bytes(1_000))];
    assert_eq!(expect_reply!(reply, Reply::Image(image) => image.blobs), expected);
}

#[test]
fn damaged_or_missing_value_is_an_error_and_never_a_different_answer() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    shard.checkpoint_session(&mut owner, 300_000).unwrap();
    shard.commit_record(&mut owner, 100).unwrap();
    shard.flush();
    let read_image = |storage: &MemoryStorage| {
        let machine = ShardMachine::load(storage)?.unwrap();
        machine
            .query(&Query::LoadSession { ownership: owner.ownership, preload_bytes: 1 << 20 })
            .unwrap()
            .resolve(storage)
    };
    read_image(&shard.storage).unwrap();

    for (key, value) in &shard.storage.0 {
        let mut storage = shard.storage.clone();
        let mut flipped_value = value.to_vec();
        flipped_value[value.len() / 2] ^= 1;
        storage.0.insert(key.clone(), flipped_value.into());
        assert!(matches!(read_image(&storage), Err(StorageError::Corrupt(_))), "flipped a bit in {key:?}");
        if key != b"h" {
            storage.0.remove(key);
            assert!(matches!(read_image(&storage), Err(StorageError::Corrupt(_))), "removed {key:?}");
        }
    }
}

#[test]
fn damaged_segment_loads_as_the_same_machine_or_not_at_all() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    shard.commit_record(&mut owner, 100).unwrap();
    shard.flush();
    let expected = ShardMachine::load(&shard.storage).unwrap();
    let (key, value) = shard.storage.0.iter().rfind(|(key, _)| key[0] == b't').unwrap();
    let mut loaded_count = 0;
    for bit_index in 0..8 * value.len() {
        let (mut storage, mut flipped_value) = (shard.storage.clone(), value.to_vec());
        flipped_value[bit_index / 8] ^= 1 << (bit_index % 8);
        storage.0.insert(key.clone(), flipped_value.into());
        let Ok(machine) = ShardMachine::load_damaged(&storage) else { continue };
        assert_eq!(machine, expected, "flipped bit {bit_index}");
        loaded_count += 1;
    }
    assert!((4 * value.len()..8 * value.len()).contains(&loaded_count), "loaded_count is {loaded_count}");
}

#[test]
fn deleted_session_leaves_only_its_tombstone_behind() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    shard.promote_session(&mut owner).unwrap();
    shard.commit_record(&mut owner, 100).unwrap();
    shard.checkpoint_session(&mut owner, 600_000).unwrap();
    shard.commit_record(&mut owner, 100).unwrap();
    shard.flush();
    shard.apply(Command::Delete(owner.ownership)).unwrap();
    shard.flush();
    shard.apply(Command::ForgetGarbage(shard.list_garbage())).unwrap();
    shard.restart();
    assert_eq!(shard.storage.0.len(), 4, "the header, the slot version, the removed epochs and the tombstone");
}
