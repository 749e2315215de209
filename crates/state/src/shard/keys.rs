//! The storage keys of a shard. Numbers are big-endian, so key order is numeric order.

use quirelog_format::{Lsn, PackId, PinId, SessionId, SessionUid, SlotId};
use quirelog_protocol::shard::ShardSequence;
use xxhash_rust::xxh3::xxh3_64;

use super::refusals::RefusalId;

pub const HEADER: &[u8] = b"h";
pub const REMOVED_EPOCHS: &[u8] = b"e";
pub const HISTORY: &[u8] = b"r";
pub const LOCATION_FENCE: &[u8] = b"l";
pub const DIRECT_COMMITS: &[u8] = b"q";
pub const DIVERGENCE: &[u8] = b"x";
pub const MISSING_VALUES: &[u8] = b"m";
pub const SLOT_VERSION_PREFIX: &[u8] = b"v";
pub const SESSION_PREFIX: &[u8] = b"s";
pub const SEGMENT_PREFIX: &[u8] = b"t";
pub const GARBAGE_PREFIX: &[u8] = b"g";
pub const TOMBSTONE_PREFIX: &[u8] = b"d";
pub const ARCHIVE: &[u8] = b"a";
pub const EVENT_PREFIX: &[u8] = b"j";
pub const RETAINED_PACK_PREFIX: &[u8] = b"k";
pub const IDLE_IMAGES_PREFIX: &[u8] = b"i";
pub const DELETED_KEYS_PREFIX: &[u8] = b"y";
pub const DELETE_TIME_PREFIX: &[u8] = b"w";
pub const REFUSAL_PREFIX: &[u8] = b"f";
pub const WORKFLOWS_PREFIX: &[u8] = b"n";
pub const CLAIM_PREFIX: &[u8] = b"c";
const BLOB_PREFIX: &[u8] = b"b";

/// A blob is stored in chunks of this size, so that a range can be read and verified without the rest.
pub const BLOB_CHUNK_BYTES: usize = 256 << 10;

/// Any key but those that every flush writes: the header's, the archive's, the location fence's and the divergence's.
pub enum Key {
    RemovedEpochs,
    History,
    DirectCommits,
    MissingValues,
    SlotVersion(SlotId),
    Session(SessionUid),
    Segment(SessionUid, Lsn),
    Garbage(PackId),
    Tombstone(ShardSequence),
    Chunk(PackId, usize),
    Events(u64),
    RetainedPack(PackId),
    IdleImages(SlotId),
    DeletedKeys(u64),
    DeleteTime(u64),
    Refusal(RefusalId),
    Workflows(SessionUid),
    Claim(PinId),
}

impl Key {
    pub fn parse(key: &[u8]) -> Option<Self> {
        let (prefix, fields) = key.split_at_checked(1)?;
        let parse_u64 = |offset: usize| Some(u64::from_be_bytes(*fields.get(offset..)?.first_chunk()?));
        let parse_u16 = |offset: usize| Some(u16::from_be_bytes(*fields.get(offset..)?.first_chunk()?));
        Some(match prefix {
            REMOVED_EPOCHS => Self::RemovedEpochs,
            HISTORY => Self::History,
            DIRECT_COMMITS => Self::DirectCommits,
            MISSING_VALUES => Self::MissingValues,
            SLOT_VERSION_PREFIX => Self::SlotVersion(SlotId(parse_u16(0)?)),
            SESSION_PREFIX => Self::Session(SessionUid(parse_u64(0)?)),
            SEGMENT_PREFIX => Self::Segment(SessionUid(parse_u64(0)?), Lsn(parse_u64(8)?)),
            GARBAGE_PREFIX => Self::Garbage(PackId(parse_u64(0)?)),
            TOMBSTONE_PREFIX => Self::Tombstone(ShardSequence(parse_u64(0)?)),
            BLOB_PREFIX => Self::Chunk(PackId(parse_u64(0)?), parse_u16(8)?.into()),
            EVENT_PREFIX => Self::Events(parse_u64(0)?),
            RETAINED_PACK_PREFIX => Self::RetainedPack(PackId(parse_u64(0)?)),
            IDLE_IMAGES_PREFIX => Self::IdleImages(SlotId(parse_u16(0)?)),
            DELETED_KEYS_PREFIX => Self::DeletedKeys(parse_u64(0)?),
            DELETE_TIME_PREFIX => Self::DeleteTime(parse_u64(0)?),
            REFUSAL_PREFIX => Self::Refusal((parse_u64(0)?, parse_u64(8)?)),
            WORKFLOWS_PREFIX => Self::Workflows(SessionUid(parse_u64(0)?)),
            CLAIM_PREFIX => Self::Claim(PinId(parse_u64(0)?)),
            _ => return None,
        })
    }
}

