//! Finds a past state of one session.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use quirelog_format::{Lsn, SessionId, SessionUid};
use quirelog_protocol::shard::{RetentionLease, ShardSequence, get_position_generation};

use crate::history::Follower;
use crate::layout::SegmentKey;
use crate::segment::{Entry, Extent};
use crate::{Listing, PastState, Result, SessionHistory, ShardArchive, Timeline};

#[derive(Clone, Debug)]
pub enum Lookup {
    Found(Box<PastState>),
    /// The incarnation `deleted_uid`, which is that of `state` or a later one, was deleted in a gap. The bucket has no trace
    /// of a successor that lived only in that gap.
    FoundBeforeGap {
        state: Box<PastState>,
        deleted_uid: SessionUid,
    },
    /// With the lowest and highest LSN of the session that the search has met, if it met any.
    Absent(Option<RangeInclusive<Lsn>>),
}

/// What one period shows of an incarnation, in a search for one LSN.
#[derive(Default)]
struct Incarnation {
    /// `None` if it was created before the period.
    first_lsn: Option<Lsn>,
    last_lsn: Lsn,
    is_deleted: bool,
    /// Whether it had left the LSN before the period, or before the cutoff.
    is_past_lsn: bool,
    state: Option<PastState>,
}

/// A point between two entries of a history.
pub struct Cursor {
    period_index: usize,
    entry_index: usize,
    follower: Follower,
    /// The last incarnation and LSN that it has passed.
    last: Option<(SessionUid, Lsn)>,
}

/// The entries between the cuts on either side of a time.
#[derive(Default)]
pub struct CutInterval {
    /// The first cut was marked after this time.
    pub start_ms: u64,
    /// The second cut was marked before this time. It is `None` until the bucket has a confirmation.
    pub end_ms: Option<u64>,
    /// The incarnations up to this one were created before the interval.
    pub previous_uid: Option<SessionUid>,
    /// The session's deletes with their tombstones, oldest first.
    deletes: Vec<(SessionUid, Option<ShardSequence>)>,
    delete_record_extents: BTreeMap<SegmentKey, Vec<Extent>>,
}

impl CutInterval {
    fn add_entry(&mut self, (segment, entry): &(SegmentKey, Entry)) {
        match *entry {
            Entry::Delete { uid, tombstone, .. } => self.deletes.push((uid, tombstone)),
            Entry::DeletedKeys { extent } => self.delete_record_extents.entry(*segment).or_default().push(extent),
            _ => {}
        }
    }
}

impl Listing {
    /// Whether the session may have been at `lsn` between this catalog and `next`.
    fn may_pass_lsn(self, next: Self, lsn: Lsn) -> bool {
        (self.uid, self.tombstone) != (next.uid, next.tombstone) || (self.lsn..=next.lsn).contains(&lsn)
    }
}

