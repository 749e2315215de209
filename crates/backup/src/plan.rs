//! Chooses a cut that every shard's archive holds, and locates each session's state at it.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::try_join_all;
use quirelog_format::{ClusterId, Lsn, SessionId, SessionUid, ShardId};
use quirelog_protocol::shard::{Catalog, Cut, CutMark, RestorePoint, ShardSequence, get_position_generation};

use crate::chain::{Chain, Period};
use crate::cut_times::{CutTiming, MAX_CUT_DISTANCE_MS, check_cut_time, find_overlap};
use crate::layout::{BaseKey, SegmentKey};
use crate::omitted_changes::{ChangeCounter, MAX_OMITTED_DURATION_MS, OmittedChanges};
use crate::purge_records::PurgeRecord;
use crate::segment::Entry;
use crate::{Bucket, Error, Result, ShardArchive};

/// The bytes of sessions that are loaded together. Each batch costs one request for each segment.
pub(crate) const BATCH_BYTES: u64 = 128 << 20;

pub struct RestorePlan {
    pub point: RestorePoint,
    /// In ascending order of their ids: all shards of the source, or those that are restored in place.
    pub(crate) shards: Vec<ShardPlan>,
    /// Whether the plan was created without a limit on the cut's time.
    pub(crate) is_for_latest: bool,
    /// Restores the sessions that clients ask for first, and lets each open at once, so that its first commit does not wait
    /// for the other sessions. It is off by default, because the steps taken meanwhile are in no backup until the restore has
    /// finished, and a restore whose source still runs can fail for good. Turn it on when the source is lost or stopped.
    /// See journal/restore-on-demand.md.
    pub opens_on_demand: bool,
}

pub(crate) struct ShardPlan {
    pub archive: ShardArchive,
    pub mark: CutMark,
    /// The time by which `mark` is known to have been in the log.
    confirmed_ms: Option<u64>,
    /// In uid order.
    pub chains: Vec<Chain>,
    pub tombstones: BTreeMap<SessionId, ShardSequence>,
    /// The sessions that were damaged on every store node when they were archived.
    pub omitted_sessions: BTreeMap<SessionUid, SessionId>,
    /// Counted only in a plan for the latest state.
    omitted_changes: OmittedChanges,
    /// Whether the archive has a restorable mark after `mark`. Known only in a plan for the latest state.
    has_later_state: bool,
}

/// The marks of consecutive periods, in log order.
struct MarkHistory {
    marks: Vec<CutMark>,
    /// The index of the first of those periods.
    first_index: usize,
}

/// Reads a shard's periods from the newest back, as far as a search needs them.
pub(crate) struct MarkSearch {
    archive: ShardArchive,
    bases: Vec<BaseKey>,
    /// The time at which the bucket last modified each of `bases`.
    upload_times_ms: Vec<u64>,
    /// The two that were read last, by index in `bases`.
    periods: BTreeMap<usize, Period>,
    /// The periods from this index on have no cut within the limit.
    index_limit: usize,
}

/// What a mark must satisfy.
#[derive(Clone, Copy)]
struct MarkFilter {
    limit: Cut,
    /// Whether a mark stands only for its own cut, and not for those that the shard missed before it.
    is_exact: bool,
}

impl MarkSearch {
    pub async fn start(archive: ShardArchive) -> Result<Self> {
        let (bases, upload_times_ms): (Vec<_>, _) = archive.list_base_uploads().await?.into_iter().unzip();
        Ok(Self { archive, index_limit: bases.len(), bases, upload_times_ms, periods: BTreeMap::new() })
    }

    pub fn find_base_position(&self, index: usize) -> Option<u64> {
        self.bases.get(index).map(|base| base.position)
    }

    /// Plans for the last mark of a cut up to `number`. Also returns the index of its period.
    pub async fn plan_at_or_before(&mut self, number: u64) -> Result<(ShardPlan, usize)> {
        let filter = MarkFilter { limit: Cut { number, time_ms: u64::MAX }, is_exact: true };
        let (mark, index) = self.find_mark(filter).await?;
        Ok((self.plan_shard(mark, index).await?, index))
    }

