//! The commit records that a shard retains for one session.
//!
//! Memory holds 24 bytes per record, which is all that a decision needs. The records themselves are grouped in segments,
//! which wait in one map per shard for the next flush. So a flush visits no session, and a segment that is checkpointed
//! first is never written.

use std::hint::black_box;
use std::ops::RangeInclusive;

use bytes::Bytes;
use quirelog_format::{Checksum, CommitRecord, DatabaseState, Lsn, SessionUid};
use quirelog_protocol::shard::get_record_charge;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize, Serializer};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::hashed_map::hash_words;
use super::keys::get_segment_key;
use crate::storage::{Payload, StateValue, StorageError, decode_payload, get_unverified_payload, report_corruption};

/// A segment is deleted only with its last needed record, so this bounds the dead bytes that it can keep on disk.
const SEGMENT_TARGET_BYTES: u64 = 256 << 10;

pub type LsnRange = RangeInclusive<Lsn>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Entry {
    lsn: Lsn,
    checksum: Checksum,
    page_count: u32,
    charge_bytes: u32,
}

impl Entry {
    fn new(record: &CommitRecord) -> Self {
        let DatabaseState { lsn, checksum, page_count, .. } = record.state;
        Self { lsn, checksum, page_count, charge_bytes: get_record_charge(record) as u32 }
    }

    fn compute_hash(&self, uid: SessionUid) -> u64 {
        let Self { lsn, checksum, page_count, charge_bytes } = *self;
        hash_words([uid.0, lsn.0, checksum.0, page_count.into(), charge_bytes.into()])
    }
}

/// What memory holds of one segment: its range, and an entry for each of its records that is still needed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SegmentIndex {
    pub lsns: LsnRange,
    entries: Vec<Entry>,
}

impl SegmentIndex {
    pub fn contains(&self, record: &CommitRecord) -> bool {
        self.entries.binary_search_by_key(&record.state.lsn, |entry| entry.lsn).is_ok()
    }

    /// Compares checksums too: after a forced recovery, another replica may hold other records at the same LSNs.
    pub fn is_complete(&self, records: &[CommitRecord]) -> bool {
        !records.is_empty() && records.iter().map(Entry::new).eq(self.entries.iter().cloned())
    }
}

/// The segments that only memory holds, by session and first LSN.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct UnflushedSegments {
    segments: FxHashMap<(SessionUid, Lsn), Segment>,
    pub size_bytes: u64,
}

#[derive(Debug, PartialEq, Eq)]
struct Segment {
    records: Vec<CommitRecord>,
    size_bytes: u64,
}

impl UnflushedSegments {
    /// Returns whether the segment was unflushed.
    pub fn remove_segment(&mut self, uid: SessionUid, first_lsn: Lsn) -> bool {
        self.segments.remove(&(uid, first_lsn)).inspect(|segment| self.size_bytes -= segment.size_bytes).is_some()
    }

    pub fn into_writes(self) -> impl Iterator<Item = (Vec<u8>, Option<StateValue>)> {
        let segments = self.segments.into_iter();
        segments.map(|((uid, lsn), segment)| (get_segment_key(uid, lsn), Some(create_segment_value(segment.records))))
    }
}

/// Each list is in LSN order. Pins can leave gaps below the manifest's LSN.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Tail {
    entries: Vec<Entry>,
    segments: Vec<LsnRange>,
}

impl Tail {
    /// The sum of the entries' hashes. Unlike the segments, they do not depend on when the shard was flushed.
    pub fn compute_hash(&self, uid: SessionUid) -> u64 {
        self.entries.iter().fold(0, |sum, entry| sum.wrapping_add(entry.compute_hash(uid)))
    }

    /// Returns what that adds to `compute_hash`.
    pub fn append_record(&mut self, record: CommitRecord, unflushed: &mut UnflushedSegments) -> u64 {
        let (uid, lsn, size_bytes) = (record.uid, record.state.lsn, get_record_charge(&record));
        let entry_hash = self.entries.push_mut(Entry::new(&record)).compute_hash(uid);
        unflushed.size_bytes += size_bytes;
        if let Some(range) = self.segments.last_mut().filter(|range| range.end().next() == lsn)
            && let Some(segment) = unflushed.segments.get_mut(&(uid, *range.start()))
            && segment.size_bytes + size_bytes <= SEGMENT_TARGET_BYTES
        {
            *range = *range.start()..=lsn;
            segment.size_bytes += size_bytes;
            segment.records.push(record);
        } else {
            self.segments.push(lsn..=lsn);
            unflushed.segments.insert((uid, lsn), Segment { records: vec![record], size_bytes });
        }
        entry_hash
    }

    pub fn prefetch_end(&self) {
        black_box((self.entries.last().map(|entry| entry.lsn), self.segments.last().map(|range| *range.end())));
    }

    pub fn prefetch_open_segment(&self, uid: SessionUid, unflushed: &UnflushedSegments) {
        let segment = self.segments.last().and_then(|range| unflushed.segments.get(&(uid, *range.start())));
        black_box(segment.and_then(|segment| segment.records.last()).map(|record| record.uid));
    }

