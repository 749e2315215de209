//! A time selects the right state, or none, whatever the clocks read when its steps were committed.

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use quirelog::{App, Context};
use quirelog_backup::submit_command;
use quirelog_engine::clock::{Clock, SystemClock, format_time};
use quirelog_format::SessionId;
use quirelog_protocol::Store;
use quirelog_protocol::shard::{ArchiveCommand, Cut, Query, Reply};
use serde_json::json;

use crate::backup_fixture::{BackupCluster, DAY_MS};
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

pub async fn mark_cut(backup: &BackupCluster, cut: Cut) {
    for command in [ArchiveCommand::AnnounceCut(cut), ArchiveCommand::MarkCut(cut)] {
        submit_command(&*backup.cluster.store, backup.shard, command).await.unwrap();
    }
}

pub async fn resume_cuts(backup: &BackupCluster) {
    backup.cluster.nodes[0].link.reject_query.send_replace(|_| None);
    backup.wait_for_backup().await;
}

async fn commit_without_a_majority() -> (BackupCluster, [u64; 2]) {
    let backup = BackupCluster::start().await;
    let clock = &backup.cluster.clock;
    clock.lacks_majority.store(true, Ordering::Relaxed);
    let set_fault = |is_fast| clock.lead_ms.store(i64::from(is_fast) * HOUR_MS, Ordering::Relaxed);
    let times_ms = commit_during_fault(&backup, set_fault).await;
    (backup, times_ms)
}

#[tokio::test(flavor = "multi_thread")]
async fn time_between_two_disagreeing_clocks_is_refused() {
    let (backup, [earlier_ms, later_ms]) = commit_without_a_majority().await;
    assert_eq!(backup.list_values_at_time(earlier_ms).await, "1");
    assert_eq!(backup.list_values_at_time(later_ms).await, "not_found");
    assert_eq!(backup.list_values_at_lsn(2).await, "1,2");

    backup.insert_values(&["3"]).await;
    assert_eq!(backup.list_values_at_time(backup.take_time_ms().await).await, "1,2,3");
    let file = export_session(&backup.api, "a").await;
    import_session(&backup.api, "b", "?engine_state=keep", file).await.expect_ok();
}

#[tokio::test(flavor = "multi_thread")]
async fn time_while_all_clocks_were_fast_is_refused_after_their_correction() {
    let backup = BackupCluster::start().await;
    let set_fault =
        |is_fast| backup.cluster.clock.offset_ms.store(u64::from(is_fast) * HOUR_MS as u64, Ordering::Relaxed);
    let [earlier_ms, later_ms] = commit_during_fault(&backup, set_fault).await;
    assert_eq!(backup.list_values_at_time(earlier_ms).await, "1");
    assert_eq!(backup.list_values_at_time(later_ms).await, "not_found");

    backup.insert_values(&["3"]).await;
    let time_ms = backup.take_time_ms().await;
    backup.insert_values(&["4"]).await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "1,2,3");
    // Once the true time has passed the late times, only the cuts show the fault.
    backup.cluster.clock.offset_ms.store(2 * HOUR_MS as u64, Ordering::Relaxed);
    assert_eq!(backup.list_values_at_time(later_ms).await, "not_found");
}

#[tokio::test(flavor = "multi_thread")]
async fn late_cuts_refuse_no_time_next_to_a_step_with_a_correct_time() {
    let backup = BackupCluster::start().await;
    let clock = &backup.cluster.clock;
    backup.insert_values(&["1"]).await;
    backup.stop_cuts().await;
    let number = backup.fetch_status().await.announced.number;
    mark_cut(&backup, Cut { number: number + 1, time_ms: clock.now_ms() + HOUR_MS as u64 }).await;
    let time_ms = backup.take_time_ms().await;
    backup.insert_values(&["2"]).await;
    mark_cut(&backup, Cut { number: number + 2, time_ms: clock.now_ms() + HOUR_MS as u64 }).await;
    resume_cuts(&backup).await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "1");
}

/// Tests a stated limit: the readings are those of a cluster that was suspended for an hour. See docs/guarantees.md.
#[tokio::test(flavor = "multi_thread")]
async fn time_follows_the_clocks_while_all_of_them_are_fast_and_an_lsn_stays_exact() {
    let backup = BackupCluster::start().await;
    let set_fault = |_| backup.cluster.clock.offset_ms.store(HOUR_MS as u64, Ordering::Relaxed);
    let [_, later_ms] = commit_during_fault(&backup, set_fault).await;
    assert_eq!(backup.list_values_at_time(later_ms).await, "1");
    assert_eq!(backup.list_values_at_lsn(2).await, "1,2");
}

