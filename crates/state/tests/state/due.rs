use quirelog_format::*;
use quirelog_protocol::control::{ClusterMap, ClusterSettings, ServerId};
use quirelog_protocol::shard::*;
use quirelog_state::{ControlMachine, ShardMachine};

use crate::expect_reply;
use crate::fixture::*;

fn commit_summary(shard: &mut Shard, id: &str, summary: WorkflowSummary) -> Owner {
    let mut owner = Owner { summary, ..shard.open_session(id, 1) };
    shard.commit_record(&mut owner, 100).unwrap();
    owner
}

fn set_wake_time(shard: &mut Shard, id: &str, wake_at_ms: Option<u64>) -> Owner {
    commit_summary(shard, id, WorkflowSummary { wake_at_ms, ..WorkflowSummary::default() })
}

fn list_due(shard: &Shard, slot_ids: &[&str], until_ms: u64, limit: u32) -> Vec<String> {
    let slots = slot_ids.iter().map(|id| parse_id(id).slot()).collect();
    let due =
        expect_reply!(shard.query(Query::ListDue { slots, until_ms, limit }), Reply::Due { sessions, .. } => sessions);
    due.iter()
        .map(|due| format!("{}{}", due.session, if due.needs_maintenance { " maintenance" } else { "" }))
        .collect()
}

#[test]
fn earliest_wake_times_of_the_requested_slots_are_listed_without_an_owner() {
    let mut shard = Shard::new();
    for (id, wake_at_ms) in [("a", 30), ("b", 10), ("c", 20), ("d", 31), ("other", 1)] {
        let owner = set_wake_time(&mut shard, id, Some(wake_at_ms));
        shard.apply(Command::Close(owner.ownership)).unwrap();
    }
    shard.restart();
    let ids = ["a", "b", "b", "c", "d"];
    assert_eq!(list_due(&shard, &ids, 30, 9), ["b", "c", "a"]);
    assert_eq!(list_due(&shard, &ids, 30, 2), ["b", "c"]);

    set_wake_time(&mut shard, "b", None);
    let owner = shard.open_session("c", 1);
    shard.apply(Command::Delete(owner.ownership)).unwrap();
    assert_eq!(list_due(&shard, &ids, 30, 9), ["a"]);
}

#[test]
fn report_has_the_earliest_due_time_of_each_owner() {
    let mut shard = Shard::with_settings(ClusterSettings { promotion_threshold_bytes: 50_000, ..SETTINGS });
    for (id, wake_at_ms) in [("a", Some(30)), ("b", Some(10)), ("c", Some(20)), ("idle", None), ("orphan", Some(1))] {
        set_wake_time(&mut shard, id, wake_at_ms);
    }
    let mut owner = shard.create_session("large", LARGE_PAGE_COUNT);
    shard.commit_record(&mut owner, 60_000).unwrap();
    let mut map = ClusterMap::clone(ControlMachine::create(SETTINGS, Default::default()).get_map());
    for (id, server) in [("a", 1), ("b", 1), ("c", 2), ("idle", 3), ("large", 4)] {
        map.slots[usize::from(parse_id(id).slot().0)].server = Some(ServerId(server));
    }
    let report = shard.machine.create_report(1, &map).unwrap();
    let due_times_ms = [1, 2, 3, 4].map(|server| report.create_notice(ServerId(server)).due_at_ms);
    assert_eq!(due_times_ms, [Some(10), Some(20), None, Some(0)]);
}

#[test]
fn timers_do_not_crowd_out_maintenance() {
    let mut shard = Shard::with_settings(ClusterSettings { promotion_threshold_bytes: 50_000, ..SETTINGS });
    set_wake_time(&mut shard, "timer", Some(0));
    let mut owner = shard.create_session("large", LARGE_PAGE_COUNT);
    shard.commit_record(&mut owner, 60_000).unwrap();
    assert_eq!(list_due(&shard, &["timer", "large"], 0, 1), ["timer", "large maintenance"]);
    assert_eq!(shard.machine.get_usage().promotion_backlog_bytes, 10_100);
    shard.promote_session(&mut owner).unwrap();
    assert_eq!(list_due(&shard, &["timer", "large"], 0, 1), ["timer"]);
}