impl SessionHistory<'_> {
    /// Finds the state at `lsn` of the newest incarnation that reached it. `live` is what the shard has now. If a gap
    /// hides that state, or whether a newer incarnation reached `lsn`, no older incarnation takes its place. A state
    /// that ended before `cutoff_ms` is absent.
    pub async fn find_lsn(&mut self, lsn: Lsn, live: Listing, cutoff_ms: u64) -> Result<Lookup> {
        let (mut next, mut seen_lsns) = (live, BTreeSet::new());
        let (mut required_uid, mut deleted_uid) = (None, None);
        let mut end_index = self.bases.len();
        // The first and last period are read for the range in the error.
        while let Some(index) = self.find_period_before(end_index, &mut next, lsn).await? {
            end_index = index;
            let listing = self.read_listing(index).await?;
            let next = std::mem::replace(&mut next, listing);
            let incarnations = self.list_incarnations(index, lsn, cutoff_ms, &mut seen_lsns).await?;
            if next.uid.is_some_and(|uid| !incarnations.contains_key(&uid)) && lsn <= next.lsn {
                required_uid = required_uid.or(next.uid);
            }
            let mut is_hidden = incarnations.values().all(|incarnation| incarnation.is_deleted)
                && next.tombstone > self.find_last_tombstone(index).await?.max(listing.tombstone);
            for (uid, incarnation) in incarnations.into_iter().rev() {
                // The bucket can also have an incarnation that is newer than `live`.
                if is_hidden || required_uid.is_some_and(|required_uid| required_uid != uid) {
                    continue;
                }
                let ends_in_gap =
                    !incarnation.is_deleted && next.tombstone.is_some_and(|tombstone| uid.sequence() < tombstone.0);
                if ends_in_gap && next.uid != Some(uid) {
                    deleted_uid = Some(uid);
                }
                if let Some(state) = incarnation.state.filter(|_| !incarnation.is_past_lsn).map(Box::new) {
                    return Ok(match deleted_uid {
                        Some(deleted_uid) => Lookup::FoundBeforeGap { state, deleted_uid },
                        None => Lookup::Found(state),
                    });
                }
                if incarnation.first_lsn.is_some_and(|first_lsn| lsn < first_lsn) {
                    required_uid = None;
                } else if lsn <= incarnation.last_lsn || (next.uid == Some(uid) && lsn <= next.lsn) {
                    required_uid = Some(uid);
                } else {
                    is_hidden = ends_in_gap;
                }
            }
            if is_hidden {
                break;
            }
        }
        Ok(Lookup::Absent(seen_lsns.first().zip(seen_lsns.last()).map(|(first, last)| *first..=*last)))
    }

    /// Finds the state in which the incarnation `uid` was deleted. Returns `None` if a gap hides its delete.
    pub async fn find_deleted_state(&mut self, uid: SessionUid) -> Result<Option<PastState>> {
        for index in (0..self.bases.len()).rev() {
            match self.list_incarnations(index, Lsn(0), 0, &mut BTreeSet::new()).await?.remove(&uid) {
                Some(Incarnation { is_deleted: true, last_lsn, .. }) => return self.find_state(uid, last_lsn).await,
                Some(_) => break,
                None => {}
            }
        }
        Ok(None)
    }

    /// Whether an incarnation after `uid` has been deleted.
    pub async fn has_deleted_successor(&mut self, uid: SessionUid) -> Result<bool> {
        for index in (0..self.bases.len()).rev() {
            let incarnations = self.list_incarnations(index, Lsn(0), 0, &mut BTreeSet::new()).await?;
            if incarnations.iter().any(|(other_uid, incarnation)| *other_uid > uid && incarnation.is_deleted) {
                return Ok(true);
            }
            if incarnations.contains_key(&uid) {
                break;
            }
        }
        Ok(false)
    }

    /// Finds the state of the incarnation `uid` at `lsn`.
    pub async fn find_state(&mut self, uid: SessionUid, lsn: Lsn) -> Result<Option<PastState>> {
        let (mut end_index, mut next) = (self.bases.len(), Listing::default());
        while let Some(index) = self.find_period_before(end_index, &mut next, lsn).await? {
            let incarnation = self.list_incarnations(index, lsn, 0, &mut BTreeSet::new()).await?.remove(&uid);
            if let Some(state) = incarnation.and_then(|incarnation| incarnation.state) {
                return Ok(Some(state));
            }
            (end_index, next) = (index, self.read_listing(index).await?);
        }
        Ok(None)
    }

    /// Returns the last period before `end_index` in which the session may have been at `lsn`. The first and the last
    /// period always count. `next` is the listing at `end_index`, and becomes that at the end of the returned period.
    async fn find_period_before(&mut self, end_index: usize, next: &mut Listing, lsn: Lsn) -> Result<Option<usize>> {
        let mut index = end_index;
        if (2..self.bases.len()).contains(&end_index) {
            let end_listing = *next;
            index = self.partition_listings(1..end_index, |listing| listing.may_pass_lsn(end_listing, lsn)).await?;
            *next = if index < end_index { self.read_listing(index).await? } else { end_listing };
        }
        Ok(index.checked_sub(1))
    }

    /// Finds the first chain from the base of `hold` that has its state. That base must be the history's first.
    pub(crate) async fn find_held_state(&mut self, hold: &RetentionLease) -> Result<Option<PastState>> {
        for index in 0..self.bases.len().min(2) {
            let mut follower = self.start_follower(index).await?;
            for entry in [None].into_iter().chain(self.read_period(index).await?.entries.iter().map(Some)) {
                entry.into_iter().for_each(|entry| follower.apply_entry(self.bases[index].position, entry));
                let is_held =
                    |state: &&PastState| (state.get_uid(), state.base_position) == (hold.uid, hold.base_position);
                if let Some(state) =
                    follower.current.as_ref().filter(is_held).and_then(|state| state.rewind_to(hold.lsn))
                {
                    return Ok(Some(state));
                }
            }
        }
        Ok(None)
    }

    /// Returns the newest state of the incarnation `uid`, and whether the entries continue it up to `end_position`.
    pub(crate) async fn find_last_state(
        &mut self,
        uid: SessionUid,
        end_position: u64,
    ) -> Result<Option<(PastState, bool)>> {
        for index in (0..self.bases.len()).rev() {
            let (mut follower, period) = (self.start_follower(index).await?, self.read_period(index).await?);
            let mut omitted_state = None;
            for entry in period.entries.iter().filter(|(_, entry)| entry.get_uid() == Some(uid)) {
                if matches!(entry.1, Entry::Image { extent: None, .. }) {
                    omitted_state = follower.current.take().or(omitted_state);
                }
                follower.apply_entry(self.bases[index].position, entry);
            }
            let current = follower.current.filter(|state| state.get_uid() == uid);
            let found = current.map(|state| (state, period.end_position == end_position));
            let found = found.or(omitted_state.map(|state| (state, false)));
            if found.is_some() || self.read_listing(index).await?.uid != Some(uid) {
                return Ok(found);
            }
        }
        Ok(None)
    }

    /// Moves `cursor` past the next entry that changes the session, and returns the state after it.
    pub async fn find_next_state(&mut self, cursor: &mut Cursor) -> Result<Option<PastState>> {
        loop {
            let (period, base) = (self.read_period(cursor.period_index).await?, self.bases[cursor.period_index]);
            while let Some(entry) = period.entries.get(cursor.entry_index) {
                cursor.entry_index += 1;
                cursor.follower.apply_entry(base.position, entry);
                let Some(state) = cursor.follower.current.as_ref().filter(|state| state.get_lsn() > Lsn(0)) else {
                    continue;
                };
                if Some((state.get_uid(), state.get_lsn())) > cursor.last {
                    cursor.last = Some((state.get_uid(), state.get_lsn()));
                    return Ok(Some(state.clone()));
                }
            }
            let mut index = cursor.period_index + 1;
            if index == self.bases.len() {
                return Ok(None);
            }
            let listing = self.read_listing(index).await?;
            if listing.uid.map(|uid| (uid, listing.lsn)) <= cursor.last {
                index = self.partition_listings(index + 1..self.bases.len(), |other| other == listing).await? - 1;
            }
            (cursor.period_index, cursor.entry_index, cursor.follower) = (index, 0, self.start_follower(index).await?);
        }
    }

    /// Returns the oldest incarnation whose delete in `interval` has a record with a time in `times_ms`. If two clocks
    /// disagreed, a second record follows with the earlier time, which must not precede `times_ms`.
    pub async fn find_deleted_uid(
        &self,
        interval: &CutInterval,
        times_ms: RangeInclusive<u64>,
    ) -> Result<Option<SessionUid>> {
        if interval.deletes.is_empty() {
            return Ok(None);
        }
        // By index, because a base repeats the records.
        let mut records = BTreeMap::new();
        for (segment, extents) in &interval.delete_record_extents {
            for (index, record) in self.archive.read_deleted_keys(*segment, extents.clone()).await? {
                if record.session == *self.session
                    && let Some(keys) = record.keys
                {
                    let delete = interval.deletes.iter().find(|(_, tombstone)| *tombstone > Some(keys.previous_delete));
                    records.extend(delete.map(|(uid, _)| (index, (*uid, record.time_ms))));
                }
            }
        }
        let mut later_uids = BTreeSet::new();
        for (uid, time_ms) in records.into_values() {
            if times_ms.contains(&time_ms) {
                later_uids.insert(uid);
            } else if time_ms < *times_ms.start() {
                later_uids.remove(&uid);
            }
        }
        Ok(later_uids.first().copied())
    }

    async fn list_incarnations(
        &mut self,
        index: usize,
        lsn: Lsn,
        cutoff_ms: u64,
        seen_lsns: &mut BTreeSet<Lsn>,
    ) -> Result<BTreeMap<SessionUid, Incarnation>> {
        let (listing, mut follower) = (self.read_listing(index).await?, self.start_follower(index).await?);
        let listed = listing.uid.map(|uid| (uid, Incarnation { last_lsn: listing.lsn, ..Incarnation::default() }));
        let mut incarnations = BTreeMap::from_iter(listed);
        let period = self.read_period(index).await?;
        for entry in [None].into_iter().chain(period.entries.iter().map(Some)) {
            if entry.is_none_or(|(_, kind)| matches!(kind, Entry::Cut(mark) if mark.cut.time_ms < cutoff_ms)) {
                let passed_uid =
                    follower.current.as_ref().filter(|state| state.get_lsn() > lsn).map(PastState::get_uid);
                for (uid, incarnation) in &mut incarnations {
                    incarnation.is_past_lsn |= incarnation.is_deleted || passed_uid == Some(*uid);
                }
            }
            if let Some(entry @ (_, kind)) = entry {
                let Some(uid) = kind.get_uid() else { continue };
                follower.apply_entry(self.bases[index].position, entry);
                let entry_lsn = match *kind {
                    Entry::Records { last_lsn, .. }
                    | Entry::Image { lsn: last_lsn, .. }
                    | Entry::IncrementalImage { lsn: last_lsn, .. } => last_lsn,
                    _ => Lsn(0),
                };
                let create = || Incarnation { first_lsn: Some(entry_lsn), ..Incarnation::default() };
                let incarnation = incarnations.entry(uid).or_insert_with(create);
                incarnation.last_lsn = incarnation.last_lsn.max(entry_lsn);
                incarnation.is_deleted |= matches!(kind, Entry::Delete { .. });
            }
            let Some(state @ PastState { chain, .. }) = &follower.current else { continue };
            let lsns = chain.first_lsn.max(Lsn(1))..=chain.last_lsn;
            seen_lsns.extend([*lsns.start(), *lsns.end()].into_iter().filter(|_| !lsns.is_empty()));
            let found = &mut incarnations.entry(chain.uid).or_default().state;
            // A later image at the same LSN is retained for longer.
            let get_start = |state: &PastState| (state.chain.first_lsn, state.base_position);
            if lsns.contains(&lsn) && found.as_ref().map(get_start) != Some(get_start(state)) {
                *found = state.rewind_to(lsn);
            }
        }
        Ok(incarnations)
    }

    async fn find_last_tombstone(&mut self, index: usize) -> Result<Option<ShardSequence>> {
        let get_tombstone = |(_, entry): &(_, Entry)| match entry {
            Entry::Delete { tombstone, .. } => *tombstone,
            _ => None,
        };
        Ok(self.read_period(index).await?.entries.iter().filter_map(get_tombstone).max())
    }
}

