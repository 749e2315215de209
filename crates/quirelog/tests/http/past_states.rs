//! A past state is the one that was asked for, or an error.

use std::sync::atomic::Ordering;
use std::time::Duration;

use object_store::ObjectStoreExt;
use quirelog::App;
use quirelog_backup::{Bucket, Listing, Lookup, ShardArchive, fetch_retention, fetch_status, submit_command};
use quirelog_engine::clock::{format_time, parse_time};
use quirelog_format::{Lsn, SessionId, ShardId};
use quirelog_protocol::Store;
use quirelog_protocol::shard::{
    ArchiveCommand, ArchiveQuery, Cut, Query, Rejection, Reply, RestoreCommand, RestorePoint, ShardSequence,
};
use serde_json::{Value, json};

use crate::backup_fixture::{BackupCluster, DAY_MS, LIST_SQL};
use crate::harness::{build_bulk_insert, wait_until};
use crate::restore::{export_session, import_session};

const COUNT_SQL: &str = "SELECT count(*) FROM items";

impl BackupCluster {
    async fn run_with_clock_lead(&self, lead_ms: i64, work: impl Future<Output = ()>) {
        self.cluster.clock.lead_ms.store(lead_ms, Ordering::Relaxed);
        work.await;
        self.wait_for_backup().await;
        self.cluster.clock.lead_ms.store(0, Ordering::Relaxed);
    }

    /// Makes the hot packs of every session unreadable for the archiver.
    fn lose_hot_packs(&self) {
        self.cluster.nodes[0].link.reject_query.send_replace(|query| {
            matches!(query, Query::LoadPin { preload_bytes: 1.., .. }).then_some(Rejection::ValueLost)
        });
    }

    /// Makes the shard of `a` unavailable for the server, and returns once no cut is in flight to it.
    async fn disconnect_shard(&self) {
        self.wait_for_backup().await;
        *self.cluster.nodes[0].link.unavailable_shard.lock() = Some(self.shard);
        let other_shard = ShardId(1 - self.shard.0);
        let fetch_cut = async || fetch_status(&*self.cluster.store, other_shard).await.unwrap().announced;
        for _ in 0..2 {
            let cut = fetch_cut().await;
            wait_until(async || fetch_cut().await > cut).await;
        }
    }

    /// The shard of `a` accepts steps, but gets no cut until `reject_query` is reset.
    pub async fn stop_cuts(&self) {
        self.disconnect_shard().await;
        let link = &self.cluster.nodes[0].link;
        link.reject_query.send_replace(|query| {
            matches!(query, Query::Archive(ArchiveQuery::GetStatus)).then_some(Rejection::NotFound)
        });
        *link.unavailable_shard.lock() = None;
    }

    async fn expire_first_base(&self) {
        let first_base = self.list_paths("bases").await.remove(0);
        self.advance_to_next_base(3 * DAY_MS).await;
        self.advance_to_next_base(9 * DAY_MS).await;
        wait_until(async || !self.list_paths("bases").await.contains(&first_base)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn times_after_a_fast_clock_select_the_right_step() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.run_with_clock_lead(3_600_000, async {}).await;
    backup.insert_values(&["2"]).await;
    let time_ms = backup.take_time_ms().await;
    backup.insert_values(&["3"]).await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "1,2");
}

#[tokio::test(flavor = "multi_thread")]
async fn process_with_a_slow_clock_finds_a_recent_time() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    let time_ms = backup.take_time_ms().await;
    backup.cluster.clock.lead_ms.store(-3_600_000, Ordering::Relaxed);
    assert_eq!(backup.list_values_at_time(time_ms).await, "1");
}

/// Without a majority of clocks the cuts get the later time.
#[tokio::test(flavor = "multi_thread")]
async fn cuts_with_late_times_do_not_hide_later_steps() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.advance_to_next_base(3 * DAY_MS).await;
    backup.cluster.clock.offset_ms.store(0, Ordering::Relaxed);
    backup.delete_session().await;
    backup.insert_values(&["2", "3"]).await;
    let time_ms = backup.take_time_ms().await;
    backup.insert_values(&["4"]).await;
    backup.wait_for_backup().await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "2,3");
}

