//! What the backup's pins and clients' snapshots may take of the hot budget.

use std::time::{Duration, Instant};

use quirelog_format::ShardId;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::*;
use quirelog_protocol::version::BASE_VERSION;
use quirelog_state::ShardMachine;

use crate::expect_reply;
use crate::fixture::*;

const BUDGET_BYTES: u64 = 1_000_000;
const TIGHT_SETTINGS: ClusterSettings = ClusterSettings { hot_budget_bytes: BUDGET_BYTES, ..SETTINGS };

fn enable_backup(shard: &mut Shard) {
    shard.apply(Command::Archive(ArchiveCommand::Configure { retention_ms: 3_600_000, time_ms: 1 })).unwrap();
}

fn get_queued_bytes(shard: &Shard) -> u64 {
    let reply = shard.query(Query::Archive(ArchiveQuery::GetStatus));
    expect_reply!(reply, Reply::ArchiveStatus(status) => status.end_position - status.start_position)
}

/// Replaces every pack with one of `size_bytes`, in a staged commit.
fn replace_packs(shard: &mut Shard, owner: &mut Owner, size_bytes: usize) -> Result<(), Rejection> {
    let (ownership, pack, packs) = (owner.ownership, shard.reserve_pack(owner), owner.get_pack_ids());
    shard.apply(Command::Stage { ownership, pack, blob: create_bytes(size_bytes) })?;
    let info = owner.describe_pack(pack, quirelog_format::Tier::Hot, size_bytes);
    let state = owner.get_next_state();
    let kind = EditKind::Commit { base: owner.state, state, summary: owner.summary };
    shard.edit_manifest(owner, owner.create_edit(kind, packs.clone(), vec![NewPack::Reserved { info, blob: None }]))?;
    owner.state = state;
    shard.apply(Command::Release { ownership, packs }).map(drop)
}

#[test]
fn packs_that_only_the_backup_keeps_neither_refuse_nor_throttle_steps() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    enable_backup(&mut shard);
    let mut large = shard.create_session("large", LARGE_PAGE_COUNT);
    let mut rewritten = shard.create_session("rewritten", SMALL_PAGE_COUNT);
    let mut peak_bytes = 0;
    for round in 1..=30 {
        assert_eq!(replace_packs(&mut shard, &mut rewritten, 50_000), Ok(()), "round {round}");
        assert!(shard.commit_record(&mut large, 100).is_ok(), "round {round}");
        let command = Command::RequestCredit {
            server: ServerId(2),
            class: CreditClass::Large,
            minimum_bytes: 0,
            target_bytes: 0,
            returned_bytes: 0,
        };
        let usage = expect_reply!(shard.apply(command), Reply::Credit(grant) => grant.usage);
        assert!(usage.hot_bytes < 60_000, "{usage:?}");
        assert_eq!(usage.promotion_threshold_bytes, SETTINGS.promotion_threshold_bytes);
        assert!(shard.get_hot_bytes() + get_queued_bytes(&shard) <= BUDGET_BYTES);
        assert_eq!(get_queued_bytes(&shard) > 0, round < 20, "the queue lasts as long as it fits; round {round}");
        peak_bytes = peak_bytes.max(shard.get_hot_bytes());
        shard.flush();
        shard.machine = ShardMachine::load(&shard.storage).unwrap().unwrap();
    }
    assert!(peak_bytes > 950_000, "the status includes the backup's bytes: {peak_bytes}");
}

#[test]
fn shard_at_the_previous_version_counts_the_packs_of_the_backup() {
    let machine = ShardMachine::create_at_version(ShardId(0), TIGHT_SETTINGS, BASE_VERSION);
    let mut shard = Shard { machine, ..Shard::new() };
    enable_backup(&mut shard);
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    assert_eq!((0..30).take_while(|_| replace_packs(&mut shard, &mut owner, 50_000).is_ok()).count(), 18);
}

