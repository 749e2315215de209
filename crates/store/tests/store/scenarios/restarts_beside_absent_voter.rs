//! A node that restarts without its witness while another is down.

use std::sync::Arc;

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_protocol::control::{ControlCommand, NodeId};
use quirelog_store::memory::DiskImage;
use quirelog_store::node::RestrictionStatus;

use super::cluster::{Cluster, LONG_WAIT_TICKS, Machine, SHARD};

const DELAY_TICKS: u64 = 100;

fn create_cluster(node_count: u64) -> Cluster {
    Cluster::create_with_restriction_delay(node_count, Some(DELAY_TICKS))
}

fn get_restriction(cluster: &Cluster, node: u64) -> Option<RestrictionStatus> {
    cluster.get_replica(node, SHARD)?.restriction
}

#[track_caller]
fn wait_until_restricted(cluster: &mut Cluster, node: u64, partner: u64) {
    let expected = RestrictionStatus { partners: [NodeId(partner)].into(), is_registered: true };
    cluster.wait_until(|cluster| get_restriction(cluster, node).as_ref() == Some(&expected));
}

#[test]
fn planned_reboots_resume_from_the_moment_that_a_voter_dies() {
    for absent in 1..=3 {
        let mut cluster = Cluster::create(3);
        cluster.kill_node(absent);
        for node in (1..=3).filter(|&node| node != absent).cycle().take(4) {
            cluster.shut_down_node(node);
            cluster.run_ticks(LONG_WAIT_TICKS);
            cluster.start_node(node);
            cluster.assert_nothing_lost();
        }
        cluster.start_node(absent);
        (1..=3).for_each(|node| cluster.assert_replica_complete(node));
    }
}

#[test]
fn crashed_machine_resumes_on_a_current_old_or_empty_disk() {
    for role_index in 0..2 {
        let mut cluster = create_cluster(3);
        let roles = cluster.get_roles();
        let (node, partner, absent) = (roles[role_index], roles[1 - role_index], roles[2]);
        let backup = cluster.copy_disk(node);
        cluster.kill_node(absent);
        for image in [None, Some(backup), Some(DiskImage::default()), None] {
            wait_until_restricted(&mut cluster, node, partner);
            cluster.commit_records(5);
            cluster.cut_power(node);
            let image = image.unwrap_or_else(|| cluster.copy_disk(node));
            cluster.restore_node(node, image);
            cluster.assert_nothing_lost();
        }
        cluster.start_node(absent);
        cluster.assert_replica_complete(node);
    }
}

#[test]
fn crash_before_the_delay_resumes_once_the_absent_voter_starts_on_an_empty_disk() {
    let mut cluster = create_cluster(3);
    let [_, node, absent] = cluster.get_roles();
    cluster.kill_node(absent);
    cluster.commit_records(5);
    cluster.cut_power(node);
    cluster.start_node(node);
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.assert_no_leader();
    let cause = cluster.get_replica(node, SHARD).unwrap().no_leader_cause.unwrap();
    assert!(cause.contains("start it with an empty data directory"), "{cause}");
    cluster.restore_node(absent, DiskImage::default());
    // Two replicas lack a witness, so the shard holds this first request.
    cluster.assert_nothing_lost();
    (1..=3).for_each(|node| cluster.assert_replica_complete(node));
}

/// Commits with `node` and `third` alone, then restarts `node` on `backup` beside `partner` alone.
fn forget_records_that_the_partner_lacks(cluster: &mut Cluster, [partner, node, third]: [u64; 3], backup: DiskImage) {
    cluster.kill_node(partner);
    cluster.commit_records(5);
    cluster.kill_node(third);
    cluster.cut_power(node);
    cluster.restore_node(node, backup);
    cluster.start_node(partner);
}

