//! A paused clock does not advance while a blocking task runs, so a `sleep` here waits for the cache's writes.

use std::time::Duration;

use quirelog_pages::read::{DiskCacheConfig, PackSet, ReadConfig};
use tempfile::TempDir;

use crate::fixture::*;

const PAGE_COUNT: u32 = 640;
const BLOCK_COUNT: usize = 40;

fn build_fixture(directory: &TempDir, size_bytes: u64) -> Fixture {
    let disk_cache = Some(DiskCacheConfig { directory: directory.path().into(), size_bytes });
    Fixture::new(ReadConfig { memory_cache_bytes: 0, scan_request_bytes: 128 << 10, disk_cache, ..build_config() })
}

/// Returns the number of GETs since the pack was opened.
async fn read_each_block(fixture: &Fixture, set: &PackSet) -> usize {
    for number in (1..=PAGE_COUNT).step_by(16) {
        assert!(fetch_page(set, number).await.unwrap() == build_page(1, number));
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    fixture.count_requests("get")
}

#[tokio::test(start_paused = true)]
async fn damaged_cache_file_causes_only_misses() {
    let directory = TempDir::new().unwrap();
    let fixture = build_fixture(&directory, 16 << 20);
    let set = fixture.open_bulk_pack(PAGE_COUNT).await;
    assert_eq!(read_each_block(&fixture, &set).await, BLOCK_COUNT);
    assert_eq!(read_each_block(&fixture, &set).await, BLOCK_COUNT);

    let path = directory.path().join("bulk-blocks");
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[100] ^= 1;
    bytes.pop();
    std::fs::write(&path, bytes).unwrap();
    assert_eq!(read_each_block(&fixture, &set).await, BLOCK_COUNT + 2);
    assert_eq!(read_each_block(&fixture, &set).await, BLOCK_COUNT + 2);
}

#[tokio::test(start_paused = true)]
async fn full_cache_keeps_the_newest_blocks_within_its_size() {
    let directory = TempDir::new().unwrap();
    let fixture = build_fixture(&directory, 300_000);
    let set = fixture.open_bulk_pack(PAGE_COUNT).await;
    read_each_block(&fixture, &set).await;
    assert!(std::fs::metadata(directory.path().join("bulk-blocks")).unwrap().len() <= 300_000);
    for (number, expected_get_count) in [(PAGE_COUNT - 80, BLOCK_COUNT), (1, BLOCK_COUNT + 1)] {
        assert!(fetch_page(&set, number).await.unwrap() == build_page(1, number));
        assert_eq!(fixture.count_requests("get"), expected_get_count);
    }
}

#[tokio::test(start_paused = true)]
async fn prefetch_waits_for_demand_and_takes_the_highest_pages_within_its_budget() {
    let directory = TempDir::new().unwrap();
    let fixture = build_fixture(&directory, 1 << 20);
    let set = fixture.open_bulk_pack(PAGE_COUNT).await;
    for (read_count, number) in (1..=6).zip((1..).step_by(16)) {
        set.prefetch().await;
        fetch_page(&set, number).await.unwrap();
        assert_eq!(fixture.count_requests("get"), read_count);
    }
    set.prefetch().await;
    set.prefetch().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(fetch_page(&set, PAGE_COUNT - 100).await.unwrap() == build_page(1, PAGE_COUNT - 100));
    // Half of the cache holds seven requests of two blocks.
    assert_eq!(fixture.count_requests("get"), 6 + 7);
}
