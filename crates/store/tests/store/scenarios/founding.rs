//! A shard that is founded again after all of its replicas were lost.

use quirelog_faults::{Defect, set_thread_defect};
use quirelog_format::{ClusterId, ShardId, get_generation};
use quirelog_protocol::control::NodeId;
use quirelog_protocol::envelope::{RequestBody, ResponseBody};
use quirelog_protocol::shard::{ArchiveCommand, Command, Cut, RestoreCommand, RestorePoint, ShardFounding};
use quirelog_store::node::Loss;

use super::cluster::{Cluster, Machine, SHARD, unwrap_reply, wrap_command};
use crate::ledger::Ledger;

fn create_request(generation: u64) -> RequestBody {
    RequestBody::FoundShard(ShardFounding { shard: ShardId(0), generation, retention_ms: 0 })
}

fn is_absent(cluster: &mut Cluster, node: u64) -> bool {
    cluster.send_request(node, RequestBody::CheckShardAbsent(ShardId(0))).poll_response() == Some(ResponseBody::Done)
}

impl Cluster {
    /// Of at least six nodes, so that the control group survives. Returns each of the shard's nodes with its former machine.
    pub fn lose_shard(&mut self) -> Vec<(u64, Machine)> {
        let nodes = self.get_roles();
        nodes.iter().for_each(|node| self.kill_node(*node));
        let machines = Vec::from_iter(nodes.map(|node| (node, self.swap_machine(node, Machine::default()))));
        nodes.iter().for_each(|node| self.start_node(*node));
        let has_map = |cluster: &mut Self, node| {
            matches!(cluster.send_request(node, RequestBody::GetMap).poll_response(), Some(ResponseBody::Map(_)))
        };
        self.wait_until(|cluster| nodes.into_iter().all(|node| has_map(cluster, node)));
        machines
    }

    /// As the operator's command does, for an empty backup. The ledger is new afterwards.
    pub fn restore_shard(&mut self, founder: u64, generation: u64) {
        if self.list_running_nodes().into_iter().all(|node| is_absent(self, node)) {
            let (pending, mut response) = (self.send_request(founder, create_request(generation)), None);
            self.wait_until(|_| {
                response = pending.poll_response();
                response.is_some()
            });
            assert_eq!(response, Some(ResponseBody::Done));
        }
        self.wait_until_settled();
        let point = RestorePoint { source: ClusterId(7), cut: Cut { number: 1, time_ms: 1 } };
        let prepare = RestoreCommand::Prepare { after: None, uids: Vec::new(), is_last: true };
        for command in [RestoreCommand::Begin { point, generation }, prepare, RestoreCommand::Finish] {
            unwrap_reply(self.call_leader(wrap_command(&Command::Archive(ArchiveCommand::Restore(command)))));
        }
        let reply = unwrap_reply(self.call_leader(wrap_command(&Ledger::create_open_command(ShardId(0), 1))));
        let ledger = Ledger::new(ShardId(0), reply);
        assert_eq!(get_generation(ledger.ownership.epoch.0), generation);
        self.ledger = Some(ledger);
    }
}

/// The last node of the lost history has had several incarnations, which no voter of the new one knows.
fn lose_shard_after_reboots() -> (Cluster, Vec<(u64, Machine)>) {
    let mut cluster = Cluster::create(8);
    for node in [cluster.get_roles()[2]; 3] {
        cluster.cut_power(node);
        cluster.start_node(node);
        cluster.wait_until_settled();
        cluster.commit_records(3);
    }
    // The other nodes remember those incarnations until they restart.
    let holders = cluster.get_roles();
    for node in (1..=8).filter(|node| !holders.contains(node)) {
        cluster.kill_node(node);
        cluster.start_node(node);
    }
    cluster.wait_until_settled();
    let machines = cluster.lose_shard();
    (cluster, machines)
}

#[test]
fn node_that_holds_a_replica_or_is_not_in_the_placement_refuses() {
    let mut cluster = Cluster::create(8);
    let holders = cluster.get_roles();
    for node in 1..=8 {
        assert_eq!(is_absent(&mut cluster, node), !holders.contains(&node));
        let response = cluster.send_request(node, create_request(1)).poll_response();
        assert!(matches!(response, Some(ResponseBody::Failed(_))), "{response:?}");
    }
    cluster.assert_nothing_lost();
}

#[test]
fn crash_at_any_point_of_a_founding_leaves_an_empty_replica_or_a_working_one() {
    let mut outcomes = Vec::new();
    for (round_count, loses_power) in (0..8).flat_map(|count| [(count, false), (count, true)]) {
        let mut cluster = Cluster::create(8);
        let founder = cluster.lose_shard()[0].0;
        let pending = cluster.send_request(founder, create_request(1));
        for _ in 0..round_count {
            cluster.run_round();
            cluster.advance_clock();
        }
        let was_answered = pending.poll_response() == Some(ResponseBody::Done);
        if loses_power {
            cluster.cut_power(founder)
        } else {
            cluster.kill_node(founder)
        }
        cluster.start_node(founder);
        cluster.run_ticks(20);
        let is_empty = is_absent(&mut cluster, founder);
        assert!(!(was_answered && is_empty));
        outcomes.push(is_empty);
        cluster.restore_shard(founder, 1);
        cluster.assert_nothing_lost();
        assert!(cluster.fatal_errors.is_empty(), "{:?}", cluster.fatal_errors);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[test]
fn shard_is_founded_twice_and_the_first_replacement_stays_behind() {
    let mut cluster = Cluster::create(8);
    let founder = cluster.lose_shard()[0].0;
    cluster.restore_shard(founder, 1);
    cluster.commit_records(50);
    let (node, machine) = cluster.lose_shard().remove(1);
    cluster.restore_shard(founder, 2);
    cluster.commit_records(2);
    cluster.kill_node(node);
    cluster.swap_machine(node, machine);
    cluster.start_node(node);
    cluster.assert_replica_complete(node);
}

/// The only current replica is down when a machine of the lost history returns with its witness, beside a voter that lags.
fn return_lost_machine_beside_lagging_voter() -> (Cluster, [u64; 2]) {
    let (mut cluster, mut machines) = lose_shard_after_reboots();
    let [current, lagging] = [0, 1].map(|index| machines[index].0);
    let (returning, machine) = machines.remove(2);
    cluster.restore_shard(current, 1);
    // The returning machine must not know a later incarnation of it.
    cluster.cut_power(lagging);
    cluster.start_node(lagging);
    cluster.wait_until_settled();
    cluster.kill_node(lagging);
    cluster.commit_records(5);
    cluster.kill_node(current);
    cluster.kill_node(returning);
    cluster.swap_machine(returning, machine);
    cluster.start_node(returning);
    cluster.start_node(lagging);
    (cluster, [current, returning])
}

#[test]
fn machine_of_the_lost_history_does_not_vote_until_it_has_caught_up() {
    let (mut cluster, [current, returning]) = return_lost_machine_beside_lagging_voter();
    cluster.assert_no_leader();
    assert_eq!(cluster.get_replica(returning, SHARD).unwrap().loss, Some(Loss::Superseded));
    cluster.start_node(current);
    cluster.assert_replica_complete(returning);
    assert!(cluster.get_replica(returning, SHARD).unwrap().membership.voters.contains(&NodeId(returning)));
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "the shard has a leader")]
fn founding_that_reuses_incarnations_lets_that_machine_elect_the_lagging_voter() {
    set_thread_defect(Some(Defect::FoundingReusesIncarnations));
    return_lost_machine_beside_lagging_voter().0.assert_no_leader();
}