#[tokio::test(flavor = "multi_thread")]
async fn base_with_a_late_time_does_not_hide_its_period() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.advance_to_next_base(3 * DAY_MS).await;
    backup.cluster.clock.offset_ms.store(60_000, Ordering::Relaxed);
    backup.wait_for_backup().await;
    let start_ms = backup.take_time_ms().await;
    backup.delete_session().await;
    backup.insert_values(&["2"]).await;
    backup.wait_for_backup().await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    let check_restore = async || {
        let cut_ms = backup.plan_restore(time_ms).await.unwrap().point.cut.time_ms;
        assert!((start_ms..=time_ms).contains(&cut_ms), "cut_ms {cut_ms} is outside {start_ms}..={time_ms}");
    };
    check_restore().await;
    // The earlier bases expire on time if the clock was right again when the late one was complete.
    for path in backup.list_paths("bases").await.iter().rev().skip(1) {
        backup.cluster.bulk.delete(path).await.unwrap();
    }
    check_restore().await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "2");
}

#[tokio::test(flavor = "multi_thread")]
async fn restore_to_a_time_takes_no_cut_of_a_later_slow_clock() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    backup.cluster.clock.offset_ms.store(60_000, Ordering::Relaxed);
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    backup.delete_session().await;
    backup.run_with_clock_lead(-60_000, async {}).await;
    assert_eq!(backup.plan_restore(time_ms).await.unwrap().count_sessions(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn slow_clock_expires_no_history() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1", "2"]).await;
    // A gap ends the first span, and another the one whose cuts the slow clock has timed.
    let start_spans = async {
        backup.run_in_gap(async {}).await;
        backup.run_in_gap(async {}).await;
    };
    backup.run_with_clock_lead(-9 * DAY_MS as i64, start_spans).await;
    backup.wait_for_backup().await;
    let status = backup.fetch_status().await;
    assert!(status.next_expiry_ms > Some(backup.take_time_ms().await + 7 * DAY_MS), "{status:?}");
    assert_eq!(backup.list_values_at_lsn(1).await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn time_after_a_slow_commit_selects_it() {
    let backup = BackupCluster::start().await;
    // The first is the session's first step.
    for (index, sql) in ["CREATE TABLE items(value)", "SELECT 1"].into_iter().enumerate() {
        backup.cluster.bulk.config_mut(|config| config.wait_put_per_call = Duration::from_millis(300));
        backup.api.transact("a", &[sql, &build_bulk_insert(20_000)]).await.expect_ok();
        backup.cluster.bulk.config_mut(|config| config.wait_put_per_call = Duration::ZERO);
        let journal = backup.api.get("/v1/sessions/a/journal").await.expect_ok();
        let committed_at = journal["entries"][index]["committed_at"].as_str().unwrap();
        assert_eq!(backup.query_past_value(json!({"at": committed_at}), COUNT_SQL).await, 20_000 * (index + 1));
        let earlier_time = quirelog_engine::clock::format_time(parse_time(committed_at).unwrap() - 1);
        let expected_value = if index == 0 { json!("not_found") } else { json!(20_000) };
        assert_eq!(backup.query_past_value(json!({"at": earlier_time}), COUNT_SQL).await, expected_value);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_export_hides_no_earlier_lsn_and_has_no_earlier_time() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1", "2", "3"]).await;
    let file = export_session(&backup.api, "a").await;
    backup.delete_session().await;
    backup.wait_for_backup().await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    import_session(&backup.api, "a", "?engine_state=keep", file).await.expect_ok();
    let lsn = backup.insert_values(&["4"]).await;
    for _ in 0..2 {
        assert_eq!(backup.list_values_at_lsn(2).await, "1,2");
        assert_eq!(backup.list_values_at_lsn(lsn).await, "1,2,3,4");
        assert_eq!(backup.list_values_at_time(time_ms).await, "not_found");
        backup.advance_to_next_base(3 * DAY_MS).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lsn_in_a_gap_selects_no_older_incarnation() {
    // The steps of the newer incarnation before the gap, and whether it is deleted in the gap.
    for (step_count, is_deleted_in_gap) in [(1, false), (0, false), (1, true), (0, true)] {
        let backup = BackupCluster::start().await;
        backup.insert_values(&["old"; 5]).await;
        backup.delete_session().await;
        backup.insert_values(&["new"; 4][..step_count]).await;
        let commit = async {
            backup.insert_values(&["new"; 4][step_count..]).await;
            if is_deleted_in_gap {
                backup.delete_session().await;
            }
        };
        backup.run_in_gap(commit).await;
        if !is_deleted_in_gap {
            backup.delete_session().await;
            assert_eq!(backup.list_values_at_lsn(4).await, "new,new,new,new");
            assert_eq!(backup.list_values_at_lsn(5).await, "old,old,old,old,old");
        }
        assert_eq!(backup.list_values_at_lsn(3).await, "not_found", "{step_count} {is_deleted_in_gap}");
        assert_eq!(backup.list_values_at_lsn(1).await, ["not_found", "new"][step_count]);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn session_that_is_replaced_during_a_search_is_still_found() {
    let backup = BackupCluster::start().await;
    let (session, lsn) = (SessionId::new("a").unwrap(), Lsn(backup.insert_values(&["1", "2"]).await));
    let reply = backup.cluster.store.query(backup.shard, Query::GetSession(session.clone())).await;
    let Ok(Reply::Status(status)) = reply else { panic!("{reply:?}") };
    backup.delete_session().await;
    backup.insert_values(&["successor"]).await;
    backup.advance_to_next_base(3 * DAY_MS).await;

    let (bucket, cluster) = (Bucket::new(backup.cluster.bulk.clone()), backup.cluster.store.get_settings().cluster_id);
    let archive = ShardArchive::new(bucket, cluster, backup.shard);
    let live = Listing { uid: Some(status.uid), tombstone: None, lsn };
    let lookup = archive.open_history(&session, 0).await.unwrap().find_lsn(lsn, live, 0).await.unwrap();
    assert!(matches!(&lookup, Lookup::Found(state) if state.get_uid() == status.uid), "{lookup:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn lsn_after_a_forced_recovery_selects_no_state_of_the_lost_history() {
    let mut backup = BackupCluster::start().await;
    backup.insert_values(&["1", "2"]).await;
    backup.wait_for_backup().await;
    let survivor = backup.cluster.store.copy_shard(backup.shard);
    backup.insert_values(&["lost"]).await;
    let lost_time_ms = backup.take_time_ms().await;
    backup.insert_values(&["lost", "lost"]).await;
    backup.wait_for_backup().await;
    backup.cluster.store.recover_shard(backup.shard, survivor);
    wait_until(async || backup.api.query("a", LIST_SQL).await.json()["results"][0]["rows"][0][0] == "1,2").await;

    backup.wait_for_backup().await;
    assert_eq!(backup.list_values_at_lsn(4).await, "not_found");
    assert_eq!(backup.insert_values(&["3"]).await, 3);
    assert_eq!(backup.list_values_at_lsn(3).await, "1,2,3");
    backup.run_in_gap(backup.insert_values(&["4", "5"])).await;
    assert_eq!(backup.list_values_at_lsn(4).await, "not_found");
    assert_eq!(backup.list_values_at_lsn(1).await, "1");

    // A time does select it, and its snapshot stays the same for a process that has to search for it again.
    let point = json!({"at": quirelog_engine::clock::format_time(lost_time_ms)});
    let snapshot = backup.create_snapshot(point).await.expect_ok();
    backup.cluster.add_node("other", App::new(), |_| {}).await;
    backup.cluster.move_session("a", 1).await;
    let reply = BackupCluster::query_snapshot(&backup.cluster.api(1), &snapshot, LIST_SQL).await;
    assert_eq!(reply.get_first_value(), "1,2,lost");
}

#[tokio::test(flavor = "multi_thread")]
async fn copy_of_a_damaged_session_outlives_its_base() {
    let backup = BackupCluster::start().await;
    backup.api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(20_000)]).await.expect_ok();
    let lsn = backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    backup.lose_hot_packs();
    // The archived manifest now names only dead packs.
    backup.api.run_maintenance("a", "promote").await;
    backup.api.run_maintenance("a", "compact").await;
    backup.expire_first_base().await;
    backup.expire_first_base().await;
    assert_eq!(backup.query_past_value(json!({"lsn": lsn}), "SELECT count(value) FROM items").await, 20_001);
    assert_eq!(backup.list_problems().await, [] as [String; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn last_intact_state_outlives_its_base_if_a_later_one_was_damaged_before_its_upload() {
    let backup = BackupCluster::start().await;
    let lsn = backup.insert_values(&["1", "2"]).await;
    backup.wait_for_backup().await;
    backup.lose_hot_packs();
    // So large a step has an image instead of a record.
    backup.api.transact("a", &[&build_bulk_insert(20_000)]).await.expect_ok();
    backup.expire_first_base().await;
    assert_eq!(backup.list_values_at_lsn(lsn).await, "1,2");
    assert_eq!(backup.list_values_at_lsn(lsn + 1).await, "not_found");
    assert_eq!(backup.list_problems().await, ["session \"a\" was damaged when it was archived"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn verification_of_all_history_misses_no_lost_object() {
    let backup = BackupCluster::start().await;
    backup.api.transact("a", &["CREATE TABLE items(value)", &build_bulk_insert(20_000)]).await.expect_ok();
    let pack = backup.list_all_paths().await.into_iter().find(|path| !path.as_ref().contains("/backup/")).unwrap();
    backup.advance_to_next_base(5 * DAY_MS / 2).await;
    backup.delete_session().await;
    backup.advance_to_next_base(5 * DAY_MS / 2).await;
    backup.run_in_gap(async {}).await;
    assert_eq!(backup.list_problems().await, [] as [String; 0]);

    let (bases, segments) = (backup.list_paths("bases").await, backup.list_paths("segments").await);
    let find_segment_before = |base_index: usize| {
        let position = &bases[base_index].filename().unwrap()[..16];
        segments.iter().find(|segment| segment.as_ref().ends_with(position)).unwrap()
    };
    for path in [find_segment_before(1), find_segment_before(2), &bases[1], &pack] {
        let bytes = backup.cluster.bulk.get(path).await.unwrap().bytes().await.unwrap();
        backup.cluster.bulk.delete(path).await.unwrap();
        assert_eq!(backup.list_problems().await.len(), 1, "{path}");
        backup.cluster.bulk.put(path, bytes.into()).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn last_cut_of_all_shards_outlives_the_retention_while_one_shard_is_down() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let other_shard = ShardId(1 - backup.shard.0);
    *backup.cluster.nodes[0].link.unavailable_shard.lock() = Some(other_shard);
    for _ in 0..4 {
        let last_base = backup.list_paths("bases").await.pop();
        backup.cluster.clock.offset_ms.fetch_add(5 * DAY_MS, Ordering::Relaxed);
        wait_until(async || backup.list_paths("bases").await.pop() > last_base).await;
    }
    // A purge completes in the cleanup that also lets history expire.
    backup.delete_session().await;
    backup.api.post("/v1/sessions/a/purge", json!({})).await.expect_ok();
    wait_until(async || backup.fetch_status().await.purges.is_empty()).await;
    backup.plan_restore(u64::MAX).await.unwrap();

    let expired_position = backup.fetch_status().await.expired_position;
    *backup.cluster.nodes[0].link.unavailable_shard.lock() = None;
    wait_until(async || backup.fetch_status().await.expired_position > expired_position).await;
}

/// The shard answers as for a delete from before protocol version 4, after which it recorded no successor.
#[tokio::test(flavor = "multi_thread")]
async fn lsn_of_a_session_whose_delete_in_a_gap_has_no_record_is_refused() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["old"; 3]).await;
    let time_ms = backup.take_time_ms().await;
    backup.run_in_gap(backup.delete_session()).await;
    assert_eq!(backup.list_values_at_lsn(2).await, "old,old");
    backup.cluster.nodes[0].link.reject_query.send_replace(|query| {
        matches!(query, Query::Archive(ArchiveQuery::CheckDeleteRecord { .. })).then_some(Rejection::NotFound)
    });
    assert_eq!(backup.list_values_at_lsn(2).await, "not_found");
    assert_eq!(backup.list_values_at_time(time_ms).await, "old,old,old");
    // The bucket has this delete, so it hides no successor.
    backup.insert_values(&["newest"]).await;
    backup.delete_session().await;
    assert_eq!(backup.list_values_at_lsn(1).await, "newest");
}

#[tokio::test(flavor = "multi_thread")]
async fn purge_covers_no_live_or_later_incarnation_below_a_restored_tombstone() {
    for is_live in [true, false] {
        let backup = BackupCluster::start().await;
        let point = RestorePoint { source: quirelog_format::ClusterId(7), cut: Default::default() };
        let tombstone =
            ShardSequence(quirelog_format::skip_to_next_generation(0) + if is_live { 5 } else { 1_000_000 });
        for command in [
            RestoreCommand::Begin { point, generation: 1 },
            RestoreCommand::AddTombstones(vec![(SessionId::new("a").unwrap(), tombstone)]),
            RestoreCommand::Finish,
        ] {
            submit_command(&*backup.cluster.store, backup.shard, ArchiveCommand::Restore(command)).await.unwrap();
        }
        if is_live {
            backup.insert_values(&["1"]).await;
            // Each snapshot advances the shard's sequence, which passes the tombstone.
            for _ in 0..5 {
                backup.create_snapshot(json!({})).await.expect_ok();
            }
        }
        backup.wait_for_backup().await;
        backup.api.post("/v1/sessions/a/purge", json!({})).await.expect_ok();
        wait_until(async || backup.fetch_status().await.purges.is_empty()).await;
        backup.insert_values(&["1"]).await;
        backup.wait_for_backup().await;
        let session_count = backup.plan_restore(u64::MAX).await.unwrap().count_sessions();
        assert_eq!(session_count, 1, "is_live is {is_live}");
        assert_eq!(backup.list_values_at_lsn(1).await, "1");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn lsn_of_a_session_that_lived_only_in_a_gap_selects_no_older_one() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["old"; 3]).await;
    let time_ms = backup.take_time_ms().await;
    let replace_session = async {
        backup.delete_session().await;
        for step_count in [2, 1] {
            backup.insert_values(&["new"; 2][..step_count]).await;
            backup.delete_session().await;
        }
    };
    backup.run_in_gap(replace_session).await;
    assert_eq!(backup.list_values_at_lsn(2).await, "not_found", "the LSN selected an older session");
    assert_eq!(backup.list_values_at_lsn(3).await, "old,old,old");
    assert_eq!(backup.list_values_at_time(time_ms).await, "old,old,old");

    // An archived delete leaves no entry, and the others expire with the history before the gap.
    let fetch_deletes =
        async || fetch_retention(&*backup.cluster.store, backup.shard).await.unwrap().unarchived_deletes;
    let deletes = fetch_deletes().await;
    backup.insert_values(&["newest"]).await;
    backup.delete_session().await;
    backup.wait_for_backup().await;
    backup.run_in_gap(async {}).await;
    assert_eq!(backup.list_values_at_lsn(1).await, "newest");
    assert_eq!(fetch_deletes().await, deletes);
    backup.advance_to_next_base(9 * DAY_MS).await;
    wait_until(async || fetch_deletes().await.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn time_after_a_fast_clock_includes_the_steps_that_it_timed() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.run_with_clock_lead(3_600_000, async { _ = backup.insert_values(&["2"]).await }).await;
    assert_eq!(backup.list_values_at_time(backup.take_time_ms().await).await, "1,2");
}

/// Without a majority of clocks, steps and cuts get the later time. The cuts after the fault contradict the step's.
#[tokio::test(flavor = "multi_thread")]
async fn time_after_an_uncorrected_fast_clock_is_refused() {
    let backup = BackupCluster::start().await;
    backup.insert_values(&["1"]).await;
    backup.cluster.clock.offset_ms.store(3_600_000, Ordering::Relaxed);
    backup.insert_values(&["2"]).await;
    backup.cluster.clock.offset_ms.store(0, Ordering::Relaxed);
    backup.wait_for_backup().await;
    let time_ms = backup.take_time_ms().await;
    backup.wait_for_backup().await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "not_found");
    assert_eq!(backup.list_values_at_lsn(2).await, "1,2");
}

#[tokio::test(flavor = "multi_thread")]
async fn time_between_distant_cuts_selects_only_the_session_that_existed() {
    // The actions between two cuts, and the result for the time of the action `select`.
    let cases = [
        (&["select", "delete", "import"][..], "old,1"),
        (&["select", "delete", "import", "insert", "delete", "import"], "old,1"),
        (&["select", "delete", "insert"], "old,1"),
        (&["delete", "select"], "not_found"),
        (&["delete", "select", "import"], "not_found"),
        (&["delete", "select", "import", "insert", "delete"], "not_found"),
        (&["delete", "select", "insert"], "not_found"),
        (&["delete", "insert", "select"], "new"),
        (&["delete", "import", "insert", "select", "delete", "import"], "old,new"),
        (&["select", "insert", "delete"], "old,1"),
    ];
    for (actions, expected_value) in cases {
        let backup = BackupCluster::start().await;
        backup.insert_values(&["old"]).await;
        let file = export_session(&backup.api, "a").await;
        backup.insert_values(&["1"]).await;
        backup.stop_cuts().await;
        let mut time_ms = 0;
        for &action in actions {
            backup.cluster.clock.offset_ms.fetch_add(10_000, Ordering::Relaxed);
            match action {
                "select" => time_ms = backup.take_time_ms().await,
                "delete" => backup.delete_session().await,
                "insert" => _ = backup.insert_values(&["new"]).await,
                _ => _ = import_session(&backup.api, "a", "?engine_state=drop", file.clone()).await.expect_ok(),
            }
        }
        backup.cluster.clock.offset_ms.fetch_add(10_000, Ordering::Relaxed);
        backup.cluster.nodes[0].link.reject_query.send_replace(|_| None);
        backup.wait_for_backup().await;
        assert_eq!(backup.list_values_at_time(time_ms).await, expected_value, "{actions:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn vacuum_between_distant_cuts_changes_no_row_or_rowid_of_a_past_state() {
    let backup = BackupCluster::start().await;
    let schema = [
        "CREATE TABLE items(value)",
        "CREATE TABLE indexed_items(value UNIQUE CHECK (value > 0), doubled AS (2 * value) STORED)",
        "CREATE TABLE child_items(value INTEGER REFERENCES indexed_items(value)) STRICT",
        "CREATE TRIGGER copy_item AFTER INSERT ON items BEGIN
             INSERT INTO indexed_items VALUES (new.value); INSERT INTO child_items VALUES (new.value);
         END",
        "INSERT INTO items VALUES (1), (2), (3)",
    ];
    backup.api.transact("a", &schema).await.expect_ok();
    let tables = ["child_items", "indexed_items", "items"];
    let deletes = tables.map(|table| format!("DELETE FROM {table} WHERE value = 1"));
    let lsn = backup.api.transact("a", &deletes.each_ref().map(String::as_str)).await.expect_ok()["lsn"].take();
    backup.stop_cuts().await;
    let advance_clocks = || backup.cluster.clock.offset_ms.fetch_add(10_000, Ordering::Relaxed);
    advance_clocks();
    let at = format_time(backup.take_time_ms().await);
    advance_clocks();
    let vacuum_lsn = backup.api.run_maintenance("a", "vacuum").await["lsn"].take();
    assert_ne!(vacuum_lsn, lsn);
    backup.api.transact("a", &["INSERT INTO items VALUES (4)"]).await.expect_ok();
    advance_clocks();
    backup.cluster.nodes[0].link.reject_query.send_replace(|_| None);
    backup.wait_for_backup().await;
    for point in [json!({"at": at}), json!({"lsn": lsn}), json!({"lsn": vacuum_lsn})] {
        for table in tables {
            let sql = format!("SELECT group_concat(rowid || ':' || value) FROM {table}");
            assert_eq!(backup.query_past_value(point.clone(), &sql).await, "2:2,3:3", "{table} at {point}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn time_after_a_delete_under_a_fast_clock_selects_the_successor() {
    let backup = BackupCluster::start().await;
    let clock = &backup.cluster.clock;
    backup.insert_values(&["old"]).await;
    backup.stop_cuts().await;
    clock.lead_ms.store(600_000, Ordering::Relaxed);
    backup.delete_session().await;
    clock.lead_ms.store(0, Ordering::Relaxed);
    backup.insert_values(&["new"]).await;
    clock.offset_ms.fetch_add(10_000, Ordering::Relaxed);
    let time_ms = backup.take_time_ms().await;
    clock.offset_ms.fetch_add(600_000, Ordering::Relaxed);
    backup.cluster.nodes[0].link.reject_query.send_replace(|_| None);
    backup.wait_for_backup().await;
    assert_eq!(backup.list_values_at_time(time_ms).await, "new");
}

#[tokio::test(flavor = "multi_thread")]
async fn lsn_after_a_generation_without_uploads_selects_no_state_of_the_lost_history() {
    let backup = BackupCluster::start().await;
    let store = &backup.cluster.store;
    backup.insert_values(&["1"]).await;
    backup.wait_for_backup().await;
    let survivor = store.copy_shard(backup.shard);
    let lost_lsn = backup.insert_values(&["lost"]).await;
    backup.disconnect_shard().await;
    let number = backup.fetch_status().await.announced.number + 1;
    store.recover_shard(backup.shard, survivor);
    let cut = Cut { number, time_ms: backup.take_time_ms().await };
    for command in [ArchiveCommand::AnnounceCut(cut), ArchiveCommand::MarkCut(cut)] {
        submit_command(&**store, backup.shard, command).await.unwrap();
    }
    store.recover_shard(backup.shard, store.copy_shard(backup.shard));
    *backup.cluster.nodes[0].link.unavailable_shard.lock() = None;
    wait_until(async || backup.api.query("a", LIST_SQL).await.json()["results"][0]["rows"][0][0] == "1").await;

    backup.wait_for_backup().await;
    assert_eq!(backup.list_values_at_lsn(lost_lsn).await, "not_found");
    assert_eq!(backup.list_values_at_lsn(1).await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn deleted_marker_regains_the_generation_of_a_shard_without_a_quorum() {
    let backup = BackupCluster::start().await;
    let (store, other_shard) = (&backup.cluster.store, ShardId(1 - backup.shard.0));
    let lsn = backup.insert_values(&["1"]).await;
    let paths = backup.list_all_paths().await;
    let marker_path = paths.iter().find(|path| path.as_ref().ends_with("/meta/marker")).unwrap();
    let is_generation_open = async || {
        let Ok(object) = backup.cluster.bulk.get(marker_path).await else { return false };
        let bytes = object.bytes().await.unwrap();
        let marker: Value = serde_json::from_str(str::from_utf8(&bytes).unwrap().lines().next().unwrap()).unwrap();
        marker["shards"][usize::from(other_shard.0)]["open_generation"] == 1
    };
    store.recover_shard(other_shard, store.copy_shard(other_shard));
    wait_until(&is_generation_open).await;

    *backup.cluster.nodes[0].link.unavailable_shard.lock() = Some(other_shard);
    backup.cluster.bulk.delete(marker_path).await.unwrap();
    wait_until(&is_generation_open).await;
    assert_eq!(backup.list_values_at_lsn(lsn).await, "1");
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_outlives_a_creation_that_takes_longer_than_its_ttl() {
    let backup = BackupCluster::start().await;
    let lsn = backup.insert_values(&["1"]).await;
    backup.insert_values(&["2"]).await;
    backup.wait_for_backup().await;
    backup.cluster.bulk.config_mut(|config| config.wait_list_per_call = Duration::from_millis(1_500));
    assert_eq!(backup.create_snapshot(json!({"lsn": lsn, "ttl_ms": 1_000})).await.expect_ok()["lsn"], lsn);
}

#[tokio::test(flavor = "multi_thread")]
async fn snapshot_by_time_has_the_times_of_the_entries_around_it() {
    let backup = BackupCluster::start().await;
    let mut times_ms = Vec::new();
    // The next entry is in the same cut as the selected one, in a later one, and absent.
    for needs_cut in [false, true, false] {
        backup.insert_values(&["value"]).await;
        times_ms.push(backup.take_time_ms().await);
        if needs_cut {
            backup.wait_for_backup().await;
        }
    }
    let entries = backup.api.get("/v1/sessions/a/journal").await.expect_ok()["entries"].take();
    for (index, time_ms) in times_ms.into_iter().enumerate() {
        let snapshot = backup.create_snapshot(json!({"at": format_time(time_ms)})).await.expect_ok();
        let expected_values =
            [&entries[index]["lsn"], &entries[index]["committed_at"], &entries[index + 1]["committed_at"]];
        assert_eq!(["lsn", "committed_at", "next_committed_at"].map(|name| &snapshot[name]), expected_values);
    }
}