#[tokio::test(flavor = "multi_thread")]
async fn time_after_a_delete_between_late_cuts_selects_no_deleted_session() {
    let backup = BackupCluster::start().await;
    let clock = &backup.cluster.clock;
    backup.insert_values(&["old"]).await;
    let earlier_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    clock.lacks_majority.store(true, Ordering::Relaxed);
    clock.lead_ms.store(HOUR_MS, Ordering::Relaxed);
    backup.wait_for_backup().await;
    backup.delete_session().await;
    let later_ms = SystemClock.now_ms();
    backup.wait_for_backup().await;
    for lead_ms in [HOUR_MS, 0] {
        clock.lead_ms.store(lead_ms, Ordering::Relaxed);
        backup.wait_for_backup().await;
        assert_eq!(backup.list_values_at_time(later_ms).await, "not_found", "lead_ms is {lead_ms}");
        assert_eq!(backup.list_values_at_time(earlier_ms).await, "old", "lead_ms is {lead_ms}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn time_after_a_delete_under_an_uncorrected_fast_clock_selects_no_deleted_session() {
    let backup = BackupCluster::start().await;
    let clock = &backup.cluster.clock;
    backup.insert_values(&["old"]).await;
    backup.stop_cuts().await;
    let earlier_ms = backup.take_time_ms().await + 5_000;
    clock.offset_ms.fetch_add(10_000, Ordering::Relaxed);
    clock.lacks_majority.store(true, Ordering::Relaxed);
    clock.lead_ms.store(600_000, Ordering::Relaxed);
    backup.delete_session().await;
    clock.lead_ms.store(0, Ordering::Relaxed);
    clock.offset_ms.fetch_add(10_000, Ordering::Relaxed);
    let time_ms = backup.take_time_ms().await;
    clock.offset_ms.fetch_add(600_000, Ordering::Relaxed);
    resume_cuts(&backup).await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "not_found");
    assert_eq!(backup.list_values_at_time(earlier_ms).await, "old");
}

#[tokio::test(flavor = "multi_thread")]
async fn time_before_a_cut_that_was_marked_late_selects_a_state() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.stop_cuts().await;
    let time_ms = backup.take_time_ms().await;
    let cut = Cut { number: backup.fetch_status().await.announced.number + 1, time_ms: time_ms + 1 };
    backup.cluster.clock.offset_ms.fetch_add(15_000, Ordering::Relaxed);
    backup.insert_values(&["2"]).await;
    mark_cut(&backup, cut).await;
    resume_cuts(&backup).await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "1", "the time is refused although all clocks are correct");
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

/// Makes the clock an hour fast until a check has been awaited.
fn start_unchecked_jump(clock: &OffsetClock) {
    clock.lacks_majority.store(true, Ordering::Relaxed);
    clock.lead_ms.store(HOUR_MS, Ordering::Relaxed);
    clock.remaining_check_poll_count.store(40, Ordering::Relaxed);
}

#[tokio::test(flavor = "multi_thread")]
async fn delete_after_a_jump_waits_for_the_clock_check() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    start_unchecked_jump(&backup.cluster.clock);
    backup.delete_session().await;
    let query = Query::GetDeleteTime(SessionId::new("a").unwrap());
    let reply = backup.cluster.store.query(backup.shard, query).await;
    assert!(matches!(reply, Ok(Reply::DeleteTime { time_ms }) if time_ms <= SystemClock.now_ms()), "{reply:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_setting_after_a_jump_waits_for_the_clock_check() {
    let backup = BackupCluster::start().await;
    backup.set_retention(0).await;
    start_unchecked_jump(&backup.cluster.clock);
    backup.set_retention(DAY_MS).await;
    let enabled_at_ms = backup.fetch_status().await.enabled_at_ms;
    assert!(enabled_at_ms <= SystemClock.now_ms(), "enabled_at_ms {enabled_at_ms} follows the jump");
}

#[tokio::test(flavor = "multi_thread")]
async fn cancelled_search_by_time_releases_its_hold() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    let count_snapshots =
        async || backup.api.get("/v1/sessions/a/snapshots").await.expect_ok()["snapshots"].as_array().unwrap().len();
    let link = &backup.cluster.nodes[0].link;
    link.are_hold_replies_held.send_replace(true);
    tokio::select! {
        reply = backup.create_snapshot(json!({"at": format_time(time_ms), "ttl_ms": 600_000})) => panic!("{reply:?}"),
        () = wait_until(async || count_snapshots().await > 0) => {}
    }
    // The search cannot finish before the server has noticed the closed connection.
    backup.cluster.bulk.config_mut(|config| config.wait_get_per_call = Duration::from_secs(600));
    link.are_hold_replies_held.send_replace(false);
    wait_until(async || count_snapshots().await == 0).await;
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

/// Makes `now_ms` an hour early for longer than a step waits for the clock check.
fn start_unchecked_suspension(clock: &OffsetClock) {
    clock.suspension_ms.store(HOUR_MS as u64, Ordering::Release);
    clock.remaining_suspension_poll_count.store(75, Ordering::Release);
}

#[tokio::test(flavor = "multi_thread")]
async fn workflow_times_are_not_early_after_an_unchecked_suspension() {
    static CLOCK: OnceLock<Arc<OffsetClock>> = OnceLock::new();
    async fn read_time_after_suspension(context: Context, (): ()) -> quirelog::Result<u64> {
        let suspension = context.run("suspend", async |_| {
            start_unchecked_suspension(CLOCK.get().unwrap());
            Ok(())
        });
        suspension.await?;
        Ok(context.now().await.as_millisecond() as u64)
    }
    let cluster = Cluster::start_app(1, || App::new().workflow("read", read_time_after_suspension), |_| {}).await;
    let started_at_ms = SystemClock.now_ms();
    start_unchecked_suspension(CLOCK.get_or_init(|| cluster.clock.clone()));
    let body = json!({"name": "read"}).to_string();
    let reply = cluster.api(0).send("PUT", "/v1/sessions/a/workflows/w?wait_ms=50000", None, body).await.expect_ok();
    let created_at_ms = quirelog_engine::clock::parse_time(reply["created_at"].as_str().unwrap()).unwrap();
    let times_ms = [created_at_ms, reply["output"].as_u64().unwrap()];
    assert_eq!(times_ms.map(|time_ms| time_ms < started_at_ms), [false; 2], "created_at or now is early");
}