pub fn get_slot_version_key(slot: SlotId) -> Vec<u8> {
    [SLOT_VERSION_PREFIX, &slot.0.to_be_bytes()].concat()
}

pub fn get_session_key(uid: SessionUid) -> Vec<u8> {
    [SESSION_PREFIX, &uid.0.to_be_bytes()].concat()
}

pub fn get_segment_prefix(uid: SessionUid) -> Vec<u8> {
    [SEGMENT_PREFIX, &uid.0.to_be_bytes()].concat()
}

pub fn get_segment_key(uid: SessionUid, first_lsn: Lsn) -> Vec<u8> {
    [SEGMENT_PREFIX, &uid.0.to_be_bytes(), &first_lsn.0.to_be_bytes()].concat()
}

pub fn get_garbage_key(pack: PackId) -> Vec<u8> {
    [GARBAGE_PREFIX, &pack.0.to_be_bytes()].concat()
}

/// Two ids can have the same sequence, if a restore has merged their shards.
pub fn get_tombstone_key(sequence: ShardSequence, id: &SessionId) -> Vec<u8> {
    [TOMBSTONE_PREFIX, &sequence.0.to_be_bytes(), &xxh3_64(id.as_str().as_bytes()).to_be_bytes()].concat()
}

/// The key that releases up to 0.3.0 wrote.
pub fn get_released_tombstone_key(sequence: ShardSequence) -> Vec<u8> {
    [TOMBSTONE_PREFIX, &sequence.0.to_be_bytes()].concat()
}

pub fn get_chunk_key(pack: PackId, chunk_index: usize) -> Vec<u8> {
    [BLOB_PREFIX, &pack.0.to_be_bytes(), &(chunk_index as u16).to_be_bytes()].concat()
}

pub fn get_event_key(position: u64) -> Vec<u8> {
    [EVENT_PREFIX, &position.to_be_bytes()].concat()
}

pub fn get_retained_pack_key(pack: PackId) -> Vec<u8> {
    [RETAINED_PACK_PREFIX, &pack.0.to_be_bytes()].concat()
}

pub fn get_idle_images_key(slot: SlotId) -> Vec<u8> {
    [IDLE_IMAGES_PREFIX, &slot.0.to_be_bytes()].concat()
}

pub fn get_refusal_key((session_hash, request_hash): RefusalId) -> Vec<u8> {
    [REFUSAL_PREFIX, &session_hash.to_be_bytes(), &request_hash.to_be_bytes()].concat()
}

pub fn get_workflows_key(uid: SessionUid) -> Vec<u8> {
    [WORKFLOWS_PREFIX, &uid.0.to_be_bytes()].concat()
}

pub fn get_claim_key(pin: PinId) -> Vec<u8> {
    [CLAIM_PREFIX, &pin.0.to_be_bytes()].concat()
}

pub fn get_deleted_keys_key(index: u64) -> Vec<u8> {
    [DELETED_KEYS_PREFIX, &index.to_be_bytes()].concat()
}

pub fn get_delete_time_key(session_hash: u64) -> Vec<u8> {
    [DELETE_TIME_PREFIX, &session_hash.to_be_bytes()].concat()
}
