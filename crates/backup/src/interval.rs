//! The states that a shard's sessions had between two cuts.

use std::collections::BTreeMap;

use futures::{Stream, stream};
use quirelog_format::{Lsn, SessionId, SessionUid};
use quirelog_protocol::shard::{SessionImage, get_first_position};

use crate::chain::{Blobs, Chain};
use crate::layout::SegmentKey;
use crate::plan::{BATCH_BYTES, MarkSearch, ShardPlan};
use crate::segment::Entry;
use crate::survivor_queue::SurvivorQueue;
use crate::{Error, Result, ShardArchive};

/// Consecutive states of one session.
#[derive(Clone, Debug)]
pub struct StateRange {
    chain: Chain,
    pub first_lsn: Lsn,
    /// Whether the session was deleted in its last state.
    pub ends_with_delete: bool,
}

/// The states of some sessions of one shard.
#[derive(Clone)]
pub struct SessionStates {
    archive: ShardArchive,
    /// In order of uid, and then of LSN.
    ranges: Vec<StateRange>,
    /// One line for each part of the states that the archive lacks.
    pub problems: Vec<String>,
}

impl StateRange {
    fn start_at_end(chain: Chain) -> Self {
        Self { first_lsn: chain.last_lsn, chain, ends_with_delete: false }
    }

    pub fn get_session(&self) -> &SessionId {
        &self.chain.session
    }

    pub fn get_uid(&self) -> SessionUid {
        self.chain.uid
    }
}

impl SessionStates {
    /// The state of each session at the plan's mark.
    pub(crate) fn from_plan(plan: &ShardPlan) -> Self {
        let ranges = plan.chains.iter().cloned().map(StateRange::start_at_end).collect();
        Self { archive: plan.archive.clone(), ranges, problems: Vec::new() }
    }

    /// Every state of each session that changed between the two cuts, with its states at both.
    pub(crate) async fn read_interval(archive: ShardArchive, first_number: u64, last_number: u64) -> Result<Self> {
        let (mut fold, problem) = IntervalFold::read(&archive, first_number, IntervalEnd::Cut(last_number)).await?;
        fold.problems.extend(problem);
        Ok(fold.into_changed_states(archive))
    }

    /// For a shard that a forced recovery has moved to `generation`, and whose survivor had archived the cut `survivor_number`.
    /// Returns the recovered state of each session, and the result of `read_interval` from `first_number` to the recovery.
    pub(crate) async fn read_recovered(
        archive: ShardArchive,
        first_number: u64,
        survivor_number: u64,
        generation: u64,
    ) -> Result<(Self, Self)> {
        let (shard, mut problems, mut attempts) = (archive.layout.shard, Vec::new(), Vec::new());
        let queue = archive.find_survivor_queue(generation, survivor_number).await?;
        match &queue {
            Some(queue) => {
                attempts.extend([first_number, survivor_number].map(|number| (number, IntervalEnd::Recovery(queue))));
            }
            None => problems.push(format!(
                "shard {shard}: its backup lacks the last steps that survived, so their messages may be listed as lost"
            )),
        }
        attempts.extend([first_number, survivor_number].map(|number| (number, IntervalEnd::Cut(survivor_number))));
        let (earlier_archive, mut fold) = (archive.clone().stop_at(get_first_position(generation) - 1), None);
        for (number, end) in attempts {
            match IntervalFold::read(&earlier_archive, number, end).await? {
                (complete_fold, None) => {
                    fold = Some(complete_fold);
                    break;
                }
                (_, Some(problem)) if problems.contains(&problem) => {}
                (_, Some(problem)) => problems.push(problem),
            }
        }
        let mut fold = fold.unwrap_or_default();
        fold.problems.extend(problems);
        let last_ranges = fold.ranges_by_uid.values().filter_map(|ranges| ranges.last());
        let chains = last_ranges.filter(|range| !range.ends_with_delete).map(|range| range.chain.clone());
        let ranges = chains.map(StateRange::start_at_end).collect();
        Ok((Self { archive: archive.clone(), ranges, problems: Vec::new() }, fold.into_changed_states(archive)))
    }

    pub fn retain_sessions(&mut self, is_retained: impl Fn(SessionUid) -> bool) {
        self.ranges.retain(|range| is_retained(range.get_uid()));
    }

    /// Yields the ranges in batches, each range with the image of its last state, whose records include the range. An inner
    /// error is damage that no retry ends. A range after an incremental image takes the earlier blobs from the range before it.
    pub fn stream_batches(&self) -> impl Stream<Item = Result<Vec<(&StateRange, Result<SessionImage>)>>> {
        let load_next_batch = move |(start, previous_blobs): (usize, Option<Blobs>)| async move {
            let chains = self.select_batch(start, previous_blobs.is_some());
            if chains.is_empty() {
                return Ok(None);
            }
            let images = match self.archive.load_images_after(previous_blobs.unwrap_or_default(), &chains).await {
                Err(error @ (Error::Missing(_) | Error::Corrupt(_))) => vec![Err(error); chains.len()],
                result => result?,
            };
            let last_blobs = images.last().and_then(|image| Some(image.as_ref().ok()?.blobs.clone()));
            Ok(Some((self.ranges[start..].iter().zip(images).collect(), (start + chains.len(), last_blobs))))
        };
        stream::try_unfold((0, None), load_next_batch)
    }

