//! A paused clock does not advance while a blocking task runs, so a `sleep` here waits for the cache's writes.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quirelog_format::{ClusterId, PageNumber, Tier};
use quirelog_pages::read::{DiskCacheConfig, PackSet, PackStore, ReadConfig};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::fixture::*;

const PAGE_COUNT: u32 = 640;
const BLOCK_COUNT: usize = 40;
const BLOCK_PAGE_COUNT: usize = 16;
const MAX_USE_COUNT: usize = 15;

pub fn build_disk_config(directory: &TempDir, size_bytes: Option<u64>) -> ReadConfig {
    let disk_cache = Some(DiskCacheConfig { directory: directory.path().into(), size_bytes });
    ReadConfig { memory_cache_bytes: 0, disk_cache, ..build_config() }
}

/// Replaces the fixture's process by a new one, and opens the packs of `set` in it.
fn restart_process(fixture: &mut Fixture, config: ReadConfig, set: PackSet) -> PackSet {
    fixture.store = PackStore::new(fixture.shard.clone(), fixture.bulk.clone(), CLUSTER, config).unwrap();
    fixture.open_packs(set.manifest().packs.clone())
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

pub fn count_allocated_bytes(directory: &TempDir) -> u64 {
    list_files(directory.path()).iter().map(|path| path.metadata().unwrap().blocks() * 512).sum()
}

/// Reads one page of each block of pack 1 up to `last_page`, and returns the number of GETs that this took.
pub async fn read_blocks(fixture: &Fixture, set: &PackSet, last_page: u32) -> usize {
    let initial_count = fixture.count_requests("get");
    for number in (1..=last_page).step_by(BLOCK_PAGE_COUNT) {
        assert!(fetch_page(set, number).await.unwrap() == build_page(1, number));
        sleep(Duration::from_millis(1)).await;
    }
    fixture.count_requests("get") - initial_count
}

#[tokio::test(start_paused = true)]
async fn damaged_block_is_fetched_again_once() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::new(build_disk_config(&directory, None));
    let set = fixture.open_bulk_pack(PAGE_COUNT).await;
    assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, 0);

    let path = &list_files(directory.path())[0];
    let mut bytes = std::fs::read(path).unwrap();
    bytes[100] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert_eq!(set.try_read_page(PageNumber(1)), None);
    assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, 1);
    assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, 0);
}

#[tokio::test(start_paused = true)]
async fn page_is_read_without_a_miss_from_tmpfs_which_has_no_non_blocking_reads() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let fixture = Fixture::new(build_disk_config(&directory, Some(4 << 20)));
    let set = fixture.open_bulk_pack(PAGE_COUNT).await;
    set.load_index(set.manifest().packs[0].id).await.unwrap();
    assert!(set.try_read_page(PageNumber(1)) == Some(build_page(1, 1)));
}

/// No write is synced, so a power loss may keep any subset of the file's sectors, and any earlier length.
#[tokio::test(start_paused = true)]
async fn file_torn_by_a_power_loss_costs_only_the_lost_blocks() {
    type Tear = fn(&mut Vec<u8>);
    const STATES_FROM_END: usize = 16 + 5 * BLOCK_COUNT;
    fn overwrite_end(bytes: &mut [u8], offset_from_end: usize, size_bytes: usize, value: u8) {
        let offset = bytes.len() - offset_from_end;
        bytes[offset..offset + size_bytes].fill(value);
    }
    let cases: [(&str, Tear, usize); 9] = [
        ("intact", |_| {}, 0),
        ("lost data", |bytes| bytes[4096..8192].fill(0), 1),
        ("old states", |bytes| overwrite_end(bytes, STATES_FROM_END, 3, 0), 3),
        ("garbage states", |bytes| overwrite_end(bytes, STATES_FROM_END, BLOCK_COUNT, 0xff), 0),
        ("lost sizes", |bytes| overwrite_end(bytes, 32, 8, 0), BLOCK_COUNT),
        ("garbage block count", |bytes| overwrite_end(bytes, 16, 4, 0xff), BLOCK_COUNT),
        ("later version", |bytes| overwrite_end(bytes, 12, 1, 2), BLOCK_COUNT),
        ("truncated", |bytes| bytes.truncate(100_000), BLOCK_COUNT),
        ("empty", Vec::clear, BLOCK_COUNT),
    ];
    for (name, tear, expected_get_count) in cases {
        let directory = TempDir::new().unwrap();
        let mut fixture = Fixture::new(build_disk_config(&directory, None));
        let set = fixture.open_bulk_pack(PAGE_COUNT).await;
        let path = &list_files(directory.path())[0];
        let mut bytes = std::fs::read(path).unwrap();
        tear(&mut bytes);
        std::fs::write(path, bytes).unwrap();

        let set = restart_process(&mut fixture, build_disk_config(&directory, None), set);
        assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, expected_get_count, "{name}");
        let set = restart_process(&mut fixture, build_disk_config(&directory, None), set);
        assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, 0, "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn start_deletes_the_cache_of_another_cluster_or_release_and_no_other_file() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::new(build_disk_config(&directory, None));
    fixture.open_bulk_pack(PAGE_COUNT).await;
    let unrelated_path = directory.path().join("packs-of-cards/notes");
    std::fs::create_dir(unrelated_path.parent().unwrap()).unwrap();
    std::fs::write(&unrelated_path, "text").unwrap();
    std::fs::write(directory.path().join("bulk-blocks"), "ring").unwrap();
    let _store =
        PackStore::new(fixture.shard, fixture.bulk, ClusterId(8), build_disk_config(&directory, None)).unwrap();
    sleep(Duration::from_millis(1)).await;
    assert_eq!(list_files(directory.path()), [unrelated_path]);
}

