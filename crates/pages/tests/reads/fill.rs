//! Background filling of the disk cache, in simulated time.

use std::time::Duration;

use quirelog_format::{Manifest, PageNumber, Tier};
use quirelog_pages::read::{FillRequest, PackSet, PackStore, ReadConfig};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::disk_cache::{build_disk_config, count_allocated_bytes, read_blocks};
use crate::fixture::*;
use crate::mock_bulk::Fault;

/// About 8 MiB when stored.
const PAGE_COUNT: u32 = 4_000;
const LATENCY: Duration = Duration::from_millis(30);

/// A process with an empty disk that has just missed enough pages of a session to fill it.
struct Process {
    directory: TempDir,
    store: PackStore,
    set: PackSet,
    _request: FillRequest,
}

async fn create_session() -> (Fixture, Manifest) {
    let fixture = Fixture::new(build_config());
    let manifest = fixture.open_packs(vec![fixture.write_pack(1, Tier::Bulk, 1..=PAGE_COUNT).await]).manifest().clone();
    fixture.bulk.state.lock().median_latency = LATENCY;
    (fixture, manifest)
}

fn start_process(fixture: &Fixture, manifest: &Manifest, size_bytes: Option<u64>, budget_bytes_per_s: u64) -> Process {
    let directory = TempDir::new().unwrap();
    let config = ReadConfig {
        fill_min_miss_count: 1,
        fill_cluster_bytes_per_s: budget_bytes_per_s,
        scan_request_bytes: 128 << 10,
        ..build_disk_config(&directory, size_bytes)
    };
    let store = PackStore::new(fixture.shard.clone(), fixture.bulk.clone(), CLUSTER, config).unwrap();
    let (set, request) = (PackSet::new(&store, UID, manifest.clone(), &[]), FillRequest::default());
    set.record_misses(&request, &[PageNumber(1)]);
    Process { directory, store, set, _request: request }
}

/// The mean rate of all processes over the next `seconds`.
async fn measure_bytes_per_s(fixture: &Fixture, seconds: u64) -> u64 {
    let initial_bytes = fixture.bulk.state.lock().transferred_bytes;
    sleep(Duration::from_secs(seconds)).await;
    (fixture.bulk.state.lock().transferred_bytes - initial_bytes) / seconds
}

#[tokio::test(start_paused = true)]
async fn filling_downloads_each_block_once() {
    let (fixture, manifest) = create_session().await;
    let process = start_process(&fixture, &manifest, None, 512 << 20);
    fetch_page(&process.set, 1).await.unwrap();
    sleep(Duration::from_secs(30)).await;
    assert_eq!(process.store.count_uncached_bulk_bytes(UID, &manifest), 0);
    assert!(fixture.bulk.state.lock().transferred_bytes < manifest.packs[0].size_bytes);
    assert_eq!(read_blocks(&fixture, &process.set, PAGE_COUNT).await, 0);
}

#[tokio::test(start_paused = true)]
async fn filling_leaves_bulk_storage_to_the_first_steps_after_a_failover() {
    let (fixture, manifest) = create_session().await;
    let _process = start_process(&fixture, &manifest, None, 512 << 20);
    assert_eq!(measure_bytes_per_s(&fixture, 1).await, 0);
    assert!(measure_bytes_per_s(&fixture, 3).await > 0);
}

#[tokio::test(start_paused = true)]
async fn filling_takes_the_highest_pages_and_stops_before_the_cache_is_full() {
    let (fixture, manifest) = create_session().await;
    let process = start_process(&fixture, &manifest, Some(2 << 20), 512 << 20);
    sleep(Duration::from_secs(30)).await;
    assert!((3 << 19..2 << 20).contains(&count_allocated_bytes(&process.directory)));
    assert!(fixture.bulk.state.lock().transferred_bytes < 5 << 19);
    assert!(process.set.try_read_page(PageNumber(PAGE_COUNT)) == Some(build_page(1, PAGE_COUNT)));
}

#[tokio::test(start_paused = true)]
async fn processes_share_the_budget_of_the_cluster() {
    const BUDGET_BYTES_PER_S: u64 = 1 << 20;
    let (fixture, manifest) = create_session().await;
    let processes: Vec<_> = (0..8).map(|_| start_process(&fixture, &manifest, None, BUDGET_BYTES_PER_S)).collect();
    processes.iter().for_each(|process| process.store.set_server_count(processes.len()));
    assert!(measure_bytes_per_s(&fixture, 10).await < BUDGET_BYTES_PER_S / 2);
    sleep(Duration::from_secs(20)).await;
    let bytes_per_s = measure_bytes_per_s(&fixture, 20).await;
    assert!(bytes_per_s.abs_diff(BUDGET_BYTES_PER_S) < BUDGET_BYTES_PER_S / 10, "{bytes_per_s}");
}

#[tokio::test(start_paused = true)]
async fn filling_backs_off_while_bulk_storage_is_slow() {
    const BUDGET_BYTES_PER_S: u64 = 128 << 10;
    let (fixture, manifest) = create_session().await;
    let process = start_process(&fixture, &manifest, None, BUDGET_BYTES_PER_S);
    read_blocks(&fixture, &process.set, 20 * 16).await;
    sleep(Duration::from_secs(25)).await;
    assert!(measure_bytes_per_s(&fixture, 5).await > BUDGET_BYTES_PER_S / 2);

    fixture.bulk.state.lock().median_latency = 10 * LATENCY;
    sleep(Duration::from_secs(15)).await;
    assert!(measure_bytes_per_s(&fixture, 60).await < BUDGET_BYTES_PER_S / 10);

    fixture.bulk.state.lock().median_latency = LATENCY;
    read_blocks(&fixture, &process.set, 40 * 16).await;
    let recovered_at = Instant::now();
    while process.store.count_uncached_bulk_bytes(UID, &manifest) > 0 {
        assert!(recovered_at.elapsed() < Duration::from_secs(600));
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn filling_stops_when_bulk_storage_or_the_disk_fails() {
    for is_disk_failing in [false, true] {
        let (fixture, manifest) = create_session().await;
        let process = start_process(&fixture, &manifest, None, 512 << 20);
        if is_disk_failing {
            std::fs::remove_dir_all(process.directory.path()).unwrap();
            std::fs::write(process.directory.path(), "").unwrap();
        } else {
            fixture.bulk.state.lock().faults = vec![Fault::Error; 10_000].into();
        }
        sleep(Duration::from_secs(30)).await;
        assert_eq!(measure_bytes_per_s(&fixture, 60).await, 0);
        assert!((1..100).contains(&fixture.count_requests("get")));
        std::fs::remove_file(process.directory.path()).ok();
    }
}