    /// Returns about `BATCH_BYTES` of chains, from that of `ranges[start]` on.
    fn select_batch(&self, start: usize, has_previous_blobs: bool) -> Vec<Chain> {
        let (mut chains, mut size_bytes) = (Vec::new(), 0);
        while size_bytes < BATCH_BYTES
            && let Some(range) = self.ranges.get(start + chains.len())
        {
            let previous = (has_previous_blobs || !chains.is_empty()).then(|| &self.ranges[start + chains.len() - 1]);
            let chain = previous.and_then(|previous| range.chain.skip_images_of(&previous.chain));
            let chain = chain.unwrap_or_else(|| range.chain.clone());
            size_bytes += chain.get_size_bytes();
            chains.push(chain);
        }
        chains
    }
}

#[derive(Default)]
struct IntervalFold {
    ranges_by_uid: BTreeMap<SessionUid, Vec<StateRange>>,
    problems: Vec<String>,
}

#[derive(Clone, Copy)]
enum IntervalEnd<'a> {
    /// The first mark of a cut with this number or a higher one.
    Cut(u64),
    Recovery(&'a SurvivorQueue),
}

impl IntervalFold {
    /// Also returns the problem that has ended the interval early, if any.
    async fn read(archive: &ShardArchive, first_number: u64, end: IntervalEnd<'_>) -> Result<(Self, Option<String>)> {
        let mut fold = Self::default();
        match fold.read_entries(archive, first_number, end).await {
            Ok(()) => Ok((fold, None)),
            Err(error @ (Error::BulkUnavailable(_) | Error::Store(_))) => Err(error),
            Err(error) => Ok((fold, Some(format!("shard {}: {error}", archive.layout.shard)))),
        }
    }

    fn into_changed_states(self, archive: ShardArchive) -> SessionStates {
        let has_changed = |ranges: &Vec<StateRange>| match &ranges[..] {
            [range] => range.ends_with_delete || range.first_lsn < range.chain.last_lsn,
            _ => true,
        };
        let ranges = self.ranges_by_uid.into_values().filter(has_changed).flatten().collect();
        SessionStates { archive, ranges, problems: self.problems }
    }

    async fn read_entries(&mut self, archive: &ShardArchive, first_number: u64, end: IntervalEnd<'_>) -> Result<()> {
        let (last_number, last_position) = match end {
            IntervalEnd::Cut(number) => (number, u64::MAX),
            IntervalEnd::Recovery(queue) => (u64::MAX, queue.original_position),
        };
        let mut search = MarkSearch::start(archive.clone().stop_at(last_position)).await?;
        let (plan, first_index) = search.plan_at_or_before(first_number).await?;
        for record in archive.read_all_purge_records().await? {
            if record.purge.tombstone > plan.mark.last_sequence {
                self.problems.push(format!("session {:?} was purged", record.purge.session.as_str()));
            }
        }
        plan.omitted_sessions.values().for_each(|session| self.add_damaged_session(session));
        let ranges = plan.chains.into_iter().map(|chain| (chain.uid, vec![StateRange::start_at_end(chain)]));
        self.ranges_by_uid = ranges.collect();
        let (mut has_started, mut last_cut) = (false, plan.mark.cut);
        if last_cut.number >= last_number {
            return Ok(());
        }
        for index in first_index.. {
            let next_position = search.find_base_position(index + 1);
            let period = search.load_period(index).await?;
            for (segment, entry) in &period.entries {
                match entry {
                    _ if !has_started => has_started = *entry == Entry::Cut(plan.mark),
                    Entry::Cut(mark) if mark.cut.number >= last_number => return Ok(()),
                    Entry::Cut(mark) => last_cut = mark.cut,
                    _ => self.apply_entry(*segment, entry),
                }
            }
            if let IntervalEnd::Recovery(queue) = end
                && period.end_position == last_position
            {
                queue.entries.iter().for_each(|(segment, entry)| self.apply_entry(*segment, entry));
                return Ok(());
            }
            if next_position != Some(period.end_position) {
                break;
            }
        }
        Err(Error::Refused(format!("its backup has a gap after {}", crate::format_time(last_cut.time_ms))))
    }

    fn add_damaged_session(&mut self, session: &SessionId) {
        self.problems.push(format!("session {:?} was damaged when it was archived", session.as_str()));
    }

    fn apply_entry(&mut self, segment: SegmentKey, entry: &Entry) {
        let Some(uid) = entry.get_uid() else { return };
        let last_range = self.ranges_by_uid.get_mut(&uid).and_then(|ranges| ranges.last_mut());
        match (entry, last_range) {
            (Entry::Records { last_lsn, extent, .. }, Some(range)) => {
                range.chain.add_records(segment, *extent, *last_lsn);
            }
            (Entry::Delete { .. }, Some(range)) => range.ends_with_delete = true,
            (Entry::Image { session, extent: None, .. }, _) => self.add_damaged_session(session),
            (_, last_range) => {
                let chain = Chain::start(segment, entry, last_range.map(|range| &range.chain));
                let Some(range) = chain.map(StateRange::start_at_end) else { return };
                let ranges = self.ranges_by_uid.entry(uid).or_default();
                if ranges.is_empty() {
                    // The image is a new session's first state, so the range before it is the empty database.
                    let creation = Entry::Create { session: range.get_session().clone(), uid };
                    ranges.extend(Chain::start(segment, &creation, None).map(StateRange::start_at_end));
                }
                // An image of the only state of the last range replaces that range.
                ranges.pop_if(|last| last.first_lsn == range.first_lsn);
                ranges.push(range);
            }
        }
    }
}