    pub fn append_segment(&mut self, records: &[CommitRecord]) {
        self.entries.extend(records.iter().map(Entry::new));
        self.segments.extend(get_lsn_range(records));
    }

    pub fn find_segment(&self, first_lsn: Lsn) -> Option<SegmentIndex> {
        let lsns = self.segments.iter().find(|segment| *segment.start() == first_lsn)?.clone();
        let entries = self.entries.iter().filter(|entry| lsns.contains(&entry.lsn)).cloned().collect();
        Some(SegmentIndex { lsns, entries })
    }

    pub fn insert_segment(&mut self, index: SegmentIndex) {
        self.entries.extend(index.entries);
        self.entries.sort_by_key(|entry| entry.lsn);
        self.segments.push(index.lsns);
        self.segments.sort_by_key(|segment| *segment.start());
    }

    /// Replaces the missing segment at `first_lsn` with an unflushed one. `records` are its needed records.
    pub fn replace_segment(&mut self, first_lsn: Lsn, records: Vec<CommitRecord>, unflushed: &mut UnflushedSegments) {
        let segment = self.segments.iter_mut().find(|segment| *segment.start() == first_lsn);
        let (Some(segment), Some(lsns)) = (segment, get_lsn_range(&records)) else { return };
        let size_bytes = records.iter().map(get_record_charge).sum();
        unflushed.size_bytes += size_bytes;
        unflushed.segments.insert((records[0].uid, *lsns.start()), Segment { records, size_bytes });
        *segment = lsns;
    }

    /// Whether the record at `state.lsn` produced `state`, or `None` if that record is not retained.
    pub fn matches_state(&self, state: &DatabaseState) -> Option<bool> {
        let entry = &self.entries[self.entries.binary_search_by_key(&state.lsn, |entry| entry.lsn).ok()?];
        Some(entry.checksum == state.checksum && entry.page_count == state.page_count)
    }

    pub fn sum_charges(&self, is_included: impl Fn(Lsn) -> bool) -> u64 {
        self.entries.iter().filter(|entry| is_included(entry.lsn)).map(|entry| u64::from(entry.charge_bytes)).sum()
    }

    /// Counts a record once, even if several of `ranges` contain it.
    pub fn sum_range_charges(&self, ranges: impl IntoIterator<Item = LsnRange>) -> u64 {
        let find_entries = |range: LsnRange| {
            let entries = &self.entries[self.entries.partition_point(|entry| entry.lsn < *range.start())..];
            &entries[..entries.partition_point(|entry| entry.lsn <= *range.end())]
        };
        merge_ranges(ranges).into_iter().flat_map(find_entries).map(|entry| u64::from(entry.charge_bytes)).sum()
    }

    /// Drops the records outside `needed_ranges`. Returns the first LSN of each segment that can now be deleted.
    pub fn trim(&mut self, needed_ranges: &[LsnRange]) -> Vec<Lsn> {
        let needed_ranges = merge_ranges(needed_ranges.iter().cloned());
        let mut is_entry_needed = create_overlap_filter(&needed_ranges);
        let mut is_segment_needed = create_overlap_filter(&needed_ranges);
        self.entries.retain(|entry| is_entry_needed(&(entry.lsn..=entry.lsn)));
        self.entries.shrink_to(2 * self.entries.len());
        self.segments.extract_if(.., |segment| !is_segment_needed(segment)).map(|segment| *segment.start()).collect()
    }

    /// Returns the first LSNs of the flushed segments that hold records of `range`, and its unflushed records.
    pub fn locate_records(
        &self,
        uid: SessionUid,
        range: &LsnRange,
        unflushed: &UnflushedSegments,
    ) -> (Vec<Lsn>, Vec<CommitRecord>) {
        let (mut flushed_lsns, mut records) = (Vec::new(), Vec::new());
        for first_lsn in self.segments.iter().filter(|segment| is_overlapping(range, segment)).map(LsnRange::start) {
            match unflushed.segments.get(&(uid, *first_lsn)) {
                Some(segment) => {
                    records.extend(segment.records.iter().filter(|record| range.contains(&record.state.lsn)).cloned());
                }
                None => flushed_lsns.push(*first_lsn),
            }
        }
        (flushed_lsns, records)
    }
}

fn get_lsn_range(records: &[CommitRecord]) -> Option<LsnRange> {
    Some(records.first()?.state.lsn..=records.last()?.state.lsn)
}

/// Returns the same LSNs as disjoint, non-empty ranges in ascending order.
fn merge_ranges(ranges: impl IntoIterator<Item = LsnRange>) -> Vec<LsnRange> {
    let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
    ranges.sort_by_key(|range| *range.start());
    ranges.dedup_by(|range, previous| {
        let should_merge = is_overlapping(range, previous);
        if should_merge {
            *previous = *previous.start()..=*previous.end().max(range.end());
        }
        should_merge
    });
    ranges
}