#[test]
fn idle_sessions_become_due_as_the_shard_fills() {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 10 << 20, ..SETTINGS });
    for (id, page_count) in [("large", LARGE_PAGE_COUNT), ("small", SMALL_PAGE_COUNT)] {
        let mut owner = shard.create_session(id, page_count);
        shard.commit_record(&mut owner, 400_000).unwrap();
    }
    assert!(list_due(&shard, &["large", "small"], 0, 9).is_empty());
    let mut owner = shard.open_session("busy", 1);
    while shard.commit_record(&mut owner, 100_000).is_ok() {}
    assert_eq!(list_due(&shard, &["large", "small"], 0, 9), ["large maintenance", "small maintenance"]);
}

#[test]
fn session_that_shrank_is_due_for_compaction() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", LARGE_PAGE_COUNT);
    shard.promote_session(&mut owner).unwrap();
    owner.page_count = LARGE_PAGE_COUNT / 3;
    shard.commit_record(&mut owner, 100).unwrap();
    assert_eq!(list_due(&shard, &["a"], 0, 9), ["a maintenance"]);
    shard.promote_session(&mut owner).unwrap();
    assert!(list_due(&shard, &["a"], 0, 9).is_empty());
}

#[test]
fn listing_pages_by_prefix_and_filter() {
    let mut shard = Shard::new();
    for (id, paused_count, failed_count) in [("a", 1, 0), ("b", 0, 0), ("b1", 1, 0), ("b2", 0, 1), ("c", 1, 1)] {
        commit_summary(
            &mut shard,
            id,
            WorkflowSummary { wake_at_ms: None, paused_count, failed_count, ..Default::default() },
        );
    }
    commit_summary(&mut shard, "c", WorkflowSummary::default());
    let list_ids = |prefix: &str, after: Option<&str>, filter, limit| -> Vec<String> {
        let query = Query::ListSessions { prefix: prefix.into(), after: after.map(parse_id), filter, limit };
        let sessions = expect_reply!(shard.query(query), Reply::Sessions(sessions) => sessions);
        sessions.iter().map(|status| status.session.to_string()).collect()
    };
    assert_eq!(list_ids("b", None, SessionFilter::All, 2), ["b", "b1"]);
    assert_eq!(list_ids("b", Some("a"), SessionFilter::All, 1), ["b"]);
    assert_eq!(list_ids("b", Some("b"), SessionFilter::All, 9), ["b1", "b2"]);
    assert_eq!(list_ids("", None, SessionFilter::HasPausedWorkflows, 9), ["a", "b1"]);
    assert_eq!(list_ids("", None, SessionFilter::HasFailedWorkflows, 9), ["b2"]);
    assert!(list_ids(&"b".repeat(300), None, SessionFilter::All, 9).is_empty());
}

#[test]
fn held_session_is_counted_but_never_due() {
    let mut shard = Shard::new();
    for (id, wake_at_ms) in [("held", WorkflowSummary::HELD_WAKE_AT_MS), ("sleeping", 7)] {
        commit_summary(&mut shard, id, WorkflowSummary { wake_at_ms: Some(wake_at_ms), ..WorkflowSummary::default() });
    }
    shard.restart();
    assert_eq!(shard.machine.get_usage().held_session_count, 1);
    assert_eq!(list_due(&shard, &["held", "sleeping"], u64::MAX, 9), list_due(&shard, &["sleeping"], u64::MAX, 9));
    commit_summary(&mut shard, "held", WorkflowSummary::default());
    assert_eq!(shard.machine.get_usage().held_session_count, 0);
    // The sessions of a restored cluster are all held.
    shard.machine.await_restore();
    assert_eq!(shard.machine.get_usage().held_session_count, 2);
}

#[test]
fn idle_small_session_is_due_in_a_nearly_full_shard_until_it_is_recompressed() {
    for (compression, expected) in [(Compression::Lz4, vec!["idle maintenance"]), (Compression::Zstd, vec![])] {
        let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 10 << 20, ..SETTINGS });
        let mut owner = shard.create_session("idle", 256);
        let mut edit = owner.create_checkpoint(500_000);
        let [NewPack::Inline { info, .. }] = &mut edit.add[..] else { panic!("a checkpoint adds one pack") };
        info.compression = compression;
        shard.edit_manifest(&mut owner, edit).unwrap();
        assert!(list_due(&shard, &["idle"], 0, 9).is_empty());
        let mut busy = shard.create_session("busy", LARGE_PAGE_COUNT);
        while shard.commit_record(&mut busy, 100_000).is_ok() {}
        assert_eq!(list_due(&shard, &["idle"], 0, 9), expected);
    }
}

