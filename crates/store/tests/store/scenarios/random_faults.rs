//! Seeded mixtures of faults, injected between single rounds of messages and disk work.

use std::collections::BTreeSet;
use std::hash::Hasher;
use std::panic::RefUnwindSafe;
use std::sync::atomic::{AtomicU64, Ordering};

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_protocol::control::{ControlCommand, ControlRequest, NodeId, ReplicaCount};
use quirelog_protocol::envelope::{RequestBody, ResponseBody};
use quirelog_store::memory::DiskImage;
use quirelog_store::node::Input;
use quirelog_store::storage::GroupId;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::cluster::{Cluster, PendingResponse, SHARD};
use super::direct_load::DirectLoad;
use super::torn_writes::{Files, reboot_node, tear_log_write};

#[derive(Clone, Copy)]
enum CommitPath {
    Leader,
    Direct,
}

enum Load {
    Leader(Option<PendingResponse>),
    Direct(Box<DirectLoad>),
}

impl CommitPath {
    fn create_cluster(self, node_count: u64, restriction_delay_ticks: Option<u64>) -> Cluster {
        match self {
            Self::Leader => Cluster::create_on_leader_path(node_count, restriction_delay_ticks),
            Self::Direct => Cluster::create_with_restriction_delay(node_count, restriction_delay_ticks),
        }
    }

    fn create_load(self, cluster: &mut Cluster, node_count: u64, seed: u64) -> Load {
        match self {
            Self::Leader => Load::Leader(None),
            Self::Direct => Load::Direct(Box::new(DirectLoad::new(cluster, node_count, seed))),
        }
    }
}

fn toggle_node(nodes: &mut BTreeSet<u64>, node: u64) {
    if !nodes.remove(&node) {
        nodes.clear();
        nodes.insert(node);
    }
}

/// The request is lost if there is no leader.
fn send_change(cluster: &mut Cluster, command: ControlCommand) {
    let Some(leader) = cluster.find_leader(GroupId::CONTROL) else { return };
    cluster.send_request(leader, RequestBody::Control(ControlRequest::Change(command)));
}

/// Replicas move back once the supervisor hears from `node` again.
fn move_replicas_away(cluster: &mut Cluster, node: u64) {
    send_change(cluster, ControlCommand::SetStoreLost { node: NodeId(node), is_lost: true });
}

fn run_random_faults(seed: u64, path: CommitPath) -> u64 {
    // With five nodes, the replicas also move.
    let node_count = if seed.is_multiple_of(2) { 3 } else { 5 };
    inject_random_faults(seed, path, node_count, node_count)
}

/// The nodes after `founder_count` join during the faults. Only one node ever loses data, since two lost
/// disks can hold the only copies of a record. Returns a hash of all messages.
fn inject_random_faults(seed: u64, path: CommitPath, founder_count: u64, node_count: u64) -> u64 {
    let mut cluster = path.create_cluster(founder_count, None);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let unreliable_node = random.random_range(1..=node_count);
    let mut backups = vec![DiskImage::default()];
    let mut load = path.create_load(&mut cluster, node_count, seed);
    for _ in 0..6_000 {
        let node = random.random_range(1..=node_count);
        let is_running = cluster.list_running_nodes().contains(&node);
        match random.random_range(0..1_000) {
            0..3 => cluster.kill_node(node),
            3 => cluster.cut_power(node),
            4..6 => toggle_node(&mut cluster.isolated_nodes, node),
            6..8 => toggle_node(&mut cluster.stalled_logs, node),
            8..10 => toggle_node(&mut cluster.stalled_jobs, node),
            10..14 => backups.push(cluster.copy_disk(unreliable_node)),
            14..16 => cluster.restore_node(unreliable_node, backups[random.random_range(0..backups.len())].clone()),
            16..60 if !is_running => cluster.start_node(node),
            60..64 if node_count > 3 => move_replicas_away(&mut cluster, node),
            64..400 => cluster.advance_clock(),
            _ => {}
        }
        run_round_under_load(&mut cluster, &mut load);
    }
    assert_recovery(cluster, load, node_count)
}

