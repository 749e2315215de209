use quirelog_faults::{Defect, set_thread_defect};
use quirelog_format::*;
use quirelog_protocol::shard::*;

use crate::expect_reply;
use crate::fixture::*;

#[test]
fn fenced_owner_learns_exactly_which_records_were_accepted() {
    let mut shard = Shard::new();
    let mut old_owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let accepted = shard.commit_record(&mut old_owner, 100).unwrap();
    let unsent = old_owner.create_record(100);
    let mut new_owner = shard.open_session("a", 2);
    shard.commit_record(&mut new_owner, 100).unwrap();
    shard.checkpoint_session(&mut new_owner, 10).unwrap();
    shard.restart();

    let fenced = Err(Rejection::Fenced { last_lsn: Some(Lsn(2)) });
    assert_eq!(shard.apply(Command::Commit(accepted)), Ok(Reply::Done));
    assert_eq!(shard.apply(Command::Commit(unsent)), fenced, "the new epoch also used LSN 3");
    assert_eq!(shard.query(Query::CheckEpoch(old_owner.ownership)), fenced);
}

#[test]
fn record_of_a_forgotten_epoch_has_an_unknown_outcome() {
    let mut shard = Shard::new();
    let mut owner = shard.open_session("a", 1);
    let record = shard.commit_record(&mut owner, 100).unwrap();
    for server in 2..10 {
        shard.open_session("a", server);
    }
    assert_eq!(shard.apply(Command::Commit(record)), Err(Rejection::Fenced { last_lsn: None }));
}

#[test]
fn gap_or_divergence_is_rejected_and_leaves_the_epoch_intact() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let (second, third) = (owner.create_record(100), owner.create_record(100));
    assert_eq!(shard.apply(Command::Commit(third.clone())), Err(Rejection::OutOfOrder { expected_lsn: Lsn(2) }));
    let diverged = CommitRecord { previous_checksum: Checksum(9), ..second.clone() };
    assert_invalid(shard.apply(Command::Commit(diverged)), "previous_checksum");
    let resized = CommitRecord { state: DatabaseState { page_size: 512, ..second.state }, ..second.clone() };
    assert_invalid(shard.apply(Command::Commit(resized)), "page_size");

    for record in [&second, &third, &second] {
        assert_eq!(shard.apply(Command::Commit(record.clone())), Ok(Reply::Done));
    }
    let conflicting = CommitRecord { state: DatabaseState { checksum: Checksum(9), ..second.state }, ..second };
    assert_invalid(shard.apply(Command::Commit(conflicting)), "another record");
    assert_eq!(shard.get_hot_bytes(), 300);
}

#[test]
fn older_assignment_cannot_take_a_session_back() {
    let mut shard = Shard::new();
    shard.create_session("a", SMALL_PAGE_COUNT);
    let reply = shard.apply(create_open_command("a", 2, 5, false));
    let owner = expect_reply!(reply, Reply::Opened { epoch, image } => Owner::from_image(epoch, &image));
    shard.restart();
    assert_eq!(
        shard.apply(create_open_command("a", 1, 4, true)),
        Err(Rejection::StaleAssignment { current_version: 5 })
    );
    assert_eq!(shard.query(Query::CheckEpoch(owner.ownership)), Ok(Reply::Done));
}

#[test]
fn paused_owner_cannot_publish_a_pack_that_cleanup_deleted() {
    let mut shard = Shard::new();
    let mut old_owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let hot_pack = shard.checkpoint_session(&mut old_owner, 10).unwrap();
    let uploaded = shard.reserve_pack(&old_owner);
    assert_eq!(shard.list_garbage(), [], "an uploaded, unpublished object is not garbage");

    let new_owner = shard.open_session("a", 2);
    assert_eq!(shard.list_garbage(), [uploaded]);
    shard.apply(Command::ForgetGarbage(vec![uploaded])).unwrap();
    let create_promotion = |owner: &Owner| {
        Command::Edit(owner.create_edit(EditKind::Merge, vec![hot_pack], vec![owner.create_bulk_pack(uploaded)]))
    };
    assert_eq!(shard.apply(create_promotion(&old_owner)), Err(Rejection::Fenced { last_lsn: Some(Lsn(1)) }));
    assert_invalid(shard.apply(create_promotion(&new_owner)), "not reserved");
    assert_eq!(shard.get_pack_status(uploaded), PackStatus::Dead);

    set_thread_defect(Some(Defect::NoEpochCheckOnPublish));
    let manifest = expect_reply!(shard.apply(create_promotion(&old_owner)), Reply::Edited(manifest) => manifest);
    assert_eq!(shard.get_pack_status(manifest.packs[0].id), PackStatus::Dead, "the defect publishes a dead pack");
}

#[test]
fn defect_lets_a_fenced_owner_commit() {
    let mut shard = Shard::new();
    let mut old_owner = shard.create_session("a", SMALL_PAGE_COUNT);
    shard.open_session("a", 2);
    assert!(shard.commit_record(&mut old_owner, 100).is_err());
    set_thread_defect(Some(Defect::NoEpochCheckOnCommit));
    assert!(shard.commit_record(&mut old_owner, 100).is_ok());
}

#[test]
fn resent_delete_spares_the_recreated_session() {
    let mut shard = Shard::new();
    let mut old_owner = shard.open_session("a", 1);
    let record = shard.commit_record(&mut old_owner, 100).unwrap();
    shard.apply(Command::Delete(old_owner.ownership)).unwrap();
    assert_eq!(shard.apply(create_open_command("a", 1, 1, false)), Err(Rejection::NotFound));
    shard.restart();

    let new_owner = shard.create_session("a", SMALL_PAGE_COUNT);
    assert_ne!(new_owner.ownership.uid, old_owner.ownership.uid);
    assert!(new_owner.ownership.epoch > old_owner.ownership.epoch);
    assert_eq!(shard.apply(Command::Delete(old_owner.ownership)), Ok(Reply::Done));
    assert_eq!(shard.apply(Command::Commit(record)), Ok(Reply::Done));
    assert_eq!(shard.query(Query::CheckEpoch(new_owner.ownership)), Ok(Reply::Done));
    assert_eq!(shard.get_hot_bytes(), 100);
}

#[test]
fn fenced_owner_cannot_delete_or_close() {
    let mut shard = Shard::new();
    let old_owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let new_owner = shard.open_session("a", 2);
    assert!(matches!(shard.apply(Command::Delete(old_owner.ownership)), Err(Rejection::Fenced { .. })));
    shard.apply(Command::Close(old_owner.ownership)).unwrap();
    assert_eq!(shard.query(Query::CheckEpoch(new_owner.ownership)), Ok(Reply::Done));
}

#[test]
fn placeholder_is_absent_to_everyone_but_its_owner() {
    let mut shard = Shard::new();
    let owner = shard.open_session("a", 1);
    let list = Query::ListSessions { prefix: String::new(), after: None, filter: SessionFilter::All, limit: 9 };
    assert_eq!(shard.query(list), Ok(Reply::Sessions(Vec::new())));
    assert_eq!(shard.query(Query::GetSession(parse_id("a"))), Err(Rejection::NotFound));
    assert_eq!(shard.apply(Command::Pin { session: parse_id("a"), ttl_ms: 1 }), Err(Rejection::NotFound));
    assert_eq!(shard.apply(create_open_command("a", 1, 1, false)), Err(Rejection::NotFound));
    assert_eq!(shard.machine.get_usage().session_count, 0);

    shard.apply(Command::Close(owner.ownership)).unwrap();
    assert_ne!(shard.open_session("a", 1).ownership.uid, owner.ownership.uid);
}
