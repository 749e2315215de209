//! The backup of a session whose hot packs no promotion bounds, as during an outage of the bucket.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::path::Path;
use object_store::{ObjectStore, ObjectStoreExt};
use quirelog_backup::{
    Archiver, Bucket, CleanupState, CutClock, RestorePlan, SettlementStates, ShardArchive, VerifyOptions, fetch_status,
    submit_command,
};
use quirelog_format::{DatabaseState, PageSource};
use quirelog_pages::{ImageVerifier, OwnedSession, PagesConfig};
use quirelog_protocol::shard::{ArchiveCommand, Command, Cut, Purge, Query, Rejection};
use rand::RngExt;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::faulty_store::{Delivery, FaultyStore};
use crate::fixture::{Cluster, SHARD, create_id};
use crate::mock_bulk::Fault;
use crate::model::{Model, PAGE_SIZE, start_commit};

const INTERVAL: Duration = Duration::from_secs(1);
const MIB: u64 = 1 << 20;
/// A larger step is a staged commit, which has an image of its own.
const RECORD_STEP_BYTES: u64 = 512 << 10;

/// One session on a shard with cuts. The tests run the archivers.
struct Backlog {
    cluster: Cluster,
    session: OwnedSession,
    model: Model,
    states: Vec<DatabaseState>,
}

impl Backlog {
    async fn start(seed: u64, retention_ms: u64) -> Self {
        let cluster = Cluster::with_limits(8 << 30, 1 << 30);
        submit_command(&*cluster.store, SHARD, ArchiveCommand::Configure { retention_ms, time_ms: 1 }).await.unwrap();
        let (cuts, started_at) = (Arc::new(CutClock::new(cluster.store.clone(), 1)), Instant::now());
        tokio::spawn(async move {
            let read_time_ms = move || async move { started_at.elapsed().as_millis() as u64 };
            loop {
                sleep(INTERVAL).await;
                cuts.create_cut(&cuts.fetch_statuses().await, read_time_ms().await, read_time_ms).await;
            }
        });
        let mut config = PagesConfig::default();
        config.read.use_blocking_threads = false;
        let session = cluster.start_server(config).open_session("a").await;
        Self { cluster, session, model: Model::new(seed), states: Vec::new() }
    }

    fn create_archiver(&self, cluster_version: u32) -> (Archiver, Arc<FaultyStore>) {
        let store = Arc::new(FaultyStore::new(self.cluster.store.clone()));
        let cluster_id = self.cluster.store.get_settings().cluster_id;
        let archive = ShardArchive::new(Bucket::new(self.cluster.bulk.clone()), cluster_id, SHARD);
        let archiver = Archiver::new(store.clone(), archive, INTERVAL);
        archiver.set_cluster_version(cluster_version);
        (archiver, store)
    }

    /// Replaces up to `replaced_bytes` at the end of the database with `size_bytes` of new pages.
    async fn run_step(&mut self, replaced_bytes: u64, size_bytes: u64) {
        let [replaced_count, added_count] = [replaced_bytes, size_bytes].map(|bytes| bytes as u32 / PAGE_SIZE);
        self.model.pages.truncate(self.model.page_count().saturating_sub(replaced_count) as usize);
        self.session.admit_step().await.unwrap();
        let write_set = self.model.create_write_set(self.model.page_count() + added_count, []);
        start_commit(&self.session, write_set).await.unwrap().await.unwrap();
        self.states.push(self.session.get_view().await.unwrap().state());
        sleep(INTERVAL / 10).await;
    }

    async fn drain_queue(&self, archiver: &Archiver) {
        sleep(2 * INTERVAL).await;
        let fetch = async || fetch_status(&*self.cluster.store, SHARD).await.unwrap();
        let end_position = fetch().await.end_position;
        while fetch().await.start_position < end_position {
            archiver.archive_events().await.unwrap();
        }
        assert_eq!(fetch().await.ranges_ms.len(), 1, "the backup has a gap");
    }

