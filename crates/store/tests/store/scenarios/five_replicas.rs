//! Groups of five, under two faults at once and under those that three replicas in three zones survive.

use std::collections::BTreeSet;

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_protocol::control::{ControlCommand, NodeId, ReplicaCount};
use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::shard::Votes;
use quirelog_store::memory::DiskImage;
use quirelog_store::node::{Input, TICK_MS};
use quirelog_store::storage::GroupId;

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD, unwrap_reply, wrap_command};
use super::direct_load::{continue_ledger, create_open_command, create_vote_request, open_ledger};
use crate::ledger::Ledger;

const DELAY_TICKS: u64 = 100;
/// So that only a planned stop restricts a quorum.
const NO_RESTRICTION: Option<u64> = Some(u64::MAX);
const RECOVERY_TICKS: u64 = 10_000 / TICK_MS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Death,
    Reboot,
    OldDisk,
    EmptyDisk,
}

const FAULTS: [Fault; 4] = [Fault::Death, Fault::Reboot, Fault::OldDisk, Fault::EmptyDisk];

fn inject_fault(cluster: &mut Cluster, node: u64, fault: Fault, backup: &DiskImage) {
    cluster.cut_power(node);
    match fault {
        Fault::Death => {}
        Fault::Reboot => cluster.start_node(node),
        Fault::OldDisk => cluster.restore_node(node, backup.clone()),
        Fault::EmptyDisk => cluster.restore_node(node, DiskImage::default()),
    }
}

/// Sends the next record to `nodes` alone, and returns whether their votes acknowledge it.
fn commit_directly(cluster: &mut Cluster, ledger: &mut Ledger, nodes: &[u64]) -> bool {
    let responses = Vec::from_iter(nodes.iter().map(|&node| cluster.send_request(node, create_vote_request(ledger))));
    while cluster.run_round() {}
    let is_acknowledged = responses.iter().all(|response| {
        matches!(response.poll_response(), Some(ResponseBody::Votes(Votes::Cast { quorum, is_acknowledged }))
            if is_acknowledged[0] && quorum.vote_count <= nodes.len())
    });
    ledger.acknowledged_count += u64::from(is_acknowledged);
    is_acknowledged
}

/// A takeover needs a leader and a collection.
#[track_caller]
fn assert_takeover_in_time(cluster: &mut Cluster, ledger: &Ledger) {
    let start_tick = cluster.tick;
    let successor = continue_ledger(unwrap_reply(cluster.call_leader(wrap_command(&create_open_command()))));
    assert!(successor.acknowledged_count >= ledger.acknowledged_count, "an acknowledged record is lost");
    cluster.assert_nothing_lost();
    cluster.change_cluster(ControlCommand::AllocateSequence);
    assert!(cluster.tick - start_tick <= RECOVERY_TICKS, "the recovery took {} ticks", cluster.tick - start_tick);
}

#[track_caller]
fn wait_until_restricted(cluster: &mut Cluster, nodes: &[u64]) {
    let is_registered = |cluster: &Cluster, node, group| {
        let restriction = cluster.get_replica(node, group).and_then(|replica| replica.restriction);
        restriction.is_some_and(|restriction| restriction.is_registered)
    };
    cluster.wait_until(|cluster| {
        nodes.iter().all(|&node| is_registered(cluster, node, SHARD) && is_registered(cluster, node, GroupId::CONTROL))
    });
}

#[test]
fn any_two_faults_at_once_lose_nothing_and_need_no_operator() {
    for (first_fault, second_fault) in FAULTS.into_iter().flat_map(|first| FAULTS.map(|second| (first, second))) {
        for first_role in [0, 1] {
            let mut cluster = Cluster::create_with_five_replicas(5, NO_RESTRICTION);
            let nodes = cluster.get_five_roles();
            let [first, second, survivor] = [nodes[first_role], nodes[2], nodes[3]];
            let mut ledger = open_ledger(&mut cluster);
            let backups = [first, second].map(|node| cluster.copy_disk(node));
            assert!(commit_directly(&mut cluster, &mut ledger, &[first, second, survivor]));
            inject_fault(&mut cluster, first, first_fault, &backups[0]);
            inject_fault(&mut cluster, second, second_fault, &backups[1]);
            assert_takeover_in_time(&mut cluster, &ledger);
        }
    }
}