#[tokio::test(start_paused = true)]
async fn start_with_a_size_of_zero_deletes_the_cache_and_writes_none() {
    let directory = TempDir::new().unwrap();
    let mut fixture = Fixture::new(build_disk_config(&directory, None));
    let set = fixture.open_bulk_pack(PAGE_COUNT).await;
    assert!(!list_files(directory.path()).is_empty());
    let set = restart_process(&mut fixture, build_disk_config(&directory, Some(0)), set);
    assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, BLOCK_COUNT);
    assert_eq!(directory.path().read_dir().unwrap().count(), 0);
}

#[tokio::test(start_paused = true)]
async fn cache_recovers_from_a_directory_that_was_deleted_or_refused_writes() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::new(build_disk_config(&directory, None));
    sleep(Duration::from_millis(1)).await;
    std::fs::remove_dir_all(directory.path()).unwrap();
    // No file can be created below a regular file.
    std::fs::write(directory.path(), "").unwrap();
    let set = fixture.open_bulk_pack(PAGE_COUNT).await;
    for _ in 0..2 {
        assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, BLOCK_COUNT);
    }
    let config = build_disk_config(&directory, None);
    let error = PackStore::new(fixture.shard.clone(), fixture.bulk.clone(), CLUSTER, config).err().unwrap();
    assert!(error.to_string().starts_with(&format!("cannot create {}", directory.path().display())), "{error}");

    std::fs::remove_file(directory.path()).unwrap();
    assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, BLOCK_COUNT);
    assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, 0);
}

#[tokio::test(start_paused = true)]
async fn small_cache_keeps_its_size_and_the_blocks_that_are_read_most() {
    const SIZE_BYTES: u64 = 400_000;
    const POPULAR_PAGE_COUNT: u32 = 6 * BLOCK_PAGE_COUNT as u32;
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::new(build_disk_config(&directory, Some(SIZE_BYTES)));
    let set = fixture.open_bulk_pack(PAGE_COUNT).await;
    for _ in 0..MAX_USE_COUNT {
        read_blocks(&fixture, &set, POPULAR_PAGE_COUNT).await;
    }
    // Neither a large write nor one pass over the rest displaces them.
    fixture.write_pack(2, Tier::Bulk, 1..=PAGE_COUNT).await;
    assert!(read_blocks(&fixture, &set, PAGE_COUNT).await > BLOCK_COUNT / 2);
    assert_eq!(read_blocks(&fixture, &set, POPULAR_PAGE_COUNT).await, 0);
    assert!((SIZE_BYTES * 3 / 4..=SIZE_BYTES).contains(&count_allocated_bytes(&directory)));
}

#[tokio::test(start_paused = true)]
async fn blocks_that_are_no_longer_read_give_way_to_a_new_working_set() {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::new(build_disk_config(&directory, Some(400_000)));
    let old_set = fixture.open_packs(vec![fixture.write_pack(2, Tier::Bulk, 1..=160).await]);
    for number in (1..=160).step_by(BLOCK_PAGE_COUNT).cycle().take(10 * MAX_USE_COUNT) {
        fetch_page(&old_set, number).await.unwrap();
    }
    let set = fixture.open_bulk_pack(160).await;
    let mut get_counts = Vec::new();
    for _ in 0..12 {
        get_counts.push(read_blocks(&fixture, &set, 160).await);
    }
    assert!(get_counts[0] > 0 && get_counts[11] == 0, "{get_counts:?}");
}

/// The runtime's only blocking thread is occupied, so no read or write of the cache ever starts.
#[test]
fn disk_that_does_not_answer_fails_no_read_or_upload() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap();
    let (_release, hang) = std::sync::mpsc::channel::<()>();
    let directory = TempDir::new().unwrap();
    runtime.block_on(async {
        let mut fixture = Fixture::new(build_disk_config(&directory, None));
        let set = fixture.open_bulk_pack(PAGE_COUNT).await;
        tokio::task::spawn_blocking(move || hang.recv());
        let set = restart_process(&mut fixture, build_disk_config(&directory, None), set);
        assert_eq!(read_blocks(&fixture, &set, PAGE_COUNT).await, BLOCK_COUNT);
        fixture.write_pack(2, Tier::Bulk, 1..=PAGE_COUNT).await;
    });
}
