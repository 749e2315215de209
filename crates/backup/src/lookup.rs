//! Finds and loads a past state of one session.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{Lsn, SessionId, SessionUid};
use quirelog_protocol::shard::{Catalog, SessionImage, ShardSequence};

use crate::chain::{Chain, Period, READ_CONCURRENCY};
use crate::layout::{BaseKey, SegmentKey};
use crate::segment::Entry;
use crate::{Error, Result, ShardArchive};

/// A state that the archive holds.
#[derive(Clone, Debug)]
pub struct PastState {
    chain: Chain,
    /// The state is readable while the base at this position is retained.
    pub base_position: u64,
}

#[derive(Clone, Debug)]
pub enum Lookup {
    Found(Box<PastState>),
    /// With the lowest and highest LSN of the session that the search has met, if it met any.
    Absent(Option<RangeInclusive<Lsn>>),
}

impl PastState {
    pub fn get_uid(&self) -> SessionUid {
        self.chain.uid
    }

    pub fn get_lsn(&self) -> Lsn {
        self.chain.last_lsn
    }
}

/// What a catalog says of one id. While it is the same but for the LSN, no incarnation was created or deleted.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Listing {
    uid: Option<SessionUid>,
    tombstone: Option<ShardSequence>,
    lsn: Lsn,
}

impl Listing {
    fn find(catalog: &Catalog, session: &SessionId) -> Self {
        let current = catalog.sessions.iter().find(|(id, ..)| id == session);
        let tombstone = catalog.tombstones.iter().find(|(id, _)| id == session).map(|(_, sequence)| *sequence);
        Self { uid: current.map(|(_, uid, _)| *uid), tombstone, lsn: current.map_or(Lsn(0), |(.., lsn)| *lsn) }
    }

    /// Whether the session may have been at `lsn` between this catalog and `next`.
    fn may_pass_lsn(self, next: Self, lsn: Lsn) -> bool {
        (self.uid, self.tombstone) != (next.uid, next.tombstone) || (self.lsn..=next.lsn).contains(&lsn)
    }
}

/// Follows one session through entries in log order.
#[derive(Default)]
struct Follower {
    current: Option<PastState>,
    /// The last states of the incarnations that were deleted, oldest first.
    deleted: Vec<PastState>,
}

impl Follower {
    fn apply_entry(&mut self, base_position: u64, (segment, entry): &(SegmentKey, Entry)) {
        match (entry, &mut self.current) {
            (&Entry::Records { uid, last_lsn, extent }, Some(state)) if state.chain.uid == uid => {
                state.chain.add_records(*segment, extent, last_lsn);
            }
            (Entry::Records { .. } | Entry::Cut(_), _) => {}
            (Entry::Delete { .. }, _) => self.deleted.extend(self.current.take()),
            (Entry::Create { .. } | Entry::Image { .. }, _) => {
                self.current = Chain::start(*segment, entry).map(|chain| PastState { chain, base_position });
            }
        }
    }
}

