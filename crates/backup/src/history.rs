//! Reads what a shard's archive holds of one session id, a period at a time.
//!
//! After a forced recovery the bucket also has the lost history, whose LSNs are used again. The first mark of the new
//! generation names the last cut that the two have in common, so a history is read only up to that cut.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use quirelog_format::{Lsn, SessionId, SessionUid};
use quirelog_protocol::shard::{Catalog, SessionImage, ShardSequence, get_first_position, get_position_generation};

use crate::chain::{Chain, Period};
use crate::digest::SessionFilter;
use crate::layout::{BaseKey, SegmentKey};
use crate::segment::Entry;
use crate::{Error, Result, ShardArchive};

const MAX_CACHED_PERIOD_COUNT: usize = 4;

/// A state that the archive holds.
#[derive(Clone, Debug)]
pub struct PastState {
    pub(crate) chain: Chain,
    /// The state is readable while the base at this position is retained.
    pub base_position: u64,
}

impl PastState {
    pub fn get_uid(&self) -> SessionUid {
        self.chain.uid
    }

    pub fn get_lsn(&self) -> Lsn {
        self.chain.last_lsn
    }

    /// The LSN of the image from which the state is built, or 0 if it is built from the session's creation.
    pub fn get_image_lsn(&self) -> Lsn {
        self.chain.first_lsn
    }

    /// Returns the state at `lsn`, if it is built from the same image.
    pub fn rewind_to(&self, lsn: Lsn) -> Option<Self> {
        let mut state =
            (self.chain.first_lsn.max(Lsn(1))..=self.chain.last_lsn).contains(&lsn).then(|| self.clone())?;
        state.chain.last_lsn = lsn;
        Some(state)
    }
}

/// What a catalog or the shard says of one id. While it is the same but for the LSN, no incarnation was created or deleted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Listing {
    pub uid: Option<SessionUid>,
    pub tombstone: Option<ShardSequence>,
    pub lsn: Lsn,
}

/// What a catalog has of one id.
struct CatalogEntry {
    listing: Listing,
    /// The state at the start of the base, if the catalog names an image.
    state: Option<PastState>,
}

impl CatalogEntry {
    fn find(catalog: &Catalog, base_position: u64, session: &SessionId) -> Self {
        let current = catalog.sessions.iter().find(|listed| listed.id == *session);
        let tombstone = catalog.tombstones.iter().find(|(id, _)| id == session).map(|(_, sequence)| *sequence);
        let (uid, lsn) = current.map_or((None, Lsn(0)), |listed| (Some(listed.uid), listed.lsn));
        let state = current.and_then(Chain::from_catalog).map(|chain| PastState { chain, base_position });
        Self { listing: Listing { uid, tombstone, lsn }, state }
    }
}

/// Follows one session through entries in log order.
#[derive(Clone, Default)]
pub(crate) struct Follower {
    pub current: Option<PastState>,
    /// The last states of the incarnations that were deleted, oldest first.
    pub deleted: Vec<PastState>,
}

impl Follower {
    pub fn apply_entry(&mut self, base_position: u64, (segment, entry): &(SegmentKey, Entry)) {
        match (entry, &mut self.current) {
            (&Entry::Records { uid, last_lsn, extent }, Some(state)) if state.chain.uid == uid => {
                state.chain.add_records(*segment, extent, last_lsn);
            }
            (Entry::Delete { .. }, _) => self.deleted.extend(self.current.take()),
            (Entry::Create { .. } | Entry::Image { .. } | Entry::IncrementalImage { .. }, current) => {
                let chain = Chain::start(*segment, entry, current.as_ref().map(|state| &state.chain));
                *current = chain.map(|chain| PastState { chain, base_position });
            }
            _ => {}
        }
    }
}

/// The periods that led to one generation of the shard.
pub struct SessionHistory<'a> {
    pub(crate) archive: &'a ShardArchive,
    pub(crate) session: &'a SessionId,
    pub generation: u64,
    pub(crate) bases: Vec<BaseKey>,
    /// By base position: the number of the last cut of a period that continues into a lost history.
    fork_numbers: BTreeMap<u64, u64>,
    /// By base position.
    catalog_entries: BTreeMap<u64, CatalogEntry>,
    periods: BTreeMap<u64, Arc<Period>>,
}

impl ShardArchive {
    pub async fn open_history<'a>(&'a self, session: &'a SessionId, generation: u64) -> Result<SessionHistory<'a>> {
        SessionHistory::open(self, session, self.list_bases().await?, generation).await
    }

    pub async fn load_state(&self, state: &PastState) -> Result<SessionImage> {
        let _permit = self.bucket.state_memory.reserve_bytes(state.chain.get_size_bytes()).await?;
        self.load_state_without_limit(state).await
    }

    /// For the archiver, whose queue would wait behind a refusal until the shard dropped it.
    pub(crate) async fn load_state_without_limit(&self, state: &PastState) -> Result<SessionImage> {
        let images = self.load_images(std::slice::from_ref(&state.chain)).await?;
        images.into_iter().next().ok_or_else(|| Error::Corrupt("a chain gave no image".into()))?
    }
}

impl<'a> SessionHistory<'a> {
    pub(crate) async fn open(
        archive: &'a ShardArchive,
        session: &'a SessionId,
        mut bases: Vec<BaseKey>,
        generation: u64,
    ) -> Result<Self> {
        let get_generation = |base: &BaseKey| get_position_generation(base.position);
        bases.retain(|base| get_generation(base) <= generation);
        let (fork_numbers, catalog_entries, periods) = Default::default();
        let mut history = Self { archive, session, generation, bases, fork_numbers, catalog_entries, periods };
        let mut generation = generation;
        while let index @ 1.. = history.bases.partition_point(|base| get_generation(base) < generation) {
            let index = history.remove_lost_periods(index, generation).await?;
            generation = history.bases[..index].last().map_or(0, get_generation);
        }
        Ok(history)
    }

