//! Wakes and cold reads while bulk storage has a high latency or little bandwidth, in simulated time.

use std::cell::Cell;
use std::time::Duration;

use futures::future::join_all;
use quirelog_format::{DatabaseState, Manifest, PackId, PackInfo, SessionUid, Tier};
use quirelog_pages::bulk::BulkConfig;
use quirelog_pages::read::{PackError, PackSet, ReadConfig};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::{Instant, sleep};

use crate::fixture::*;
use crate::mock_bulk::Fault;

/// A pack of about 1 MiB, which a wake reads in five parts.
const LARGE_PAGE_COUNT: u32 = 512;
/// Stored in about half of that.
const BLOCK_BYTES: u32 = 16 << 10;
const WINDOW_BYTES: u64 = 4 << 20;

/// The limits on bytes are about a twentieth of the defaults.
fn build_fixture(max_requests: u64) -> Fixture {
    build_fixture_with_limits(BulkConfig { max_requests, ..Default::default() })
}

/// Its 24 reads in flight deliver 24 a second at a latency of 1 s.
fn build_fixture_with_fixed_capacity() -> Fixture {
    build_fixture_with_limits(BulkConfig { max_requests: 32, max_demand_limit_factor: 1, ..Default::default() })
}

fn build_fixture_with_limits(bulk: BulkConfig) -> Fixture {
    let bulk = BulkConfig { max_bytes: 2 * WINDOW_BYTES, hedged_read_share: 0.0, ..bulk };
    let fixture = Fixture::new(ReadConfig {
        bulk,
        cold_request_bytes: 256 << 10,
        bulk_block_bytes: BLOCK_BYTES,
        ..build_config()
    });
    fixture.bulk.state.lock().shares_link = true;
    fixture
}

/// Each session has one cold pack with the pages of `build_page(1, _)`. Their uids and pack ids start at `first_id`.
async fn create_offloaded_sessions(fixture: &Fixture, first_id: u64, count: u64, page_count: u32) -> Vec<PackSet> {
    let pages = (1..=page_count).map(|number| build_page(1, number));
    let source = fixture.write_pages(PackId(first_id), Tier::Bulk, pages).await;
    let mut sets = Vec::new();
    for id in first_id + 1..=first_id + count {
        fixture.store.copy_bulk_pack((UID, source.id), (SessionUid(id), PackId(id))).await.unwrap();
        let packs = vec![PackInfo { id: PackId(id), tier: Tier::Cold, ..source.clone() }];
        let state = DatabaseState { page_size: PAGE_SIZE, page_count, ..DatabaseState::default() };
        sets.push(PackSet::new(&fixture.store, SessionUid(id), Manifest { version: 1, state, packs }, &[]));
    }
    fixture.bulk.state.lock().transferred_bytes = 0;
    sets
}

fn set_link(fixture: &Fixture, latency_ms: u64, bytes_per_s: Option<f64>) {
    let mut state = fixture.bulk.state.lock();
    (state.median_latency, state.latency_sigma, state.bytes_per_s) =
        (Duration::from_millis(latency_ms), 0.2, bytes_per_s);
}

/// Reads three pages in turn, as a step does that descends a B-tree.
async fn run_step(set: &PackSet) -> Result<(), PackError> {
    let page_count = set.manifest().state.page_count;
    for number in [1, page_count.div_ceil(2), page_count] {
        assert_eq!(fetch_page(set, number).await?, build_page(1, number));
    }
    Ok(())
}

/// Starts one step for each of `sets`, open loop. Returns each result with its duration.
async fn run_steps_at_rate(sets: &[PackSet], steps_per_s: u32) -> Vec<(Result<(), PackError>, Duration)> {
    let run_delayed_step = async |(index, set)| {
        sleep(Duration::from_secs(index) / steps_per_s).await;
        let started_at = Instant::now();
        (run_step(set).await, started_at.elapsed())
    };
    join_all((0..).zip(sets).map(run_delayed_step)).await
}

