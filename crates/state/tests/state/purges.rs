//! Purges in a shard whose backup has never been on.

use quirelog_format::ShardId;
use quirelog_protocol::shard::{ArchiveCommand, ArchiveQuery, Command, ComparisonCommand, Purge, Query, Reply};
use quirelog_state::ShardMachine;

use crate::fixture::{SETTINGS, Shard, parse_id};

fn list_purges(shard: &Shard) -> Vec<Purge> {
    let Ok(Reply::ArchiveStatus(status)) = shard.query(Query::Archive(ArchiveQuery::GetStatus)) else {
        panic!("expected the archive's status")
    };
    status.purges
}

fn request_purge(shard: &mut Shard) -> Purge {
    let owner = shard.create_session("acme", 4);
    shard.apply(Command::Delete(owner.ownership)).unwrap();
    shard.apply(Command::Archive(ArchiveCommand::RequestPurge(parse_id("acme")))).unwrap();
    list_purges(shard).remove(0)
}

fn finish_purge(shard: &mut Shard, purge: Purge) {
    shard.apply(Command::Archive(ArchiveCommand::FinishPurge { purge, uids: Vec::new() })).unwrap();
}

fn compute_hash(shard: &mut Shard) -> Reply {
    shard.apply(Command::Comparison(ComparisonCommand::ComputeHash)).unwrap()
}

#[test]
fn finished_purge_does_not_return_at_a_restart() {
    let mut shard = Shard::new();
    let purge = request_purge(&mut shard);
    shard.flush();
    finish_purge(&mut shard, purge);
    let expected_hash = compute_hash(&mut shard);
    shard.restart();
    assert_eq!(compute_hash(&mut shard), expected_hash);
}

#[test]
fn purge_that_an_earlier_release_revived_is_no_difference_at_the_upgrade() {
    let [mut revived, mut finished] = [(); 2].map(|()| {
        let mut shard = Shard::new();
        shard.machine = ShardMachine::create_at_version(ShardId(0), SETTINGS, 3);
        shard
    });
    request_purge(&mut revived);
    let purge = request_purge(&mut finished);
    finish_purge(&mut finished, purge);
    assert_ne!(revived.machine.compute_state_hash(), finished.machine.compute_state_hash());
    assert_eq!(compute_hash(&mut revived), compute_hash(&mut finished));
}
