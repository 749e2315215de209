use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use quirelog_format::{Manifest, PackId, Page, PageNumber, SessionUid, Tier};
use quirelog_pages::bulk::{BulkConfig, BulkOptions, Priority};
use quirelog_pages::read::{PackError, PackSet, PackStore, PageSelection, ReadConfig, ScanReader};
use quirelog_s3::{S3Options, S3Server};
use rand::{RngExt, SeedableRng};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn suspended_fetch_does_not_block_another_fetch_from_the_same_pack() {
    let set = Fixture::new(build_config()).open_bulk_pack(100).await;
    let mut suspended_fetch = std::pin::pin!(fetch_page(&set, 1));
    assert!(futures::poll!(&mut suspended_fetch).is_pending());
    let page = tokio::time::timeout(Duration::from_secs(60), fetch_page(&set, 1)).await;
    assert!(page.expect("the fetch waits for the suspended one").unwrap() == build_page(1, 1));
}

#[tokio::test(start_paused = true)]
async fn concurrent_misses_in_a_hot_pack_share_one_read() {
    let fixture = Fixture::new(build_config());
    let set = fixture.open_packs(vec![fixture.write_pack(1, Tier::Hot, 1..=1000).await]);
    set.load_index(PackId(1)).await.unwrap();
    *fixture.shard.query_count.lock() = 0;
    let numbers = [1, 2, 1, 1, 2, 1000, 1000];
    let pages = try_join_all(numbers.map(|number| fetch_page(&set, number))).await.unwrap();
    assert!(pages == numbers.map(|number| build_page(1, number)));
    assert_eq!(*fixture.shard.query_count.lock(), 2);
}