/// Keeps one node down or cut off for most of the time, for long enough that the others restrict their quorums, while
/// those crash, stop as planned and lose data.
fn run_faults_beside_absent_voter(seed: u64, path: CommitPath) -> u64 {
    let node_count = if seed.is_multiple_of(4) { 4 } else { 3 };
    let mut cluster = path.create_cluster(node_count, Some(20));
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let unreliable_node = random.random_range(1..=node_count);
    let (mut backups, mut load) = (vec![DiskImage::default()], path.create_load(&mut cluster, node_count, seed));
    for _ in 0..15_000 {
        let [node, other_node] = [(); 2].map(|()| random.random_range(1..=node_count));
        let is_running = cluster.list_running_nodes().contains(&node);
        match random.random_range(0..2_000) {
            0..2 => cluster.kill_node(node),
            2 => cluster.cut_power(node),
            3 => cluster.send_input(node, Input::PrepareStop),
            4..10 => toggle_node(&mut cluster.isolated_nodes, node),
            10 => cluster.partitioned_pairs = [[node, other_node]].into(),
            11 => toggle_node(&mut cluster.stalled_logs, node),
            12..20 => (cluster.stalled_logs, cluster.partitioned_pairs) = Default::default(),
            20..26 => backups.push(cluster.copy_disk(unreliable_node)),
            26..31 => {
                // Otherwise the node that holds the forgotten records would nearly always be there to report them.
                cluster.isolated_nodes = [node].into();
                cluster.cut_power(unreliable_node);
                cluster.restore_node(unreliable_node, backups[random.random_range(0..backups.len())].clone());
            }
            31..34 if node_count > 3 => move_replicas_away(&mut cluster, node),
            40..100 if !is_running => cluster.start_node(node),
            100..140 if cluster.get_node_status(node).is_some_and(|status| status.is_prepared_to_stop) => {
                cluster.cut_power(node);
            }
            1_000.. => cluster.advance_clock(),
            _ => {}
        }
        run_round_under_load(&mut cluster, &mut load);
    }
    assert_recovery(cluster, load, node_count)
}

/// Keeps two of five replicas cut off for much of the time, while the others crash, stop as planned and lose data. One node's disk
/// goes back unnoticed. Either another node loses its disk too, or the replica count changes.
fn run_faults_on_five_replicas(seed: u64, path: CommitPath) -> u64 {
    let (node_count, changes_count) = (if seed.is_multiple_of(3) { 6 } else { 5 }, seed.is_multiple_of(2));
    let mut cluster = Cluster::create_with_five_replicas(node_count, Some(20));
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let [restored_node, emptied_node] = [(); 2].map(|()| random.random_range(1..=node_count));
    let (mut backups, mut load) = (vec![DiskImage::default()], path.create_load(&mut cluster, node_count, seed));
    for _ in 0..12_000 {
        let [node, other_node] = [(); 2].map(|()| random.random_range(1..=node_count));
        let is_running = cluster.list_running_nodes().contains(&node);
        match random.random_range(0..4_000) {
            0..4 => cluster.kill_node(node),
            4..7 => [node, other_node].into_iter().for_each(|node| cluster.cut_power(node)),
            7 => (1..=node_count).for_each(|node| cluster.cut_power(node)),
            8..10 => cluster.send_input(node, Input::PrepareStop),
            10..18 => cluster.isolated_nodes = [node, other_node].into(),
            18..22 => cluster.isolated_nodes.clear(),
            22..30 => drop(cluster.partitioned_pairs.insert([node, other_node])),
            30..32 => toggle_node(&mut cluster.stalled_logs, node),
            32..42 => (cluster.stalled_logs, cluster.partitioned_pairs) = Default::default(),
            42..52 => backups.push(cluster.copy_disk(restored_node)),
            52..60 => {
                cluster.isolated_nodes = [node, other_node].into();
                cluster.cut_power(restored_node);
                cluster.restore_node(restored_node, backups[random.random_range(0..backups.len())].clone());
            }
            60..64 if !changes_count => cluster.restore_node(emptied_node, DiskImage::default()),
            60..72 if changes_count => {
                let replica_count = if node.is_multiple_of(2) { ReplicaCount::Three } else { ReplicaCount::Five };
                send_change(&mut cluster, ControlCommand::SetReplicaCount(replica_count));
            }
            72..76 if node_count > 5 => move_replicas_away(&mut cluster, node),
            100..300 if !is_running => cluster.start_node(node),
            300..400 if cluster.get_node_status(node).is_some_and(|status| status.is_prepared_to_stop) => {
                cluster.cut_power(node);
            }
            2_000.. => cluster.advance_clock(),
            _ => {}
        }
        run_round_under_load(&mut cluster, &mut load);
    }
    assert_recovery(cluster, load, node_count)
}

