use quirelog_protocol::control::{ClusterSettings, ControlCommand, ServerId};
use quirelog_protocol::shard::*;
use quirelog_state::{ControlMachine, ShardSupervisor};

use crate::expect_reply;
use crate::fixture::*;

const BUDGET_BYTES: u64 = 10_000_000;
const TIGHT_SETTINGS: ClusterSettings = ClusterSettings { hot_budget_bytes: BUDGET_BYTES, ..SETTINGS };

fn request_credit(shard: &mut Shard, server: u64, class: CreditClass, minimum_bytes: u64) -> u64 {
    return_and_request_credit(shard, server, class, minimum_bytes, 0)
}

fn return_and_request_credit(
    shard: &mut Shard,
    server: u64,
    class: CreditClass,
    minimum_bytes: u64,
    returned_bytes: u64,
) -> u64 {
    let command = Command::RequestCredit {
        server: ServerId(server),
        class,
        minimum_bytes,
        target_bytes: 1 << 20,
        returned_bytes,
    };
    expect_reply!(shard.apply(command), Reply::Credit(grant) => grant.granted_bytes)
}

/// Commits without credit until the shard refuses, and returns its use in percent.
fn fill_shard(shard: &mut Shard, owner: &mut Owner) -> u64 {
    while shard.commit_record(owner, 10_000).is_ok() {}
    assert_eq!(shard.commit_record(owner, 10_000), Err(Rejection::HotTierFull));
    (shard.get_hot_bytes() * 100).div_ceil(BUDGET_BYTES)
}

#[test]
fn small_sessions_keep_running_after_large_ones_are_refused() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut large = shard.create_session("large", LARGE_PAGE_COUNT);
    let mut small = shard.create_session("small", SMALL_PAGE_COUNT);
    assert_eq!(fill_shard(&mut shard, &mut large), 78);
    assert_eq!(fill_shard(&mut shard, &mut small), 90);
}

#[test]
fn promotion_threshold_is_at_its_floor_when_unspent_credit_causes_refusals() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut large = shard.create_session("large", LARGE_PAGE_COUNT);
    assert_eq!(request_credit(&mut shard, 2, CreditClass::Large, 4_000_000), 4_000_000);
    assert!(fill_shard(&mut shard, &mut large) < 50);
    let usage = shard.machine.get_usage();
    assert_eq!(usage.promotion_threshold_bytes, BUDGET_BYTES / 128);
    assert!(usage.promotion_backlog_bytes > 0);
}

#[test]
fn granted_credit_is_honored_in_a_full_and_shrunken_shard() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut credited = Owner { page_count: LARGE_PAGE_COUNT, ..shard.open_session("credited", 2) };
    assert_eq!(request_credit(&mut shard, 2, CreditClass::Large, 500_000), 500_000);
    let mut other = shard.create_session("other", SMALL_PAGE_COUNT);
    fill_shard(&mut shard, &mut other);
    shard.apply(Command::Leader(LeaderCommand::SetHotBudget { hot_budget_bytes: 1_000_000, map_version: 9 })).unwrap();
    shard.restart();

    assert_eq!(request_credit(&mut shard, 2, CreditClass::Large, 0), 500_000);
    let record = shard.commit_record(&mut credited, 400_000).unwrap();
    shard.apply(Command::Commit(record)).unwrap();
    shard.commit_record(&mut credited, 100_000).expect("a resent record is not charged again");
    assert_eq!(shard.commit_record(&mut credited, 100), Err(Rejection::HotTierFull));
}

#[test]
fn full_shard_still_opens_promotes_unpins_and_deletes() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut large = shard.create_session("large", LARGE_PAGE_COUNT);
    let mut small = shard.create_session("small", SMALL_PAGE_COUNT);
    for _ in 0..4 {
        shard.commit_record(&mut large, 100).unwrap();
        shard.checkpoint_session(&mut large, 1_900_000).unwrap();
    }
    let (pin, image) = shard.pin_session("small");
    fill_shard(&mut shard, &mut small);
    assert_eq!(shard.apply(Command::Pin { session: parse_id("large"), ttl_ms: 1 }), Err(Rejection::HotTierFull));
    assert_eq!(shard.load_pin(pin), image);

    let mut large = shard.open_session("large", 2);
    shard.promote_session(&mut large).unwrap();
    shard.apply(Command::Unpin(pin)).unwrap();
    shard.apply(Command::Delete(small.ownership)).unwrap();
    assert_eq!(shard.get_hot_bytes(), INDEX_BYTES as u64);
}

