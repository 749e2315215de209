//! What the wake of an offloaded session fetches from a healthy bucket, in simulated time.

use std::time::Duration;

use futures::future::join_all;
use quirelog_format::{Manifest, PackId, PackInfo, PageNumber, Tier};
use quirelog_pages::bulk::BulkConfig;
use quirelog_pages::read::{FillRequest, PackSet, PackStore, ReadConfig};
use tempfile::TempDir;
use tokio::time::sleep;

use crate::disk_cache::build_disk_config;
use crate::fixture::*;
use crate::mock_bulk::Fault;

/// About 4 MiB when stored, in 500 blocks.
const PAGE_COUNT: u32 = 2_000;
const PAGES_PER_BLOCK: u32 = 4;

/// A whole read of the session takes three requests.
fn build_fixture(config: ReadConfig) -> Fixture {
    Fixture::new(ReadConfig { cold_request_bytes: 3 << 19, bulk_block_bytes: PAGES_PER_BLOCK * PAGE_SIZE, ..config })
}

/// The warm set has the first 20 pages.
async fn create_offloaded_session(fixture: &Fixture, page_count: u32, has_warm_set: bool) -> PackSet {
    let mut packs = Vec::new();
    for (id, page_count, is_warm_set) in [(1, page_count, false), (2, 20, has_warm_set)] {
        let pages = (1..=page_count).map(|number| build_page(1, number));
        let info = fixture.write_pages(PackId(id), Tier::Bulk, pages).await;
        packs.push(PackInfo { tier: Tier::Cold, is_warm_set, ..info });
    }
    let mut state = fixture.bulk.state.lock();
    (state.transferred_bytes, state.round_trip_count, state.median_latency) = (0, 0, Duration::from_millis(30));
    PackSet::new(&fixture.store, UID, Manifest { packs, ..Manifest::default() }, &[])
}

/// Reads a page of each of `count` blocks at once, from `first_number` on.
async fn read_leaves(set: &PackSet, first_number: u32, count: u32) {
    let read_leaf = async |number| assert_eq!(fetch_page(set, number).await, Ok(build_page(1, number)));
    join_all((0..count).map(|index| read_leaf(first_number + index * PAGES_PER_BLOCK))).await;
}

fn count_fetched_percent(fixture: &Fixture, set: &PackSet) -> u64 {
    let size_bytes: u64 = set.manifest().packs.iter().map(|info| info.size_bytes).sum();
    100 * fixture.bulk.state.lock().transferred_bytes / size_bytes
}

#[tokio::test(start_paused = true)]
async fn wake_reads_single_blocks_only_of_a_large_session_with_a_warm_set() {
    for (page_count, has_warm_set, is_whole) in
        [(PAGE_COUNT, true, false), (PAGE_COUNT, false, true), (500, true, true)]
    {
        let fixture = build_fixture(build_config());
        let set = create_offloaded_session(&fixture, page_count, has_warm_set).await;
        read_leaves(&set, 1, 5).await;
        // The transaction and the prefetch of each statement miss the same leaves.
        join_all((0..10).map(|_| read_leaves(&set, 100, 8))).await;
        sleep(Duration::from_secs(60)).await;
        let percent = count_fetched_percent(&fixture, &set);
        assert!(if is_whole { percent == 100 } else { percent <= 3 }, "{percent}% of {page_count} pages");
        assert_eq!(fixture.bulk.state.lock().round_trip_count, if is_whole { 1 } else { 2 });
    }
}

#[tokio::test(start_paused = true)]
async fn session_whose_steps_keep_missing_is_read_whole_once() {
    for (leaf_count, expected_round_trip_count) in [(1, 14), (100, 2)] {
        let fixture = build_fixture(build_config());
        let set = create_offloaded_session(&fixture, PAGE_COUNT, true).await;
        for first_number in (21..PAGE_COUNT - 400).step_by((leaf_count * PAGES_PER_BLOCK) as usize) {
            read_leaves(&set, first_number, leaf_count).await;
        }
        assert!((100..115).contains(&count_fetched_percent(&fixture, &set)));
        assert_eq!(fixture.bulk.state.lock().round_trip_count, expected_round_trip_count);
    }
}

#[tokio::test(start_paused = true)]
async fn step_with_serial_reads_takes_one_round_trip_for_all_its_leaves() {
    // In the second case an earlier step has loaded the indexes.
    for (has_earlier_step, expected_round_trip_count) in [(false, 1), (true, 2)] {
        let fixture = build_fixture(build_config());
        let set = create_offloaded_session(&fixture, PAGE_COUNT, true).await;
        if has_earlier_step {
            read_leaves(&set, 1, 1).await;
        }
        set.expect_serial_reads();
        for number in (1..=8).map(|index| index * 200) {
            read_leaves(&set, number, 1).await;
        }
        assert_eq!(fixture.bulk.state.lock().round_trip_count, expected_round_trip_count);
        assert!((100..103).contains(&count_fetched_percent(&fixture, &set)));
    }
}

#[tokio::test(start_paused = true)]
async fn step_with_serial_reads_fetches_single_blocks_of_a_large_or_prefetched_session() {
    for is_prefetched in [false, true] {
        let wake_read_bytes = if is_prefetched { 32 << 20 } else { 2 << 20 };
        let fixture = build_fixture(ReadConfig { wake_read_bytes, ..build_config() });
        let set = create_offloaded_session(&fixture, PAGE_COUNT, true).await;
        if is_prefetched {
            fixture.store.prefetch_cold_packs(UID, set.manifest()).await.unwrap();
        }
        set.expect_serial_reads();
        for number in [200, 400] {
            read_leaves(&set, number, 1).await;
        }
        assert!(count_fetched_percent(&fixture, &set) <= 3, "is_prefetched: {is_prefetched}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_wake_of_several_round_trips_sends_a_read_three_times() {
    for has_warm_set in [false, true] {
        let bulk = BulkConfig { max_attempts: 1, ..BulkConfig::default() };
        let fixture = build_fixture(ReadConfig { bulk, ..build_config() });
        let set = create_offloaded_session(&fixture, if has_warm_set { PAGE_COUNT } else { 30 }, has_warm_set).await;
        // The wake sends one request for each of the two packs.
        fixture.bulk.state.lock().faults = [Fault::LostResponse; 4].into();
        assert_eq!(fetch_page(&set, 1).await.is_ok(), has_warm_set);
        assert_eq!(fixture.count_requests("get"), if has_warm_set { 6 } else { 4 });
    }
}

#[tokio::test(start_paused = true)]
async fn offloaded_session_is_filled_after_the_misses_of_several_steps() {
    let directory = TempDir::new().unwrap();
    let fixture = build_fixture(build_config());
    let manifest = create_offloaded_session(&fixture, PAGE_COUNT, true).await.manifest().clone();
    let store =
        PackStore::new(fixture.shard.clone(), fixture.bulk.clone(), CLUSTER, build_disk_config(&directory, None))
            .unwrap();
    let (set, request) = (PackSet::new(&store, UID, manifest, &[]), FillRequest::default());
    for step_count in 1..=4 {
        set.record_misses(&request, &Vec::from_iter((100..135).map(PageNumber)));
        sleep(Duration::from_secs(30)).await;
        assert_eq!(store.count_uncached_bulk_bytes(UID, set.manifest()) == 0, step_count == 4);
        assert_eq!(fixture.count_requests("get") > 0, step_count == 4);
    }
}