#[test]
fn backup_takes_an_image_after_small_records_have_changed_many_pages() {
    let mut shard = Shard::new();
    enable_backup(&mut shard);
    let mut owner = shard.create_session("a", LARGE_PAGE_COUNT);
    shard.commit_record(&mut owner, 1_000).unwrap();
    let pack = shard.promote_session(&mut owner).unwrap();
    // Only the pin of an image keeps the replaced pack live.
    shard.commit_record(&mut owner, 1_000).unwrap();
    shard.promote_session(&mut owner).unwrap();
    assert_eq!(shard.get_pack_status(pack), PackStatus::Live);
}

#[test]
fn snapshots_of_many_sessions_leave_capacity_for_steps() {
    // Rewriting first makes the snapshots retain bytes at once, and rewriting last only after all were taken.
    for (session_count, round_count) in [(20, 8), (55, 1)] {
        let mut shard = Shard::with_settings(TIGHT_SETTINGS);
        let create_session = |index| shard.create_session(&format!("s{index}"), SMALL_PAGE_COUNT);
        let mut owners: Vec<_> = (0..session_count).map(create_session).collect();
        let mut snapshot_count = 0;
        for _ in 0..=round_count {
            for owner in &mut owners {
                assert_eq!(replace_packs(&mut shard, owner, 10_000), Ok(()), "after {snapshot_count} snapshots");
            }
            for index in 0..session_count {
                match shard.apply(Command::Snapshot { session: parse_id(&format!("s{index}")), ttl_ms: 1 }) {
                    Ok(_) => snapshot_count += 1,
                    Err(rejection) => assert!(matches!(rejection, Rejection::SnapshotsTooLarge { .. }), "{rejection}"),
                }
            }
            shard.restart();
        }
        assert!(snapshot_count >= 20, "{snapshot_count} snapshots");
        let mut large = shard.create_session("large", LARGE_PAGE_COUNT);
        shard.commit_record(&mut large, 1_000).unwrap();
        shard.pin_session("s0");
    }
}

/// Returns the duration of a renewal while `snapshot_count` snapshots together retain 20,000 records. It is
/// the least of many short runs, so that a preemption does not count.
fn measure_renewal(snapshot_count: usize) -> Duration {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 1 << 40, ..SETTINGS });
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let mut pins = Vec::new();
    for _ in 0..snapshot_count {
        for _ in 0..20_000 / snapshot_count {
            assert!(shard.machine.apply(Command::Commit(owner.create_record(100))).is_ok());
        }
        let reply = shard.apply(Command::Snapshot { session: parse_id("a"), ttl_ms: 1_000 });
        pins.push(expect_reply!(reply, Reply::SnapshotCreated { pin, .. } => pin));
        let edit = Edit { remove: owner.get_pack_ids(), ..owner.create_checkpoint(100) };
        shard.edit_manifest(&mut owner, edit).unwrap();
    }
    let measure_duration = |_| {
        let started_at = Instant::now();
        assert!(shard.machine.apply(Command::RenewPin(pins[0])).is_ok());
        started_at.elapsed()
    };
    (0..500).map(measure_duration).min().unwrap()
}

#[test]
fn renewal_does_not_compare_every_record_with_every_pin() {
    let (one_pin, many_pins) = (measure_renewal(1), measure_renewal(1_000));
    assert!(many_pins < 30 * one_pin, "{many_pins:?} with 1,000 snapshots, {one_pin:?} with one");
}

#[test]
fn backup_is_behind_once_one_session_has_many_queued_images_but_not_for_many_sessions_with_one() {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 1 << 40, ..SETTINGS });
    enable_backup(&mut shard);
    let is_behind = |shard: &mut Shard| {
        shard.apply(Command::Archive(ArchiveCommand::ReserveUpload { size_bytes: 0 })) != Ok(Reply::Done)
    };
    for index in 0..600 {
        let mut owner = shard.create_session(&format!("s{index}"), SMALL_PAGE_COUNT);
        replace_packs(&mut shard, &mut owner, 100).unwrap();
    }
    let mut owner = shard.create_session("crowded", SMALL_PAGE_COUNT);
    for _ in 0..513 {
        assert!(!is_behind(&mut shard));
        replace_packs(&mut shard, &mut owner, 100).unwrap();
    }
    assert!(is_behind(&mut shard));
}
