//! Steps that come faster than the bucket takes the backup, with the real archiver and the default page layer.

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use quirelog_backup::{Archiver, Bucket, CutClock, ShardArchive, fetch_status, submit_command};
use quirelog_format::{Page, PageSource, WorkflowSummary};
use quirelog_pages::{OwnedSession, PagesConfig};
use quirelog_protocol::shard::{ArchiveCommand, ArchiveStatus, MIN_THROTTLED_BYTES_PER_SECOND};
use rand::RngExt;
use tokio::time::{Instant, sleep};

use crate::fixture::{Cluster, SHARD, Server};
use crate::model::{Model, PAGE_SIZE, start_commit};

const MIN_RATE: f64 = MIN_THROTTLED_BYTES_PER_SECOND as f64;
const INTERVAL: Duration = Duration::from_secs(1);

/// One shard with its cuts and its archiver, and three serving processes.
struct BackupCluster {
    cluster: Cluster,
    servers: Vec<Server>,
    written_bytes: Cell<u64>,
}

impl BackupCluster {
    async fn start(hot_budget_bytes: u64) -> Self {
        let cluster = Cluster::with_limits(hot_budget_bytes, 16 << 20);
        let configure = ArchiveCommand::Configure { retention_ms: 86_400_000, time_ms: 1 };
        submit_command(&*cluster.store, SHARD, configure).await.unwrap();
        let (cuts, started_at) = (Arc::new(CutClock::new(cluster.store.clone(), 1)), Instant::now());
        tokio::spawn(async move {
            let read_time_ms = move || async move { started_at.elapsed().as_millis() as u64 };
            loop {
                sleep(INTERVAL).await;
                cuts.create_cut(&cuts.fetch_statuses().await, read_time_ms().await, read_time_ms).await;
            }
        });
        let archive =
            ShardArchive::new(Bucket::new(cluster.bulk.clone()), cluster.store.get_settings().cluster_id, SHARD);
        let archiver = Archiver::new(cluster.store.clone(), archive, INTERVAL);
        tokio::spawn(async move {
            loop {
                let started_at = Instant::now();
                tokio::time::sleep_until(started_at + archiver.archive_events().await.unwrap_or(INTERVAL)).await;
            }
        });
        let mut config = PagesConfig::default();
        config.read.use_blocking_threads = false;
        let servers = (0..3).map(|_| cluster.start_server(config.clone())).collect();
        let backup = Self { cluster, servers, written_bytes: Cell::new(0) };
        backup.wait_for_backup().await;
        backup
    }

    async fn open_session(&self, index: usize, name: &str) -> OwnedSession {
        self.servers[index % self.servers.len()].open_session(&format!("{name}-{index}")).await
    }

    async fn wait_for_backup(&self) -> ArchiveStatus {
        let fetch = async || fetch_status(&*self.cluster.store, SHARD).await.unwrap();
        let time_ms = fetch().await.announced.time_ms;
        while fetch().await.ranges_ms.last().is_none_or(|range| range.1 <= time_ms) {
            sleep(INTERVAL).await;
        }
        fetch().await
    }

    /// Until `end`, rewrites a random part of a ledger of `max_step_bytes` after each `pause`. Returns the longest step.
    async fn run_steps(&self, index: usize, max_step_bytes: u32, pause: Duration, end: Instant) -> Duration {
        let (session, mut model) = (self.open_session(index, "ledger").await, Model::new(index as u64));
        let (page_count, mut max_duration) = (max_step_bytes / PAGE_SIZE, Duration::ZERO);
        while Instant::now() < end {
            let kept_count = model.random.random_range(0..page_count);
            model.pages.truncate(kept_count as usize);
            let (size_bytes, started_at) = ((page_count - model.page_count()) * PAGE_SIZE, Instant::now());
            session.admit_step().await.unwrap();
            start_commit(&session, model.create_write_set(page_count, [])).await.unwrap().await.unwrap();
            self.written_bytes.set(self.written_bytes.get() + u64::from(size_bytes));
            max_duration = max_duration.max(started_at.elapsed());
            assert!(self.cluster.get_usage().await.hot_bytes <= self.cluster.store.get_settings().hot_budget_bytes);
            sleep(pause).await;
        }
        model.assert_matches(&session.get_view().await.unwrap()).await;
        max_duration
    }