#[tokio::test(start_paused = true)]
async fn every_read_path_returns_the_newest_version() {
    for seed in 0..30 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let fixture = Fixture::new(ReadConfig {
            memory_cache_bytes: [0, 100_000, 10_000_000][random.random_range(0..3)],
            bulk_block_bytes: random.random_range(0..70_000),
            hot_read_bytes: random.random_range(0..200_000),
            scan_request_bytes: random.random_range(0..200_000),
            total_read_ahead_bytes: random.random_range(0..1_000_000),
            ..build_config()
        });
        let (mut packs, mut versions) = (Vec::new(), BTreeMap::<u32, Vec<u64>>::new());
        for id in 1..=5 {
            let density = if id == 1 { 1.0 } else { random.random_range(0.05..0.6) };
            let numbers: Vec<u32> = (1..=300).filter(|_| random.random_bool(density)).collect();
            numbers.iter().for_each(|number| versions.entry(*number).or_default().push(id));
            packs.push(fixture.write_pack(id, [Tier::Hot, Tier::Bulk][random.random_range(0..2)], numbers).await);
        }
        let set = fixture.open_packs(packs);
        let expected: Vec<Page> =
            versions.iter().map(|(number, ids)| build_page(ids[ids.len() - 1], *number)).collect();

        let numbers: Vec<_> = (0..40).map(|_| PageNumber(random.random_range(1..=300))).collect();
        let fetched = set.fetch_pages(&numbers, Priority::Demand).await.unwrap();
        assert!(fetched.iter().eq(numbers.iter().map(|number| &expected[number.0 as usize - 1])), "seed {seed}");
        let mut reader = ScanReader::new(set.clone());
        for page in expected.iter().step_by(2).chain(&fetched).chain(&expected) {
            assert!(set.try_read_page(page.number()).is_none_or(|cached| cached == *page), "seed {seed}");
            assert!(reader.read_page(page.number()).await.unwrap() == *page, "seed {seed}");
        }
        assert!(matches!(reader.read_page(PageNumber(301)).await, Err(PackError::Internal(_))));
        let streamed: Vec<_> = set.stream_pages(select_all(seed % 2 == 0)).try_collect().await.unwrap();
        assert!(streamed == expected, "seed {seed}");

        let selection = PageSelection { packs: Some(vec![PackId(4), PackId(2)]), pages: 50..=250, ..select_all(false) };
        let subset = set.stream_filtered_pages(selection, (0..300).step_by(2).collect());
        let expected = (versions.range(50..=250).step_by(2))
            .filter_map(|(number, ids)| Some(build_page(*ids.iter().rfind(|id| [2, 4].contains(id))?, *number)));
        assert!(subset.try_collect::<Vec<_>>().await.unwrap().into_iter().eq(expected), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn cached_page_is_a_miss_until_the_index_of_a_newer_pack_is_loaded() {
    let fixture = Fixture::new(build_config());
    let old_set = fixture.open_bulk_pack(100).await;
    fetch_page(&old_set, 5).await.unwrap();
    assert_eq!(fixture.count_requests("get"), 1);
    assert_eq!(old_set.try_read_page(PageNumber(6)), Some(build_page(1, 6)));

    let mut manifest = old_set.manifest().clone();
    manifest.packs.push(fixture.write_pack(2, Tier::Hot, [5]).await);
    let set = old_set.with_manifest(manifest, &[]);
    assert_eq!(set.try_read_page(PageNumber(5)), None);
    assert_eq!(fetch_page(&set, 5).await, Ok(build_page(2, 5)));
    assert_eq!(old_set.try_read_page(PageNumber(5)), Some(build_page(1, 5)));
}

#[tokio::test(start_paused = true)]
async fn memory_cache_stays_in_budget_and_forgets_removed_packs() {
    let fixture = Fixture::new(ReadConfig { memory_cache_bytes: 200_000, ..build_config() });
    let set = fixture.open_packs(vec![fixture.write_pack(1, Tier::Hot, 1..=300).await]);
    set.fetch_pages(&(1..=300).map(PageNumber).collect::<Vec<_>>(), Priority::Demand).await.unwrap();
    let _next = set.with_manifest(Manifest::default(), &[]);
    assert!((100_000..=200_000).contains(&fixture.store.get_memory_cache_bytes()));
    drop(set);
    assert_eq!(fixture.store.get_memory_cache_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn corrupt_hot_blob_is_repaired_from_bulk_storage_or_reported() {
    let fixture = Fixture::new(build_config());
    let packs = vec![fixture.write_pack(1, Tier::Bulk, 1..=9).await, fixture.write_pack(2, Tier::Hot, [10]).await];
    for blob in fixture.shard.blobs.lock().values_mut() {
        *blob = [&[blob[0] ^ 1][..], &blob[1..]].concat().into();
    }
    let blobs: Vec<(PackId, Bytes)> = fixture.shard.blobs.lock().clone().into_iter().collect();
    let set = PackSet::new(&fixture.store, UID, Manifest { packs: packs.clone(), ..Manifest::default() }, &blobs);
    assert_eq!(fetch_page(&set, 1).await, Ok(build_page(1, 1)));
    assert!(matches!(fetch_page(&set, 10).await, Err(PackError::Corrupt(_))));
    assert!(matches!(fixture.store.read_hot_blob(&packs[1]).await, Err(PackError::Corrupt(_))));
}

#[tokio::test(start_paused = true)]
async fn bypassing_caches_finds_a_pack_that_is_gone() {
    let fixture = Fixture::new(build_config());
    let set = fixture.open_packs(vec![fixture.write_pack(1, Tier::Hot, 1..=3).await]);
    fetch_page(&set, 1).await.unwrap();
    fixture.shard.blobs.lock().clear();
    assert_eq!(set.stream_pages(select_all(false)).try_collect::<Vec<_>>().await.unwrap().len(), 3);
    assert_eq!(set.stream_pages(select_all(true)).collect::<Vec<_>>().await, [Err(PackError::Missing(PackId(1)))]);
}

#[tokio::test(start_paused = true)]
async fn scan_uses_large_requests_and_bounded_read_ahead() {
    let config = ReadConfig { scan_request_bytes: 256 << 10, scan_read_ahead_bytes: 1 << 20, ..build_config() };
    let fixture = Fixture::new(config);
    let mut reader = ScanReader::new(fixture.open_bulk_pack(4000).await);
    for number in (1..2000).step_by(3) {
        assert!(reader.read_page(PageNumber(number)).await.unwrap() == build_page(1, number));
    }
    assert!(fixture.count_requests("get") < 30, "one request per block would be 125");
    // Eight segments of 64 pages are being decompressed or consumed, besides the read-ahead.
    assert!(fixture.bulk.state.lock().transferred_bytes < (2000 + 8 * 64) * 2100 + (1 << 20));
}

#[test]
fn scan_that_outlives_the_runtime_is_interrupted() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
    let mut reader = runtime.block_on(async {
        let fixture = Fixture::new(ReadConfig { scan_request_bytes: 64 << 10, ..build_config() });
        let mut reader = ScanReader::new(fixture.open_bulk_pack(1000).await);
        for number in 1..=100 {
            reader.read_page(PageNumber(number)).await.unwrap();
        }
        reader
    });
    drop(runtime);
    let mut results = (101..=1000).map(|number| futures::executor::block_on(reader.read_page(PageNumber(number))));
    assert_eq!(results.find_map(Result::err), Some(PackError::Interrupted));
}

#[tokio::test]
async fn packs_round_trip_through_the_s3_api() {
    let directory = tempfile::tempdir().unwrap();
    let server = S3Server::bind(S3Options {
        data_dir: directory.path().into(),
        listen: "127.0.0.1:0".parse().unwrap(),
        bucket: "test".into(),
        allow_unauthenticated_network: false,
        upstream: None,
    });
    let server = server.await.unwrap();
    let options = BulkOptions {
        bulk_bucket: Some("test".into()),
        bulk_endpoint: Some(format!("http://{}", server.local_address().unwrap())),
        bulk_region: None,
        bulk_prefix: Some("some/prefix".into()),
        bulk_anonymous: true,
    };
    tokio::spawn(server.serve());
    let shard = Arc::new(MockShard::default());
    let store = PackStore::new(shard.clone(), options.build_store().unwrap(), CLUSTER, ReadConfig::default()).unwrap();
    let fixture = Fixture { shard, bulk: Arc::default(), store };

    // Large enough for a multipart upload.
    let mut info = fixture.write_pack(1, Tier::Bulk, 1..=3000).await;
    let source = fixture.open_packs(vec![info.clone()]);
    fixture.store.copy_bulk_pack((UID, PackId(1)), (SessionUid(2), PackId(2))).await.unwrap();
    let statuses = [quirelog_protocol::shard::PackStatus::Dead, quirelog_protocol::shard::PackStatus::Live];
    fixture.shard.statuses.lock().extend([PackId(1), PackId(2)].into_iter().zip(statuses));
    assert_eq!(fixture.store.sweep_objects(UID.shard()).await, Ok(1));
    assert_eq!(fetch_page(&source, 1).await, Err(PackError::Missing(PackId(1))));

    let absent_bucket = BulkOptions { bulk_bucket: Some("absent".into()), ..options }.build_store().unwrap();
    let store = PackStore::new(fixture.shard.clone(), absent_bucket, CLUSTER, ReadConfig::default()).unwrap();
    let result = fetch_page(&PackSet::new(&store, UID, source.manifest().clone(), &[]), 1).await;
    assert!(matches!(result, Err(PackError::BulkUnavailable(detail)) if detail.contains("NoSuchBucket")));

    let blobs = [(PackId(2), fixture.store.read_hot_blob(&info).await.unwrap())];
    info.id = PackId(2);
    let copy =
        PackSet::new(&fixture.store, SessionUid(2), Manifest { packs: vec![info], ..Manifest::default() }, &blobs);
    let pages: Vec<_> = copy.stream_pages(select_all(false)).try_collect().await.unwrap();
    assert!(pages.into_iter().eq((1..=3000).map(|number| build_page(1, number))));
}

/// A batch has 16 blocks, and fills a part. So the upload starts when the writer first waits for a batch.
#[tokio::test(start_paused = true)]
async fn background_writer_compresses_two_batches_at_once_instead_of_eight() {
    for (is_background, expected_batch_count) in [(true, 2), (false, 8)] {
        let bulk = BulkConfig { part_size_bytes: 20_000, ..BulkConfig::default() };
        let fixture = Fixture::new(ReadConfig { bulk, bulk_block_bytes: PAGE_SIZE, ..build_config() });
        let mut writer = fixture.store.create_bulk_pack(UID, PackId(1), PAGE_SIZE);
        writer.set_background(is_background);
        let mut page_count = 0;
        while fixture.bulk.state.lock().requests.is_empty() {
            page_count += 1;
            writer.add_page(build_page(1, page_count)).await.unwrap();
            // On a paused clock, this returns once every other task is idle.
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(page_count, 16 * expected_batch_count);
    }
}
