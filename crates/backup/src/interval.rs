//! The states that a shard's sessions had between two cuts, in the history that has survived.
//!
//! A restore in place and a forced recovery begin a generation, which continues an earlier one from a **fork**. The archive also
//! has the lost steps after each fork, and no interval includes those.

use std::collections::{BTreeMap, BTreeSet};

use futures::{Stream, stream};
use quirelog_format::{Lsn, SessionId, SessionUid, get_generation};
use quirelog_protocol::shard::{CutMark, SessionImage, get_first_position, get_position_generation};

use crate::chain::{Blobs, Chain};
use crate::layout::SegmentKey;
use crate::plan::{BATCH_BYTES, MarkSearch, ShardPlan};
use crate::segment::Entry;
use crate::survivor_queue::SurvivorQueue;
use crate::{Error, RestoreRecord, Result, SettlementStage, ShardArchive};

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

/// What a shard that awaits its release has lost.
#[derive(Clone, Copy)]
pub(crate) struct Loss<'a> {
    /// The shard's present generation.
    pub generation: u64,
    /// The cut to which it was restored, or the last one that its survivor had archived.
    pub cut_number: u64,
    /// That, or the cut of an earlier loss whose settlement the shard lacks.
    pub first_unsettled_number: u64,
    pub is_restore: bool,
    /// Of the restore, unless its cut has expired.
    pub plan: Option<&'a ShardPlan>,
}

/// The result of `SessionStates::read_around_loss`.
pub(crate) struct StatesAroundLoss {
    /// The state with which each session began the present generation.
    pub restored: SessionStates,
    /// As the result of `SessionStates::read_interval`.
    pub changed: SessionStates,
    /// The oldest generation with lost steps that are not settled.
    pub first_lost_generation: u64,
}

impl SessionStates {
    /// Every state of each session that changed between the two cuts, with its states at both.
    pub(crate) async fn read_interval(archive: ShardArchive, first_number: u64, last_number: u64) -> Result<Self> {
        let mut fold = IntervalFold::default();
        let result = fold.read_entries(&archive, first_number, &IntervalEnd::Cut(last_number), None).await;
        fold.problems.extend(convert_to_problem(&archive, result)?);
        Ok(fold.into_changed_states(archive))
    }

    /// Reads from the cut `first_number` to the fork of `loss`, and from there to the cut `last_number`, if any.
    pub(crate) async fn read_around_loss(
        archive: ShardArchive,
        first_number: u64,
        last_number: Option<u64>,
        loss: Loss<'_>,
    ) -> Result<StatesAroundLoss> {
        let (mut fold, restored) = IntervalFold::read_to_loss(&archive, first_number, loss).await?;
        let is_settled = |(number, _): &&(u64, u64)| *number <= loss.first_unsettled_number;
        let first_generation = fold.generations.iter().rfind(is_settled).or(fold.generations.first());
        let first_lost_generation = first_generation.map_or(0, |(_, generation)| *generation);
        if let Some(number) = last_number {
            let result = fold.read_generation(&archive, loss.generation, &IntervalEnd::Cut(number)).await;
            fold.problems.extend(convert_to_problem(&archive, result)?);
        }
        let ranges = restored.into_iter().map(StateRange::start_at_end).collect();
        let restored = Self { archive: archive.clone(), ranges, problems: Vec::new() };
        Ok(StatesAroundLoss { restored, changed: fold.into_changed_states(archive), first_lost_generation })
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
    /// The sessions without an image since the last fork. Their next record need not follow their last range.
    closed_uids: BTreeSet<SessionUid>,
    /// The generations that were read, each after the number of its first cut.
    generations: Vec<(u64, u64)>,
    problems: Vec<String>,
}

enum IntervalEnd {
    /// The first mark of a cut with this number or a higher one.
    Cut(u64),
    Recovery(SurvivorQueue),
}

impl IntervalEnd {
    /// The number of a cut that precedes it, or is it.
    fn get_cut_number(&self) -> u64 {
        match self {
            Self::Cut(number) => *number,
            Self::Recovery(queue) => queue.cut_number,
        }
    }