    /// For `duration`, each writer replaces its whole ledger of `step_bytes`. It repeats a step that a full hot tier refuses.
    async fn run_rewrites(&self, writer_count: usize, step_bytes: u32, duration: Duration) {
        let end = Instant::now() + duration;
        let run_writer = async |index| {
            let (session, mut model) = (self.open_session(index, "ledger").await, Model::new(index as u64));
            while Instant::now() < end {
                model.pages.clear();
                let write_set = model.create_write_set(step_bytes / PAGE_SIZE, []);
                if session.admit_step().await.is_ok()
                    && let Ok(gate) = start_commit(&session, write_set).await
                {
                    gate.await.unwrap();
                    self.written_bytes.set(self.written_bytes.get() + u64::from(step_bytes));
                }
                sleep(Duration::from_millis(100)).await;
            }
        };
        join_all((0..writer_count).map(run_writer)).await;
    }

    /// Offers about 50 MB/s for `duration`, in steps of up to each of `max_sizes_bytes`. Returns the committed bytes per
    /// second of its second half, and the longest step of a ledger with small steps.
    async fn run_load(&self, max_sizes_bytes: &[u32], duration: Duration) -> (f64, Duration) {
        let end = Instant::now() + duration;
        let steps = max_sizes_bytes.iter().enumerate().map(|(index, &size_bytes)| {
            let pause = Duration::from_secs_f64(f64::from(size_bytes / 2) * max_sizes_bytes.len() as f64 / 50e6);
            self.run_steps(index, size_bytes, pause, end)
        });
        let measure_rate = async {
            sleep(duration / 2).await;
            let initial_bytes = self.written_bytes.get();
            sleep(duration / 2).await;
            (self.written_bytes.get() - initial_bytes) as f64 / (duration / 2).as_secs_f64()
        };
        let small_steps = self.run_steps(max_sizes_bytes.len(), 4 << 10, Duration::from_millis(50), end);
        let (_, rate, max_duration) = tokio::join!(join_all(steps), measure_rate, small_steps);
        (rate, max_duration)
    }

    fn limit_bucket(&self, bytes_per_s: f64) {
        self.cluster.bulk.state.lock().bytes_per_s = Some(bytes_per_s);
    }
}

/// A step of over 2 MiB is a staged commit.
const MIXED_SIZES_BYTES: [u32; 6] = [64 << 10, 256 << 10, 1 << 20, 2 << 20, 3 << 20, 4 << 20];

#[tokio::test(start_paused = true)]
async fn steps_of_any_size_leave_no_gap_if_the_bucket_is_faster_than_the_minimum_rate() {
    for max_sizes_bytes in [&[128 << 10; 6], &MIXED_SIZES_BYTES] {
        let backup = BackupCluster::start(256 << 20).await;
        // The bucket also takes the images of the bases.
        backup.limit_bucket(2.5 * MIN_RATE);
        let (rate, max_duration) = backup.run_load(max_sizes_bytes, Duration::from_secs(30)).await;
        assert_eq!(backup.wait_for_backup().await.ranges_ms.len(), 1, "the backup has a gap");
        assert!(rate > 0.7 * MIN_RATE, "the ledgers committed {rate} bytes per second");
        assert!(max_duration < Duration::from_millis(500), "a small step took {max_duration:?}");
    }
}