#[tokio::test(start_paused = true)]
async fn wakes_take_only_the_latency_of_a_slow_bucket() {
    for (latency_ms, steps_per_s) in [(1_000, 120), (3_000, 20)] {
        let fixture = build_fixture(256);
        let sets = create_offloaded_sessions(&fixture, 10, 30 * u64::from(steps_per_s), 2).await;
        set_link(&fixture, latency_ms, None);
        let results = run_steps_at_rate(&sets, steps_per_s).await;
        assert!(results.iter().all(|(result, _)| result.is_ok()), "latency_ms={latency_ms}");
        let mean_duration = results.iter().map(|(_, duration)| *duration).sum::<Duration>() / results.len() as u32;
        assert!(mean_duration < Duration::from_millis(latency_ms) * 3 / 2, "{mean_duration:?} at {latency_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn overloaded_bucket_delivers_every_read_that_is_sent() {
    for (fixture, limit_factor) in [(build_fixture_with_fixed_capacity(), 1), (build_fixture(32), 4)] {
        let sets = create_offloaded_sessions(&fixture, 10, 6_000 * u64::from(limit_factor), 2).await;
        set_link(&fixture, 1_000, None);
        let results = run_steps_at_rate(&sets, 100 * limit_factor).await;
        let success_count = results.iter().filter(|(result, _)| result.is_ok()).count();
        // Each read in flight delivers about one a second.
        assert!(success_count >= 24 * 60 * limit_factor as usize, "{success_count} steps succeeded");
        assert!(success_count < sets.len() / 2, "{success_count} steps succeeded, so the bucket is not overloaded");
        let get_count = fixture.count_requests("get");
        assert!(get_count <= success_count + success_count / 100, "{success_count} steps took {get_count} GETs");
        assert!(results.iter().all(|(_, duration)| *duration <= Duration::from_millis(15_010)));
    }
}

/// The configured limit of 24 reads in flight would deliver a third of them.
#[tokio::test(start_paused = true)]
async fn limit_on_reads_rises_with_the_latency_of_a_bucket_that_delivers_them() {
    let fixture = build_fixture(32);
    let sets = create_offloaded_sessions(&fixture, 10, 4_200, 2).await;
    set_link(&fixture, 1_000, None);
    assert!(run_steps_at_rate(&sets, 70).await.iter().all(|(result, _)| result.is_ok()));
}

/// Each step needs three blocks, so the bucket can finish 8 of the 30 a second.
#[tokio::test(start_paused = true)]
async fn overloaded_bucket_finishes_the_steps_that_it_has_begun() {
    let fixture = build_fixture_with_fixed_capacity();
    let mut sets = create_offloaded_sessions(&fixture, 10, 30 * 120, 100).await;
    // Nothing reads a pack whole that is not cold.
    let index = fixture
        .store
        .read_hot_blob(&PackInfo { id: PackId(10), tier: Tier::Bulk, ..sets[0].manifest().packs[0].clone() })
        .await
        .unwrap();
    for (id, set) in (11..).zip(&mut sets) {
        let mut manifest = set.manifest().clone();
        manifest.packs[0].tier = Tier::Bulk;
        *set = PackSet::new(&fixture.store, SessionUid(id), manifest, &[(PackId(id), index.clone())]);
    }
    set_link(&fixture, 1_000, None);
    let success_count = run_steps_at_rate(&sets, 30).await.iter().filter(|(result, _)| result.is_ok()).count();
    let get_count = fixture.count_requests("get");
    assert!(3 * success_count >= get_count * 9 / 10, "{success_count} steps succeeded with {get_count} GETs");
}

#[tokio::test(start_paused = true)]
async fn concurrent_wakes_on_a_slow_link_fetch_little_more_than_their_steps_need() {
    let fixture = build_fixture(256);
    let sets = create_offloaded_sessions(&fixture, 10, 64, LARGE_PAGE_COUNT).await;
    set_link(&fixture, 30, Some(1e6));
    let started_at = Instant::now();
    assert_eq!(join_all(sets.iter().map(run_step)).await, vec![Ok(()); 64]);
    let transferred_bytes = fixture.bulk.state.lock().transferred_bytes;
    assert!(transferred_bytes < WINDOW_BYTES + 64 * (32 << 10), "{transferred_bytes} bytes");
    assert!(started_at.elapsed() < Duration::from_secs(7), "{:?}", started_at.elapsed());
}

#[tokio::test(start_paused = true)]
async fn whole_reads_reserve_their_memory_and_other_wakes_do_not_wait_for_it() {
    let total_read_ahead_bytes = 3 << 20;
    let fixture = Fixture::new(ReadConfig { total_read_ahead_bytes, bulk_block_bytes: BLOCK_BYTES, ..build_config() });
    let sets = create_offloaded_sessions(&fixture, 10, 16, LARGE_PAGE_COUNT).await;
    set_link(&fixture, 30, None);
    let get_reserved_bytes = async {
        sleep(Duration::from_millis(1)).await;
        fixture.store.get_read_ahead_bytes()
    };
    let (results, reserved_bytes) = tokio::join!(join_all(sets.iter().map(run_step)), get_reserved_bytes);
    assert_eq!(results, vec![Ok(()); 16]);
    assert_eq!(reserved_bytes, 2 * sets[0].manifest().packs[0].size_bytes);
    assert!(fixture.bulk.state.lock().transferred_bytes < total_read_ahead_bytes);
    assert_eq!(fixture.store.get_read_ahead_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn step_does_not_wait_for_a_late_whole_read_whose_blocks_are_kept() {
    let fixture = build_fixture(256);
    let set = create_offloaded_sessions(&fixture, 10, 1, LARGE_PAGE_COUNT).await.remove(0);
    set_link(&fixture, 30, Some(200e3));
    let started_at = Instant::now();
    run_step(&set).await.unwrap();
    assert!(started_at.elapsed() < Duration::from_secs(3), "{:?}", started_at.elapsed());
    sleep(Duration::from_secs(15)).await;
    let get_count = fixture.count_requests("get");
    for number in 1..=LARGE_PAGE_COUNT {
        assert_eq!(fetch_page(&set, number).await, Ok(build_page(1, number)));
    }
    assert_eq!(fixture.count_requests("get"), get_count);
}

#[tokio::test(start_paused = true)]
async fn whole_read_keeps_the_parts_beside_one_that_fails() {
    let bulk = BulkConfig { max_attempts: 1, ..BulkConfig::default() };
    let fixture = Fixture::new(ReadConfig {
        bulk,
        cold_request_bytes: 256 << 10,
        bulk_block_bytes: BLOCK_BYTES,
        ..build_config()
    });
    let set = create_offloaded_sessions(&fixture, 10, 1, LARGE_PAGE_COUNT).await.remove(0);
    fixture.bulk.state.lock().faults = [Fault::None, Fault::Error].into();
    for number in 1..=LARGE_PAGE_COUNT {
        assert_eq!(fetch_page(&set, number).await, Ok(build_page(1, number)));
    }
    let size_bytes = set.manifest().packs[0].size_bytes;
    assert!(fixture.bulk.state.lock().transferred_bytes < size_bytes + size_bytes / 4);
}

#[tokio::test(start_paused = true)]
async fn whole_reads_stop_on_a_slow_link_and_resume_once_it_is_fast() {
    let fixture = build_fixture(256);
    let sets = create_offloaded_sessions(&fixture, 10, 60, LARGE_PAGE_COUNT).await;
    let count_whole_reads = async |sets, bytes_per_s| {
        set_link(&fixture, 30, bytes_per_s);
        assert!(run_steps_at_rate(sets, 2).await.iter().all(|(result, _)| result.is_ok()));
        std::mem::take(&mut fixture.bulk.state.lock().transferred_bytes) / sets[0].manifest().packs[0].size_bytes
    };
    let slow_count = count_whole_reads(&sets[..30], Some(400e3)).await;
    sleep(Duration::from_secs(20)).await;
    let fast_count = count_whole_reads(&sets[30..], None).await;
    assert!(slow_count <= 10 && fast_count >= 25, "{slow_count} and {fast_count} of 30 packs were read whole");
}

/// The window holds three packs. The others take an index, seven misses, and up to three round trips for two more windows.
/// Block by block, each step would take 31.
#[tokio::test(start_paused = true)]
async fn wake_that_finds_no_room_reads_its_pack_whole_if_the_step_keeps_missing() {
    for is_concurrent in [false, true] {
        let fixture = build_fixture(256);
        let sets = create_offloaded_sessions(&fixture, 10, 9, LARGE_PAGE_COUNT).await;
        set_link(&fixture, 1_000, None);
        fixture.bulk.state.lock().latency_sigma = 0.0;
        let (started_at, earlier_count) = (Instant::now(), fixture.count_requests("get"));
        let read_rows = async |set| {
            let read_row = async |number| assert_eq!(fetch_page(set, number).await, Ok(build_page(1, number)));
            let numbers = (1..=30).map(|index| index * 17);
            if is_concurrent {
                join_all(numbers.map(read_row)).await;
            } else {
                for number in numbers {
                    read_row(number).await;
                }
            }
        };
        join_all(sets.iter().map(read_rows)).await;
        let (duration, get_count) = (started_at.elapsed(), fixture.count_requests("get") - earlier_count);
        assert!(duration < Duration::from_secs(if is_concurrent { 3 } else { 12 }), "{duration:?}");
        assert!(get_count < 9 * 18, "{get_count} GETs");
    }
}

/// The burst is five times the window.
#[tokio::test(start_paused = true)]
async fn burst_of_wakes_beyond_the_window_takes_a_few_round_trips() {
    let fixture = build_fixture(256);
    let sets = create_offloaded_sessions(&fixture, 10, 100, 100).await;
    set_link(&fixture, 1_000, None);
    fixture.bulk.state.lock().latency_sigma = 0.0;
    let started_at = Instant::now();
    let read_rows = async |set| {
        for number in (1..=100).step_by(8) {
            assert_eq!(fetch_page(set, number).await, Ok(build_page(1, number)));
        }
    };
    join_all(sets.iter().map(read_rows)).await;
    let duration = started_at.elapsed();
    assert!(duration < Duration::from_millis(5_500), "the burst took over five round trips: {duration:?}");
}

#[tokio::test(start_paused = true)]
async fn waiters_of_one_wake_fail_together() {
    for page_count in [2, LARGE_PAGE_COUNT] {
        let fixture = build_fixture(256);
        let set = create_offloaded_sessions(&fixture, 10, 1, page_count).await.remove(0);
        let started_at = Instant::now();
        fixture.bulk.state.lock().outage_ends_at = Some(started_at + Duration::from_secs(600));
        let results = join_all((0..8).map(|_| run_step(&set))).await;
        assert!(results.iter().all(|result| matches!(result, Err(PackError::BulkUnavailable(_)))), "{results:?}");
        assert!(started_at.elapsed() < Duration::from_secs(16), "{:?}", started_at.elapsed());
        fixture.bulk.state.lock().outage_ends_at = None;
        run_step(&set).await.unwrap();
    }
}

/// The bounds follow from what the steps need: an index and three blocks for each session.
#[tokio::test(start_paused = true)]
async fn random_backlog_of_wakes_drains_in_linear_time_and_bounded_memory() {
    for seed in 0..24 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let max_requests = 16 << random.random_range(1..=4);
        let fixture = build_fixture(max_requests);
        let mut sets = Vec::new();
        for (first_id, page_counts) in [(1_000, 1..8), (2_000, 70..120), (3_000, 200..700)] {
            let (count, page_count) = (random.random_range(1..200), random.random_range(page_counts));
            sets.extend(create_offloaded_sessions(&fixture, first_id, count, page_count).await);
        }
        let (latency_ms, bytes_per_s) = (20 << random.random_range(0..=7), 3e5 * random.random_range(1.0..30.0));
        set_link(&fixture, latency_ms, Some(bytes_per_s));
        let draw_fault = |_| [Fault::Error, Fault::LostResponse].get(random.random_range(0..50)).copied();
        fixture.bulk.state.lock().faults =
            (0..1_000).map(draw_fault).map(|fault| fault.unwrap_or(Fault::None)).collect();

        let needed_bytes = sets.len() as u64 * (32 << 10);
        let round_count = (4 * sets.len() as u64).div_ceil(max_requests * 3 / 4) + 4;
        let min_duration = Duration::from_millis(round_count * latency_ms)
            + Duration::from_secs_f64((WINDOW_BYTES + needed_bytes) as f64 / bytes_per_s);
        let peak_reserved_bytes = Cell::new(0);
        let repeat_step = async |set| {
            while let Err(error) = run_step(set).await {
                assert!(matches!(error, PackError::BulkUnavailable(_)), "seed {seed}: {error}");
                sleep(Duration::from_secs(1)).await;
            }
            peak_reserved_bytes.update(|bytes| fixture.store.get_read_ahead_bytes().max(bytes));
        };
        // A lost response costs the timeouts of its attempts.
        let max_duration = 2 * min_duration + Duration::from_secs(15);
        let result = tokio::time::timeout(max_duration, join_all(sets.iter().map(repeat_step))).await;
        assert!(result.is_ok(), "seed {seed}: {} wakes took over {max_duration:?}", sets.len());
        let transferred_bytes = fixture.bulk.state.lock().transferred_bytes;
        assert!(
            transferred_bytes <= 2 * (WINDOW_BYTES + needed_bytes),
            "seed {seed}: {transferred_bytes} bytes, {} wakes, {latency_ms} ms, {bytes_per_s} bytes/s",
            sets.len()
        );
        assert!(peak_reserved_bytes.get() <= WINDOW_BYTES, "seed {seed}");
        sleep(Duration::from_secs(16)).await;
        assert_eq!(fixture.store.get_read_ahead_bytes(), 0, "seed {seed}");
    }
}
