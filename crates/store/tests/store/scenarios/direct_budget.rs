//! An acknowledged record is applied whatever the budget says, so the room of its credit must stay free until then.

use quirelog_format::PackId;
use quirelog_protocol::control::ControlCommand;
use quirelog_protocol::envelope::ResponseBody;
use quirelog_protocol::shard::{Command, CreditClass, Rejection, Reply, Votes};

use super::cluster::{Cluster, LONG_WAIT_TICKS, SHARD, unwrap_reply, wrap_command};
use super::direct_collections::{erase_disk, reboot_node};
use super::direct_commits::*;
use super::direct_load::*;
use crate::ledger::Ledger;

const BUDGET_BYTES: u64 = 64 << 10;
const CREDIT_BYTES: u64 = 8_000;
/// Together they spend most of the credit.
const RECORD_COUNT: usize = 20;
/// Fits in the budget only without the credit, and without the records.
const BLOB_BYTES: usize = 58 << 10;

/// Returns a reserved pack too.
fn create_small_shard() -> (Cluster, Ledger, [u64; 3], PackId) {
    let mut cluster = Cluster::create(3);
    cluster.change_cluster(ControlCommand::SetHotBudget { hot_budget_bytes: BUDGET_BYTES });
    cluster.run_ticks(LONG_WAIT_TICKS);
    wait_for_ensemble(&mut cluster, &[1, 2, 3]);
    let (ledger, roles) = (open_ledger(&mut cluster), cluster.get_roles());
    let reserve = Command::Reserve { ownership: ledger.ownership, count: 1 };
    let Reply::Reserved(packs) = unwrap_reply(cluster.call_leader(wrap_command(&reserve))) else {
        panic!("expected Reserved")
    };
    let request_credit = Command::RequestCredit {
        server: SERVER,
        class: CreditClass::Small,
        minimum_bytes: CREDIT_BYTES,
        target_bytes: 0,
        returned_bytes: 0,
    };
    unwrap_reply(cluster.call_leader(wrap_command(&request_credit)));
    cluster.run_ticks(1);
    (cluster, ledger, roles, packs[0])
}

fn create_stage_command(ledger: &Ledger, pack: PackId) -> Command {
    Command::Stage { ownership: ledger.ownership, pack, blob: vec![0; BLOB_BYTES].into() }
}

#[track_caller]
fn assert_within_budget(cluster: &mut Cluster, ledger: &Ledger, stage_response: Option<ResponseBody>) {
    let Reply::Status(status) = unwrap_reply(cluster.call_leader(create_status_request())) else {
        panic!("expected Status")
    };
    assert_eq!(status.state.lsn.0, ledger.acknowledged_count);
    let usage = cluster.get_replica(cluster.find_leader(SHARD).unwrap(), SHARD).unwrap().usage.unwrap();
    assert!(usage.hot_bytes <= BUDGET_BYTES, "hot_bytes is {}, but the budget is {BUDGET_BYTES}", usage.hot_bytes);
    assert_eq!(stage_response, Some(ResponseBody::Replies(vec![Err(Rejection::HotTierFull)])));
}

#[test]
fn credit_does_not_expire_while_its_records_cannot_be_collected() {
    let (mut cluster, mut ledger, [leader, rebooted, absent], pack) = create_small_shard();
    (0..RECORD_COUNT).for_each(|_| commit_directly(&mut cluster, &mut ledger, [rebooted, absent]));
    cluster.partitioned_pairs = [[leader, absent]].into();
    reboot_node(&mut cluster, rebooted, erase_disk);
    cluster.isolated_nodes.insert(absent);
    cluster.run_ticks(5 * LONG_WAIT_TICKS);
    let response = cluster.call_leader(wrap_command(&create_stage_command(&ledger, pack)));
    (cluster.isolated_nodes, cluster.partitioned_pairs) = Default::default();
    assert_within_budget(&mut cluster, &ledger, Some(response));
}

/// As after a pause of the owner between its debit and its send.
#[test]
fn capacity_of_expired_credit_is_not_used_before_its_late_records_are_collected() {
    let (mut cluster, mut ledger, [leader, first, second], pack) = create_small_shard();
    let get_applied_index = |cluster: &Cluster| cluster.get_replica(leader, SHARD).unwrap().applied_index;
    // The expiry is the next entry, and the leader applies it before the followers.
    let idle_index = get_applied_index(&cluster);
    while get_applied_index(&cluster) == idle_index {
        if !cluster.run_round() {
            cluster.advance_clock();
        }
    }
    let mut votes = Vec::new();
    for _ in 0..RECORD_COUNT {
        votes.extend([first, second].map(|node| cluster.send_request(node, create_vote_request(&ledger))));
        ledger.acknowledged_count += 1;
    }
    let stage = cluster.send_request(leader, wrap_command(&create_stage_command(&ledger, pack)));
    cluster.run_ticks(LONG_WAIT_TICKS);
    for vote in votes.iter().map(|vote| vote.poll_response().unwrap()) {
        assert!(matches!(&vote, ResponseBody::Votes(Votes::Cast { is_acknowledged, .. }) if is_acknowledged[0]));
    }
    assert_within_budget(&mut cluster, &ledger, stage.poll_response());
}