#[test]
fn four_nodes_resume_after_a_power_loss_also_if_one_of_them_has_an_old_disk() {
    for (absent_role, fault) in [(0, Fault::Reboot), (1, Fault::Reboot), (0, Fault::OldDisk), (1, Fault::OldDisk)] {
        let mut cluster = Cluster::create_with_five_replicas(5, NO_RESTRICTION);
        let nodes = cluster.get_five_roles();
        let [absent, unreliable, survivor] = [nodes[absent_role], nodes[2], nodes[3]];
        let mut ledger = open_ledger(&mut cluster);
        let backup = cluster.copy_disk(unreliable);
        assert!(commit_directly(&mut cluster, &mut ledger, &[absent, unreliable, survivor]));
        nodes.into_iter().for_each(|node| cluster.cut_power(node));
        inject_fault(&mut cluster, unreliable, fault, &backup);
        nodes.into_iter().filter(|node| ![absent, unreliable].contains(node)).for_each(|node| cluster.start_node(node));
        assert_takeover_in_time(&mut cluster, &ledger);
    }
}

/// Commits with the leader, `second` and `third` alone.
fn commit_on_three(cluster: &mut Cluster, [_, _, _, fourth, fifth]: [u64; 5]) {
    cluster.isolated_nodes = [fourth, fifth].into();
    cluster.commit_records(5);
}

#[test]
fn two_old_disks_wait_for_a_third_voter_that_answers_late() {
    let mut cluster = Cluster::create_with_five_replicas(5, NO_RESTRICTION);
    let nodes @ [leader, second, third, ..] = cluster.get_five_roles();
    let backups = [leader, second].map(|node| (node, cluster.copy_disk(node)));
    commit_on_three(&mut cluster, nodes);
    cluster.isolated_nodes = [third].into();
    backups.iter().for_each(|(node, backup)| inject_fault(&mut cluster, *node, Fault::OldDisk, backup));
    cluster.run_ticks(1_000 / TICK_MS);
    assert!(!cluster.get_replica(second, SHARD).unwrap().is_caught_up);
    cluster.isolated_nodes.clear();
    cluster.assert_nothing_lost();
}

/// Returns the cluster and one of the two absent voters.
fn roll_back_beside_two_absent_voters() -> (Cluster, u64) {
    let mut cluster = Cluster::create_with_five_replicas(5, NO_RESTRICTION);
    let nodes @ [leader, second, third, ..] = cluster.get_five_roles();
    let backup = cluster.copy_disk(third);
    commit_on_three(&mut cluster, nodes);
    [leader, second].into_iter().for_each(|node| cluster.kill_node(node));
    cluster.isolated_nodes.clear();
    inject_fault(&mut cluster, third, Fault::OldDisk, &backup);
    (cluster, second)
}

#[test]
fn disk_without_a_witness_waits_for_one_of_two_absent_voters() {
    let (mut cluster, absent) = roll_back_beside_two_absent_voters();
    cluster.assert_no_leader();
    cluster.start_node(absent);
    cluster.assert_nothing_lost();
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "OutOfOrder")]
fn trust_in_a_rebooted_disk_is_detected() {
    set_thread_defect(Some(Defect::TrustRebootedDisk));
    roll_back_beside_two_absent_voters().0.assert_nothing_lost();
}