#[test]
fn request_to_keep_a_small_session_in_bulk_storage_survives_a_restart() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    shard.promote_session(&mut owner).unwrap();
    let count_listed = |shard: &Shard| {
        let query = Query::ListDue { slots: vec![parse_id("a").slot()], until_ms: 0, limit: 10 };
        expect_reply!(shard.query(query), Reply::Due { sessions, .. } => sessions.len())
    };
    assert_eq!(count_listed(&shard), 1);
    shard.apply(Command::KeepInBulk(owner.ownership)).unwrap();
    shard.restart();
    assert_eq!(count_listed(&shard), 0);
}

#[test]
fn short_tails_are_due_when_they_fill_the_shard() {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 1_000_000, ..SETTINGS });
    let ids: Vec<_> = (0..110).map(|index| format!("s{index}")).collect();
    let ids: Vec<_> = ids.iter().map(String::as_str).collect();
    for id in &ids {
        let mut owner = shard.open_session(id, 1);
        shard.commit_record(&mut owner, 8_000).unwrap();
        let expected_count = shard.get_hot_bytes().saturating_sub(660_000).div_ceil(8_000);
        assert_eq!(list_due(&shard, &ids, 0, 200).len() as u64, expected_count, "after session {id}");
    }
}

#[test]
fn short_tails_that_a_merge_would_free_delay_promotions() {
    let settings = ClusterSettings { hot_budget_bytes: 10_000_000, ..SETTINGS };
    let machine = ShardMachine::create(ShardId(0), settings);
    let mut shard = Shard { machine, ..Shard::new() };
    for index in 0..400 {
        let mut owner = shard.open_session(&format!("s{index}"), 1);
        shard.commit_record(&mut owner, 20_000).unwrap();
    }
    let limit_bytes = shard.machine.get_usage().max_hot_database_bytes;
    assert!(limit_bytes >= 3 << 20, "{limit_bytes}");
}

#[test]
fn tails_that_snapshots_pin_are_not_due_and_delay_no_promotion() {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 10_000_000, ..SETTINGS });
    let ids: Vec<_> = (0..20).map(|index| format!("s{index}")).collect();
    let ids: Vec<_> = ids.iter().map(String::as_str).collect();
    for id in &ids {
        let mut owner = shard.open_session(id, 25);
        shard.commit_record(&mut owner, 100_000).unwrap();
        shard.apply(Command::Snapshot { session: parse_id(id), ttl_ms: 1_000 }).unwrap();
    }
    for index in 0..12 {
        let mut owner = shard.create_session(&format!("dense{index}"), 1_000);
        let mut edit = owner.create_checkpoint(500_000);
        let [NewPack::Inline { info, .. }] = &mut edit.add[..] else { panic!("a checkpoint adds one pack") };
        info.compression = Compression::Zstd;
        shard.edit_manifest(&mut owner, edit).unwrap();
    }
    assert!(shard.machine.get_usage().max_hot_database_bytes < 3 << 20);
    assert!(list_due(&shard, &ids, 0, 99).iter().all(|due| due.starts_with("dense")));
}

#[test]
fn steps_after_a_snapshot_are_due_but_delay_no_promotion() {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 10_000_000, ..SETTINGS });
    let ids: Vec<_> = (0..20).map(|index| format!("s{index}")).collect();
    let ids: Vec<_> = ids.iter().map(String::as_str).collect();
    for id in &ids {
        let mut owner = shard.open_session(id, 100);
        shard.commit_record(&mut owner, 30_000).unwrap();
        shard.apply(Command::Snapshot { session: parse_id(id), ttl_ms: 1_000 }).unwrap();
        shard.commit_record(&mut owner, 370_000).unwrap();
    }
    assert!(shard.machine.get_usage().max_hot_database_bytes < 3 << 20);
    assert!(!list_due(&shard, &ids, 0, 99).is_empty());
}
