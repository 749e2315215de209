use quirelog_format::*;
use quirelog_protocol::shard::*;

use crate::expect_reply;
use crate::fixture::*;

/// Creates a session with one hot pack of 10 bytes for each page range.
fn create_packs(shard: &mut Shard, ranges: &[(u32, u32)]) -> Owner {
    let mut owner = shard.open_session("a", 1);
    for &(first_page, last_page) in ranges {
        shard.commit_record(&mut owner, 100).unwrap();
        let info = owner.describe_pack(PackId(0), Tier::Hot, 10);
        let info = PackInfo { first_page: PageNumber(first_page), last_page: PageNumber(last_page), ..info };
        let pack = NewPack::Inline { info, blob: create_bytes(10) };
        let edit = owner.create_edit(EditKind::Checkpoint(owner.state), Vec::new(), vec![pack]);
        shard.edit_manifest(&mut owner, edit).unwrap();
    }
    owner
}

#[test]
fn checkpoint_must_match_an_accepted_record() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let first_state = owner.state;
    let second = shard.commit_record(&mut owner, 200).unwrap();
    let create_checkpoint =
        |state| Command::Edit(Edit { kind: EditKind::Checkpoint(state), ..owner.create_checkpoint(10) });

    assert_invalid(shard.apply(create_checkpoint(DatabaseState { checksum: Checksum(9), ..first_state })), "no record");
    assert_invalid(shard.apply(create_checkpoint(DatabaseState { page_count: 9, ..first_state })), "no record");
    assert_eq!(
        shard.apply(create_checkpoint(owner.get_next_state())),
        Err(Rejection::OutOfOrder { expected_lsn: Lsn(3) })
    );

    let reply = shard.apply(create_checkpoint(first_state)).unwrap();
    assert_eq!(shard.apply(create_checkpoint(first_state)), Ok(reply), "a copy gets the same reply");
    assert_invalid(shard.apply(create_checkpoint(second.state)), "manifest_version");
    let reply = shard.query(Query::LoadSession { ownership: owner.ownership, preload_bytes: 0 });
    assert_eq!(expect_reply!(reply, Reply::Image(image) => image.tail), [second]);
    assert_eq!(shard.get_hot_bytes(), 210);
}

#[test]
fn merge_output_stays_below_a_newer_checkpoint() {
    let mut shard = Shard::new();
    let mut owner = create_packs(&mut shard, &[(1, 10); 4]);
    let ids = owner.get_pack_ids();
    let output = shard.reserve_pack(&owner);
    let edit = owner.create_edit(EditKind::Merge, vec![ids[2], ids[1]], vec![owner.create_bulk_pack(output)]);
    shard.edit_manifest(&mut owner, edit).unwrap();
    assert_eq!(owner.get_pack_ids(), [ids[0], output, ids[3]]);
}

#[test]
fn merge_removes_distinct_packs_and_lifts_none_above_a_newer_one() {
    let mut shard = Shard::new();
    let owner = create_packs(&mut shard, &[(1, 10), (1, 5), (6, 10), (1, 5)]);
    let ids = owner.get_pack_ids();
    let create_merge =
        |remove| Command::Edit(owner.create_edit(EditKind::Merge, remove, vec![owner.create_hot_pack(10)]));
    assert_invalid(shard.apply(create_merge(vec![ids[0], ids[3]])), "above the newer pack");
    assert_invalid(shard.apply(create_merge(Vec::new())), "must remove");
    assert_invalid(shard.apply(create_merge(vec![ids[3], ids[3]])), "distinct");
    assert_invalid(shard.apply(create_merge(vec![PackId(99)])), "of the manifest");
    shard.apply(create_merge(vec![ids[1], ids[3]])).unwrap();
}

#[test]
fn merge_across_a_newer_pack_is_refused_only_for_pages_that_both_must_hold() {
    // The first page, last page and page count of the skipped pack and of the output. The inputs are 1-10 and 1-2.
    for (skipped, output, refused_page) in [
        ((4, 6, 3), (1, 10, 7), None),
        ((4, 6, 2), (1, 5, 4), None),
        ((1, 2, 2), (1, 10, 10), None),
        ((4, 6, 3), (1, 5, 4), Some(5)),
        ((4, 6, 2), (1, 10, 10), Some(4)),
        ((2, 10, 2), (1, 10, 3), Some(10)),
    ] {
        let mut shard = Shard::new();
        let mut owner = create_packs(&mut shard, &[(1, 10), (1, 10)]);
        let create_pack = |owner: &Owner, (first_page, last_page, page_count)| {
            let (first_page, last_page) = (PageNumber(first_page), PageNumber(last_page));
            let info = PackInfo { first_page, last_page, page_count, ..owner.describe_pack(PackId(0), Tier::Hot, 10) };
            vec![NewPack::Inline { info, blob: create_bytes(10) }]
        };
        for pages in [skipped, (1, 2, 2)] {
            shard.commit_record(&mut owner, 100).unwrap();
            let edit = owner.create_edit(EditKind::Checkpoint(owner.state), Vec::new(), create_pack(&owner, pages));
            shard.edit_manifest(&mut owner, edit).unwrap();
        }
        let ids = owner.get_pack_ids();
        let edit = owner.create_edit(EditKind::Merge, vec![ids[1], ids[3]], create_pack(&owner, output));
        match (shard.apply(Command::Edit(edit)), refused_page) {
            (result, Some(page)) => assert_invalid(result, &format!("moves page {page} ")),
            (result, None) => assert!(result.is_ok(), "{skipped:?} {output:?}: {result:?}"),
        }
    }
}

