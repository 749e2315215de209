//! Where the sessions of a backup go in a cluster with any number of shards, and which ids they get there. See
//! journal/restore-with-another-shard-count.md.
//!
//! The mapping depends only on the two counts, so every run of a restore, and every later copy of a session, gets the same ids.
//! A tombstone keeps its sequence, because messages and clients have stored it.

use quirelog_format::{PackId, SessionId, SessionUid, ShardId, get_generation_start};
use quirelog_protocol::shard::{SessionImage, ShardSequence};

use crate::{Error, Result};

#[derive(Clone, Copy)]
pub struct ShardMap {
    source_count: u16,
    target_count: u16,
    /// The greatest common divisor of the counts. Two shards share slots only if their ids are congruent modulo this.
    common_divisor: u16,
}

impl ShardMap {
    /// Both counts must be positive.
    pub fn new(source_count: u16, target_count: u16) -> Self {
        let (mut common_divisor, mut remainder) = (source_count, target_count);
        while remainder > 0 {
            (common_divisor, remainder) = (remainder, common_divisor % remainder);
        }
        Self { source_count, target_count, common_divisor }
    }

    pub fn iterate_targets(self) -> impl Iterator<Item = ShardId> {
        (0..self.target_count).map(ShardId)
    }

    /// The source shards that can have sessions for `target`.
    pub fn iterate_sources(self, target: ShardId) -> impl Iterator<Item = ShardId> {
        (target.0 % self.common_divisor..self.source_count).step_by(self.common_divisor.into()).map(ShardId)
    }

    /// The number of target shards that can get sessions from one source shard.
    pub fn count_targets_per_source(self) -> usize {
        usize::from(self.target_count / self.common_divisor)
    }

    pub fn find_source(self, session: &SessionId) -> ShardId {
        session.slot().shard(self.source_count)
    }

    pub fn find_target(self, session: &SessionId) -> ShardId {
        session.slot().shard(self.target_count)
    }

    pub fn convert_uid(self, session: &SessionId, uid: SessionUid) -> Result<SessionUid> {
        Ok(SessionUid::new(self.find_target(session), self.convert_sequence(uid.shard(), uid.sequence())?))
    }

    pub fn convert_pack(self, session: &SessionId, pack: PackId) -> Result<PackId> {
        Ok(PackId::new(self.find_target(session), self.convert_sequence(pack.shard(), pack.sequence())?))
    }

    /// Neither packs nor deltas contain an id, so their bytes stay as they are.
    pub fn convert_image(self, mut image: SessionImage) -> Result<SessionImage> {
        image.uid = self.convert_uid(&image.session, image.uid)?;
        image.tail.iter_mut().for_each(|record| record.uid = image.uid);
        let manifest_ids = image.manifest.packs.iter_mut().map(|info| &mut info.id);
        for id in manifest_ids.chain(image.blobs.iter_mut().map(|(id, _)| id)) {
            *id = self.convert_pack(&image.session, *id)?;
        }
        Ok(image)
    }

    /// Interleaves the sequences of the sources of one target. The result has the same generation and is not lower, so a uid
    /// still follows its id's tombstone. It is unchanged if `target_count` is a multiple of `source_count`.
    fn convert_sequence(self, source: ShardId, sequence: u64) -> Result<u64> {
        let (stride, offset) = (self.source_count / self.common_divisor, source.0 / self.common_divisor);
        let generation_start = get_generation_start(sequence);
        let counter = (sequence - generation_start) * u64::from(stride) + u64::from(offset);
        if stride > 1 && counter > ShardSequence::MAX_COUNTER {
            return Err(Error::Refused(format!(
                "the sequence {sequence} of shard {source} is too high to merge {stride} shards into one; create the new \
                 cluster with a --shard-count that has a larger common divisor with {}, such as a multiple of it",
                self.source_count
            )));
        }
        Ok(generation_start + counter)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use quirelog_format::{SLOT_COUNT, SlotId, get_generation, skip_to_next_generation};

    use super::*;

    #[test]
    fn sources_of_a_target_cover_its_slots_and_get_distinct_sequences() {
        let sequences = [1, 2, 3, 1_000, skip_to_next_generation(0) + 1, skip_to_next_generation(0) + 2];
        for (source_count, target_count) in (1..=12).flat_map(|source| (1..=12).map(move |target| (source, target))) {
            let map = ShardMap::new(source_count, target_count);
            for slot in (0..SLOT_COUNT).map(SlotId) {
                assert!(map.iterate_sources(slot.shard(target_count)).any(|source| source == slot.shard(source_count)));
            }
            for target in map.iterate_targets() {
                let mut results = BTreeSet::new();
                for (source, sequence) in
                    map.iterate_sources(target).flat_map(|source| sequences.map(|sequence| (source, sequence)))
                {
                    let result = map.convert_sequence(source, sequence).unwrap();
                    assert!(results.insert(result), "{source_count} into {target_count} repeats {result}");
                    assert!(result >= sequence && get_generation(result) == get_generation(sequence));
                    assert!(result == sequence || target_count % source_count != 0);
                }
            }
        }
    }

    #[test]
    fn sequence_that_would_reach_the_omission_bit_is_refused_only_in_a_merge() {
        let sequence = ShardSequence::MAX_COUNTER / 2 + 1;
        assert_eq!(ShardMap::new(2, 1).convert_sequence(ShardId(1), sequence - 1), Ok(ShardSequence::MAX_COUNTER));
        assert!(matches!(ShardMap::new(2, 1).convert_sequence(ShardId(0), sequence), Err(Error::Refused(_))));
        assert_eq!(ShardMap::new(2, 4).convert_sequence(ShardId(0), 2 * sequence), Ok(2 * sequence));
    }
}
