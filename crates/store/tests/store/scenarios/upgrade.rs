//! The upgrade of a shard whose acknowledged records are only in the commit buffers of an earlier release.

use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::shard::Rejection;

use super::cluster::{Cluster, SETTINGS, SHARD, wrap_command};
use super::direct_commits::{assert_successor_opens_everything, commit_directly, create_cluster};
use super::unequal_replicas::replace_initial_state;
use crate::ledger::Ledger;

/// Returns stopped nodes at `protocol_version`. The last two of the roles hold the ledger's records in their buffers.
fn create_crashed_cluster(protocol_version: u32) -> (Cluster, Ledger, [u64; 3]) {
    let (mut cluster, mut ledger, [leader, first, second]) = create_cluster();
    cluster.isolated_nodes.insert(leader);
    (0..3).for_each(|_| commit_directly(&mut cluster, &mut ledger, [first, second]));
    for node in 1..=3 {
        assert_eq!(cluster.get_replica(node, SHARD).unwrap().flushed_index, 1);
        cluster.kill_node(node);
        replace_initial_state(&mut cluster, node, SETTINGS, protocol_version);
    }
    cluster.isolated_nodes.clear();
    (cluster, ledger, [leader, first, second])
}

fn is_upgraded(cluster: &Cluster, node: u64) -> bool {
    !cluster.get_replica(node, SHARD).unwrap().needs_upgrade
}

#[test]
fn upgrade_keeps_buffered_records_and_ends_the_epochs_before_the_first_reply() {
    for protocol_version in [3, 4] {
        let (mut cluster, ledger, _) = create_crashed_cluster(protocol_version);
        (1..=3).for_each(|node| cluster.start_node(node));
        assert!(!is_upgraded(&cluster, 1));
        let response = cluster.call_leader(wrap_command(&ledger.create_next_commit()));
        let last_lsn = Some(quirelog_format::Lsn(ledger.acknowledged_count));
        assert_eq!(response, ResponseBody::Replies(vec![Err(Rejection::Fenced { last_lsn })]));
        assert_successor_opens_everything(&mut cluster, &ledger);
    }
}

#[test]
fn upgrade_resumes_after_a_crash_at_any_point() {
    for has_power_loss in [false, true] {
        for round_count in 0.. {
            let (mut cluster, ledger, _) = create_crashed_cluster(4);
            (1..=3).for_each(|node| cluster.start_node(node));
            for _ in 0..round_count {
                if !cluster.run_round() {
                    cluster.advance_clock();
                }
            }
            let is_complete = (1..=3).all(|node| is_upgraded(&cluster, node));
            (1..=3).for_each(|node| if has_power_loss { cluster.cut_power(node) } else { cluster.kill_node(node) });
            (1..=3).for_each(|node| cluster.start_node(node));
            assert_successor_opens_everything(&mut cluster, &ledger);
            cluster.wait_until_settled();
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn upgrade_proceeds_without_any_one_node_which_follows_it_later() {
    for role_index in 0..3 {
        let (mut cluster, ledger, roles) = create_crashed_cluster(4);
        let absent_node = roles[role_index];
        (1..=3).filter(|&node| node != absent_node).for_each(|node| cluster.start_node(node));
        assert_successor_opens_everything(&mut cluster, &ledger);
        cluster.start_node(absent_node);
        cluster.wait_until_settled();
        // Covers the next comparison.
        cluster.run_ticks(600);
        assert!(is_upgraded(&cluster, absent_node));
        assert_successor_opens_everything(&mut cluster, &ledger);
    }
}