    /// `generation` starts at `bases[index]`. Returns the index of that base afterwards.
    async fn remove_lost_periods(&mut self, mut index: usize, generation: u64) -> Result<usize> {
        let mut fork_number = 0;
        if self.bases.get(index).is_some_and(|base| base.position == get_first_position(generation)) {
            // A recording that no cut has started follows a restore or a time without a backup, and continues no history.
            let first_mark =
                self.read_period(index).await?.iterate_marks().next().map(|mark| (mark.cut, mark.previous_number));
            let first_mark = first_mark.filter(|(cut, _)| cut.time_ms == self.bases[index].time_ms);
            fork_number = first_mark.map_or(0, |(_, previous_number)| previous_number);
        }
        let (end, mut is_common) = (index, false);
        while index > 0 && !is_common {
            is_common = fork_number > 0
                && self.read_period(index - 1).await?.iterate_marks().any(|mark| mark.cut.number <= fork_number);
            index -= usize::from(!is_common);
        }
        // A generation in between may have marked that cut and uploaded none. Its own fork is then unknown.
        if index > 0
            && get_position_generation(self.bases[index - 1].position) + 1 < generation
            && !self.read_period(index - 1).await?.iterate_marks().any(|mark| mark.cut.number == fork_number)
        {
            index = 0;
        }
        if let Some(base) = self.bases[..index].last() {
            self.fork_numbers.insert(base.position, fork_number);
            self.periods.remove(&base.position);
        }
        self.bases.drain(index..end);
        Ok(index)
    }

    async fn read_catalog_entry(&mut self, index: usize) -> Result<&CatalogEntry> {
        let base = self.bases[index];
        if !self.catalog_entries.contains_key(&base.position) {
            let page = self.archive.read_catalog_page(base, self.session).await?;
            self.catalog_entries.insert(base.position, CatalogEntry::find(&page, base.position, self.session));
        }
        Ok(&self.catalog_entries[&base.position])
    }

    pub(crate) async fn read_listing(&mut self, index: usize) -> Result<Listing> {
        Ok(self.read_catalog_entry(index).await?.listing)
    }

    /// Returns the state at the start of `bases[index]`, if its catalog names an image of the session.
    pub(crate) async fn read_listed_state(&mut self, index: usize) -> Result<Option<PastState>> {
        Ok(self.read_catalog_entry(index).await?.state.clone())
    }

    /// Returns the first of `indexes` whose listing fails `is_before`, which must fail for all later ones too. A search
    /// thus skips the periods in which the session was idle without reading their catalogs.
    pub(crate) async fn partition_listings(
        &mut self,
        mut indexes: Range<usize>,
        is_before: impl Fn(Listing) -> bool,
    ) -> Result<usize> {
        while !indexes.is_empty() {
            let middle = indexes.start.midpoint(indexes.end);
            if is_before(self.read_listing(middle).await?) {
                indexes.start = middle + 1;
            } else {
                indexes.end = middle;
            }
        }
        Ok(indexes.start)
    }

    /// Returns the cuts, the extents of delete records and the session's entries.
    pub(crate) async fn read_period(&mut self, index: usize) -> Result<Arc<Period>> {
        let position = self.bases[index].position;
        if let Some(period) = self.periods.get(&position) {
            return Ok(period.clone());
        }
        let filter =
            SessionFilter { session: self.session, uids: self.read_listing(index).await?.uid.into_iter().collect() };
        let mut period = self.archive.read_session_period(&self.bases, index, filter).await?;
        if let Some(&fork_number) = self.fork_numbers.get(&position) {
            let is_common =
                |(_, entry): &(_, Entry)| matches!(entry, Entry::Cut(mark) if mark.cut.number <= fork_number);
            period.entries.truncate(period.entries.iter().rposition(is_common).map_or(0, |index| index + 1));
        }
        if self.periods.len() >= MAX_CACHED_PERIOD_COUNT {
            self.periods.clear();
        }
        Ok(self.periods.entry(position).or_insert(Arc::new(period)).clone())
    }

    /// The position up to which the listed segments join up from the last base.
    pub async fn read_end_position(&mut self) -> Result<u64> {
        let Some(index) = self.bases.len().checked_sub(1) else { return Ok(0) };
        Ok(self.read_period(index).await?.end_position)
    }

    /// Whether the period of `bases[index]` follows that before it without a gap.
    pub(crate) async fn is_continuation(&mut self, index: usize) -> Result<bool> {
        Ok(index > 0 && self.read_period(index - 1).await?.end_position == self.bases[index].position)
    }

    /// Returns a follower at the start of the period of `bases[index]`. Each period has an image of each session, in its
    /// catalog or in a segment.
    pub(crate) async fn start_follower(&mut self, index: usize) -> Result<Follower> {
        let mut follower = Follower { current: self.read_listed_state(index).await?, deleted: Vec::new() };
        if follower.current.is_none() && self.is_continuation(index).await? {
            follower.current = self.read_listed_state(index - 1).await?;
            let (period, position) = (self.read_period(index - 1).await?, self.bases[index - 1].position);
            period.entries.iter().for_each(|entry| follower.apply_entry(position, entry));
            follower.deleted.clear();
        }
        Ok(follower)
    }
}