#[test]
fn checkpoint_is_charged_its_net_growth() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut checkpointed = shard.create_session("checkpointed", LARGE_PAGE_COUNT);
    shard.commit_record(&mut checkpointed, 1_000_000).unwrap();
    let mut other = shard.create_session("other", LARGE_PAGE_COUNT);
    fill_shard(&mut shard, &mut other);
    assert_eq!(shard.checkpoint_session(&mut checkpointed, 1_500_000), Err(Rejection::HotTierFull));
    shard.checkpoint_session(&mut checkpointed, 1_300_000).unwrap();
}

#[test]
fn checkpoint_gets_no_discount_for_pinned_records() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut pinned = shard.create_session("pinned", LARGE_PAGE_COUNT);
    shard.commit_record(&mut pinned, 1_000_000).unwrap();
    shard.pin_session("pinned");
    let mut other = shard.create_session("other", LARGE_PAGE_COUNT);
    fill_shard(&mut shard, &mut other);
    assert_eq!(shard.checkpoint_session(&mut pinned, 1_000_000), Err(Rejection::HotTierFull));
}

#[test]
fn sixty_servers_all_commit_until_three_quarters_of_a_small_share() {
    let share_bytes = (64 << 20) / 16;
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: share_bytes, ..SETTINGS });
    let open_session =
        |server| Owner { page_count: LARGE_PAGE_COUNT, ..shard.open_session(&format!("s{server}"), server) };
    let mut owners: Vec<Owner> = (0..60).map(open_session).collect();
    for server in 0..60 {
        request_credit(&mut shard, server, CreditClass::Small, 0);
    }
    for server in (0..60).cycle() {
        if request_credit(&mut shard, server, CreditClass::Large, 1_500) < 1_500 {
            break;
        }
        shard.commit_record(&mut owners[server as usize], 1_500).unwrap();
    }
    assert!(shard.get_hot_bytes() + 1_500 >= share_bytes * 3 / 4, "refused at {} bytes", shard.get_hot_bytes());
}

#[test]
fn credit_of_a_silent_server_is_reclaimed() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    request_credit(&mut shard, 1, CreditClass::Large, 4_000_000);
    request_credit(&mut shard, 2, CreditClass::Large, 3_000_000);
    let mut supervisor = ShardSupervisor::default();
    for now_ms in (0..=2 * CREDIT_VALIDITY_MS).step_by(100) {
        assert!(request_credit(&mut shard, 3, CreditClass::Large, 4_000_000) < 4_000_000);
        assert_eq!(request_credit(&mut shard, 2, CreditClass::Large, 0), 3_000_000);
        for command in supervisor.tick(now_ms, &shard.machine, None) {
            shard.apply(command).unwrap();
        }
    }
    assert_eq!(request_credit(&mut shard, 3, CreditClass::Large, 4_000_000), 4_000_000);
}

#[test]
fn promotion_threshold_falls_to_its_floor_before_steps_are_refused() {
    let mut shard = Shard::with_settings(ClusterSettings { hot_budget_bytes: 100 << 20, ..SETTINGS });
    let mut owner = shard.open_session("a", 1);
    let mut thresholds_kib = Vec::new();
    for _ in 0..6 {
        for _ in 0..10 {
            shard.commit_record(&mut owner, 5 << 18).unwrap();
        }
        thresholds_kib.push(shard.machine.get_usage().promotion_threshold_bytes >> 10);
    }
    assert_eq!(thresholds_kib, [8192, 8192, 8192, 8192, 4352, 512]);
}

#[test]
fn shard_above_a_lowered_budget_can_drain() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut owner = shard.create_session("a", LARGE_PAGE_COUNT);
    shard.checkpoint_session(&mut owner, 2_000_000).unwrap();
    let mut control = ControlMachine::create(TIGHT_SETTINGS, Default::default());
    let stale_map = control.get_map().clone();
    control.apply(ControlCommand::SetHotBudget { hot_budget_bytes: 1_000_000 }).unwrap();
    for command in ShardSupervisor::default().tick(0, &shard.machine, Some(control.get_map())) {
        shard.apply(command).unwrap();
    }
    assert_eq!(ShardSupervisor::default().tick(0, &shard.machine, Some(&stale_map)), []);

    assert_eq!(shard.commit_record(&mut owner, 100), Err(Rejection::HotTierFull));
    shard.promote_session(&mut owner).unwrap();
    shard.commit_record(&mut owner, 100).unwrap();
}

