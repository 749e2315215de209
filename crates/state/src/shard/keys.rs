//! The storage keys of a shard. Numbers are big-endian, so key order is numeric order.

use quirelog_format::{Lsn, PackId, SessionUid, SlotId};

pub const HEADER: &[u8] = b"h";
pub const REMOVED_EPOCHS: &[u8] = b"e";
pub const SLOT_VERSION_PREFIX: &[u8] = b"v";
pub const SESSION_PREFIX: &[u8] = b"s";
pub const SEGMENT_PREFIX: &[u8] = b"t";
pub const GARBAGE_PREFIX: &[u8] = b"g";
const BLOB_PREFIX: &[u8] = b"b";

/// A blob is stored in chunks of this size, so that a range can be read and verified without the rest.
pub const BLOB_CHUNK_BYTES: usize = 256 << 10;

pub fn get_slot_version_key(slot: SlotId) -> Vec<u8> {
    [SLOT_VERSION_PREFIX, &slot.0.to_be_bytes()].concat()
}

pub fn get_session_key(uid: SessionUid) -> Vec<u8> {
    [SESSION_PREFIX, &uid.0.to_be_bytes()].concat()
}

pub fn get_segment_key(uid: SessionUid, first_lsn: Lsn) -> Vec<u8> {
    [SEGMENT_PREFIX, &uid.0.to_be_bytes(), &first_lsn.0.to_be_bytes()].concat()
}

pub fn get_garbage_key(pack: PackId) -> Vec<u8> {
    [GARBAGE_PREFIX, &pack.0.to_be_bytes()].concat()
}

pub fn get_chunk_key(pack: PackId, chunk_index: usize) -> Vec<u8> {
    [BLOB_PREFIX, &pack.0.to_be_bytes(), &(chunk_index as u16).to_be_bytes()].concat()
}