    /// Returns the size and the version of each segment.
    async fn list_segments(&self) -> BTreeMap<Path, (u64, Option<String>)> {
        let objects: Vec<_> = self.cluster.bulk.objects.list(None).try_collect().await.unwrap();
        let segments = objects.into_iter().filter(|object| object.location.as_ref().contains("/segments/"));
        segments.map(|object| (object.location, (object.size, object.e_tag))).collect()
    }

    async fn sum_segment_bytes(&self) -> u64 {
        self.list_segments().await.values().map(|(size_bytes, _)| size_bytes).sum()
    }

    /// Verifies the latest state as a restore reads it, and `past_state_count` others as a lookup does.
    async fn assert_states_are_archived(&self, past_state_count: usize) {
        let objects = Arc::new(self.cluster.bulk.objects.fork());
        let (bucket, cluster_id) = (Bucket::new(objects.clone()), self.cluster.store.get_settings().cluster_id);
        let plan = RestorePlan::create(&bucket, cluster_id, Cut { number: u64::MAX, time_ms: u64::MAX }).await.unwrap();
        let (id, last_lsn) = (create_id("a"), self.states.last().unwrap().lsn);
        assert_eq!(plan.iterate_sessions().collect::<Vec<_>>(), [(&id, last_lsn)]);
        let options = VerifyOptions { skip_pages: false, include_history: true };
        assert_eq!(plan.verify(options, &|_| {}).await.unwrap().problems, Vec::<String>::new());

        let (archive, verifier) =
            (ShardArchive::new(bucket, cluster_id, SHARD), ImageVerifier::new(objects, cluster_id));
        let (mut history, uid) = (archive.open_history(&id, 0).await.unwrap(), self.cluster.get_status("a").await.uid);
        for expected in self.states.iter().rev().step_by(self.states.len().div_ceil(past_state_count)) {
            let state = history.find_state(uid, expected.lsn).await.unwrap().unwrap();
            let image = archive.load_state(&state).await.unwrap();
            assert_eq!(image.tail.last().map_or(image.manifest.state, |record| record.state), *expected);
            verifier.verify_pages(image).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backlog_is_uploaded_in_bytes_proportional_to_its_steps() {
    for (step_bytes, written_bytes, max_factor) in [(RECORD_STEP_BYTES, 96 * MIB, 2.3), (3 * MIB, 96 * MIB, 1.7)] {
        let mut backlog = Backlog::start(1, 86_400_000).await;
        for _ in 0..written_bytes / step_bytes {
            backlog.run_step(0, step_bytes).await;
        }
        backlog.drain_queue(&backlog.create_archiver(6).0).await;
        let factor = backlog.sum_segment_bytes().await as f64 / written_bytes as f64;
        assert!(factor < max_factor, "steps of {step_bytes} bytes took {factor} times their size");
        backlog.assert_states_are_archived(4).await;
    }
}

#[tokio::test(start_paused = true)]
async fn large_image_is_read_only_as_the_bucket_takes_its_parts() {
    let mut backlog = Backlog::start(1, 86_400_000).await;
    for _ in 0..32 {
        backlog.run_step(0, 3 * MIB).await;
    }
    backlog.drain_queue(&backlog.create_archiver(6).0).await;
    // A new archiver starts with a complete image.
    backlog.run_step(0, 3 * MIB).await;
    let (archiver, store) = backlog.create_archiver(6);
    backlog.cluster.bulk.state.lock().bytes_per_s = Some(1e6);
    let count_reads_before_first_part = async {
        sleep(5 * INTERVAL).await;
        backlog.cluster.bulk.state.lock().bytes_per_s = None;
        *store.read_blob_bytes.lock()
    };
    let ((), read_bytes) = tokio::join!(backlog.drain_queue(&archiver), count_reads_before_first_part);
    assert!((1..48 * MIB).contains(&read_bytes), "{read_bytes} bytes were read");
    assert!(*store.read_blob_bytes.lock() > 96 * MIB);
    backlog.assert_states_are_archived(2).await;
}

#[tokio::test(start_paused = true)]
async fn blob_that_is_lost_during_an_upload_in_parts_is_taken_from_the_archive() {
    let mut backlog = Backlog::start(1, 86_400_000).await;
    for _ in 0..20 {
        backlog.run_step(0, 3 * MIB).await;
    }
    backlog.drain_queue(&backlog.create_archiver(6).0).await;
    backlog.run_step(0, 3 * MIB).await;
    let (archiver, store) = backlog.create_archiver(6);
    // The first 100 ids are those of packs that the archive has.
    *store.reject_query.lock() = |query| {
        matches!(query, Query::ReadBlob { pack, .. } if (90..100).contains(&pack.sequence()))
            .then_some(Rejection::ValueLost)
    };
    backlog.drain_queue(&archiver).await;
    sleep(INTERVAL).await;
    assert_eq!(backlog.cluster.count_bulk_requests("abort"), 1);
    backlog.assert_states_are_archived(2).await;
}

/// Returns a backlog whose largest segment has over 96 MiB and the steps of a deleted session, with that segment's path.
async fn request_purge_in_large_segment() -> (Backlog, Archiver, Path) {
    let mut backlog = Backlog::start(1, 86_400_000).await;
    for _ in 0..32 {
        backlog.run_step(0, 3 * MIB).await;
    }
    backlog.drain_queue(&backlog.create_archiver(6).0).await;
    let session = backlog.cluster.open_session("b").await;
    start_commit(&session, Model::new(2).create_write_set(4, [])).await.unwrap().await.unwrap();
    backlog.run_step(0, 3 * MIB).await;
    session.delete().await.unwrap();
    submit_command(&*backlog.cluster.store, SHARD, ArchiveCommand::RequestPurge(create_id("b"))).await.unwrap();
    let archiver = backlog.create_archiver(6).0;
    backlog.drain_queue(&archiver).await;
    let (path, _) = backlog.list_segments().await.into_iter().max_by_key(|(_, (size_bytes, _))| *size_bytes).unwrap();
    (backlog, archiver, path)
}

/// Damage in transit is never stored, and damage in the bucket does not keep the purge from completing.
#[tokio::test(start_paused = true)]
async fn purge_rewrites_a_large_segment_in_parts() {
    for (is_damaged_in_transit, is_damaged_in_bucket) in [(false, false), (true, false), (false, true)] {
        let (backlog, archiver, path) = request_purge_in_large_segment().await;
        let bulk = &backlog.cluster.bulk;
        let read_segment = async || bulk.objects.get(&path).await.unwrap().bytes().await.unwrap();
        let mut old_bytes = read_segment().await.to_vec();
        old_bytes[50 << 20] ^= u8::from(is_damaged_in_bucket);
        bulk.objects.put(&path, old_bytes.clone().into()).await.unwrap();
        bulk.state.lock().part_sizes_bytes.clear();
        bulk.state.lock().median_latency = Duration::from_millis(10);
        let damage_reads = async {
            while bulk.state.lock().part_sizes_bytes.is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            bulk.state.lock().faults = vec![Fault::FlippedBit; 4 * usize::from(is_damaged_in_transit)].into();
            std::future::pending().await
        };
        let mut state = CleanupState::default();
        tokio::select! {
            result = archiver.clean_up(1, 1, &mut state) => result.unwrap(),
            () = damage_reads => {}
        }
        let part_sizes_bytes = bulk.state.lock().part_sizes_bytes.clone();
        assert!(part_sizes_bytes.len() > 12 && part_sizes_bytes.values().all(|size_bytes| *size_bytes <= 8 * MIB));
        let purges = fetch_status(&*backlog.cluster.store, SHARD).await.unwrap().purges;
        assert!(purges.iter().all(|purge| purge.position == Purge::FINISHED_POSITION), "{purges:?}");
        // The extents are in order of uid, so the purged one is the last before the index.
        let new_bytes = read_segment().await;
        let start = old_bytes.iter().zip(&new_bytes).position(|(old, new)| old != new).unwrap();
        assert!(start as u64 > 96 * MIB && new_bytes[start..][..1024] == [0; 1024], "offset {start} changed");
        if !is_damaged_in_bucket {
            backlog.assert_states_are_archived(2).await;
        }
    }
}

/// The previous release reads no incremental image.
#[tokio::test(start_paused = true)]
async fn every_image_is_complete_before_the_cluster_version_allows_increments() {
    let mut backlog = Backlog::start(1, 86_400_000).await;
    for _ in 0..10 {
        backlog.run_step(0, 3 * MIB).await;
    }
    backlog.drain_queue(&backlog.create_archiver(5).0).await;
    assert!(backlog.sum_segment_bytes().await > (1..=10).sum::<u64>() * 3 * MIB * 95 / 100);
    backlog.assert_states_are_archived(3).await;
}

/// A shard restore reads these states of the other shards. The second backlog takes several batches.
#[tokio::test(start_paused = true)]
async fn later_states_of_a_backlog_are_read_in_bytes_proportional_to_its_segments() {
    for (step_bytes, written_bytes) in [(RECORD_STEP_BYTES, 60 * MIB), (3 * MIB, 150 * MIB)] {
        let mut backlog = Backlog::start(1, 86_400_000).await;
        backlog.run_step(0, RECORD_STEP_BYTES).await;
        let archiver = backlog.create_archiver(6).0;
        backlog.drain_queue(&archiver).await;
        let (bulk, store) = (backlog.cluster.bulk.clone(), backlog.cluster.store.clone());
        let (cluster_id, limit) = (store.get_settings().cluster_id, Cut { number: u64::MAX, time_ms: u64::MAX });
        let plan = RestorePlan::create(&Bucket::new(bulk.clone()), cluster_id, limit).await.unwrap();
        for _ in 0..written_bytes / step_bytes {
            backlog.run_step(0, step_bytes).await;
        }
        let archive_cuts = async {
            for _ in 0..3 {
                backlog.drain_queue(&archiver).await;
            }
        };
        let archives = [ShardArchive::new(Bucket::new(bulk.clone()), cluster_id, SHARD)];
        let (states, ()) = tokio::join!(SettlementStates::read(&*store, &archives, &[], Some(&plan)), archive_cuts);
        bulk.state.lock().transferred_bytes = 0;
        let (states, verifier) = (states.unwrap().later.remove(0), ImageVerifier::new(bulk.clone(), cluster_id));
        let images: Vec<_> = states.stream_batches().try_concat().await.unwrap();
        let stored_bytes = backlog.sum_segment_bytes().await;
        let read_bytes = bulk.state.lock().transferred_bytes;
        assert!(read_bytes <= stored_bytes, "{read_bytes} bytes were read of {stored_bytes}");
        let mut lsns = BTreeSet::new();
        for (index, (range, image)) in images.into_iter().rev().enumerate() {
            let image = image.unwrap();
            let state = image.tail.last().map_or(image.manifest.state, |record| record.state);
            lsns.extend(range.first_lsn.0..=state.lsn.0);
            if index % 8 == 0 {
                verifier.verify_pages(image).await.unwrap();
            }
        }
        assert!(backlog.states.iter().all(|state| lsns.contains(&state.lsn.0)), "{lsns:?}");
    }
}

/// Archivers are replaced, and rivals upload the same events without acknowledging them, while bases start and packs die.
#[tokio::test(start_paused = true)]
async fn random_archivers_keep_every_state_and_write_the_same_bytes_to_each_key() {
    for seed in 0..3 {
        let mut backlog = Backlog::start(seed, 60_000).await;
        let mut archivers = [backlog.create_archiver(6), backlog.create_archiver(6)];
        let mut known_segments = BTreeMap::new();
        for _ in 0..6 {
            backlog.run_step(0, 3 * MIB).await;
        }
        for _ in 0..70 {
            let random = &mut backlog.model.random;
            let (action, index, replaced_bytes) =
                (random.random_range(0..20), random.random_range(0..2), random.random_range(0..4 * MIB));
            match action {
                0..3 => backlog.run_step(0, RECORD_STEP_BYTES).await,
                3..11 => backlog.run_step(replaced_bytes, 5 * MIB / 2).await,
                11 => archivers[index] = backlog.create_archiver(6),
                12 => sleep(8 * INTERVAL).await,
                13..16 => {
                    let (rival, store) = backlog.create_archiver(6);
                    store.intercept(Delivery::LoseRequest, |command| {
                        matches!(command, Command::Archive(ArchiveCommand::Acknowledge { .. }))
                    });
                    // It fails unless the queue is empty.
                    let _ = rival.archive_events().await;
                }
                _ => drop(archivers[index * usize::from(action == 16)].0.archive_events().await.unwrap()),
            }
            for (path, (_, version)) in backlog.list_segments().await {
                if known_segments.get(&path).is_none_or(|(known_version, _)| *known_version != version) {
                    let hash = xxh3_64(&backlog.cluster.bulk.objects.get(&path).await.unwrap().bytes().await.unwrap());
                    let previous = known_segments.insert(path.clone(), (version, hash));
                    assert!(previous.is_none_or(|(_, other)| other == hash), "seed {seed}: {path} changed");
                }
            }
        }
        backlog.drain_queue(&archivers[0].0).await;
        backlog.assert_states_are_archived(12).await;
    }
}

#[tokio::test(start_paused = true)]
async fn past_state_above_the_memory_limit_is_refused() {
    let mut backlog = Backlog::start(1, 86_400_000).await;
    for _ in 0..32 {
        backlog.run_step(0, 3 * MIB).await;
    }
    backlog.drain_queue(&backlog.create_archiver(6).0).await;
    let (id, cluster_id) = (create_id("a"), backlog.cluster.store.get_settings().cluster_id);
    let uid = backlog.cluster.get_status("a").await.uid;
    for (limit_bytes, step_index, is_refused) in [(64 * MIB, 30, true), (64 * MIB, 3, false), (256 * MIB, 30, false)] {
        let bucket = Bucket::new(backlog.cluster.bulk.clone()).limit_state_memory(limit_bytes);
        let archive = ShardArchive::new(bucket, cluster_id, SHARD);
        let mut history = archive.open_history(&id, 0).await.unwrap();
        let state = history.find_state(uid, backlog.states[step_index].lsn).await.unwrap().unwrap();
        let error = archive.load_state(&state).await.err().map(|error| error.to_string());
        assert_eq!(error.as_ref().map(|text| text.contains("--tail-memory")), is_refused.then_some(true), "{error:?}");
    }
}

/// Known bug: see journal/bug-past-state-of-a-backlog-exhausts-memory.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the past state holds its hot packs in memory")]
async fn past_state_of_a_backlog_is_loaded_in_bounded_memory() {
    let mut backlog = Backlog::start(1, 86_400_000).await;
    for _ in 0..32 {
        backlog.run_step(0, 3 * MIB).await;
    }
    backlog.drain_queue(&backlog.create_archiver(6).0).await;
    let (id, cluster_id) = (create_id("a"), backlog.cluster.store.get_settings().cluster_id);
    let archive = ShardArchive::new(Bucket::new(backlog.cluster.bulk.clone()), cluster_id, SHARD);
    let (mut history, uid) = (archive.open_history(&id, 0).await.unwrap(), backlog.cluster.get_status("a").await.uid);
    let state = history.find_state(uid, backlog.states[30].lsn).await.unwrap().unwrap();
    let image = archive.load_state(&state).await.unwrap();
    let size_bytes: u64 = image.blobs.iter().map(|(_, blob)| blob.len() as u64).sum();
    assert!(size_bytes <= 64 * MIB, "the past state holds its hot packs in memory: {size_bytes} bytes");
}