    fn get_last_position(&self) -> u64 {
        if let Self::Recovery(queue) = self { queue.original_position } else { u64::MAX }
    }
}

/// Fails only if a retry can end the error of `result`.
fn convert_to_problem(archive: &ShardArchive, result: Result<()>) -> Result<Option<String>> {
    match result {
        Err(error @ (Error::BulkUnavailable(_) | Error::Store(_))) => Err(error),
        result => Ok(result.err().map(|error| format!("shard {}: {error}", archive.layout.shard))),
    }
}

fn stop_before_generation(archive: &ShardArchive, generation: u64) -> ShardArchive {
    archive.clone().stop_at(get_first_position(generation) - 1)
}

impl IntervalFold {
    /// Also returns the state of each session at the fork. If the archive lacks a part, it reads as much as it can.
    async fn read_to_loss(archive: &ShardArchive, first_number: u64, loss: Loss<'_>) -> Result<(Self, Vec<Chain>)> {
        let mut fallback = Self::default();
        let fork = fallback.find_fork(archive, loss.generation, Some(loss.cut_number), Some(loss)).await?;
        let fork = fork.expect("the cut number is known");
        let (cut_number, is_recovery) = (fork.get_cut_number(), matches!(fork, IntervalEnd::Recovery(_)));
        let (cut, earlier_archive) = (IntervalEnd::Cut(cut_number), stop_before_generation(archive, loss.generation));
        let plan = loss.plan.filter(|_| !is_recovery);
        let numbers = BTreeSet::from([first_number.min(cut_number), cut_number]);
        let ends = [&fork].into_iter().chain(is_recovery.then_some(&cut));
        let mut attempts = Vec::from_iter(ends.flat_map(|end| numbers.iter().map(move |number| (*number, end))));
        attempts.retain(|(number, _)| plan.is_none() || *number < cut_number);
        for (number, end) in attempts {
            let mut fold = Self::default();
            let result = fold.read_entries(&earlier_archive, number, end, Some(loss)).await;
            match convert_to_problem(archive, result)? {
                None => {
                    fold.problems.extend(fallback.problems);
                    let chains = plan.map_or_else(|| fold.list_last_chains(), |plan| plan.chains.clone());
                    return Ok((fold, chains));
                }
                Some(problem) if fallback.problems.contains(&problem) => {}
                Some(problem) => fallback.problems.push(problem),
            }
        }
        loss.plan.into_iter().for_each(|plan| fallback.start_at_plan(plan));
        let chains = fallback.list_last_chains();
        Ok((fallback, chains))
    }

    /// Returns where `generation` continues an earlier one, if that is known. Its fork does not precede the cut `cut_number`.
    async fn find_fork(
        &mut self,
        archive: &ShardArchive,
        generation: u64,
        cut_number: Option<u64>,
        loss: Option<Loss<'_>>,
    ) -> Result<Option<IntervalEnd>> {
        if let Some(queue) = archive.read_survivor_queue(generation).await? {
            return Ok(Some(IntervalEnd::Recovery(queue)));
        }
        let Some(cut_number) = cut_number.or(loss.map(|loss| loss.cut_number)) else { return Ok(None) };
        if loss.is_some_and(|loss| loss.is_restore && loss.cut_number == cut_number) {
            return Ok(Some(IntervalEnd::Cut(cut_number)));
        }
        // A recovery adds no queue if its survivor had recorded nothing since the one before.
        let mut fork = IntervalEnd::Cut(cut_number);
        for generation in (1..generation).rev() {
            let queue = archive.read_survivor_queue(generation).await?;
            if let Some(queue) = queue.filter(|queue| queue.cut_number == cut_number) {
                fork = IntervalEnd::Recovery(queue);
                break;
            }
        }
        let is_complete = match &fork {
            IntervalEnd::Recovery(queue) => {
                let between = stop_before_generation(archive, generation).skip_to(get_first_position(queue.generation));
                between.list_bases().await?.is_empty()
            }
            IntervalEnd::Cut(_) => false,
        };
        if !is_complete {
            self.problems.push(format!(
                "shard {}: its backup lacks the last steps that survived, so their messages may be listed as lost",
                archive.layout.shard
            ));
        }
        Ok(Some(fork))
    }