#[test]
fn copy_of_a_disk_from_a_planned_stop_does_not_vote_after_the_third_voter_has_returned() {
    let mut cluster = Cluster::create(3);
    let roles @ [_, node, third] = cluster.get_roles();
    cluster.kill_node(third);
    cluster.shut_down_node(node);
    let backup = cluster.copy_disk(node);
    cluster.start_node(node);
    cluster.assert_nothing_lost();
    cluster.start_node(third);
    cluster.wait_until_settled();
    forget_records_that_the_partner_lacks(&mut cluster, roles, backup);
    cluster.assert_no_leader();
    cluster.start_node(third);
    cluster.assert_replica_complete(node);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "OutOfOrder")]
fn ignoring_a_restriction_is_detected() {
    let mut cluster = create_cluster(3);
    set_thread_defect(Some(Defect::IgnoreQuorumRestriction));
    let roles @ [partner, node, third] = cluster.get_roles();
    cluster.kill_node(third);
    wait_until_restricted(&mut cluster, node, partner);
    let backup = cluster.copy_disk(node);
    cluster.kill_node(partner);
    cluster.start_node(third);
    forget_records_that_the_partner_lacks(&mut cluster, roles, backup);
    cluster.assert_nothing_lost();
}

/// The price of a restriction. It holds after a restart, and after a verification on a disk that predates it.
#[test]
fn restricted_replica_waits_for_its_partner_which_may_return_with_an_empty_disk() {
    for is_restored in [false, true] {
        let mut cluster = create_cluster(3);
        let [partner, node, third] = cluster.get_roles();
        let backup = cluster.copy_disk(node);
        cluster.kill_node(third);
        wait_until_restricted(&mut cluster, node, partner);
        let image = if is_restored { backup } else { cluster.copy_disk(node) };
        cluster.restore_node(node, image);
        cluster.commit_records(5);
        cluster.kill_node(partner);
        cluster.start_node(third);
        cluster.assert_no_leader();
        let cause = cluster.get_replica(node, SHARD).unwrap().no_leader_cause.unwrap();
        assert!(cause.contains(&format!("forms a quorum only with node {partner}")), "{cause}");
        cluster.restore_node(partner, DiskImage::default());
        (1..=3).for_each(|node| cluster.assert_replica_complete(node));
    }
}

#[test]
fn emptied_replica_releases_its_restriction_and_follows_the_returned_voter() {
    let mut cluster = create_cluster(3);
    let [third, partner, node] = cluster.get_roles();
    cluster.kill_node(third);
    wait_until_restricted(&mut cluster, node, partner);
    cluster.shut_down_node(node);
    cluster.start_node(third);
    cluster.wait_until(|cluster| cluster.find_leader(SHARD) == Some(third));
    cluster.restore_node(node, DiskImage::default());
    cluster.assert_replica_complete(node);
}

#[test]
fn partner_registers_nothing_until_it_holds_what_the_other_two_committed() {
    let mut cluster = create_cluster(3);
    let [leader, node, partner] = cluster.get_roles();
    let backup = cluster.copy_disk(node);
    cluster.kill_node(partner);
    cluster.commit_records(100);
    cluster.kill_node(leader);
    cluster.start_node(partner);
    // It needs a snapshot, and cannot stage one.
    cluster.stalled_jobs.insert(partner);
    cluster.run_ticks(LONG_WAIT_TICKS);
    assert_eq!(
        get_restriction(&cluster, node),
        Some(RestrictionStatus { partners: [NodeId(partner)].into(), is_registered: false })
    );
    cluster.cut_power(node);
    cluster.restore_node(node, backup);
    cluster.stalled_jobs.clear();
    cluster.assert_no_leader();
    cluster.start_node(leader);
    cluster.assert_replica_complete(node);
}