/// The leader counts an acknowledgement that its sender then forgets, and is cut off from the sender's verification.
fn commit_with_a_forgotten_acknowledgement() {
    let mut cluster = Cluster::create_five_on_leader_path(NO_RESTRICTION);
    let [leader, forgetful, late, fourth, fifth] = cluster.get_five_roles();
    let backup = cluster.copy_disk(forgetful);
    cluster.partitioned_pairs = [late, fourth, fifth].map(|node| [leader, node]).into();
    let response = cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(1);
    cluster.partitioned_pairs.insert([leader, forgetful]);
    inject_fault(&mut cluster, forgetful, Fault::OldDisk, &backup);
    cluster.wait_until(|cluster| cluster.get_replica(forgetful, SHARD).is_some_and(|replica| replica.is_caught_up));
    cluster.partitioned_pairs.remove(&[leader, late]);
    cluster.run_ticks(10);
    response.poll_response().into_iter().for_each(|response| cluster.record_acknowledgement(response));
    [leader, late].into_iter().for_each(|node| cluster.kill_node(node));
    cluster.assert_nothing_lost();
}

#[test]
fn leader_learns_from_another_voter_that_an_acknowledgement_is_void() {
    commit_with_a_forgotten_acknowledgement();
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "OutOfOrder")]
fn count_of_a_forgotten_acknowledgement_is_detected() {
    set_thread_defect(Some(Defect::CountEarlierIncarnation));
    commit_with_a_forgotten_acknowledgement();
}

/// Returns whether the votes of two replicas acknowledge a record.
fn commit_on_two_beside_two_absent_voters() -> bool {
    let mut cluster = Cluster::create_with_five_replicas(5, NO_RESTRICTION);
    let [leader, second, third, fourth, fifth] = cluster.get_five_roles();
    [fourth, fifth].into_iter().for_each(|node| cluster.kill_node(node));
    cluster.wait_until(|cluster| cluster.get_replica(leader, SHARD).unwrap().ensemble.len() == 3);
    let mut ledger = open_ledger(&mut cluster);
    assert!(commit_directly(&mut cluster, &mut ledger, &[leader, second, third]));
    commit_directly(&mut cluster, &mut ledger, &[second, third])
}

#[test]
fn direct_commit_needs_three_votes_while_two_replicas_are_down() {
    assert!(!commit_on_two_beside_two_absent_voters());
    set_thread_defect(Some(Defect::MajorityOfEnsemble));
    assert_eq!(commit_on_two_beside_two_absent_voters(), quirelog_faults::IS_ENABLED);
}

#[test]
fn one_or_two_machines_resume_on_any_disk_while_a_zone_of_two_is_down() {
    for roles in [&[0][..], &[1], &[0, 1], &[1, 2]] {
        let mut cluster = Cluster::create_with_five_replicas(5, Some(DELAY_TICKS));
        let nodes = cluster.get_five_roles();
        let backups = nodes.map(|node| cluster.copy_disk(node));
        nodes[3..].iter().for_each(|&node| cluster.kill_node(node));
        for fault in [Fault::Reboot, Fault::OldDisk, Fault::EmptyDisk, Fault::Reboot] {
            wait_until_restricted(&mut cluster, &nodes[..3]);
            let mut ledger = open_ledger(&mut cluster);
            assert!(commit_directly(&mut cluster, &mut ledger, &nodes[..3]));
            roles.iter().for_each(|&role| inject_fault(&mut cluster, nodes[role], fault, &backups[role]));
            let start_tick = cluster.tick;
            assert_takeover_in_time(&mut cluster, &ledger);
            assert!(
                cluster.tick - start_tick < LONG_WAIT_TICKS,
                "the shard held requests after {fault:?} of {roles:?}"
            );
        }
        nodes[3..].iter().for_each(|&node| cluster.start_node(node));
        cluster.wait_until_settled();
        nodes[..2].iter().for_each(|&node| cluster.kill_node(node));
        cluster.assert_nothing_lost();
    }
}