/// The result tells whether its argument overlaps any of `merged_ranges`. Its arguments must come in ascending order.
fn create_overlap_filter(merged_ranges: &[LsnRange]) -> impl FnMut(&LsnRange) -> bool {
    let mut ranges = merged_ranges.iter().peekable();
    move |lsns| {
        while ranges.next_if(|range| range.end() < lsns.start()).is_some() {}
        ranges.peek().is_some_and(|range| is_overlapping(range, lsns))
    }
}

fn is_overlapping(left: &LsnRange, right: &LsnRange) -> bool {
    left.start().max(right.start()) <= left.end().min(right.end())
}

/// The payload is the records without their deltas, each with its deltas' size, a checksum of those headers, and then
/// all the deltas. That lets decoding share the deltas with the stored value, and a load survive damaged deltas.
struct SegmentPayload {
    records: Vec<CommitRecord>,
    size_bytes: usize,
}

struct SegmentHeaders<'a>(&'a [CommitRecord]);

impl Serialize for SegmentHeaders<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(
            self.0.iter().map(|record| (CommitRecord { deltas: Bytes::new(), ..*record }, record.deltas.len())),
        )
    }
}

impl Payload for SegmentPayload {
    fn count_bytes(&self) -> usize {
        self.size_bytes
    }

    fn append_to(&self, key: &[u8], buffer: &mut Vec<u8>) {
        // Starts all cache misses at once: the records are scattered over everything that the shard applied since its last flush.
        self.records.iter().for_each(|record| _ = black_box(record.deltas.first().copied()));
        let start = buffer.len();
        postcard::to_extend(&SegmentHeaders(&self.records), &mut *buffer).expect("records always serialize");
        let checksum = compute_header_checksum(key, &buffer[start..]);
        buffer.extend_from_slice(&checksum);
        self.records.iter().for_each(|record| buffer.extend_from_slice(&record.deltas));
    }
}

pub fn create_segment_value(records: Vec<CommitRecord>) -> StateValue {
    let header_bytes = postcard::serialized_size(&SegmentHeaders(&records)).expect("records always serialize");
    let delta_bytes: usize = records.iter().map(|record| record.deltas.len()).sum();
    StateValue::defer_encoding(SegmentPayload { size_bytes: header_bytes + size_of::<u64>() + delta_bytes, records })
}

fn compute_header_checksum(key: &[u8], headers: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(headers, xxh3_64(key)).to_le_bytes()
}

pub fn decode_segment(key: &[u8], value: Bytes) -> Result<Vec<CommitRecord>, StorageError> {
    parse_segment(key, decode_payload(key, value)?)
}

/// The deltas of the result have the right sizes, but may be damaged.
pub fn decode_segment_headers(key: &[u8], value: Bytes) -> Result<Vec<CommitRecord>, StorageError> {
    parse_segment(key, get_unverified_payload(value))
}

fn parse_segment(key: &[u8], payload: Bytes) -> Result<Vec<CommitRecord>, StorageError> {
    let (headers, mut remainder): (Vec<(CommitRecord, usize)>, _) =
        postcard::take_from_bytes(&payload).map_err(|_| report_corruption(key, "cannot be decoded"))?;
    let checksum = compute_header_checksum(key, &payload[..payload.len() - remainder.len()]);
    remainder = remainder.strip_prefix(&checksum).ok_or_else(|| report_corruption(key, "has damaged headers"))?;
    let attach_deltas = |(record, size_bytes)| {
        let deltas = remainder.split_off(..size_bytes).ok_or_else(|| report_corruption(key, "lacks deltas"))?;
        Ok(CommitRecord { deltas: payload.slice_ref(deltas), ..record })
    };
    headers.into_iter().map(attach_deltas).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sums_and_trimming_match_a_comparison_with_each_range() {
        let all_ranges: Vec<_> = (0..=7).flat_map(|start| (0..=7).map(move |end| Lsn(start)..=Lsn(end))).collect();
        let create_entry =
            |lsn| Entry { lsn: Lsn(lsn), checksum: Checksum::default(), page_count: 1, charge_bytes: 1 << lsn };
        let create_tail = || Tail {
            entries: [1, 2, 3, 5, 6].map(create_entry).to_vec(),
            segments: vec![Lsn(1)..=Lsn(1), Lsn(2)..=Lsn(5), Lsn(6)..=Lsn(6)],
        };
        for index in 0..all_ranges.len().pow(3) {
            let ranges =
                [0, 1, 2].map(|digit| all_ranges[index / all_ranges.len().pow(digit) % all_ranges.len()].clone());
            let (mut tail, mut expected) = (create_tail(), create_tail());
            expected.entries.retain(|entry| ranges.iter().any(|range| range.contains(&entry.lsn)));
            expected.segments.retain(|segment| ranges.iter().any(|range| is_overlapping(range, segment)));
            assert_eq!(tail.sum_range_charges(ranges.clone()), expected.sum_charges(|_| true), "{ranges:?}");
            tail.trim(&ranges);
            assert_eq!(tail, expected, "{ranges:?}");
        }
    }
}
