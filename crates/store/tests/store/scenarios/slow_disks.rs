//! Elections while the fsyncs that they need take longer than the election timeout.

use quirelog_protocol::control::ControlCommand;
use quirelog_store::node::TICK_MS;

use super::cluster::{Cluster, SHARD};

const FSYNC_DURATIONS_MS: [u64; 5] = [300, 500, 800, 1_200, 2_000];

/// Stops the shard's leader, and returns the ticks until it has a successor.
fn measure_election_ticks(cluster: &mut Cluster, is_leader_killed: bool) -> u64 {
    let leader = cluster.find_leader(SHARD).unwrap();
    // So that an election's writes wait behind others.
    cluster.send_request(leader, cluster.create_commit_request());
    cluster.run_ticks(3);
    if is_leader_killed {
        cluster.kill_node(leader);
    } else {
        cluster.isolated_nodes.insert(leader);
    }
    let start_tick = cluster.tick;
    cluster.wait_until(|cluster| cluster.find_leader(SHARD).is_some_and(|successor| successor != leader));
    cluster.tick - start_tick
}

#[test]
fn leader_is_elected_while_fsyncs_are_slow() {
    for (replica_count, slow_counts) in [(3, [1, 3]), (5, [2, 5])] {
        for (slow_count, fsync_ms) in slow_counts.into_iter().flat_map(|count| FSYNC_DURATIONS_MS.map(|ms| (count, ms)))
        {
            for is_leader_killed in [true, false] {
                let mut cluster =
                    if replica_count == 3 { Cluster::create(3) } else { Cluster::create_with_five_replicas(5, None) };
                let leader = cluster.find_leader(SHARD).unwrap();
                let mut nodes = cluster.list_running_nodes();
                nodes.sort_by_key(|&node| node == leader);
                cluster.fsync_ticks = nodes[..slow_count].iter().map(|&node| (node, fsync_ms / TICK_MS)).collect();
                let duration_ms = measure_election_ticks(&mut cluster, is_leader_killed) * TICK_MS;
                let case = format!("{slow_count} of {replica_count} at {fsync_ms} ms, killed: {is_leader_killed}");
                println!("{case}: {duration_ms} ms");
                assert!(duration_ms <= 1_000 + 10 * fsync_ms, "{case}: the election took {duration_ms} ms");
                cluster.change_cluster(ControlCommand::AllocateSequence);
                cluster.assert_nothing_lost();
            }
        }
    }
}

#[test]
fn election_is_fast_again_after_the_fsyncs_are() {
    let mut cluster = Cluster::create(3);
    let nodes @ [leader, ..] = cluster.get_roles();
    cluster.fsync_ticks = nodes.map(|node| (node, 2_000 / TICK_MS)).into();
    measure_election_ticks(&mut cluster, true);
    cluster.start_node(leader);
    cluster.fsync_ticks.clear();
    cluster.wait_until_settled();
    let duration_ms = measure_election_ticks(&mut cluster, false) * TICK_MS;
    assert!(duration_ms <= 1_000, "the election took {duration_ms} ms");
}