#[test]
fn planned_reboots_resume_from_the_moment_that_two_voters_die() {
    let mut cluster = Cluster::create_with_five_replicas(5, NO_RESTRICTION);
    let nodes = cluster.get_five_roles();
    nodes[3..].iter().for_each(|&node| cluster.kill_node(node));
    for &node in nodes[..3].iter().cycle().take(6) {
        cluster.shut_down_node(node);
        cluster.run_ticks(LONG_WAIT_TICKS);
        cluster.start_node(node);
        cluster.assert_nothing_lost();
    }
}

/// The second node gets its signal `delay_ticks` after the first, and each loses power once it is prepared.
fn shut_down_two_nodes(cluster: &mut Cluster, nodes: [u64; 2], delay_ticks: u64) {
    let second_signal_tick = cluster.tick + delay_ticks;
    cluster.send_input(nodes[0], Input::PrepareStop);
    cluster.wait_until(|cluster| {
        if cluster.tick == second_signal_tick {
            cluster.send_input(nodes[1], Input::PrepareStop);
        }
        for (node, has_signal) in nodes.into_iter().zip([true, cluster.tick >= second_signal_tick]) {
            if has_signal && cluster.get_node_status(node).is_some_and(|status| status.is_prepared_to_stop) {
                cluster.cut_power(node);
            }
        }
        nodes.iter().all(|&node| cluster.get_node_status(node).is_none())
    });
}

#[test]
fn two_machines_resume_after_planned_stops_that_overlap_while_a_zone_of_two_is_down() {
    let delays = [0, 1, 2, 5, 20, LONG_WAIT_TICKS];
    for (roles, delay_ticks) in
        [[0, 1], [1, 0], [1, 2]].into_iter().flat_map(|roles| delays.map(|delay| (roles, delay)))
    {
        for (restriction_delay, fault) in [(Some(DELAY_TICKS), Fault::OldDisk), (NO_RESTRICTION, Fault::Reboot)] {
            let mut cluster = Cluster::create_with_five_replicas(5, restriction_delay);
            let nodes = cluster.get_five_roles();
            let backups = nodes.map(|node| cluster.copy_disk(node));
            nodes[3..].iter().for_each(|&node| cluster.kill_node(node));
            wait_for_ensemble_size(&mut cluster, 3);
            if restriction_delay != NO_RESTRICTION {
                wait_until_restricted(&mut cluster, &nodes[..3]);
            }
            let mut ledger = open_ledger(&mut cluster);
            assert!(commit_directly(&mut cluster, &mut ledger, &nodes[..3]));
            shut_down_two_nodes(&mut cluster, roles.map(|role| nodes[role]), delay_ticks);
            roles.iter().for_each(|&role| inject_fault(&mut cluster, nodes[role], fault, &backups[role]));
            assert_takeover_in_time(&mut cluster, &ledger);
        }
    }
}

#[test]
fn planned_reboot_resumes_beside_the_registration_of_a_stopped_voter() {
    let mut cluster = Cluster::create_with_five_replicas(5, NO_RESTRICTION);
    let nodes @ [_, second, third, fourth, _] = cluster.get_five_roles();
    nodes[3..].iter().for_each(|&node| cluster.kill_node(node));
    cluster.shut_down_node(second);
    cluster.start_node(fourth);
    cluster.assert_nothing_lost();
    cluster.shut_down_node(third);
    cluster.start_node(third);
    cluster.assert_nothing_lost();
}

/// Stops `nodes` one after another, and starts all but `absent` again. Only a reboot removes the witness.
fn restart_without_one_node(cluster: &mut Cluster, nodes: [u64; 5], absent: u64, is_reboot: bool) {
    for node in nodes {
        cluster.send_input(node, Input::PrepareStop);
        cluster.wait_until(|cluster| cluster.get_node_status(node).unwrap().is_prepared_to_stop);
        if is_reboot {
            cluster.cut_power(node)
        } else {
            cluster.kill_node(node)
        }
        cluster.run_ticks(500 / TICK_MS);
    }
    nodes.into_iter().filter(|&node| node != absent).for_each(|node| cluster.start_node(node));
}