/// Tests a stated limit: see docs/guarantees.md.
#[tokio::test(start_paused = true)]
async fn slower_bucket_costs_a_gap_and_no_step() {
    let backup = BackupCluster::start(128 << 20).await;
    backup.limit_bucket(MIN_RATE / 4.0);
    let (rate, max_duration) = backup.run_load(&MIXED_SIZES_BYTES, Duration::from_secs(30)).await;
    assert!(rate > 0.7 * MIN_RATE, "the ledgers committed {rate} bytes per second");
    assert!(max_duration < Duration::from_millis(500), "a small step took {max_duration:?}");
    backup.limit_bucket(f64::MAX);
    assert!(backup.wait_for_backup().await.ranges_ms.len() > 1, "the gap is not listed");
}

#[tokio::test(start_paused = true)]
async fn processes_share_the_minimum_rate_whatever_their_number() {
    // All ledgers on one process, and then on three.
    for server_count in [1, 3] {
        let mut backup = BackupCluster::start(512 << 20).await;
        backup.servers.truncate(server_count);
        backup.cluster.bulk.state.lock().outage_ends_at = Some(Instant::now() + Duration::from_secs(600));
        let (rate, _) = backup.run_load(&[128 << 10; 6], Duration::from_secs(16)).await;
        assert!((0.9..1.1).contains(&(rate / MIN_RATE)), "{server_count} processes committed {rate} bytes per second");
    }
}

#[tokio::test(start_paused = true)]
async fn imports_and_clones_wait_for_a_backup_that_is_behind() {
    let backup = BackupCluster::start(256 << 20).await;
    backup.cluster.bulk.state.lock().outage_ends_at = Some(Instant::now() + Duration::from_secs(600));
    backup.run_load(&[128 << 10; 6], Duration::from_secs(4)).await;
    let mut model = Model::new(0);
    model.create_write_set(MIN_THROTTLED_BYTES_PER_SECOND as u32 / PAGE_SIZE, []);
    // The other processes have not heard that the backup is behind.
    let server = backup.cluster.start_server(PagesConfig::default());
    let (imported, cloned) = (server.open_session("imported").await, server.open_session("cloned").await);

    let (mut writer, started_at) = (imported.start_import(), Instant::now());
    writer.add_pages(Vec::<Page>::clone(&model.pages)).await.unwrap();
    imported.commit_import(writer.finish().await.unwrap(), None, WorkflowSummary::default()).await.unwrap();
    assert!(started_at.elapsed() > Duration::from_millis(900), "the import took {:?}", started_at.elapsed());

    let (_, source) = server.pages.create_pin(crate::fixture::create_id("imported"), 60 * INTERVAL).await.unwrap();
    let started_at = Instant::now();
    cloned.commit_clone(&source, None, WorkflowSummary::default()).await.unwrap();
    assert!(started_at.elapsed() > Duration::from_millis(900), "the clone took {:?}", started_at.elapsed());
    assert_eq!(cloned.get_view().await.unwrap().state().page_count, model.page_count());
}

#[tokio::test(start_paused = true)]
async fn outage_of_ten_minutes_leaves_no_gap_and_delays_no_step_if_the_budget_has_room() {
    let backup = BackupCluster::start(1 << 30).await;
    let end = Instant::now() + Duration::from_secs(600);
    backup.cluster.bulk.state.lock().outage_ends_at = Some(end);
    // One busy small ledger, whose images also wait in the queue.
    let max_duration = backup.run_steps(0, 64 << 10, Duration::from_millis(80), end).await;
    assert!(max_duration < Duration::from_millis(10), "a step took {max_duration:?}");
    let status = fetch_status(&*backup.cluster.store, SHARD).await.unwrap();
    assert!(status.end_position - status.start_position > 200 << 20, "{status:?}");
    assert_eq!(backup.wait_for_backup().await.ranges_ms.len(), 1, "the backup has a gap");
}

