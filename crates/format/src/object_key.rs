//! The key of a bulk object: `v1/{cluster}/{shard}/{spread}/{session uid}-{pack id}.pack`, in fixed-width hexadecimal.
//!
//! No user text is part of a key. A shard's objects share a prefix, so that a sweep lists only those. `spread` is a
//! hash of the pack id, which lets S3 partition the requests of one shard, and even of one session. After a
//! forced recovery of the shard, `{spread}` starts with `r{generation}_`.

use std::fmt;
use std::str::FromStr;

use crate::{ClusterId, FormatError, PackId, SessionUid, ShardId, get_generation};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ObjectKey {
    pub cluster: ClusterId,
    pub uid: SessionUid,
    pub pack: PackId,
}

impl ObjectKey {
    /// The path segments that start the key of every object of `cluster`.
    pub fn format_cluster_prefix(cluster: ClusterId) -> String {
        format!("v1/{:016x}", cluster.0)
    }

    /// The path segments that start the key of every pack of `shard`.
    pub fn format_shard_prefix(cluster: ClusterId, shard: ShardId) -> String {
        format!("{}/{:04x}", Self::format_cluster_prefix(cluster), shard.0)
    }
}

impl fmt::Display for ObjectKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let prefix = Self::format_shard_prefix(self.cluster, self.pack.shard());
        let spread = xxhash_rust::xxh3::xxh3_64(&self.pack.0.to_le_bytes()) as u8;
        write!(formatter, "{prefix}/")?;
        if let generation @ 1.. = get_generation(self.pack.sequence()) {
            write!(formatter, "r{generation:02x}_")?;
        }
        write!(formatter, "{spread:02x}/{:016x}-{:016x}.pack", self.uid.0, self.pack.0)
    }
}

impl FromStr for ObjectKey {
    type Err = FormatError;

    /// Accepts only the exact text that `Display` produces.
    fn from_str(text: &str) -> Result<Self, FormatError> {
        let fields: Vec<&str> = text.splitn(7, ['/', '-', '.']).collect();
        let parse_field = |index: usize| u64::from_str_radix(fields.get(index)?, 16).ok();
        let parse_key = || {
            let (cluster, uid, pack) = (parse_field(1)?, parse_field(4)?, parse_field(5)?);
            Some(Self { cluster: ClusterId(cluster), uid: SessionUid(uid), pack: PackId(pack) })
        };
        parse_key()
            .filter(|key| key.to_string() == text)
            .ok_or_else(|| FormatError::Malformed(format!("{text:?} is not the key of a pack")))
    }
}