#[test]
fn any_four_nodes_resume_after_a_planned_stop_of_all_five() {
    for (first_role, absent_index) in (0..5).flat_map(|role| (0..5).map(move |index| (role, index))) {
        for is_reboot in [false, true] {
            let mut cluster = Cluster::create_with_five_replicas(5, None);
            let mut nodes = cluster.get_five_roles();
            let mut ledger = open_ledger(&mut cluster);
            assert!(commit_directly(&mut cluster, &mut ledger, &nodes[2..]));
            nodes.rotate_left(first_role);
            restart_without_one_node(&mut cluster, nodes, nodes[absent_index], is_reboot);
            assert_takeover_in_time(&mut cluster, &ledger);
        }
    }
}

#[test]
fn planned_reboots_resume_once_two_stopped_voters_have_been_silent_for_the_delay() {
    let mut cluster = Cluster::create_with_five_replicas(5, Some(DELAY_TICKS));
    let nodes = cluster.get_five_roles();
    nodes[3..].iter().for_each(|&node| cluster.shut_down_node(node));
    cluster.run_ticks(DELAY_TICKS);
    cluster.shut_down_node(nodes[2]);
    cluster.start_node(nodes[2]);
    cluster.assert_nothing_lost();
    wait_until_restricted(&mut cluster, &nodes[..3]);
    shut_down_two_nodes(&mut cluster, [nodes[1], nodes[2]], 50);
    nodes[1..3].iter().for_each(|&node| cluster.start_node(node));
    cluster.assert_nothing_lost();
}

/// Panics with "the shard waits for the absent node" only if the start of `absent_node` then ends the wait without a loss.
#[track_caller]
fn assert_resumes_without(cluster: &mut Cluster, absent_node: u64) {
    cluster.run_ticks(RECOVERY_TICKS);
    let is_waiting = cluster.find_leader(SHARD).is_none();
    if is_waiting {
        let replicas = cluster.list_running_nodes().into_iter().filter_map(|node| cluster.get_replica(node, SHARD));
        let awaited_nodes = BTreeSet::from_iter(replicas.flat_map(|replica| replica.awaited_nodes));
        assert_eq!(awaited_nodes, [NodeId(absent_node)].into());
        cluster.start_node(absent_node);
    }
    cluster.assert_nothing_lost();
    assert!(!is_waiting, "the shard waits for the absent node");
}

/// The absent node holds the joint registration of its two partners, and may only be cut off.
#[test]
#[should_panic(expected = "the shard waits for the absent node")]
fn known_issue_four_nodes_resume_without_one_of_three_that_were_restricted() {
    let mut cluster = Cluster::create_with_five_replicas(5, Some(DELAY_TICKS));
    let nodes = cluster.get_five_roles();
    nodes[3..].iter().for_each(|&node| cluster.kill_node(node));
    wait_until_restricted(&mut cluster, &nodes[..3]);
    nodes[..3].iter().for_each(|&node| cluster.kill_node(node));
    nodes[1..].iter().for_each(|&node| cluster.start_node(node));
    assert_resumes_without(&mut cluster, nodes[0]);
}

/// Four live voters are no bare majority, so none of them is restricted.
#[test]
#[should_panic(expected = "the shard waits for the absent node")]
fn known_issue_two_empty_disks_resume_long_after_one_voter_has_died() {
    let mut cluster = Cluster::create_with_five_replicas(5, Some(DELAY_TICKS));
    let [_, second, third, _, fifth] = cluster.get_five_roles();
    cluster.kill_node(fifth);
    cluster.run_ticks(LONG_WAIT_TICKS + DELAY_TICKS);
    [second, third]
        .into_iter()
        .for_each(|node| inject_fault(&mut cluster, node, Fault::EmptyDisk, &DiskImage::default()));
    assert_resumes_without(&mut cluster, fifth);
}