    fn start_at_plan(&mut self, plan: &ShardPlan) {
        let ranges = plan.chains.iter().map(|chain| (chain.uid, vec![StateRange::start_at_end(chain.clone())]));
        self.ranges_by_uid = ranges.collect();
        self.generations.push((plan.mark.cut.number, get_generation(plan.mark.last_sequence.0)));
    }

    fn list_last_chains(&self) -> Vec<Chain> {
        let last_ranges = self.ranges_by_uid.values().filter_map(|ranges| ranges.last());
        last_ranges.filter(|range| !range.ends_with_delete).map(|range| range.chain.clone()).collect()
    }

    fn into_changed_states(self, archive: ShardArchive) -> SessionStates {
        let has_changed = |ranges: &Vec<StateRange>| match &ranges[..] {
            [range] => range.ends_with_delete || range.first_lsn < range.chain.last_lsn,
            _ => true,
        };
        let ranges = self.ranges_by_uid.into_values().filter(has_changed).flatten().collect();
        SessionStates { archive, ranges, problems: self.problems }
    }

    /// Reads from the cut `first_number` to `end`, across the forks between them.
    async fn read_entries(
        &mut self,
        archive: &ShardArchive,
        first_number: u64,
        end: &IntervalEnd,
        loss: Option<Loss<'_>>,
    ) -> Result<()> {
        let own_archive = archive.clone().stop_at(end.get_last_position());
        let mut search = MarkSearch::start(own_archive.clone()).await?;
        let generation = match end {
            IntervalEnd::Recovery(queue) => get_position_generation(queue.original_position),
            IntervalEnd::Cut(number) => search.find_cut_generation(*number).await?.unwrap_or_default(),
        };
        if generation > 0 {
            let mut own_search = MarkSearch::start(own_archive.skip_to(get_first_position(generation))).await?;
            if own_search.find_cut_generation(first_number).await?.is_none() {
                let cut_number = archive.read_intact_restore_record(generation).await?.map(|record| record.cut_number);
                if let Some(fork) = self.find_fork(archive, generation, cut_number, loss).await? {
                    let (earlier_archive, number) =
                        (stop_before_generation(archive, generation), first_number.min(fork.get_cut_number()));
                    Box::pin(self.read_entries(&earlier_archive, number, &fork, loss)).await?;
                    return self.read_generation(archive, generation, end).await;
                }
            }
        }
        let (plan, first_index) = search.plan_at_or_before(first_number).await?;
        for record in archive.read_all_purge_records().await? {
            if record.purge.tombstone > plan.mark.last_sequence {
                self.problems.push(format!("session {:?} was purged", record.purge.session.as_str()));
            }
        }
        plan.omitted_sessions.values().for_each(|session| self.add_damaged_session(session));
        self.start_at_plan(&plan);
        if matches!(end, IntervalEnd::Cut(number) if plan.mark.cut.number >= *number) {
            return Ok(());
        }
        self.read_periods(&mut search, first_index, Some(plan.mark), end).await.map(drop)
    }

