//! Measures the disk cache: `measure_local_copy DATABASE_FILE`, with a SQLite file of 4 KiB pages.
//!
//! First the cost of reading a random page from the cache's compressed blocks, against reading it from the plain file,
//! with and without the kernel's page cache. Then sixty empty processes that start together on a link whose bandwidth,
//! like their fill budget and their misses, is a tenth of the fleet's, in simulated time.

#[allow(dead_code)]
#[path = "../tests/reads/fixture.rs"]
mod fixture;
#[path = "../tests/reads/mock_bulk.rs"]
mod mock_bulk;

use std::fs::File;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::time::Duration;

use fixture::*;
use quirelog_format::{Manifest, PackId, Page, PageNumber, Tier};
use quirelog_pages::read::{DiskCacheConfig, FillRequest, PackSet, PackStore, ReadConfig};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::fs::{Advice, fadvise};
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

const MIB: f64 = 1024.0 * 1024.0;
const PROCESS_COUNT: usize = 60;
const LINK_BYTES_PER_S: f64 = 20.0 * MIB;
const MISS_INTERVAL: Duration = Duration::from_millis(500);
const START_DURATION: Duration = Duration::from_secs(90);

fn build_disk_config(directory: &TempDir) -> ReadConfig {
    let disk_cache = Some(DiskCacheConfig { directory: directory.path().into(), size_bytes: None });
    ReadConfig { memory_cache_bytes: 0, disk_cache, ..build_config() }
}

fn read_plain_page(file: &File, number: u32) -> Page {
    let mut bytes = vec![0; PAGE_SIZE as usize];
    file.read_exact_at(&mut bytes, u64::from(number - 1) * u64::from(PAGE_SIZE)).unwrap();
    Page::new(PageNumber(number), bytes.into())
}

fn format_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    format!("p50 {p50:.1?}, p99 {p99:.1?}")
}

async fn measure_page_reads(plain_file: File) {
    let directory = TempDir::new().unwrap();
    let fixture = Fixture::new(build_disk_config(&directory));
    let page_count = (plain_file.metadata().unwrap().len() / u64::from(PAGE_SIZE)) as u32;
    let pages = (1..=page_count).map(|number| read_plain_page(&plain_file, number));
    let set = fixture.open_packs(vec![fixture.write_pages(PackId(1), Tier::Bulk, pages).await]);
    let list_first = |path: &std::path::Path| path.read_dir().unwrap().next().unwrap().unwrap().path();
    let cache_file = File::open(list_first(&list_first(directory.path()))).unwrap();
    let [plain_mib, cache_mib] = [&plain_file, &cache_file].map(|file| file.metadata().unwrap().blocks() / 2048);
    println!("plain: {plain_mib} MiB; compressed: {cache_mib} MiB");
    fadvise(&plain_file, 0, None, Advice::Random).unwrap();
    cache_file.sync_all().unwrap();

    let mut random = ChaCha8Rng::seed_from_u64(1);
    for (label, read_count) in [("in the kernel's cache", 50_000), ("from the device", 2_000)] {
        let (mut plain, mut compressed) = (Vec::new(), Vec::new());
        for _ in 0..read_count {
            if label == "from the device" {
                [&plain_file, &cache_file].iter().for_each(|file| fadvise(file, 0, None, Advice::DontNeed).unwrap());
            }
            let (number, started_at) = (random.random_range(1..=page_count), std::time::Instant::now());
            let expected = read_plain_page(&plain_file, number);
            plain.push(started_at.elapsed());
            let started_at = std::time::Instant::now();
            let page = match set.try_read_page(PageNumber(number)) {
                Some(page) => page,
                None => fetch_page(&set, number).await.unwrap(),
            };
            compressed.push(started_at.elapsed());
            assert!(page == expected);
        }
        println!("{label}: plain {}; compressed {}", format_latencies(plain), format_latencies(compressed));
    }
    println!("{} GETs", fixture.count_requests("get"));
}

/// Misses random pages at a steady rate, and returns their latencies.
async fn run_process(store: PackStore, manifest: Manifest, seed: u64) -> Vec<Duration> {
    let (mut random, page_count) = (ChaCha8Rng::seed_from_u64(seed), manifest.state.page_count);
    let (set, request, started_at) = (PackSet::new(&store, UID, manifest, &[]), FillRequest::default(), Instant::now());
    store.set_server_count(PROCESS_COUNT);
    let mut latencies = Vec::new();
    while started_at.elapsed() < START_DURATION {
        sleep(MISS_INTERVAL.mul_f64(2.0 * random.random::<f64>())).await;
        let (number, missed_at) = (PageNumber(random.random_range(1..=page_count)), Instant::now());
        if set.try_read_page(number).is_none() {
            set.record_misses(&request, &[number]);
            fetch_page(&set, number.0).await.unwrap();
            latencies.push(missed_at.elapsed());
        }
    }
    latencies
}

async fn measure_cold_start() {
    let fixture = Fixture::new(build_config());
    let manifest = fixture.open_bulk_pack(1 << 15).await.manifest().clone();
    for budget_mib_per_s in [0, 10, 51] {
        {
            let mut link = fixture.bulk.state.lock();
            (link.median_latency, link.latency_sigma) = (Duration::from_millis(30), 0.815);
            (link.bytes_per_s, link.transferred_bytes) = (Some(LINK_BYTES_PER_S), 0);
        }
        let directories: Vec<_> = (0..PROCESS_COUNT).map(|_| TempDir::new().unwrap()).collect();
        let processes = (0..).zip(&directories).map(|(seed, directory)| {
            let config =
                ReadConfig { fill_cluster_bytes_per_s: budget_mib_per_s << 20, ..build_disk_config(directory) };
            let store = PackStore::new(fixture.shard.clone(), fixture.bulk.clone(), CLUSTER, config).unwrap();
            run_process(store, manifest.clone(), seed)
        });
        let latencies = futures::future::join_all(processes).await.concat();
        let bytes_per_s = fixture.bulk.state.lock().transferred_bytes as f64 / START_DURATION.as_secs_f64();
        let link_percent = 100.0 * bytes_per_s / LINK_BYTES_PER_S;
        println!(
            "budget {budget_mib_per_s} MiB/s: {link_percent:.0}% of the link; misses {}",
            format_latencies(latencies)
        );
    }
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let path = std::env::args().nth(1).expect("usage: measure_local_copy DATABASE_FILE");
    measure_page_reads(File::open(path).unwrap()).await;
    measure_cold_start().await;
}