/// Three nodes on real files, of which one or all lose power during a log write. Returns the number of torn writes.
fn run_faults_with_torn_writes(seed: u64, path: CommitPath) -> u64 {
    let mut cluster = path.create_cluster(3, None);
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    let mut roots = [1, 2, 3].map(|node| {
        let root = reboot_node(&mut cluster, node, &Files::new());
        cluster.assert_replica_complete(node);
        cluster.wait_until_settled();
        root
    });
    let (mut load, mut torn_count) = (path.create_load(&mut cluster, 3, seed), 0);
    for _ in 0..6_000 {
        let node = random.random_range(1..=3);
        match random.random_range(0..1_000) {
            0..2 => toggle_node(&mut cluster.isolated_nodes, node),
            2..4 => toggle_node(&mut cluster.stalled_jobs, node),
            4..8 => {
                let nodes = if random.random_bool(0.3) { 1..=3 } else { node..=node };
                cluster.stalled_logs.extend(nodes.clone());
                for _ in 0..random.random_range(1..30) {
                    cluster.advance_clock();
                    run_round_under_load(&mut cluster, &mut load);
                }
                for node in nodes {
                    let root = &mut roots[node as usize - 1];
                    let (files, is_torn) = tear_log_write(&mut cluster, node, root, &mut random);
                    torn_count += u64::from(is_torn);
                    *root = reboot_node(&mut cluster, node, &files);
                    assert!(!cluster.file_disks[&node].log.has_lost_writes(), "node {node} reports a lost write");
                }
            }
            500.. => cluster.advance_clock(),
            _ => {}
        }
        run_round_under_load(&mut cluster, &mut load);
    }
    assert_recovery(cluster, load, 3);
    torn_count
}

/// Restores the shard on empty disks. One of its nodes then keeps returning on its machine of the lost history, witness included.
fn run_faults_after_founding(seed: u64, path: CommitPath) -> u64 {
    const NODE_COUNT: u64 = 8;
    let (mut cluster, mut random) = (path.create_cluster(NODE_COUNT, None), ChaCha8Rng::seed_from_u64(seed));
    for _ in 0..random.random_range(0..6) {
        let node = cluster.get_roles()[random.random_range(0..3)];
        cluster.cut_power(node);
        cluster.start_node(node);
        cluster.wait_until_settled();
        cluster.commit_records(random.random_range(0..20));
    }
    let mut machines = cluster.lose_shard();
    let nodes = Vec::from_iter(machines.iter().map(|(node, _)| *node));
    cluster.restore_shard(nodes[random.random_range(0..3)], random.random_range(1..=3));
    let (unreliable_node, lost_machine) = machines.remove(random.random_range(0..3));
    let (lost_image, lost_witness) = (lost_machine.disk.image.lock().clone(), *lost_machine.disk.witness.lock());
    let mut load = path.create_load(&mut cluster, NODE_COUNT, seed);
    for _ in 0..4_000 {
        let node = nodes[random.random_range(0..3)];
        let is_running = cluster.list_running_nodes().contains(&node);
        match random.random_range(0..1_000) {
            0..3 => cluster.kill_node(node),
            3 => cluster.cut_power(node),
            4..8 => toggle_node(&mut cluster.isolated_nodes, node),
            8..10 => toggle_node(&mut cluster.stalled_logs, node),
            10..13 => {
                cluster.isolated_nodes = [node].into();
                *cluster.get_disk(unreliable_node).witness.lock() = lost_witness;
                cluster.restore_node(unreliable_node, lost_image.clone());
            }
            16..60 if !is_running => cluster.start_node(node),
            64..500 => cluster.advance_clock(),
            _ => {}
        }
        run_round_under_load(&mut cluster, &mut load);
    }
    assert_recovery(cluster, load, NODE_COUNT)
}

fn run_round_under_load(cluster: &mut Cluster, load: &mut Load) {
    let pending = match load {
        Load::Leader(pending) => pending,
        Load::Direct(load) => return load.run_round(cluster),
    };
    cluster.run_round();
    match pending.as_ref().map(PendingResponse::poll_response) {
        Some(None) => return,
        None | Some(Some(ResponseBody::NotLeader { .. } | ResponseBody::Busy)) => {}
        Some(Some(response)) => cluster.record_acknowledgement(response),
    }
    *pending = cluster.find_leader(SHARD).map(|leader| cluster.send_request(leader, cluster.create_commit_request()));
}

/// Ends all faults, and returns a hash of all messages.
fn assert_recovery(mut cluster: Cluster, load: Load, node_count: u64) -> u64 {
    (cluster.isolated_nodes, cluster.stalled_logs, cluster.stalled_jobs) = Default::default();
    cluster.partitioned_pairs.clear();
    let running_nodes = cluster.list_running_nodes();
    (1..=node_count).filter(|node| !running_nodes.contains(node)).for_each(|node| cluster.start_node(node));
    if let Load::Direct(mut load) = load {
        load.assert_nothing_lost(&mut cluster);
    }
    cluster.assert_nothing_lost();
    if node_count == 3 {
        (1..=3).for_each(|node| cluster.assert_replica_complete(node));
    }
    cluster.wait_until_settled();
    assert!(cluster.fatal_errors.is_empty(), "{:?}", cluster.fatal_errors);
    cluster.message_hash.finish()
}

