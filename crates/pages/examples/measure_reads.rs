//! Prints read latency and scan throughput against a model of bulk storage, in simulated time: 30 ms at the median,
//! 200 ms at p99, and a shared link of 200 MiB/s. Simulated time leaves out CPU, which is measured separately.

#[allow(dead_code)]
#[path = "../tests/reads/fixture.rs"]
mod fixture;
#[path = "../tests/reads/mock_bulk.rs"]
mod mock_bulk;

use std::time::Duration;

use fixture::*;
use futures::TryStreamExt;
use quirelog_format::{PackInfo, PageNumber, Tier};
use quirelog_pages::read::{PackSet, PackStore, ReadConfig, ScanReader};
use tokio::time::Instant;

const MIB: f64 = 1024.0 * 1024.0;
const PAGE_COUNT: u32 = 1 << 19;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let mut fixture = Fixture::new(build_config());
    {
        let mut link = fixture.bulk.state.lock();
        (link.median_latency, link.latency_sigma, link.bytes_per_s) =
            (Duration::from_millis(30), 0.815, Some(200.0 * MIB));
    }
    let started_at = Instant::now();
    let mut packs = vec![fixture.write_pack(1, Tier::Bulk, 1..=PAGE_COUNT).await];
    print_throughput(&fixture, "upload", started_at);
    for id in 2..10 {
        packs.push(fixture.write_pack(id, Tier::Bulk, (id as u32..=PAGE_COUNT).step_by(251)).await);
    }
    for read_ahead_mib in [8, 32, 64, 96] {
        let config = ReadConfig { scan_read_ahead_bytes: read_ahead_mib << 20, ..build_config() };
        let (set, started_at) = (reopen_packs(&mut fixture, &packs, config), Instant::now());
        set.stream_pages(select_all(false)).try_for_each(async |_| Ok(())).await.unwrap();
        print_throughput(&fixture, &format!("stream, {read_ahead_mib} MiB of read-ahead"), started_at);
    }
    let (mut reader, started_at) =
        (ScanReader::new(reopen_packs(&mut fixture, &packs, build_config())), Instant::now());
    for number in (1..=PAGE_COUNT).step_by(3) {
        reader.read_page(PageNumber(number)).await.unwrap();
    }
    print_throughput(&fixture, "query reading every third page", started_at);

    for share in [0.0, 0.05, 0.1, 0.25, 0.5, 1.0] {
        let mut config = build_config();
        config.bulk.hedged_read_share = share;
        let set = reopen_packs(&mut fixture, &packs, config);
        let numbers: Vec<u32> = (1..PAGE_COUNT).step_by(251).collect();
        let mut latencies = Vec::new();
        for number in &numbers {
            let started_at = Instant::now();
            fetch_page(&set, *number).await.unwrap();
            latencies.push(started_at.elapsed());
        }
        latencies.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        let gets_per_read = fixture.count_requests("get") as f64 / numbers.len() as f64;
        let started_at = std::time::Instant::now();
        assert!((0..100).all(|_| numbers.iter().all(|number| set.try_read_page(PageNumber(*number)).is_some())));
        let hit_time = started_at.elapsed() / (100 * numbers.len() as u32);
        println!("hedging {share}: p50 {p50:?}, p99 {p99:?}, {gets_per_read:.2} GETs a read; hit {hit_time:?} of CPU");
    }
}

fn reopen_packs(fixture: &mut Fixture, packs: &[PackInfo], config: ReadConfig) -> PackSet {
    fixture.store = PackStore::new(fixture.shard.clone(), fixture.bulk.clone(), CLUSTER, config).unwrap();
    fixture.open_packs(packs.to_vec())
}

fn print_throughput(fixture: &Fixture, label: &str, started_at: Instant) {
    let link = fixture.bulk.state.lock();
    let size_mib = link.transferred_bytes as f64 / MIB;
    let mib_per_s = size_mib / started_at.elapsed().as_secs_f64();
    println!("{label}: {mib_per_s:.0} MiB/s, {size_mib:.0} MiB in {} requests", link.requests.len());
}
