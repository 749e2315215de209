use std::time::Duration;

use futures::future::join_all;
use futures::{FutureExt, TryStreamExt, join};
use quirelog_format::{Manifest, PackId, PageNumber, SessionUid, Tier};
use quirelog_pages::bulk::{BulkConfig, Priority};
use quirelog_pages::read::{PackError, PackSet, ReadConfig};
use tokio::time::sleep;

use crate::fixture::*;
use crate::mock_bulk::Fault;

/// One page per block, so that each page costs a request of 30 ms.
fn build_fixture(bulk: BulkConfig) -> Fixture {
    let fixture = Fixture::new(ReadConfig { bulk, bulk_block_bytes: PAGE_SIZE, ..build_config() });
    fixture.bulk.state.lock().median_latency = Duration::from_millis(30);
    fixture
}

#[tokio::test(start_paused = true)]
async fn transient_faults_are_retried() {
    let fixture = build_fixture(BulkConfig { hedged_read_share: 0.0, ..BulkConfig::default() });
    let set = fixture.open_bulk_pack(4).await;
    fixture.bulk.state.lock().faults.extend([Fault::Error, Fault::FlippedBit, Fault::LostResponse]);
    assert_eq!(fetch_page(&set, 1).await, Ok(build_page(1, 1)));
    assert_eq!(fixture.count_requests("get"), 4);
}

#[tokio::test(start_paused = true)]
async fn lasting_faults_are_classified_and_not_cached() {
    let fixture = build_fixture(BulkConfig::default());
    let set = fixture.open_bulk_pack(4).await;
    for fault in [Fault::Error, Fault::LostResponse, Fault::FlippedBit] {
        fixture.bulk.state.lock().faults = [fault; 100].into();
        match (fault, fetch_page(&set, 1).await) {
            (Fault::FlippedBit, Err(PackError::Corrupt(_))) => {}
            (Fault::Error | Fault::LostResponse, Err(PackError::BulkUnavailable(_))) => {}
            unexpected => panic!("{unexpected:?}"),
        }
    }
    fixture.bulk.state.lock().faults.clear();
    assert_eq!(fetch_page(&set, 1).await, Ok(build_page(1, 1)));
}

#[tokio::test(start_paused = true)]
async fn stalled_read_is_hedged() {
    let fixture = build_fixture(BulkConfig { max_attempts: 1, ..BulkConfig::default() });
    let set = fixture.open_bulk_pack(4).await;
    fixture.bulk.state.lock().faults.push_back(Fault::LostResponse);
    assert_eq!(fetch_page(&set, 1).await, Ok(build_page(1, 1)));
}

#[tokio::test(start_paused = true)]
async fn duplicate_reads_share_a_request_that_survives_cancellation() {
    let fixture = build_fixture(BulkConfig::default());
    let set = fixture.open_bulk_pack(4).await;
    let cancelled = tokio::time::timeout(Duration::from_millis(5), fetch_page(&set, 1));
    let (cancelled, pages) = join!(cancelled, join_all((0..10).map(|_| fetch_page(&set, 1))));
    assert!(cancelled.is_err());
    assert_eq!(pages, vec![Ok(build_page(1, 1)); 10]);
    assert_eq!(fixture.count_requests("get"), 1);
}

#[tokio::test(start_paused = true)]
async fn backlog_of_one_session_delays_neither_another_session_nor_an_upload() {
    for backlog_priority in [Priority::Demand, Priority::Scan] {
        let fixture = build_fixture(BulkConfig { max_requests: 1, ..BulkConfig::default() });
        let mut info = fixture.write_pack(2, Tier::Bulk, [1]).await;
        let blobs = [(PackId(3), fixture.store.read_hot_blob(&info).await.unwrap())];
        fixture.store.copy_bulk_pack((UID, info.id), (SessionUid(2), PackId(3))).await.unwrap();
        info.id = PackId(3);
        let manifest = Manifest { packs: vec![info], ..Manifest::default() };
        let other_session = PackSet::new(&fixture.store, SessionUid(2), manifest, &blobs);
        let set = fixture.open_bulk_pack(50).await;

        let numbers: Vec<_> = (1..=50).map(PageNumber).collect();
        let others = async {
            sleep(Duration::from_millis(1)).await;
            join!(fetch_page(&other_session, 1).map(Result::unwrap), fixture.write_pack(4, Tier::Bulk, [1]));
            fixture.count_requests("get")
        };
        let (backlog, get_count) = join!(set.fetch_pages(&numbers, backlog_priority), others);
        assert_eq!(backlog.unwrap().len(), 50);
        assert!(get_count <= if backlog_priority == Priority::Demand { 4 } else { 3 }, "{get_count} reads started");
    }
}

#[tokio::test(start_paused = true)]
async fn fewer_reads_are_in_flight_only_while_more_deliver_no_more() {
    for (max_demand_limit_factor, expected_counts) in [(1, [24, 13, 24, 24]), (4, [24, 13, 24, 61])] {
        let config =
            BulkConfig { max_requests: 32, max_demand_limit_factor, hedged_read_share: 0.0, ..BulkConfig::default() };
        assert_read_limits(build_fixture(config), expected_counts).await;
    }
}

