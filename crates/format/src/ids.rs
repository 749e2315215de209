//! Identifiers. `SessionUid`, `PackId` and `PinId` carry their shard in the top 16 bits, so each is unique in the
//! cluster and can be routed without a lookup.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

/// Number of slots that sessions hash to.
pub const SLOT_COUNT: u16 = 16_384;

const MAX_SESSION_ID_BYTES: usize = 256;
const SEQUENCE_BITS: u32 = 48;
/// The bits of a sequence number below its generation.
const GENERATION_SHIFT: u32 = 40;

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($inner:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

macro_rules! define_shard_scoped_id {
    ($(#[$documentation:meta])* $name:ident) => {
        define_id!($(#[$documentation])* $name(u64));

        impl $name {
            /// Combines `shard` with a `sequence` number that the shard never allocates twice.
            pub fn new(shard: ShardId, sequence: u64) -> Self {
                assert!(sequence >> SEQUENCE_BITS == 0, "sequence {sequence} exceeds {SEQUENCE_BITS} bits");
                Self(u64::from(shard.0) << SEQUENCE_BITS | sequence)
            }

            pub fn shard(self) -> ShardId {
                ShardId((self.0 >> SEQUENCE_BITS) as u16)
            }

            pub fn sequence(self) -> u64 {
                self.0 & ((1 << SEQUENCE_BITS) - 1)
            }
        }
    };
}

define_id!(
    /// Names a cluster in handshakes and in every bulk object key. It is fixed at creation, and may not be unique.
    ClusterId(u64)
);
define_id!(
    /// A random number that ties a cluster to its location in bulk storage. No operator chooses it.
    ClusterIdentity(u64)
);
define_id!(
    /// A Raft group that is the authority on the sessions of its slots. Shards are numbered from 0.
    ShardId(u16)
);
define_id!(
    /// The unit of assignment to a serving process.
    SlotId(u16)
);
define_id!(
    /// One ownership period of a session. Epochs rise with every open, even across a delete and re-creation.
    Epoch(u64)
);
define_id!(
    /// Number of commits in a session's history. A session at LSN 0 has no database and counts as absent.
    Lsn(u64)
);
define_id!(
    /// A SQLite page number, starting at 1.
    PageNumber(u32)
);
define_shard_scoped_id!(
    /// One incarnation of a session. It is not reused after a delete.
    SessionUid
);
define_shard_scoped_id!(
    /// One immutable pack, in either tier. It is never reused.
    PackId
);
define_shard_scoped_id!(
    /// One reader's pin. It is never reused.
    PinId
);

/// The top bits of a sequence number. Each forced recovery of a shard starts a new generation.
pub fn get_generation(sequence: u64) -> u64 {
    sequence >> GENERATION_SHIFT
}

/// The first sequence number of the generation of `sequence`.
pub fn get_generation_start(sequence: u64) -> u64 {
    get_generation(sequence) << GENERATION_SHIFT
}

/// The first sequence number of the generation after that of `sequence`.
pub fn skip_to_next_generation(sequence: u64) -> u64 {
    (get_generation(sequence) + 1) << GENERATION_SHIFT
}

impl Lsn {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl SlotId {
    /// The shard that holds this slot in a cluster of `shard_count` shards.
    pub fn shard(self, shard_count: u16) -> ShardId {
        ShardId(self.0 % shard_count)
    }
}

/// The user's name for a session: 1 to 256 bytes of UTF-8.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct SessionId(Arc<str>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("session id must be 1 to {MAX_SESSION_ID_BYTES} bytes of UTF-8, but has {size_bytes} bytes")]
pub struct InvalidSessionId {
    size_bytes: usize,
}

impl SessionId {
    pub fn new(id: &str) -> Result<Self, InvalidSessionId> {
        if (1..=MAX_SESSION_ID_BYTES).contains(&id.len()) {
            Ok(Self(id.into()))
        } else {
            Err(InvalidSessionId { size_bytes: id.len() })
        }
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The hash is part of the stored format: changing it would move sessions between shards.
    pub fn slot(&self) -> SlotId {
        SlotId((xxhash_rust::xxh3::xxh3_64(self.0.as_bytes()) % u64::from(SLOT_COUNT)) as u16)
    }
}

impl TryFrom<String> for SessionId {
    type Error = InvalidSessionId;

    fn try_from(id: String) -> Result<Self, Self::Error> {
        Self::new(&id)
    }
}

impl fmt::Display for SessionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