/// The first and the fourth voter see the inputs of the test above, and serving would lose the last record.
#[test]
fn two_empty_disks_wait_for_a_voter_that_has_committed_with_them_unseen() {
    let mut cluster = Cluster::create_with_five_replicas(5, Some(DELAY_TICKS));
    let [first, second, third, fourth, fifth] = cluster.get_five_roles();
    cluster.kill_node(fifth);
    cluster.run_ticks(LONG_WAIT_TICKS + DELAY_TICKS);
    let list_pairs = |node| [second, third, fifth].map(|other| [node, other]);
    cluster.partitioned_pairs = [first, fourth].into_iter().flat_map(list_pairs).collect();
    cluster.start_node(fifth);
    cluster.assert_nothing_lost();
    cluster.kill_node(fifth);
    for node in [second, third] {
        inject_fault(&mut cluster, node, Fault::EmptyDisk, &DiskImage::default());
    }
    cluster.partitioned_pairs.clear();
    cluster.assert_no_leader();
    cluster.start_node(fifth);
    cluster.assert_nothing_lost();
}

#[test]
fn partner_that_stops_as_planned_releases_both_others_first() {
    let mut cluster = Cluster::create_with_five_replicas(5, Some(DELAY_TICKS));
    let nodes = cluster.get_five_roles();
    nodes[3..].iter().for_each(|&node| cluster.kill_node(node));
    wait_until_restricted(&mut cluster, &nodes[..3]);
    cluster.shut_down_node(nodes[0]);
    cluster.start_node(nodes[3]);
    cluster.assert_nothing_lost();
}

/// The three restricted voters are cut off from each other when the other two return.
fn roll_back_after_the_return_of_two_voters() {
    let mut cluster = Cluster::create_with_five_replicas(5, Some(DELAY_TICKS));
    let nodes @ [leader, second, third, fourth, fifth] = cluster.get_five_roles();
    [fourth, fifth].into_iter().for_each(|node| cluster.kill_node(node));
    wait_until_restricted(&mut cluster, &nodes[..3]);
    let backup = cluster.copy_disk(leader);
    cluster.isolated_nodes = [second, third].into();
    [fourth, fifth].into_iter().for_each(|node| cluster.start_node(node));
    let response = cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(LONG_WAIT_TICKS);
    if let Some(response @ ResponseBody::Replies(_)) = response.poll_response() {
        cluster.record_acknowledgement(response);
    }
    cluster.isolated_nodes = [fourth, fifth].into();
    inject_fault(&mut cluster, leader, Fault::OldDisk, &backup);
    cluster.assert_nothing_lost();
}

#[test]
fn restricted_replica_commits_nothing_with_the_two_returned_voters_alone() {
    roll_back_after_the_return_of_two_voters();
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "OutOfOrder")]
fn ignoring_a_restriction_among_five_is_detected() {
    set_thread_defect(Some(Defect::IgnoreQuorumRestriction));
    roll_back_after_the_return_of_two_voters();
}

/// The partner is only cut off, and could verify the other two alone.
#[test]
fn replicas_that_are_verified_without_their_partner_stay_restricted() {
    let mut cluster = Cluster::create_with_five_replicas(5, Some(DELAY_TICKS));
    let nodes @ [partner, second, third, fourth, fifth] = cluster.get_five_roles();
    [fourth, fifth].into_iter().for_each(|node| cluster.kill_node(node));
    wait_until_restricted(&mut cluster, &nodes[..3]);
    cluster.isolated_nodes = [partner].into();
    [second, third].into_iter().for_each(|node| cluster.cut_power(node));
    nodes[1..].iter().for_each(|&node| cluster.start_node(node));
    cluster.run_ticks(LONG_WAIT_TICKS);
    cluster.assert_no_leader();
    assert_eq!(cluster.get_replica(second, SHARD).unwrap().restriction.unwrap().partners.len(), 2);
    cluster.isolated_nodes.clear();
    cluster.assert_nothing_lost();
    cluster.wait_until_settled();
}