#[test]
fn returned_credit_is_deducted_once() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    request_credit(&mut shard, 1, CreditClass::Large, 7_000_000);
    assert!(request_credit(&mut shard, 2, CreditClass::Large, 2_000_000) < 2_000_000);
    assert_eq!(return_and_request_credit(&mut shard, 1, CreditClass::Large, 0, 3_000_000), 4_000_000);
    shard.restart();
    for delayed_returned_bytes in [3_000_000, 0, 3_000_000] {
        assert_eq!(return_and_request_credit(&mut shard, 1, CreditClass::Large, 0, delayed_returned_bytes), 4_000_000);
    }
    assert_eq!(request_credit(&mut shard, 2, CreditClass::Large, 2_000_000), 2_000_000);
}

#[test]
fn enforced_limit_follows_a_lowered_budget_down_and_is_never_exceeded() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut owners: Vec<_> = (0..5).map(|index| shard.create_session(&format!("s{index}"), LARGE_PAGE_COUNT)).collect();
    for owner in &mut owners {
        shard.checkpoint_session(owner, 1_000_000).unwrap();
    }
    shard.apply(Command::Leader(LeaderCommand::SetHotBudget { hot_budget_bytes: 1_500_000, map_version: 9 })).unwrap();
    let mut previous_limit_bytes = BUDGET_BYTES;
    for owner in &mut owners {
        shard.restart();
        let usage = shard.machine.get_usage();
        assert_eq!(usage.share_bytes, 1_500_000);
        assert!(
            usage.hot_bytes <= usage.hot_budget_bytes && usage.hot_budget_bytes < previous_limit_bytes,
            "{usage:?}"
        );
        assert!(usage.hot_budget_bytes <= usage.share_bytes.max(usage.hot_bytes * 11 / 10), "{usage:?}");
        previous_limit_bytes = usage.hot_budget_bytes;
        shard.promote_session(owner).unwrap();
    }
    assert_eq!(shard.machine.get_usage().hot_budget_bytes, 1_500_000);
}

#[test]
fn small_databases_are_promoted_only_if_nothing_else_can_free_capacity() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut large = shard.create_session("large", LARGE_PAGE_COUNT);
    fill_shard(&mut shard, &mut large);
    let usage = shard.machine.get_usage();
    assert_eq!(usage.promotion_threshold_bytes, BUDGET_BYTES / 128);
    assert_eq!(usage.max_hot_database_bytes, SETTINGS.promotion_threshold_bytes);

    shard.promote_session(&mut large).unwrap();
    for index in 0..8 {
        let mut owner = shard.create_session(&format!("s{index}"), SMALL_PAGE_COUNT);
        shard.checkpoint_session(&mut owner, 970_000).unwrap();
    }
    assert_eq!(shard.machine.get_usage().max_hot_database_bytes, BUDGET_BYTES / 32);
}

#[test]
fn credit_from_a_larger_budget_promotes_no_small_database() {
    let mut shard = Shard::with_settings(TIGHT_SETTINGS);
    let mut owner = shard.create_session("small", SMALL_PAGE_COUNT);
    shard.checkpoint_session(&mut owner, 970_000).unwrap();
    request_credit(&mut shard, 1, CreditClass::Small, 1_000_000);
    shard.apply(Command::Leader(LeaderCommand::SetHotBudget { hot_budget_bytes: 1_500_000, map_version: 9 })).unwrap();
    assert_eq!(shard.machine.get_usage().max_hot_database_bytes, SETTINGS.promotion_threshold_bytes);

    let mut supervisor = ShardSupervisor::default();
    for now_ms in (0..=3 * CREDIT_VALIDITY_MS).step_by(100) {
        for command in supervisor.tick(now_ms, &shard.machine, None) {
            shard.apply(command).unwrap();
        }
    }
    assert_eq!(shard.machine.get_usage().hot_budget_bytes, 1_500_000, "expired credit still raises the enforced limit");
}
