//! A time selects the right state, or none, whatever the clocks read when its steps were committed.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};

use quirelog::{App, Context};
use quirelog_engine::clock::{Clock, SystemClock};
use quirelog_protocol::version::{BASE_VERSION, PROTOCOL_VERSION};
use serde_json::json;

use crate::backup_fixture::BackupCluster;
use crate::harness::{Cluster, OffsetClock, wait_until};
use crate::restore::{export_session, import_session};

const HOUR_MS: i64 = 3_600_000;

/// Commits "1", and then "2" between calls of `set_fault` with true and false. Returns the true time before "2", and one
/// after it while the fault lasted.
async fn commit_during_fault(backup: &BackupCluster, set_fault: impl Fn(bool)) -> [u64; 2] {
    backup.insert_values(&["1"]).await;
    let earlier_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    let fault_start_ms = SystemClock.now_ms();
    wait_until(async || SystemClock.now_ms() > fault_start_ms + 1_000).await;
    set_fault(true);
    backup.wait_for_backup().await;
    backup.insert_values(&["2"]).await;
    let later_ms = SystemClock.now_ms();
    backup.wait_for_backup().await;
    set_fault(false);
    backup.wait_for_backup().await;
    [earlier_ms, later_ms]
}

async fn commit_without_a_majority(cluster_version: u32) -> (BackupCluster, [u64; 2]) {
    let backup = BackupCluster::start_at_version(cluster_version, |_| {}).await;
    let clock = &backup.cluster.clock;
    clock.lacks_majority.store(true, Ordering::Relaxed);
    let set_fault = |is_fast| clock.lead_ms.store(i64::from(is_fast) * HOUR_MS, Ordering::Relaxed);
    let times_ms = commit_during_fault(&backup, set_fault).await;
    (backup, times_ms)
}

#[tokio::test(flavor = "multi_thread")]
async fn time_between_two_disagreeing_clocks_is_refused() {
    let (backup, [earlier_ms, later_ms]) = commit_without_a_majority(PROTOCOL_VERSION).await;
    assert_eq!(backup.list_values_at_time(earlier_ms).await, "1");
    assert_eq!(backup.list_values_at_time(later_ms).await, "not_found");
    assert_eq!(backup.list_values_at_lsn(2).await, "1,2");

    backup.insert_values(&["3"]).await;
    assert_eq!(backup.list_values_at_time(backup.take_time_ms().await).await, "1,2,3");
    let file = export_session(&backup.api, "a").await;
    import_session(&backup.api, "b", "?engine_state=keep", file).await.expect_ok();
}

/// See journal/bug-commit-time-from-a-fast-clock.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the past state omits an acknowledged step")]
async fn time_between_two_disagreeing_clocks_is_refused_before_set_version() {
    let (backup, [_, later_ms]) = commit_without_a_majority(BASE_VERSION).await;
    assert_ne!(backup.list_values_at_time(later_ms).await, "1", "the past state omits an acknowledged step");
}

/// See journal/bug-commit-time-from-a-fast-clock.md. The readings are those of a cluster that was suspended for an hour.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the past state omits an acknowledged step")]
async fn time_while_all_clocks_were_fast_includes_the_steps_that_they_timed() {
    let backup = BackupCluster::start().await;
    let set_fault =
        |is_fast| backup.cluster.clock.offset_ms.store(u64::from(is_fast) * HOUR_MS as u64, Ordering::Relaxed);
    let [_, later_ms] = commit_during_fault(&backup, set_fault).await;
    assert_ne!(backup.list_values_at_time(later_ms).await, "1", "the past state omits an acknowledged step");
}

/// See journal/bug-commit-time-from-a-fast-clock.md.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the time selects a deleted session")]
async fn time_after_a_delete_under_an_uncorrected_fast_clock_selects_no_deleted_session() {
    let backup = BackupCluster::start_at_version(PROTOCOL_VERSION, |_| {}).await;
    let clock = &backup.cluster.clock;
    backup.insert_values(&["old"]).await;
    backup.stop_cuts().await;
    clock.lacks_majority.store(true, Ordering::Relaxed);
    clock.lead_ms.store(600_000, Ordering::Relaxed);
    backup.delete_session().await;
    clock.lead_ms.store(0, Ordering::Relaxed);
    clock.offset_ms.fetch_add(10_000, Ordering::Relaxed);
    let time_ms = backup.take_time_ms().await;
    clock.offset_ms.fetch_add(600_000, Ordering::Relaxed);
    backup.cluster.nodes[0].link.reject_query.send_replace(|_| None);
    backup.wait_for_backup().await;
    assert_ne!(backup.list_values_at_time(time_ms).await, "old", "the time selects a deleted session");
}

#[tokio::test(flavor = "multi_thread")]
async fn step_after_a_jump_waits_for_the_clock_check() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    let clock = &backup.cluster.clock;
    clock.lacks_majority.store(true, Ordering::Relaxed);
    clock.lead_ms.store(HOUR_MS, Ordering::Relaxed);
    clock.remaining_check_poll_count.store(10, Ordering::Relaxed);
    backup.insert_values(&["2"]).await;
    let journal = backup.api.get("/v1/sessions/a/journal").await.expect_ok();
    let committed_at = journal["entries"][1]["committed_at"].as_str().unwrap();
    let committed_at_ms = quirelog_engine::clock::parse_time(committed_at).unwrap();
    assert!(committed_at_ms <= SystemClock.now_ms(), "the commit time {committed_at} follows the jump");
}

/// On one thread, no other task can end the check before the workflow's next poll.
#[tokio::test]
async fn running_workflow_waits_for_the_clock_check() {
    static CLOCK: OnceLock<Arc<OffsetClock>> = OnceLock::new();
    async fn count_remaining_polls(context: Context, (): ()) -> quirelog::Result<u64> {
        let poll_count = &CLOCK.get().unwrap().remaining_check_poll_count;
        let jump = context.run("jump", async |_| {
            poll_count.store(40, Ordering::Relaxed);
            Ok(())
        });
        jump.await?;
        Ok(poll_count.load(Ordering::Relaxed))
    }
    let cluster = Cluster::start_app(1, || App::new().workflow("count", count_remaining_polls), |_| {}).await;
    CLOCK.get_or_init(|| cluster.clock.clone());
    let body = json!({"name": "count"}).to_string();
    let reply = cluster.api(0).send("PUT", "/v1/sessions/a/workflows/w?wait_ms=50000", None, body).await.expect_ok();
    assert_eq!(reply["output"].as_u64().unwrap(), 0, "the workflow continued before the clock check");
}

#[tokio::test(flavor = "multi_thread")]
async fn full_database_can_change_while_clocks_disagree() {
    let cluster = Cluster::start_with(1, |config| config.limits.sqlite.max_database_size_bytes = 128 << 10).await;
    let (api, insert) = (cluster.api(0), "INSERT INTO items VALUES (zeroblob(3000))");
    let schema = ["CREATE TABLE items(value)", "CREATE TABLE totals AS SELECT 1 AS value"];
    api.transact("a", &schema).await.expect_ok();
    while api.transact("a", &[insert]).await.status == 200 {}

    cluster.clock.lacks_majority.store(true, Ordering::Relaxed);
    cluster.clock.lead_ms.store(HOUR_MS, Ordering::Relaxed);
    for _ in 0..2 {
        api.transact("a", &[insert]).await.expect_error(413, "limit_exceeded");
        api.transact("a", &["UPDATE totals SET value = value + 1"]).await.expect_ok();
    }
}
