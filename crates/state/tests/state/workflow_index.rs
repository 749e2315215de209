use std::ops::Bound;

use bytes::Bytes;
use quirelog_format::*;
use quirelog_protocol::shard::*;

use crate::expect_reply;
use crate::fixture::*;

const TERMS: WorkflowTerms = WorkflowTerms { names: 0b11, statuses: 0b10, completed_names: 0 };
const ROWS: Bytes = Bytes::from_static(b"rows");

fn commit_version(shard: &mut Shard, owner: &mut Owner, listing: ListingVersion) {
    owner.summary.listing = listing;
    shard.commit_record(owner, 100).unwrap();
}

fn index_workflows(shard: &mut Shard, owner: &Owner, revision: u32) -> Result<Reply, Rejection> {
    let workflows = IndexedWorkflows { revision, terms: TERMS, rows: Some(ROWS) };
    shard.apply(Command::IndexWorkflows { ownership: owner.ownership, workflows })
}

/// Returns the rows of each candidate. It checks that a flush and a restart do not change them.
fn search_rows(shard: &mut Shard, terms: WorkflowTerms) -> Vec<Option<Bytes>> {
    let (prefix, start, filter) = (String::new(), Bound::Unbounded, SessionFilter::All);
    let search =
        WorkflowSearch { prefix, start, filter, terms, includes_completed: terms.completed_names != 0, limit: 10 };
    let query = |shard: &Shard| expect_reply!(shard.query(Query::SearchWorkflows(search.clone())), Reply::SearchCandidates(found) => found);
    let candidates = query(shard);
    shard.restart();
    assert_eq!(query(shard), candidates);
    candidates.into_iter().map(|candidate| candidate.rows).collect()
}

fn create_indexed_session(listing: ListingVersion) -> (Shard, Owner) {
    let mut shard = Shard::new();
    let mut owner = shard.open_session("a", 1);
    commit_version(&mut shard, &mut owner, listing);
    assert_eq!(search_rows(&mut shard, WorkflowTerms { names: 0b100, ..TERMS }), [None]);
    index_workflows(&mut shard, &owner, listing.revision).unwrap();
    assert_eq!(search_rows(&mut shard, TERMS), [Some(ROWS)]);
    assert_eq!(search_rows(&mut shard, WorkflowTerms { names: 0b100, ..TERMS }), []);
    (shard, owner)
}

#[test]
fn index_lasts_until_the_revision_changes() {
    for first in [ListingVersion::default().advance(), ListingVersion::RELEASED] {
        let (mut shard, mut owner) = create_indexed_session(first);
        let completed_terms = WorkflowTerms { completed_names: 0b1, ..WorkflowTerms::default() };
        assert_eq!(search_rows(&mut shard, completed_terms), []);
        commit_version(&mut shard, &mut owner, ListingVersion { short_run_names: 0b11, ..first });
        assert_eq!(search_rows(&mut shard, TERMS), [Some(ROWS)]);
        assert_eq!(search_rows(&mut shard, completed_terms), [None]);

        commit_version(&mut shard, &mut owner, first.advance());
        index_workflows(&mut shard, &owner, first.revision).unwrap();
        assert_eq!(search_rows(&mut shard, TERMS), [None]);
    }
}

#[test]
fn former_owner_cannot_index_a_session() {
    let (mut shard, mut owner) = create_indexed_session(ListingVersion::RELEASED);
    commit_version(&mut shard, &mut owner, ListingVersion::RELEASED.advance());
    shard.open_session("a", 2);
    assert!(matches!(index_workflows(&mut shard, &owner, 1), Err(Rejection::Fenced { .. })));
}

#[test]
fn delete_and_damage_remove_the_stored_rows() {
    for is_deleted in [true, false] {
        let (mut shard, owner) = create_indexed_session(ListingVersion::RELEASED);
        let key = [b"n", &owner.ownership.uid.0.to_be_bytes()[..]].concat();
        assert!(quirelog_state::StateStorage::get(&shard.storage, &key).unwrap().is_some());
        match is_deleted {
            true => drop(shard.apply(Command::Delete(owner.ownership)).unwrap()),
            false => shard.machine.discard_value(&key),
        }
        assert_eq!(search_rows(&mut shard, TERMS), Vec::from_iter((!is_deleted).then_some(None)));
        assert_eq!(quirelog_state::StateStorage::get(&shard.storage, &key).unwrap(), None);
    }
}