/// `expected_counts` are the reads that successive bursts send at once, after the latency has risen to 1 s.
async fn assert_read_limits(fixture: Fixture, expected_counts: [usize; 4]) {
    let set = fixture.open_bulk_pack(800).await;
    let mut numbers = 1..;
    let mut count_first_reads = async |latency_ms, bytes_per_s, page_count| {
        fixture.bulk.state.lock().median_latency = Duration::from_millis(latency_ms);
        fixture.bulk.state.lock().bytes_per_s = bytes_per_s;
        let earlier_count = fixture.count_requests("get");
        let reads = join_all(numbers.by_ref().take(page_count).map(|number| fetch_page(&set, number)));
        let (pages, count) = join!(reads, sleep(Duration::from_millis(1)).map(|()| fixture.count_requests("get")));
        assert!(pages.iter().all(Result::is_ok));
        count - earlier_count
    };
    assert_eq!(count_first_reads(200, None, 50).await, 24);
    // The link carries about 10 pages a second, so 24 reads in flight only queue.
    assert_eq!(count_first_reads(30, Some(21e3), 50).await, 24);
    assert_eq!(count_first_reads(30, None, 200).await, 3);
    assert_eq!(count_first_reads(30, None, 50).await, 24);
    // The limit falls until reads at the lowest limit have shown that this latency is the bucket's own.
    let counts = [
        count_first_reads(1_000, None, 30).await,
        count_first_reads(1_000, None, 100).await,
        count_first_reads(1_000, None, 150).await,
        count_first_reads(1_000, None, 100).await,
    ];
    assert_eq!(counts, expected_counts);
}

#[tokio::test(start_paused = true)]
async fn upload_survives_a_fault_at_each_request() {
    for (fault, index) in
        [Fault::Error, Fault::LostResponse].into_iter().flat_map(|fault| (0..7).map(move |index| (fault, index)))
    {
        let fixture = build_fixture(BulkConfig { part_size_bytes: 20_000, ..BulkConfig::default() });
        fixture.bulk.state.lock().faults.extend(vec![Fault::None; index].into_iter().chain([fault]));
        let info = fixture.write_pack(1, Tier::Bulk, 1..=40).await;
        assert_eq!(fixture.bulk.state.lock().requests.len(), 8, "create, five parts, complete and one retry");
        let pages: Vec<_> = fixture.open_packs(vec![info]).stream_pages(select_all(true)).try_collect().await.unwrap();
        assert!(pages.into_iter().eq((1..=40).map(|number| build_page(1, number))));
    }
}

/// Cloudflare R2 refuses any other upload.
#[tokio::test(start_paused = true)]
async fn parts_have_one_size_except_for_a_smaller_last_one() {
    let fixture = build_fixture(BulkConfig { part_size_bytes: 2_500, ..BulkConfig::default() });
    for page_count in 2..60 {
        let info = fixture.write_pack(page_count.into(), Tier::Bulk, 1..=page_count).await;
        let mut sizes_bytes: Vec<_> = fixture.bulk.state.lock().part_sizes_bytes.values().copied().collect();
        let last_size_bytes = sizes_bytes.pop().unwrap();
        assert!((1..=2_500).contains(&last_size_bytes), "{page_count} pages end with {last_size_bytes} bytes");
        assert!(sizes_bytes.iter().all(|size_bytes| *size_bytes == 2_500), "{sizes_bytes:?}");
        let pages: Vec<_> = fixture.open_packs(vec![info]).stream_pages(select_all(true)).try_collect().await.unwrap();
        assert_eq!(pages.len(), page_count as usize);
    }
}

#[tokio::test(start_paused = true)]
async fn copy_is_repeated_if_a_success_response_left_no_object() {
    let fixture = build_fixture(BulkConfig::default());
    let mut info = fixture.write_pack(1, Tier::Bulk, [1]).await;
    let blobs = [(PackId(2), fixture.store.read_hot_blob(&info).await.unwrap())];
    fixture.bulk.state.lock().faults.push_back(Fault::EmptyCopyResult);
    fixture.store.copy_bulk_pack((UID, info.id), (SessionUid(2), PackId(2))).await.unwrap();
    info.id = PackId(2);
    let manifest = Manifest { packs: vec![info], ..Manifest::default() };
    let copy = PackSet::new(&fixture.store, SessionUid(2), manifest, &blobs);
    assert_eq!(fetch_page(&copy, 1).await, Ok(build_page(1, 1)));
}

#[tokio::test(start_paused = true)]
async fn dropped_upload_is_aborted() {
    let fixture = build_fixture(BulkConfig { part_size_bytes: 20_000, ..BulkConfig::default() });
    let mut writer = fixture.store.create_bulk_pack(UID, PackId(1), PAGE_SIZE);
    for number in 1..=200 {
        writer.add_page(build_page(1, number)).await.unwrap();
    }
    drop(writer);
    // On a paused clock, this returns once every other task is idle.
    sleep(Duration::from_secs(1)).await;
    assert_eq!((fixture.count_requests("abort"), fixture.count_requests("complete")), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn upload_ends_soon_after_an_outage_without_responses() {
    for outage_s in [1, 10, 20, 30, 65, 300] {
        let fixture = build_fixture(BulkConfig::default());
        let (started_at, outage) = (tokio::time::Instant::now(), Duration::from_secs(outage_s));
        fixture.bulk.state.lock().outage_ends_at = Some(started_at + outage);
        let mut writer = fixture.store.create_bulk_pack(UID, PackId(1), PAGE_SIZE);
        writer.add_page(build_page(1, 1)).await.unwrap();
        let (result, duration) = (writer.finish().await, started_at.elapsed());
        assert!(duration <= (outage + Duration::from_secs(9)).min(Duration::from_secs(28)), "{outage:?}: {duration:?}");
        assert_eq!(result.is_ok(), outage_s <= 20, "{outage:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn upload_outlasts_a_latency_far_above_the_first_timeout() {
    let fixture = build_fixture(BulkConfig::default());
    fixture.bulk.state.lock().median_latency = Duration::from_secs(60);
    fixture.write_pack(1, Tier::Bulk, [1]).await;
    assert_eq!(fixture.count_requests("put"), 5);
}
