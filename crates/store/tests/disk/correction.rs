//! Damage that the CRCs and the parity of a file's sectors correct without a peer.

use quirelog_store::disk::parity::{correct_sector, count_payload_bytes, encode_file};
use quirelog_store::disk::sector::{self, PAYLOAD_BYTES, read_payload};

use super::*;

const BLOCK_BYTES: usize = 4096;

fn create_random_file(random: &mut ChaCha8Rng, sector_count: usize) -> (Vec<u8>, Vec<u8>) {
    let mut payload = vec![0; sector_count * PAYLOAD_BYTES];
    random.fill_bytes(&mut payload);
    let file: Vec<_> = encode_file(payload.chunks(333), payload.len()).flatten().collect();
    assert_eq!(count_payload_bytes(file.len()), payload.len());
    (payload, file)
}

fn read_corrected(file: &[u8]) -> Vec<u8> {
    let correct = |index, sector: &mut _| correct_sector(&file, index, sector).map(drop);
    read_payload(&file, 0, count_payload_bytes(file.len()), correct).unwrap()
}

/// Seven files of applied state, and their contents.
fn create_applied_state(random: &mut ChaCha8Rng) -> (TempDir, Model) {
    let (root, mut model) = (tempdir().unwrap(), Model::new());
    let disks = open_node(root.path()).unwrap();
    (0..7).for_each(|_| write_random_changes(&disks, &mut model, random, 30));
    (root, model)
}

#[test]
fn every_block_of_a_value_file_can_be_lost() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for sector_count in [1, 2, 7, 8, 9, 503, 504, 566, 567, 568, 700] {
        let (payload, file) = create_random_file(&mut random, sector_count);
        for start in (0..file.len()).step_by(BLOCK_BYTES) {
            let (mut damaged_file, block) = (file.clone(), start..file.len().min(start + BLOCK_BYTES));
            damaged_file[block.clone()].fill(0);
            assert!(read_corrected(&damaged_file) == payload, "{block:?} of {sector_count} sectors is zeros");
            random.fill_bytes(&mut damaged_file[block.clone()]);
            assert!(read_corrected(&damaged_file) == payload, "{block:?} of {sector_count} sectors is random");
        }
    }
}

#[test]
fn several_flipped_bits_in_several_sectors_of_a_group_are_corrected() {
    let mut random = ChaCha8Rng::seed_from_u64(2);
    let (payload, mut file) = create_random_file(&mut random, 100);
    // Five members of the first of eight groups, one of them with its CRC damaged.
    for (sector_index, bit_count) in [(0, 5), (8, 4), (16, 1), (96, 2), (104, 6)] {
        let bit_indexes = (0..bit_count).map(|index| 8 * SECTOR_BYTES * sector_index + 600 * index + sector_index);
        bit_indexes.for_each(|bit_index| sector::flip_bit(&mut file, bit_index));
    }
    assert!(read_corrected(&file) == payload);
}

#[test]
fn flipped_bits_in_applied_state_are_corrected_and_leave_the_disk_with_the_next_write() {
    let mut random = ChaCha8Rng::seed_from_u64(3);
    for _ in 0..20 {
        let (root, model) = create_applied_state(&mut random);
        let files = list_value_files(&root);
        for path in files.iter().cycle().take(100) {
            flip_bit(path, random.random_range(0..path.metadata().unwrap().len() as usize));
        }
        let disks = open_node(root.path()).unwrap();
        assert!(read_all_pairs(&*disks.applied.open_view(GROUP), &[]).unwrap() == model);
        disks.applied.write(GROUP, &[]).unwrap();
        assert!(read_all_pairs(&*disks.applied.open_view(GROUP), &[]).unwrap() == model);
        assert!(!files[6].exists(), "the newest file, which has no garbage, was not rewritten");
    }
}

#[test]
fn a_flipped_bit_in_every_sector_of_the_log_is_corrected() {
    let (root, mut random) = (create_log(40), ChaCha8Rng::seed_from_u64(4));
    for path in list_append_files(&root) {
        let size_bytes = path.metadata().unwrap().len() as usize;
        for start in (0..size_bytes).step_by(SECTOR_BYTES) {
            flip_bit(&path, random.random_range(start..size_bytes.min(start + SECTOR_BYTES)));
        }
    }
    // The first start appends to a damaged block.
    for _ in 0..2 {
        let log = open_node(root.path()).unwrap().log;
        assert_eq!(log.read_stamp(), Ok(Some(create_stamp(40))));
        let expected = Vec::from_iter((1..=40).map(|index| create_entry(index, 1)));
        assert!(log.read_entries(GROUP, 1..41, usize::MAX).unwrap() == expected);
    }
}

#[test]
fn background_scrub_finds_damage_in_any_file_despite_writes_and_a_write_removes_it() {
    let (root, mut random) = (tempdir().unwrap(), ChaCha8Rng::seed_from_u64(5));
    let disks = open_node(root.path()).unwrap();
    let write_value =
        |group, key: u8| disks.applied.write(group, &[(vec![key].into(), Some(vec![key; 600_000].into()))]);
    let groups = [0, 1, 5].map(GroupId);
    groups.iter().for_each(|&group| (0..2).try_for_each(|key| write_value(group, key)).unwrap());
    // A pass over the six files takes 18 calls.
    assert_eq!((0..40).find_map(|_| disks.applied.scrub_next_range()), None);
    for (index, path) in list_value_files(&root).iter().enumerate().rev() {
        // Both data and parity are checked.
        let size_bytes = path.metadata().unwrap().len() as usize;
        flip_bit(path, if index % 2 == 0 { size_bytes - 1 } else { random.random_range(0..size_bytes) });
        let scrub_beside_write = |_| {
            let damage = disks.applied.scrub_next_range();
            disks.applied.write(GroupId(3), &[]).unwrap();
            damage
        };
        let (group, error) = (0..100).find_map(scrub_beside_write).unwrap();
        assert!(group == groups[index / 2] && matches!(error, DiskError::Corrupt(_)), "{group}: {error}");
        // The second write frees the file that the first has replaced.
        (0..2).for_each(|_| disks.applied.write(group, &[]).unwrap());
        assert!(!path.exists());
        assert_eq!(read_all_pairs(&*disks.applied.open_view(group), &[]).unwrap().len(), 2);
    }
    assert_eq!((0..100).find_map(|_| disks.applied.scrub_next_range()), None);
}