#[test]
fn floor_falls_once_the_voter_with_the_longest_log_is_absent() {
    let mut cluster = Cluster::create_five_on_leader_path(NO_RESTRICTION);
    let nodes @ [leader, ..] = cluster.get_five_roles();
    cluster.isolated_nodes = [leader].into();
    let _response = cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(1);
    nodes.into_iter().for_each(|node| cluster.cut_power(node));
    cluster.isolated_nodes.clear();
    // The others get the leader's report long before its request for votes.
    cluster.send_delays.insert(leader, 20);
    nodes.into_iter().for_each(|node| cluster.start_node(node));
    let has_floor = |cluster: &Cluster, node| {
        let cause = cluster.get_replica(node, SHARD).unwrap().no_leader_cause;
        cause.unwrap().contains("only for a log that reaches")
    };
    cluster.wait_until(|cluster| nodes[1..].iter().all(|&node| has_floor(cluster, node)));
    cluster.kill_node(leader);
    cluster.assert_nothing_lost();
}

#[track_caller]
fn wait_for_member_count(cluster: &mut Cluster, expected_count: usize) {
    cluster.wait_until(|cluster| {
        let replica = cluster.find_leader(SHARD).and_then(|leader| cluster.get_replica(leader, SHARD));
        replica.is_some_and(|replica| {
            [replica.membership.list_nodes().count(), replica.membership.voters.len(), replica.ensemble.len()]
                == [expected_count; 3]
        })
    });
}

#[test]
fn replica_count_changes_in_both_directions_and_a_dead_voter_of_five_is_replaced() {
    let mut cluster = Cluster::create(6);
    cluster.change_cluster(ControlCommand::SetReplicaCount(ReplicaCount::Five));
    wait_for_member_count(&mut cluster, 5);
    cluster.wait_until_settled();
    let [leader, second, ..] = cluster.get_five_roles();
    [leader, second].into_iter().for_each(|node| cluster.kill_node(node));
    cluster.assert_nothing_lost();
    cluster.change_cluster(ControlCommand::RemoveStore(NodeId(leader)));
    cluster.start_node(second);
    wait_for_member_count(&mut cluster, 5);
    cluster.change_cluster(ControlCommand::SetReplicaCount(ReplicaCount::Three));
    wait_for_member_count(&mut cluster, 3);
    cluster.wait_until_settled();
    let [leader, ..] = cluster.get_roles();
    cluster.kill_node(leader);
    cluster.assert_nothing_lost();
}

#[track_caller]
fn wait_for_ensemble_size(cluster: &mut Cluster, expected_size: usize) {
    cluster.wait_until(|cluster| {
        let replica = cluster.find_leader(SHARD).and_then(|leader| cluster.get_replica(leader, SHARD));
        replica.is_some_and(|replica| replica.ensemble.len() == expected_size)
    });
}

/// The control group has yet to declare the two nodes lost, so the placement of three may keep either.
#[test]
fn change_to_three_replicas_beside_two_dead_voters_keeps_a_quorum() {
    for dead_nodes in (1..5).flat_map(|first| (first + 1..=5).map(move |second| [first, second])) {
        let mut cluster = Cluster::create_with_five_replicas(5, NO_RESTRICTION);
        dead_nodes.into_iter().for_each(|node| cluster.kill_node(node));
        wait_for_ensemble_size(&mut cluster, 3);
        cluster.change_cluster(ControlCommand::SetReplicaCount(ReplicaCount::Three));
        cluster.run_ticks(RECOVERY_TICKS);
        for group in [SHARD, GroupId::CONTROL] {
            assert!(cluster.find_leader(group).is_some(), "group {group} has no leader without nodes {dead_nodes:?}");
        }
        cluster.assert_nothing_lost();
    }
}
