//! The keys of a shard's archive, in fixed-width hexadecimal, so that a listing is in order of position.
//!
//! A key's contents follow from the shard's log, so a late or repeated PUT changes nothing, except that it can undo the
//! rewrite of a segment by a purge. The purge's record covers that case. Two digests with one key may differ, but both are true.

use object_store::path::Path;
use quirelog_format::{ClusterId, ObjectKey, PinId, SessionId, ShardId};
use quirelog_protocol::shard::Purge;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Copy, Debug)]
pub struct Layout {
    pub cluster: ClusterId,
    pub shard: ShardId,
}

/// The catalog of the base that starts at `position`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct BaseKey {
    pub position: u64,
    pub time_ms: u64,
}

/// The events from `start` to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SegmentKey {
    pub start: u64,
    pub end: u64,
}

/// A digest of the segments in `range`. Its children have lower levels, and a segment has level 0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DigestKey {
    pub range: SegmentKey,
    pub level: u64,
}

impl DigestKey {
    /// The seed of the object's hash.
    pub fn compute_seed(self) -> u64 {
        xxh3_64([self.range.start, self.range.end, self.level].map(u64::to_le_bytes).as_flattened())
    }
}

impl Layout {
    fn get_prefix(self, kind: &str) -> Path {
        Path::from(format!("{}/backup/{:04x}/{kind}", ObjectKey::format_cluster_prefix(self.cluster), self.shard.0))
    }

    pub fn get_base_prefix(self) -> Path {
        self.get_prefix("bases")
    }

    pub fn get_segment_prefix(self) -> Path {
        self.get_prefix("segments")
    }

    pub fn get_base_path(self, key: BaseKey) -> Path {
        self.get_prefix(&format!("bases/{:016x}-{:016x}", key.position, key.time_ms))
    }

    pub fn get_segment_path(self, key: SegmentKey) -> Path {
        self.get_prefix(&format!("segments/{:016x}-{:016x}", key.start, key.end))
    }

    pub fn get_digest_prefix(self) -> Path {
        self.get_prefix("digests")
    }

    pub fn get_digest_path(self, DigestKey { range, level }: DigestKey) -> Path {
        self.get_prefix(&format!("digests/{:016x}-{:016x}-{level:02x}", range.start, range.end))
    }

    pub fn get_purge_prefix(self) -> Path {
        self.get_prefix("purges")
    }

    /// The text with which the keys of the purges of `session` start. Another id may share it.
    pub fn get_purge_path_start(self, session: &SessionId) -> Path {
        self.get_prefix(&format!("purges/{:016x}", xxh3_64(session.as_str().as_bytes())))
    }

    pub fn get_purge_path(self, purge: &Purge) -> Path {
        let start = self.get_purge_path_start(&purge.session);
        Path::from(format!("{start}-{:016x}-{:016x}", purge.tombstone.0, purge.position))
    }

    pub fn get_expiry_prefix(self) -> Path {
        self.get_prefix("expired")
    }

    pub fn get_expiry_path(self, position: u64) -> Path {
        self.get_prefix(&format!("expired/{position:016x}"))
    }

    pub fn get_gap_prefix(self) -> Path {
        self.get_prefix("gaps")
    }

    pub fn get_gap_path(self, key: SegmentKey) -> Path {
        self.get_prefix(&format!("gaps/{:016x}-{:016x}", key.start, key.end))
    }

    pub fn get_retention_prefix(self) -> Path {
        self.get_prefix("retained")
    }

    pub fn get_retention_path(self, position: u64) -> Path {
        self.get_prefix(&format!("retained/{position:016x}"))
    }

    /// The key is under `meta/`, because its object is overwritten and outlives the backup.
    pub fn get_upload_record_path(self, record_name: &str) -> Path {
        let prefix = ObjectKey::format_cluster_prefix(self.cluster);
        Path::from(format!("{prefix}/meta/{record_name}-{:04x}", self.shard.0))
    }

    pub fn get_copy_prefix(self) -> Path {
        self.get_prefix("snapshots")
    }

    pub fn get_copy_path(self, pin: PinId) -> Path {
        self.get_prefix(&format!("snapshots/{:016x}", pin.0))
    }
}

pub fn parse_numbers(path: &Path) -> Option<(u64, u64)> {
    let (first, second) = path.filename()?.split_once('-')?;
    Some((u64::from_str_radix(first, 16).ok()?, u64::from_str_radix(second, 16).ok()?))
}

/// The position of a purge's key, or the pin of a copy's.
pub fn parse_last_number(path: &Path) -> Option<u64> {
    u64::from_str_radix(path.filename()?.rsplit('-').next()?, 16).ok()
}

pub fn parse_base_key(path: &Path) -> Option<BaseKey> {
    parse_numbers(path).map(|(position, time_ms)| BaseKey { position, time_ms })
}

pub fn parse_segment_key(path: &Path) -> Option<SegmentKey> {
    parse_numbers(path).map(|(start, end)| SegmentKey { start, end }).filter(|key| key.start < key.end)
}

pub fn parse_digest_key(path: &Path) -> Option<DigestKey> {
    let (range, level) = path.filename()?.rsplit_once('-')?;
    Some(DigestKey { range: parse_segment_key(&Path::from(range))?, level: u64::from_str_radix(level, 16).ok()? })
}