#[tokio::test(start_paused = true)]
async fn burst_above_half_of_a_small_budget_leaves_no_gap_on_a_healthy_bucket() {
    // Records, and then staged commits.
    for (budget_bytes, step_bytes) in [(40 << 20, 3 << 19), (64 << 20, 3 << 20)] {
        let backup = BackupCluster::start(budget_bytes).await;
        backup.limit_bucket(5.0 * MIN_RATE);
        backup.run_rewrites(8, step_bytes, Duration::from_secs(10)).await;
        assert_eq!(backup.wait_for_backup().await.ranges_ms.len(), 1, "steps of {step_bytes} bytes left a gap");
        let written_bytes = backup.written_bytes.get();
        assert!(written_bytes as f64 > 5.0 * MIN_RATE, "only {written_bytes} bytes were committed");
    }
}

#[tokio::test(start_paused = true)]
async fn writers_that_wait_for_over_four_seconds_leave_no_gap_on_a_healthy_bucket() {
    let backup = BackupCluster::start(384 << 20).await;
    backup.limit_bucket(2.5 * MIN_RATE);
    backup.run_rewrites(80, 1 << 20, Duration::from_secs(30)).await;
    assert_eq!(backup.wait_for_backup().await.ranges_ms.len(), 1, "the backup has a gap");
}

#[tokio::test(start_paused = true)]
async fn over_a_thousand_images_of_one_session_leave_no_gap_if_the_budget_has_room() {
    let backup = BackupCluster::start(1 << 30).await;
    backup.cluster.bulk.state.lock().outage_ends_at = Some(Instant::now() + Duration::from_secs(86_400));
    let mut config = PagesConfig { max_blob_bytes: 16 << 10, ..PagesConfig::default() };
    config.read.use_blocking_threads = false;
    let (session, mut model) = (backup.cluster.start_server(config).open_session("a").await, Model::new(0));
    let fetch_start_position = async || fetch_status(&*backup.cluster.store, SHARD).await.unwrap().start_position;
    let start_position = fetch_start_position().await;
    for step_index in 0..1_200 {
        model.pages.clear();
        session.admit_step().await.unwrap();
        start_commit(&session, model.create_write_set((32 << 10) / PAGE_SIZE, [])).await.unwrap().await.unwrap();
        assert_eq!(fetch_start_position().await, start_position, "step {step_index} has dropped the queue");
    }
    backup.cluster.bulk.state.lock().outage_ends_at = None;
    assert_eq!(backup.wait_for_backup().await.ranges_ms.len(), 1, "the backup has a gap");
}

#[tokio::test(start_paused = true)]
async fn commits_that_have_room_pass_larger_ones_without_a_gap_or_starvation() {
    let mut backup = BackupCluster::start(64 << 20).await;
    backup.servers.truncate(1);
    backup.limit_bucket(2.5 * MIN_RATE);
    let duration = Duration::from_secs(30);
    let end = Instant::now() + duration;
    let small_steps = join_all((12..14).map(|index| backup.run_steps(index, 128 << 10, INTERVAL / 10, end)));
    let (max_durations, ()) = tokio::join!(small_steps, backup.run_rewrites(12, 3 << 20, duration));
    let (max_duration, written_bytes) = (max_durations.into_iter().max().unwrap(), backup.written_bytes.get());
    assert!(max_duration < 2 * INTERVAL, "a small step took {max_duration:?}");
    // The small steps write less than 40 MB.
    assert!(written_bytes > 120_000_000, "only {written_bytes} bytes were committed");
    assert_eq!(backup.wait_for_backup().await.ranges_ms.len(), 1, "the backup has a gap");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the backup has a gap")]
async fn known_issue_burst_of_many_processes_leaves_no_gap_on_a_healthy_bucket() {
    let mut backup = BackupCluster::start(32 << 20).await;
    let mut config = PagesConfig::default();
    config.read.use_blocking_threads = false;
    backup.servers = (0..16).map(|_| backup.cluster.start_server(config.clone())).collect();
    backup.limit_bucket(5.0 * MIN_RATE);
    backup.run_rewrites(16, 896 << 10, Duration::from_secs(10)).await;
    assert_eq!(backup.wait_for_backup().await.ranges_ms.len(), 1, "the backup has a gap");
}
