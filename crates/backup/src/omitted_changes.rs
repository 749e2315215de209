//! The changes that the bucket has after the last cut that all shards share, which a restore omits.
//!
//! Shards upload at different moments, so a backup of a busy cluster always ends with a few seconds of them. More than
//! that means that the common cut stopped advancing while sessions still changed, as when a shard is down.

use std::collections::{BTreeMap, BTreeSet};

use quirelog_format::{Lsn, SessionId, SessionUid};
use quirelog_protocol::shard::{Catalog, CatalogSession, CutMark};

use crate::chain::Chain;
use crate::layout::SegmentKey;
use crate::segment::Entry;
use crate::{Result, ShardArchive};

/// The longest time for which a restore omits changes unless the operator names the older state.
pub const MAX_OMITTED_DURATION_MS: u64 = 10_000;
const MAX_NAMED_SESSION_COUNT: usize = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OmittedChanges {
    pub step_count: u64,
    /// The sessions that took those steps, or were deleted.
    pub sessions: BTreeSet<SessionId>,
    /// From the cut to the last change.
    pub duration_ms: u64,
}

impl OmittedChanges {
    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.step_count += other.step_count;
        self.sessions.extend(other.sessions);
        self.duration_ms = self.duration_ms.max(other.duration_ms);
        self
    }

    /// Returns `None` if there are none.
    pub fn describe(&self) -> Option<String> {
        let (step_count, session_count) = (self.step_count, self.sessions.len());
        let mut names: Vec<_> =
            self.sessions.iter().take(MAX_NAMED_SESSION_COUNT).map(|id| format!("{:?}", id.as_str())).collect();
        names.extend((session_count > MAX_NAMED_SESSION_COUNT).then(|| "...".to_owned()));
        let (names, duration_s) = (names.join(", "), self.duration_ms.div_ceil(1_000));
        (session_count > 0).then(|| {
            format!("{session_count} sessions ({names}) changed in the next {duration_s} s, with {step_count} steps")
        })
    }
}

/// Follows one shard's entries from the mark that a restore takes.
pub(crate) struct ChangeCounter {
    sessions_by_uid: BTreeMap<SessionUid, (SessionId, Lsn)>,
    changes: OmittedChanges,
    first_mark_ms: u64,
    last_mark: (SegmentKey, u64),
    /// The segment of the last change, while no mark follows it.
    unmarked_segment: Option<SegmentKey>,
    has_unmarked_change: bool,
}

impl ChangeCounter {
    /// `chains` are the sessions at `mark`, which is in `segment`.
    pub fn start(chains: &[Chain], segment: SegmentKey, mark: &CutMark) -> Self {
        Self {
            sessions_by_uid: chains.iter().map(|chain| (chain.uid, (chain.session.clone(), chain.last_lsn))).collect(),
            changes: OmittedChanges::default(),
            first_mark_ms: mark.cut.time_ms,
            last_mark: (segment, mark.cut.time_ms),
            unmarked_segment: None,
            has_unmarked_change: false,
        }
    }

    /// A catalog shows the changes of a gap before it.
    pub fn add_catalog(&mut self, catalog: Catalog) {
        let mut deleted_uids: BTreeSet<_> = self.sessions_by_uid.keys().copied().collect();
        for CatalogSession { id: session, uid, lsn, .. } in catalog.sessions {
            deleted_uids.remove(&uid);
            self.sessions_by_uid.entry(uid).or_insert((session, Lsn(0)));
            self.has_unmarked_change |= self.advance_session(uid, lsn);
        }
        for uid in deleted_uids {
            self.has_unmarked_change |= self.delete_session(uid);
        }
    }

    pub fn add_entry(&mut self, segment: SegmentKey, entry: &Entry) {
        if let Entry::Create { session, uid } | Entry::Image { session, uid, .. } = entry {
            self.sessions_by_uid.entry(*uid).or_insert((session.clone(), Lsn(0)));
        }
        let is_change = match *entry {
            Entry::Records { uid, last_lsn: lsn, .. }
            | Entry::Image { uid, lsn, .. }
            | Entry::IncrementalImage { uid, lsn, .. } => self.advance_session(uid, lsn),
            Entry::Delete { uid, .. } => self.delete_session(uid),
            Entry::Cut(mark) => {
                (self.last_mark, self.unmarked_segment) = ((segment, mark.cut.time_ms), None);
                if std::mem::take(&mut self.has_unmarked_change) {
                    self.extend_duration(mark.cut.time_ms);
                }
                false
            }
            _ => false,
        };
        if is_change {
            (self.unmarked_segment, self.has_unmarked_change) = (Some(segment), true);
        }
    }

    /// The changes after the last mark have no time but that of their upload.
    pub async fn finish(mut self, archive: &ShardArchive) -> Result<OmittedChanges> {
        if self.has_unmarked_change {
            let (mark_segment, mark_ms) = self.last_mark;
            let last_segment = self.unmarked_segment.unwrap_or(mark_segment);
            let objects = archive.list_segment_objects(mark_segment.start..last_segment.end).await?;
            let find_upload_ms = |segment| {
                objects
                    .iter()
                    .find(|(key, _)| *key == segment)
                    .map(|(_, object)| object.last_modified.timestamp_millis())
            };
            let upload_times_ms = find_upload_ms(mark_segment).zip(find_upload_ms(last_segment));
            self.extend_duration(mark_ms + upload_times_ms.map_or(0, |(first, last)| (last - first).max(0) as u64));
        }
        Ok(self.changes)
    }

    fn extend_duration(&mut self, end_ms: u64) {
        self.changes.duration_ms = self.changes.duration_ms.max(end_ms.saturating_sub(self.first_mark_ms));
    }

    /// Returns whether `lsn` is new.
    fn advance_session(&mut self, uid: SessionUid, lsn: Lsn) -> bool {
        let Some((session, last_lsn)) = self.sessions_by_uid.get_mut(&uid).filter(|(_, last_lsn)| *last_lsn < lsn)
        else {
            return false;
        };
        self.changes.step_count += lsn.0 - std::mem::replace(last_lsn, lsn).0;
        self.changes.sessions.insert(session.clone());
        true
    }

    /// Returns whether the session existed.
    fn delete_session(&mut self, uid: SessionUid) -> bool {
        self.sessions_by_uid.remove(&uid).map(|(session, _)| self.changes.sessions.insert(session)).is_some()
    }
}