/// The partner's report would show only the entries that it knows to be committed.
#[test]
fn partner_that_cannot_load_its_replica_verifies_nobody_alone() {
    let mut cluster = create_cluster(3);
    let [node, partner, absent] = cluster.get_roles();
    let backup = cluster.copy_disk(node);
    cluster.kill_node(absent);
    wait_until_restricted(&mut cluster, node, partner);
    cluster.commit_records(30);
    let current_image = cluster.copy_disk(node);
    cluster.cut_power(node);
    let mut damaged_image = cluster.copy_disk(partner);
    let values = &mut Arc::make_mut(damaged_image.maps.get_mut(&SHARD).unwrap()).values;
    values.values_mut().for_each(|value| *value = None);
    cluster.restore_node(partner, damaged_image);
    cluster.restore_node(node, backup);
    cluster.assert_no_leader();
    assert!(cluster.get_replica(partner, SHARD).unwrap().load_error.is_some());
    cluster.restore_node(node, current_image);
    cluster.start_node(absent);
    cluster.assert_nothing_lost();
}

/// The third voter is silent only to `node`, and goes on committing with the partner.
#[test]
fn old_disk_that_its_partner_verified_loses_nothing_that_the_third_voter_led() {
    let mut cluster = Cluster::create_on_leader_path(3, Some(DELAY_TICKS));
    let [leader, node, partner] = cluster.get_roles();
    let backup = cluster.copy_disk(node);
    cluster.kill_node(partner);
    cluster.commit_records(5);
    cluster.partitioned_pairs = [[leader, node]].into();
    cluster.start_node(partner);
    wait_until_restricted(&mut cluster, node, partner);
    cluster.commit_records(5);
    cluster.kill_node(leader);
    cluster.cut_power(node);
    cluster.restore_node(node, backup);
    cluster.assert_nothing_lost();
}

/// With direct commits the partner's ensemble then includes the third voter, so it registers nothing.
#[test]
fn old_disk_waits_for_the_third_voter_that_shared_an_ensemble_with_its_partner() {
    let mut cluster = create_cluster(3);
    let [leader, node, _] = cluster.get_roles();
    let backup = cluster.copy_disk(node);
    cluster.partitioned_pairs = [[leader, node]].into();
    cluster.run_ticks(DELAY_TICKS + LONG_WAIT_TICKS);
    cluster.commit_records(5);
    cluster.kill_node(leader);
    cluster.cut_power(node);
    cluster.restore_node(node, backup);
    cluster.assert_no_leader();
    cluster.partitioned_pairs.clear();
    cluster.start_node(leader);
    cluster.assert_replica_complete(node);
}

#[test]
fn replaced_process_does_not_release_the_restriction_of_its_successor() {
    let mut cluster = create_cluster(3);
    let [partner, node, third] = cluster.get_roles();
    cluster.kill_node(third);
    wait_until_restricted(&mut cluster, node, partner);
    let first_machine = cluster.swap_machine(node, Machine::default());
    cluster.start_node(node);
    cluster.commit_records(5);
    cluster.kill_node(partner);
    // The third voter has not heard of the second process, so it accepts the first.
    cluster.swap_machine(node, first_machine);
    cluster.start_node(third);
    cluster.assert_no_leader();
    cluster.start_node(partner);
    cluster.assert_replica_complete(node);
}

#[test]
fn registration_from_before_a_change_of_members_verifies_nobody() {
    let mut cluster = create_cluster(4);
    let [partner, node, absent] = cluster.get_roles();
    let replacement = (1..=4).find(|id| ![partner, node, absent].contains(id)).unwrap();
    cluster.kill_node(absent);
    wait_until_restricted(&mut cluster, node, partner);
    let backup = cluster.copy_disk(node);
    cluster.change_cluster(ControlCommand::RemoveStore(NodeId(absent)));
    cluster.wait_until(|cluster| !cluster.get_replica(node, SHARD).unwrap().membership.contains(NodeId(absent)));
    forget_records_that_the_partner_lacks(&mut cluster, [partner, node, replacement], backup);
    cluster.assert_no_leader();
    cluster.start_node(replacement);
    cluster.assert_nothing_lost();
}