impl ShardArchive {
    /// Returns the history that was current at `time_ms`, a cursor at its first cut after that time, and the interval
    /// that this cut ends. There is none if the time is not archived.
    ///
    /// A cut's time can be too late but not too early, so the search starts from the last cut that was confirmed by `time_ms`.
    pub async fn find_time<'a>(
        &'a self,
        session: &'a SessionId,
        time_ms: u64,
    ) -> Result<Option<(SessionHistory<'a>, Cursor, CutInterval, Timeline)>> {
        let bases = self.list_bases().await?;
        // The first base can have a late time after its predecessor has expired. Its cuts then decide.
        let Some(&base) = bases.iter().rfind(|base| base.time_ms <= time_ms).or(bases.first()) else { return Ok(None) };
        let mut history = SessionHistory::open(self, session, bases, get_position_generation(base.position)).await?;
        let base_index = history.bases.partition_point(|other| *other < base);
        // A base that continues a period has the time of the last mark of that period, and is no cut itself.
        let first_index = base_index - usize::from(history.is_continuation(base_index).await?);
        let (base, mut follower) = (history.bases[first_index], Follower::default());
        // A shard that has had no cut starts its first base at time 0, which is not when a restore added its sessions.
        let mut has_earlier_cut =
            base.time_ms <= time_ms && (base.time_ms > 0 || history.read_listing(first_index).await?.uid.is_none());
        let (mut cursor, mut timeline) = (None, Timeline::default());
        let start_interval = |start_ms, previous_uid| CutInterval { start_ms, previous_uid, ..CutInterval::default() };
        let mut interval = start_interval(base.time_ms, history.read_listing(first_index).await?.uid);
        for period_index in first_index..history.bases.len().min(base_index + 2) {
            if period_index > first_index && !history.is_continuation(period_index).await? {
                (follower, has_earlier_cut) = (Follower::default(), false);
            }
            follower.current = history.read_listed_state(period_index).await?.or(follower.current);
            let listed_uid = history.read_listing(period_index).await?.uid;
            let period = history.read_period(period_index).await?;
            for (index, entry) in period.entries.iter().enumerate() {
                timeline.add_entry(&entry.1);
                if cursor.is_none() {
                    interval.add_entry(entry);
                }
                let confirmed_ms = entry.1.get_mark().and_then(|mark| period.confirmations.find_time_ms(mark));
                match entry.1 {
                    Entry::Cut(mark) if confirmed_ms.is_some_and(|confirmed_ms| confirmed_ms <= time_ms) => {
                        (has_earlier_cut, cursor) = (true, None);
                        follower.deleted.clear();
                        let uid = follower.current.as_ref().map(PastState::get_uid).max(listed_uid);
                        interval = start_interval(mark.cut.time_ms, uid);
                    }
                    Entry::Cut(mark) if mark.cut.time_ms > time_ms && has_earlier_cut && cursor.is_none() => {
                        let last = follower.current.as_ref().map(|state| (state.get_uid(), state.get_lsn()));
                        cursor = Some(Cursor { period_index, entry_index: index, follower: follower.clone(), last });
                    }
                    _ => follower.apply_entry(history.bases[period_index].position, entry),
                }
                if cursor.is_some() {
                    interval.end_ms = interval.end_ms.or(confirmed_ms);
                }
            }
        }
        Ok(cursor.map(|cursor| (history, cursor, interval, timeline)))
    }
}

impl Cursor {
    /// Returns the last state of each incarnation that existed since the previous cut, newest first. Their journals tell
    /// how they lie to a time before this cut.
    pub fn list_states(&self) -> Vec<PastState> {
        self.follower.deleted.iter().chain(&self.follower.current).rev().cloned().collect()
    }

    /// Returns each incarnation that was deleted since the previous cut, with its last LSN.
    pub fn list_deleted_states(&self) -> Vec<(SessionUid, Lsn)> {
        self.follower.deleted.iter().map(|state| (state.get_uid(), state.get_lsn())).collect()
    }

    /// Whether the history has had no entry for the state that `live` describes.
    pub fn is_behind(&self, live: Listing) -> bool {
        live.uid.map(|uid| (uid, live.lsn)) > self.last
    }
}