    /// The generation of the last mark of a cut up to `number`, unless the archive lacks it. No later search finds a later mark.
    pub async fn find_cut_generation(&mut self, number: u64) -> Result<Option<u64>> {
        match self.find_mark(MarkFilter { limit: Cut { number, time_ms: u64::MAX }, is_exact: true }).await {
            Ok((_, index)) => Ok(Some(get_position_generation(self.bases[index].position))),
            Err(Error::Refused(_) | Error::Missing(_) | Error::Corrupt(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }

    pub async fn load_period(&mut self, index: usize) -> Result<&Period> {
        if !self.periods.contains_key(&index) {
            let period = self.archive.read_period(&self.bases, index, |_| {}).await?;
            self.periods.retain(|other, _| other.abs_diff(index) == 1);
            self.periods.insert(index, period);
        }
        Ok(&self.periods[&index])
    }

    /// Whether the period may be the first after a forced recovery.
    fn starts_generation(&self, index: usize) -> bool {
        let previous_position = self.bases[..index].last().map_or(0, |base| base.position);
        get_position_generation(previous_position) < get_position_generation(self.bases[index].position)
    }

    /// Returns the last restorable mark that holds a cut up to `limit.number` and was confirmed by `limit.time_ms`,
    /// with the index of its period.
    async fn find_mark(&mut self, filter: MarkFilter) -> Result<(CutMark, usize)> {
        let limit_ms = filter.limit.time_ms;
        let find_end = |is_within_limit: &dyn Fn(usize) -> bool| {
            (0..self.index_limit).rfind(|index| is_within_limit(*index)).map_or(0, |index| index + 1)
        };
        let end = find_end(&|index| self.bases[index].time_ms <= limit_ms);
        let upload_end = find_end(&|index| self.upload_times_ms[index] <= limit_ms);
        let mut found = None;
        for index in (0..end).rev() {
            found = self.search_period(filter, index).await?;
            if found.is_some() {
                break;
            }
        }
        // Any of the later bases may have a late time. One that was uploaded by `limit_ms` has.
        let mut first_error = None;
        for index in end..self.index_limit {
            if index >= upload_end && found.is_some_and(|(mark, _)| limit_ms - mark.cut.time_ms <= MAX_CUT_DISTANCE_MS)
            {
                break;
            }
            match self.search_period(filter, index).await {
                Ok(later) => found = later.or(found),
                // Damage in a later period must not prevent a restore of an earlier cut.
                Err(error @ (Error::Missing(_) | Error::Corrupt(_))) => first_error = first_error.or(Some(error)),
                Err(error) => return Err(error),
            }
        }
        let shard = self.archive.layout.shard;
        let refusal =
            Error::Refused(format!("the backup of shard {shard} has no complete state at or before that time"));
        let (mark, index) = found.ok_or(first_error.unwrap_or(refusal))?;
        self.index_limit = index + 1;
        Ok((mark, index))
    }

    async fn search_period(&mut self, filter: MarkFilter, index: usize) -> Result<Option<(CutMark, usize)>> {
        let MarkFilter { limit, is_exact } = filter;
        let retained_positions: Vec<_> =
            self.bases[index.saturating_sub(1)..=index].iter().map(|base| base.position).collect();
        let is_usable = |mark: &CutMark| {
            (if is_exact { mark.cut.number <= limit.number } else { mark.previous_number < limit.number })
                && mark.cut.time_ms <= limit.time_ms
                && mark.base_position.is_some_and(|position| retained_positions.contains(&position))
        };
        let period = self.load_period(index).await?;
        let marks: Vec<_> = period.iterate_marks().copied().collect();
        let confirmed_times_ms: Vec<_> =
            marks.iter().rev().map(|mark| period.confirmations.find_time_ms(mark).unwrap_or(u64::MAX)).collect();
        let mut history = MarkHistory { marks: marks.clone(), first_index: index };
        let starts_generation = self.starts_generation(index);
        if marks.iter().any(is_usable) && (limit.time_ms < u64::MAX || starts_generation) {
            self.prepend_period(&mut history).await?;
        }
        for (later_count, mark) in marks.iter().rev().enumerate().filter(|(_, mark)| is_usable(mark)) {
            // A survivor can mark a cut again that the lost history has with another state. Its first mark can follow an
            // outage, and then has a later time.
            let is_first = later_count + 1 == marks.len();
            let is_same_cut = |cut: Cut| cut == mark.cut || (is_first && cut.number == mark.cut.number);
            let mut earlier_marks = history.marks.iter().rev().skip(marks.len());
            if starts_generation && earlier_marks.any(|other| is_same_cut(other.cut)) {
                continue;
            }
            let timing = loop {
                let timing = check_cut_time(&history.marks[..history.marks.len() - later_count], limit.time_ms);
                if timing != CutTiming::NeedsEarlierMarks || !self.prepend_period(&mut history).await? {
                    break timing;
                }
            };
            if timing != CutTiming::MayBeEarly {
                if confirmed_times_ms[later_count] > limit.time_ms {
                    continue;
                }
                return Ok(Some((*mark, index)));
            }
            // Either run may be the one with the right times.
            let (earlier_marks, later_marks) = history.marks.split_at(history.marks.len() - later_count);
            if let Some(overlap) = find_overlap(earlier_marks, later_marks.first(), limit.time_ms) {
                return Err(Error::Refused(format!(
                    "a clock was set back, so two cuts claim that time; choose one at least {} s earlier or {} s later",
                    (limit.time_ms - overlap.start()) / 1_000 + 1,
                    (overlap.end() - limit.time_ms) / 1_000 + 1,
                )));
            }
        }
        Ok(None)
    }

    /// Returns false if `history` starts with the first period. A damaged period adds no marks.
    async fn prepend_period(&mut self, history: &mut MarkHistory) -> Result<bool> {
        let Some(index) = history.first_index.checked_sub(1) else { return Ok(false) };
        history.first_index = index;
        match self.load_period(index).await {
            Ok(period) => drop(history.marks.splice(..0, period.iterate_marks().copied())),
            Err(Error::Missing(_) | Error::Corrupt(_)) => {}
            Err(error) => return Err(error),
        }
        Ok(true)
    }

    async fn plan_shard(&mut self, mark: CutMark, index: usize) -> Result<ShardPlan> {
        let base_index = if mark.base_position == Some(self.bases[index].position) { index } else { index - 1 };
        let mut fold = ShardFold::new(self.archive.read_catalog(self.bases[base_index]).await?);
        for period_index in base_index..=index {
            let next_position = self.find_base_position(period_index + 1);
            let period = self.load_period(period_index).await?;
            let end_position = period.end_position;
            let entries = period.entries.iter().take_while(|(_, entry)| *entry != Entry::Cut(mark));
            entries.for_each(|(segment, entry)| fold.apply_entry(*segment, entry));
            if period_index < index && next_position != Some(end_position) {
                let prefix = self.archive.layout.get_segment_prefix();
                return Err(Error::Corrupt(format!("the segment {prefix}/{end_position:016x}-* is missing")));
            }
        }
        if let Some(uid) = fold.pending_uids.first() {
            return Err(Error::Corrupt(format!("the base of shard {} lacks session uid {uid}", uid.shard())));
        }
        let confirmed_ms = self.load_period(index).await?.confirmations.find_time_ms(&mark);
        for record in self.archive.read_all_purge_records().await? {
            if record.expired_until_ms > Some(mark.cut.time_ms) {
                let shard = self.archive.layout.shard;
                return Err(Error::Refused(format!("the history of shard {shard} at that time has expired")));
            }
            fold.apply_purge(&record, self.bases[base_index].position);
        }
        let ShardFold { chains, tombstones, omitted_sessions, .. } = fold;
        let chains = chains.into_values().collect();
        Ok(ShardPlan {
            archive: self.archive.clone(),
            mark,
            confirmed_ms,
            chains,
            tombstones,
            omitted_sessions,
            omitted_changes: OmittedChanges::default(),
            has_later_state: false,
        })
    }

    /// Reads the entries after the mark of `plan`, which is in the period of `bases[index]`.
    async fn count_omitted_changes(&mut self, plan: &mut ShardPlan, index: usize) -> Result<()> {
        let mut counter = None::<ChangeCounter>;
        for period_index in index..self.bases.len() {
            if let Some(counter) = &mut counter {
                counter.add_catalog(self.archive.read_catalog(self.bases[period_index]).await?);
            }
            for (segment, entry) in &self.load_period(period_index).await?.entries {
                if let Some(counter) = &mut counter {
                    counter.add_entry(*segment, entry);
                    plan.has_later_state |= matches!(entry, Entry::Cut(mark) if mark.base_position.is_some());
                } else if *entry == Entry::Cut(plan.mark) {
                    counter = Some(ChangeCounter::start(&plan.chains, *segment, &plan.mark));
                }
            }
        }
        if let Some(counter) = counter {
            plan.omitted_changes = counter.finish(&self.archive).await?;
        }
        Ok(())
    }
}

/// A shard's state after some entries.
struct ShardFold {
    chains: BTreeMap<SessionUid, Chain>,
    tombstones: BTreeMap<SessionId, ShardSequence>,
    omitted_sessions: BTreeMap<SessionUid, SessionId>,
    /// The sessions of the catalog that no entry has started or ended yet.
    pending_uids: BTreeSet<SessionUid>,
}

impl ShardFold {
    fn new(catalog: Catalog) -> Self {
        let copied_sessions = catalog.sessions.iter().filter(|session| session.image.is_none());
        Self {
            chains: catalog.sessions.iter().filter_map(Chain::from_catalog).map(|chain| (chain.uid, chain)).collect(),
            tombstones: catalog.tombstones.into_iter().collect(),
            omitted_sessions: BTreeMap::new(),
            pending_uids: copied_sessions.map(|session| session.uid).collect(),
        }
    }

    /// A segment that was uploaded late may still have the sessions. `position` is that of the base.
    fn apply_purge(&mut self, record: &PurgeRecord, position: u64) {
        let count = self.chains.len() + self.omitted_sessions.len();
        self.chains.retain(|uid, chain| !record.covers_events(&chain.session, *uid, position));
        self.omitted_sessions.retain(|uid, session| !record.covers_events(session, *uid, position));
        if self.chains.len() + self.omitted_sessions.len() < count {
            let tombstone = self.tombstones.entry(record.purge.session.clone()).or_insert(record.purge.tombstone);
            *tombstone = record.purge.tombstone.max(*tombstone);
        }
    }

    fn apply_entry(&mut self, segment: SegmentKey, entry: &Entry) {
        let Some(uid) = entry.get_uid() else { return };
        if let Entry::Records { last_lsn, extent, .. } = *entry {
            self.chains.entry(uid).and_modify(|chain| chain.add_records(segment, extent, last_lsn));
            return;
        }
        self.pending_uids.remove(&uid);
        self.omitted_sessions.remove(&uid);
        let previous = self.chains.remove(&uid);
        self.chains.extend(Chain::start(segment, entry, previous.as_ref()).map(|chain| (uid, chain)));
        match entry {
            Entry::Image { session, extent: None, .. } => drop(self.omitted_sessions.insert(uid, session.clone())),
            Entry::Delete { session, tombstone: Some(sequence), .. } => {
                self.tombstones.insert(session.clone(), *sequence);
            }
            _ => {}
        }
    }
}

impl ShardPlan {
    /// Returns a plan without sessions, which reads the chains of this one through `bucket`.
    pub fn create_reader(&self, bucket: Bucket) -> Self {
        let (chains, tombstones, omitted_sessions, omitted_changes) = Default::default();
        let mut archive = self.archive.clone();
        archive.bucket = bucket;
        Self { archive, chains, tombstones, omitted_sessions, omitted_changes, ..*self }
    }

    pub fn iterate_batches(&self) -> impl Iterator<Item = &[Chain]> {
        split_batches(&self.chains, Chain::get_size_bytes)
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.chains.iter().map(Chain::get_size_bytes).sum()
    }
}

/// Splits `items` into runs of about `BATCH_BYTES`.
fn split_batches<T>(mut items: &[T], get_size_bytes: fn(&T) -> u64) -> impl Iterator<Item = &[T]> {
    std::iter::from_fn(move || {
        let mut size_bytes = 0;
        let has_capacity = |item: &&T| {
            let has_capacity = size_bytes < BATCH_BYTES;
            size_bytes += get_size_bytes(item);
            has_capacity
        };
        let count = items.iter().take_while(has_capacity).count();
        items.split_off(..count).filter(|batch| !batch.is_empty())
    })
}

impl RestorePlan {
    /// Plans for the last cut within `limit` that all shards of `source` have archived.
    pub async fn create(bucket: &Bucket, source: ClusterId, limit: Cut) -> Result<Self> {
        let first_archive = ShardArchive::new(bucket.clone(), source, ShardId(0));
        let Some(&base) = first_archive.list_bases().await?.last() else {
            return Err(Error::Refused(format!("the bucket holds no backup of cluster {:016x}", source.0)));
        };
        let shards = (0..first_archive.read_catalog(base).await?.shard_count).map(ShardId);
        Self::create_for_shards(bucket, source, shards, limit).await
    }

    /// As `create`, for `shards` alone.
    pub(crate) async fn create_for_shards(
        bucket: &Bucket,
        source: ClusterId,
        shards: impl Iterator<Item = ShardId>,
        limit: Cut,
    ) -> Result<Self> {
        let start_search = |shard| MarkSearch::start(ShardArchive::new(bucket.clone(), source, shard));
        let mut searches = try_join_all(shards.map(start_search)).await?;
        let mut filter = MarkFilter { limit, is_exact: false };
        // A shard that lacks the cut lowers the limit to one that it has, until all have the same.
        let marks = loop {
            let marks = try_join_all(searches.iter_mut().map(|search| search.find_mark(filter))).await?;
            let lowest_number = marks.iter().map(|(mark, _)| mark.cut.number).fold(filter.limit.number, u64::min);
            if std::mem::replace(&mut filter.limit.number, lowest_number) != lowest_number {
                continue;
            }
            // The cuts that a shard seems to have missed around a forced recovery can be those of another history.
            let is_near_recovery =
                searches.iter().zip(&marks).any(|(search, (_, index))| search.starts_generation(*index));
            if !is_near_recovery || marks.iter().all(|(mark, _)| mark.cut.number == lowest_number) {
                break marks;
            }
            filter.is_exact = true;
        };
        let time_ms = marks.iter().map(|(mark, _)| mark.cut.time_ms).min().unwrap_or_default();
        let is_for_latest = limit.time_ms == u64::MAX;
        let plans = searches.into_iter().zip(marks).map(|(mut search, (mark, index))| async move {
            let mut plan = search.plan_shard(mark, index).await?;
            if is_for_latest && limit.number == u64::MAX {
                search.count_omitted_changes(&mut plan, index).await?;
            }
            Ok::<_, Error>(plan)
        });
        let point = RestorePoint { source, cut: Cut { number: filter.limit.number, time_ms } };
        Ok(Self { point, shards: try_join_all(plans).await?, is_for_latest, opens_on_demand: false })
    }

    /// The earliest time limit that selects this cut. If a shard has not confirmed it, a limit that selects an earlier one.
    pub fn get_selecting_time_ms(&self) -> u64 {
        let times_ms: Option<Vec<_>> = self.shards.iter().map(|shard| shard.confirmed_ms).collect();
        times_ms.into_iter().flatten().max().unwrap_or(self.point.cut.time_ms)
    }

    /// What the bucket has after the cut, if this plan is for the latest state.
    pub fn get_omitted_changes(&self) -> OmittedChanges {
        self.shards.iter().map(|shard| shard.omitted_changes.clone()).fold(Default::default(), OmittedChanges::merge)
    }

    /// Returns a problem if the omitted changes last longer than the shards' uploads differ.
    pub fn describe_stalled_cut(&self) -> Option<String> {
        let changes = Some(self.get_omitted_changes()).filter(|changes| changes.duration_ms > MAX_OMITTED_DURATION_MS);
        let stalled_shards = self.shards.iter().filter(|shard| !shard.has_later_state);
        let ids: Vec<_> = stalled_shards.map(|shard| shard.archive.layout.shard.to_string()).collect();
        let cause = match &ids[..] {
            [] => "the shards have no later cut in common".to_owned(),
            [id] => format!("the backup of shard {id} ends there"),
            _ => format!("the backup of the shards {} ends there", ids.join(", ")),
        };
        Some(format!("{cause}, and {}", changes?.describe()?))
    }

    /// Each session of the plan, with its LSN.
    pub fn iterate_sessions(&self) -> impl Iterator<Item = (&SessionId, Lsn)> {
        self.shards.iter().flat_map(|shard| &shard.chains).map(|chain| (&chain.session, chain.last_lsn))
    }

    pub fn count_sessions(&self) -> usize {
        self.shards.iter().map(|shard| shard.chains.len()).sum()
    }

    /// About the bytes that the sessions take in the hot tier.
    pub fn get_size_bytes(&self) -> u64 {
        self.shards.iter().map(ShardPlan::get_size_bytes).sum()
    }

    /// One line for each session that the plan lacks.
    pub fn describe_omissions(&self) -> Vec<String> {
        let sessions = self.shards.iter().flat_map(|shard| shard.omitted_sessions.values());
        sessions.map(|session| format!("session {:?} was damaged when it was archived", session.as_str())).collect()
    }
}