impl ShardArchive {
    /// Finds the newest incarnation of `session` that was at `lsn`, or only that with `uid`.
    pub async fn find_lsn(&self, session: &SessionId, lsn: Lsn, uid: Option<SessionUid>) -> Result<Lookup> {
        let bases = self.list_bases().await?;
        let read_listing =
            |base| async move { Ok::<_, Error>(Listing::find(&self.read_catalog(base).await?, session)) };
        let mut listings =
            stream::iter(bases.clone().into_iter().rev()).map(read_listing).buffered(READ_CONCURRENCY / 4);
        let (mut next_listing, mut seen_lsns) = (None, BTreeSet::new());
        for index in (0..bases.len()).rev() {
            let Some(listing) = listings.try_next().await? else { break };
            // The oldest period is read for the range in the error.
            if !next_listing.replace(listing).is_none_or(|next| listing.may_pass_lsn(next, lsn)) && index > 0 {
                continue;
            }
            let (mut follower, mut found) = (Follower::default(), None);
            for (base, entry) in self.read_session_entries(session, &bases, index.saturating_sub(1)..=index).await? {
                let Some(entry) = entry else {
                    follower = Follower::default();
                    continue;
                };
                follower.apply_entry(base.position, &entry);
                let Some(state @ PastState { chain, .. }) = &follower.current else { continue };
                let lsns = chain.first_lsn.max(Lsn(1))..=chain.last_lsn;
                seen_lsns.extend([*lsns.start(), *lsns.end()].into_iter().filter(|_| !lsns.is_empty()));
                // A later image at the same LSN is retained for longer.
                let get_start = |state: &PastState| (state.chain.uid, state.chain.first_lsn, state.base_position);
                let is_new = found.as_ref().map(get_start) != Some(get_start(state));
                if is_new && lsns.contains(&lsn) && uid.is_none_or(|uid| uid == chain.uid) {
                    found = Some(state.clone());
                }
            }
            if let Some(mut state) = found {
                state.chain.last_lsn = lsn;
                return Ok(Lookup::Found(Box::new(state)));
            }
        }
        Ok(Lookup::Absent(seen_lsns.first().zip(seen_lsns.last()).map(|(first, last)| *first..=*last)))
    }

    /// Returns the last state of each incarnation that existed between the cuts around `time_ms`, newest first. Those
    /// states are a little late, and their journals tell by how much. There is none if the time is not archived.
    pub async fn find_time(&self, session: &SessionId, time_ms: u64) -> Result<Vec<PastState>> {
        let bases = self.list_bases().await?;
        let Some(index) = bases.iter().rposition(|base| base.time_ms <= time_ms) else { return Ok(Vec::new()) };
        let indexes = index.saturating_sub(1)..=(index + 1).min(bases.len() - 1);
        let mut follower = Follower::default();
        for (base, entry) in self.read_session_entries(session, &bases, indexes).await? {
            match entry {
                None if base.time_ms > time_ms => break,
                None => follower = Follower::default(),
                Some((_, Entry::Cut(mark))) if mark.cut.time_ms >= time_ms => {
                    return Ok(follower.deleted.into_iter().chain(follower.current).rev().collect());
                }
                Some((_, Entry::Cut(_))) => follower.deleted.clear(),
                Some(entry) => follower.apply_entry(base.position, &entry),
            }
        }
        Ok(Vec::new())
    }

    pub async fn load_state(&self, state: &PastState) -> Result<SessionImage> {
        let images = self.load_images(std::slice::from_ref(&state.chain)).await?;
        images.into_iter().next().ok_or_else(|| Error::Corrupt("a chain gave no image".into()))
    }

    /// Returns the cuts and the entries of `session` in some periods, each with its base. `None` marks a gap before a base.
    async fn read_session_entries(
        &self,
        session: &SessionId,
        bases: &[BaseKey],
        indexes: RangeInclusive<usize>,
    ) -> Result<Vec<(BaseKey, Option<(SegmentKey, Entry)>)>> {
        let (mut uids, mut entries, mut position) = (BTreeSet::new(), Vec::new(), None);
        let mut is_selected = |entry: &Entry| match entry {
            Entry::Create { session: id, uid }
            | Entry::Image { session: id, uid, .. }
            | Entry::Delete { session: id, uid, .. } => {
                uids.extend((id == session).then_some(*uid));
                id == session
            }
            Entry::Records { uid, .. } => uids.contains(uid),
            Entry::Cut(_) => true,
        };
        for index in indexes {
            let Period { entries: period_entries, end_position } =
                self.read_period(bases, index, |entries| entries.retain(&mut is_selected)).await?;
            if position.replace(end_position).is_some_and(|position| position != bases[index].position) {
                entries.push((bases[index], None));
            }
            entries.extend(period_entries.into_iter().map(|entry| (bases[index], Some(entry))));
        }
        Ok(entries)
    }
}