    /// Continues from the fork of `generation` to `end`. The shard is paused at first, so it sends and receives no message.
    async fn read_generation(&mut self, archive: &ShardArchive, generation: u64, end: &IntervalEnd) -> Result<()> {
        self.closed_uids = self.ranges_by_uid.keys().copied().collect();
        let own_archive = archive.clone().stop_at(end.get_last_position()).skip_to(get_first_position(generation));
        let first_number = self.read_periods(&mut MarkSearch::start(own_archive).await?, 0, None, end).await?;
        self.generations.push((first_number, generation));
        if let Some(RestoreRecord { stage: SettlementStage::Delivered { announced_number }, .. }) =
            archive.read_intact_restore_record(generation).await?
            && (announced_number + 2..u64::MAX).contains(&first_number)
        {
            self.problems.push(format!("shard {}: its backup lacks some steps after a release", archive.layout.shard));
        }
        Ok(())
    }

    /// Applies the entries after `first_mark`, or else all, from the period `first_index` to `end`. Returns the number of the first
    /// cut with a complete base among them, or `u64::MAX`.
    async fn read_periods(
        &mut self,
        search: &mut MarkSearch,
        first_index: usize,
        first_mark: Option<CutMark>,
        end: &IntervalEnd,
    ) -> Result<u64> {
        let (mut has_started, mut last_cut) = (first_mark.is_none(), first_mark.map(|mark| mark.cut));
        let (mut end_position, mut first_number) = (search.find_base_position(first_index), u64::MAX);
        for index in first_index.. {
            if search.find_base_position(index).is_none_or(|position| Some(position) != end_position) {
                break;
            }
            let period = search.load_period(index).await?;
            for (segment, entry) in &period.entries {
                match entry {
                    _ if !has_started => has_started = entry.get_mark() == first_mark.as_ref(),
                    Entry::Cut(mark) => {
                        first_number = mark.base_position.map_or(first_number, |_| first_number.min(mark.cut.number));
                        if matches!(end, IntervalEnd::Cut(number) if mark.cut.number >= *number) {
                            return Ok(first_number);
                        }
                        last_cut = Some(mark.cut);
                    }
                    _ => self.apply_entry(*segment, entry),
                }
            }
            end_position = Some(period.end_position);
            if period.end_position == end.get_last_position() {
                break;
            }
        }
        match end {
            // Without a base, the survivor had uploaded nothing of its generation.
            IntervalEnd::Recovery(queue) if end_position.is_none_or(|position| position == queue.original_position) => {
                for (segment, entry) in &queue.entries {
                    match entry.get_mark() {
                        Some(_) => self.closed_uids = self.ranges_by_uid.keys().copied().collect(),
                        None => self.apply_entry(*segment, entry),
                    }
                }
                Ok(first_number)
            }
            _ => {
                let time = last_cut.map(|cut| crate::format_time(cut.time_ms).to_string());
                let time = time.as_deref().unwrap_or("a restore or a recovery");
                Err(Error::Refused(format!("its backup has a gap after {time}")))
            }
        }
    }

    fn add_damaged_session(&mut self, session: &SessionId) {
        self.problems.push(format!("session {:?} was damaged when it was archived", session.as_str()));
    }

    fn apply_entry(&mut self, segment: SegmentKey, entry: &Entry) {
        let Some(uid) = entry.get_uid() else { return };
        let last_range = self.ranges_by_uid.get_mut(&uid).and_then(|ranges| ranges.last_mut());
        match (entry, last_range) {
            (Entry::Records { .. }, _) if self.closed_uids.contains(&uid) => {}
            (Entry::Records { last_lsn, extent, .. }, Some(range)) => {
                range.chain.add_records(segment, *extent, *last_lsn);
            }
            (Entry::Delete { .. }, Some(range)) => range.ends_with_delete = true,
            (Entry::Image { session, extent: None, .. }, _) => self.add_damaged_session(session),
            (_, last_range) => {
                let chain = Chain::start(segment, entry, last_range.map(|range| &range.chain));
                let Some(range) = chain.map(StateRange::start_at_end) else { return };
                self.closed_uids.remove(&uid);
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