#[test]
fn edit_cannot_drop_the_only_pack_of_a_page_range() {
    let mut shard = Shard::new();
    let owner = create_packs(&mut shard, &[(1, 10), (1, 4), (6, 10)]);
    let edit = owner.create_edit(EditKind::Merge, vec![owner.get_pack_ids()[0]], Vec::new());
    assert_invalid(shard.apply(Command::Edit(edit)), "no pack holds page 5");
}

#[test]
fn added_pack_needs_its_own_reservation_and_a_whole_blob() {
    let mut shard = Shard::new();
    let other_owner = shard.create_session("b", SMALL_PAGE_COUNT);
    let owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let (foreign_id, id) = (shard.reserve_pack(&other_owner), shard.reserve_pack(&owner));
    let info = owner.describe_pack(id, Tier::Bulk, 10);
    for (add, expected_text) in [
        (vec![owner.create_bulk_pack(foreign_id)], "not reserved"),
        (vec![owner.create_bulk_pack(id), owner.create_bulk_pack(id)], "twice"),
        (vec![NewPack::Reserved { info: info.clone(), blob: None }], "has size None"),
        (vec![NewPack::Reserved { info: info.clone(), blob: Some(create_bytes(9)) }], "has size Some(9)"),
        (vec![NewPack::Inline { info, blob: create_bytes(10) }], "needs a reservation"),
    ] {
        assert_invalid(shard.apply(Command::Edit(Edit { add, ..owner.create_checkpoint(1) })), expected_text);
    }
}

#[test]
fn removed_pack_stays_readable_until_released_or_fenced() {
    let mut shard = Shard::new();
    let mut owner = create_packs(&mut shard, &[(1, 10); 2]);
    let ids = owner.get_pack_ids();
    let edit = owner.create_edit(EditKind::Merge, ids.clone(), vec![owner.create_hot_pack(10)]);
    shard.edit_manifest(&mut owner, edit).unwrap();
    let read_blob = |pack| Query::ReadBlob { pack, offset: 0, size_bytes: 10 };
    assert_eq!(shard.query(read_blob(ids[0])), Ok(Reply::Blob(create_bytes(10))));

    let packs = vec![ids[0], owner.get_pack_ids()[0]];
    shard.apply(Command::Release { ownership: owner.ownership, packs }).unwrap();
    assert_eq!(shard.query(read_blob(ids[0])), Err(Rejection::PackMissing(ids[0])));
    assert_eq!(shard.get_hot_bytes(), 20, "a release leaves the manifest's pack alone");
    shard.open_session("a", 2);
    assert_eq!(shard.get_pack_status(ids[1]), PackStatus::Dead);
    assert_eq!(shard.list_garbage(), [], "hot packs have no objects");
}

#[test]
fn staged_transaction_appears_at_once_on_the_last_accepted_state() {
    let mut shard = Shard::new();
    let mut owner = shard.create_session("a", SMALL_PAGE_COUNT);
    let id = shard.reserve_pack(&owner);
    shard.apply(Command::Stage { ownership: owner.ownership, pack: id, blob: create_bytes(500) }).unwrap();
    assert_eq!(shard.get_pack_status(id), PackStatus::Reserved);
    let create_commit = |owner: &Owner| {
        let kind = EditKind::Commit { base: owner.state, state: owner.get_next_state(), summary: owner.summary };
        let pack = NewPack::Reserved { info: owner.describe_pack(id, Tier::Hot, 500), blob: None };
        Command::Edit(owner.create_edit(kind, Vec::new(), vec![pack]))
    };
    let stale_commit = create_commit(&owner);
    shard.commit_record(&mut owner, 100).unwrap();
    assert_invalid(shard.apply(stale_commit), "base");

    shard.apply(create_commit(&owner)).unwrap();
    assert_eq!(shard.get_hot_bytes(), 500);
    assert_eq!(shard.open_session("a", 2).state, owner.get_next_state());
    assert_eq!(shard.apply(create_commit(&owner)), Err(Rejection::Fenced { last_lsn: Some(Lsn(3)) }));
}

#[test]
fn only_the_first_commit_may_skip_lsns() {
    let mut shard = Shard::new();
    let mut owner = shard.open_session("a", 1);
    let create_commit = |owner: &Owner, lsn| {
        let state = DatabaseState { lsn: Lsn(lsn), ..owner.get_next_state() };
        let kind = EditKind::Commit { base: owner.state, state, summary: owner.summary };
        Command::Edit(owner.create_edit(kind, Vec::new(), vec![owner.create_hot_pack(10)]))
    };
    assert_invalid(shard.apply(create_commit(&owner, 0)), "does not follow");
    shard.apply(create_commit(&owner, 40)).unwrap();
    owner = shard.open_session("a", 2);
    assert_invalid(shard.apply(create_commit(&owner, 42)), "does not follow");
    shard.commit_record(&mut owner, 100).unwrap();
    shard.restart();
    assert_eq!(shard.open_session("a", 3).state.lsn, Lsn(41));
}

#[test]
fn sweeper_never_sees_an_unallocated_or_foreign_id_as_dead() {
    let mut shard = Shard::new();
    let owner = shard.open_session("a", 1);
    let id = shard.reserve_pack(&owner);
    assert_eq!(shard.get_pack_status(PackId(id.0 + 1)), PackStatus::Unallocated);
    assert_eq!(shard.get_pack_status(PackId::new(ShardId(1), id.sequence())), PackStatus::Unallocated);
}