/// `QUIRELOG_SEED_COUNT` lengthens the search, and `QUIRELOG_FIRST_SEED` moves it.
fn assert_seeds_pass(default_count: u64, run_seed: impl Fn(u64, CommitPath) -> u64 + RefUnwindSafe) {
    let seed_count = std::env::var("QUIRELOG_SEED_COUNT").map_or(default_count, |count| count.parse().unwrap());
    let first_seed = std::env::var("QUIRELOG_FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    let has_failed = |&seed: &u64| {
        std::panic::catch_unwind(|| [CommitPath::Leader, CommitPath::Direct].map(|path| run_seed(seed, path))).is_err()
    };
    let failed_seeds: Vec<_> = (first_seed..first_seed + seed_count).filter(has_failed).collect();
    assert_eq!(failed_seeds, [0u64; 0]);
}

fn assert_all_seeds_pass(run_seed: fn(u64, CommitPath) -> u64) {
    assert_seeds_pass(30, run_seed);
}

#[test]
fn torn_writes_lose_no_acknowledged_record() {
    let torn_count = AtomicU64::new(0);
    assert_seeds_pass(4, |seed, path| torn_count.fetch_add(run_faults_with_torn_writes(seed, path), Ordering::Relaxed));
    println!("torn_count is {torn_count:?}");
    assert!(torn_count.into_inner() > 0);
}

#[test]
fn random_faults_lose_no_acknowledged_record() {
    assert_all_seeds_pass(run_random_faults);
}

#[test]
fn random_faults_while_two_voters_grow_to_three_lose_no_acknowledged_record() {
    assert_all_seeds_pass(|seed, path| inject_random_faults(seed, path, 2, 3));
}

#[test]
fn random_faults_beside_an_absent_voter_lose_no_acknowledged_record() {
    assert_all_seeds_pass(run_faults_beside_absent_voter);
}

#[test]
fn random_faults_on_five_replicas_lose_no_acknowledged_record() {
    assert_all_seeds_pass(run_faults_on_five_replicas);
}

#[test]
fn random_faults_after_a_founding_lose_no_acknowledged_record() {
    assert_all_seeds_pass(run_faults_after_founding);
}

#[test]
#[cfg(debug_assertions)]
fn random_faults_after_a_founding_detect_reused_incarnations() {
    set_thread_defect(Some(Defect::FoundingReusesIncarnations));
    assert!(
        (0..100).any(|seed| std::panic::catch_unwind(|| run_faults_after_founding(seed, CommitPath::Leader)).is_err())
    );
}

#[test]
#[cfg(debug_assertions)]
fn random_faults_on_five_replicas_detect_trust_in_a_rebooted_disk() {
    set_thread_defect(Some(Defect::TrustRebootedDisk));
    assert!(
        (0..100)
            .any(|seed| std::panic::catch_unwind(|| run_faults_on_five_replicas(seed, CommitPath::Leader)).is_err())
    );
}

#[test]
#[cfg(debug_assertions)]
fn random_faults_detect_an_ignored_restriction() {
    set_thread_defect(Some(Defect::IgnoreQuorumRestriction));
    assert!(
        (0..100)
            .any(|seed| std::panic::catch_unwind(|| run_faults_beside_absent_voter(seed, CommitPath::Leader)).is_err())
    );
}

#[cfg(debug_assertions)]
fn assert_direct_records_get_lost(defect: Defect) {
    set_thread_defect(Some(defect));
    let loses_record = |seed| {
        let panic = std::panic::catch_unwind(|| run_random_faults(seed, CommitPath::Direct)).err();
        panic.is_some_and(|panic| panic.downcast_ref::<String>().is_some_and(|message| message.contains("is lost")))
    };
    assert!((0..300).any(loses_record), "{defect:?} loses no record");
}

#[test]
#[cfg(debug_assertions)]
fn random_faults_detect_defects_of_direct_commits() {
    use Defect::*;
    [EndEpochWithoutSeal, VoteOnSealedEpoch, CollectFromLeaderOnly, SkipCollection, VoteBeforeFsync]
        .into_iter()
        .for_each(assert_direct_records_get_lost);
}

#[test]
fn equal_seeds_give_equal_messages() {
    for path in [CommitPath::Leader, CommitPath::Direct] {
        assert_eq!(run_random_faults(1, path), run_random_faults(1, path));
        assert_ne!(run_random_faults(1, path), run_random_faults(2, path));
    }
}