#[test]
fn two_disks_without_witnesses_do_not_verify_each_other() {
    let mut cluster = create_cluster(3);
    let [first, second, absent] = cluster.get_roles();
    cluster.kill_node(absent);
    wait_until_restricted(&mut cluster, first, second);
    wait_until_restricted(&mut cluster, second, first);
    let backups = [first, second].map(|node| (node, cluster.copy_disk(node)));
    cluster.start_node(absent);
    cluster.wait_until_settled();
    cluster.kill_node(second);
    cluster.commit_records(5);
    (1..=3).for_each(|node| cluster.cut_power(node));
    backups.into_iter().for_each(|(node, backup)| cluster.restore_node(node, backup));
    cluster.assert_no_leader();
    cluster.start_node(absent);
    cluster.assert_nothing_lost();
}

#[test]
fn any_node_may_fail_as_soon_as_the_returning_voter_is_ready() {
    for role_index in 0..2 {
        let mut cluster = create_cluster(3);
        let roles @ [leader, follower, absent] = cluster.get_roles();
        cluster.kill_node(absent);
        wait_until_restricted(&mut cluster, follower, leader);
        cluster.stalled_logs.insert(roles[role_index]);
        cluster.start_node(absent);
        cluster.run_ticks(10);
        assert!(!cluster.get_node_status(absent).unwrap().is_ready);
        cluster.stalled_logs.clear();
        cluster.wait_until(|cluster| cluster.get_node_status(absent).unwrap().is_ready);
        cluster.kill_node(roles[role_index]);
        cluster.assert_nothing_lost();
    }
}

#[test]
fn partner_that_stops_as_planned_releases_the_restriction_first() {
    let mut cluster = create_cluster(3);
    let [partner, node, absent] = cluster.get_roles();
    cluster.kill_node(absent);
    wait_until_restricted(&mut cluster, node, partner);
    cluster.shut_down_node(partner);
    cluster.start_node(absent);
    cluster.assert_nothing_lost();
}

#[test]
fn partners_that_are_cut_off_from_each_other_release_through_the_returned_voter() {
    let mut cluster = create_cluster(3);
    let [first, second, absent] = cluster.get_roles();
    cluster.kill_node(absent);
    wait_until_restricted(&mut cluster, first, second);
    wait_until_restricted(&mut cluster, second, first);
    cluster.commit_records(5);
    cluster.partitioned_pairs = [[first, second]].into();
    cluster.start_node(absent);
    cluster.assert_nothing_lost();
}

#[test]
fn restricted_voters_replace_the_absent_one() {
    let mut cluster = create_cluster(4);
    let [leader, follower, absent] = cluster.get_roles();
    cluster.kill_node(absent);
    wait_until_restricted(&mut cluster, follower, leader);
    cluster.change_cluster(ControlCommand::RemoveStore(NodeId(absent)));
    cluster.wait_until(|cluster| !cluster.get_replica(follower, SHARD).unwrap().membership.contains(NodeId(absent)));
    cluster.wait_until_settled();
    cluster.kill_node(leader);
    cluster.assert_nothing_lost();
}

#[track_caller]
fn assert_leader_is_elected(cluster: &mut Cluster) {
    cluster.run_ticks(5 * LONG_WAIT_TICKS);
    assert!(cluster.find_leader(SHARD).is_some(), "two intact voters elect no leader");
}

/// A known issue: see journal/bug-wait-for-a-third-node.md.
#[test]
#[should_panic(expected = "two intact voters elect no leader")]
fn known_issue_intact_majority_resumes_after_a_crash_within_the_delay() {
    let mut cluster = create_cluster(3);
    let [_, node, absent] = cluster.get_roles();
    cluster.kill_node(absent);
    cluster.cut_power(node);
    cluster.start_node(node);
    assert_leader_is_elected(&mut cluster);
}

/// The same known issue.
#[test]
#[should_panic(expected = "two intact voters elect no leader")]
fn known_issue_intact_majority_resumes_when_the_absent_voter_returns_after_the_death_of_a_partner() {
    let mut cluster = create_cluster(3);
    let [partner, node, absent] = cluster.get_roles();
    cluster.kill_node(absent);
    wait_until_restricted(&mut cluster, node, partner);
    cluster.kill_node(partner);
    cluster.start_node(absent);
    assert_leader_is_elected(&mut cluster);
}
