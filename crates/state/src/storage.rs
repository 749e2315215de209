//! What a state machine knows of disk.
//!
//! Applying a command never reads storage, so a disk error cannot change a decision. Storage is read only to load a
//! machine and to fill in a reply, and written only with the output of a flush. Every value carries a format version
//! and a checksum that also covers its key.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The limit of the store node's disk. `MemoryStorage` enforces it too, so that a test notices a longer key.
pub const MAX_KEY_BYTES: usize = 23;
const FORMAT_VERSION: u8 = 1;
const CHECKSUM_BYTES: usize = size_of::<u64>();

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StorageError {
    #[error("state storage could not be read: {0}")]
    Io(String),
    #[error("state storage is corrupt: {0}")]
    Corrupt(String),
}

/// A read view of one machine's ordered keys and values. Every key starts with a lowercase ASCII letter, so the driver
/// may keep keys of its own, such as the applied log index, beside them.
pub trait StateStorage {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError>;

    /// Calls `visit` for each key that starts with `prefix`, in ascending key order, and stops at its first error.
    fn scan_prefix(&self, prefix: &[u8], visit: &mut ScanVisitor<'_>) -> Result<(), StorageError>;
}

pub type ScanVisitor<'a> = dyn FnMut(&[u8], Bytes) -> Result<(), StorageError> + 'a;

/// A key and its new value, or `None` to delete it.
pub type StateWrite = (Vec<u8>, Option<Bytes>);

/// The output of one flush, with each key at most once. Write it atomically, apart from `is_short_lived` values, and in
/// flush order. Iterating takes a pass over the values, so do that off the thread that applies commands.
pub type StateChanges = Box<dyn Iterator<Item = (Vec<u8>, Option<StateValue>)> + Send>;

/// A value of a flush. Records and blobs are copied and checksummed only when the value is written or read, so a flush
/// takes no second copy of them in memory.
#[derive(Clone)]
pub struct StateValue(ValueContents);

#[derive(Clone)]
enum ValueContents {
    Encoded(Bytes),
    Deferred(Arc<dyn Payload>),
}

/// What a value holds between its format version and its checksum.
pub(crate) trait Payload: Send + Sync {
    fn count_bytes(&self) -> usize;

    fn append_to(&self, key: &[u8], buffer: &mut Vec<u8>);
}

impl Payload for Bytes {
    fn count_bytes(&self) -> usize {
        self.len()
    }

    fn append_to(&self, _key: &[u8], buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(self);
    }
}

impl<T: Into<Bytes>> From<T> for StateValue {
    fn from(encoded_value: T) -> Self {
        Self(ValueContents::Encoded(encoded_value.into()))
    }
}

impl StateValue {
    pub(crate) fn defer_encoding(payload: impl Payload + 'static) -> Self {
        Self(ValueContents::Deferred(Arc::new(payload)))
    }

    /// The size of its encoding.
    pub fn count_bytes(&self) -> usize {
        match &self.0 {
            ValueContents::Encoded(value) => value.len(),
            ValueContents::Deferred(payload) => 1 + payload.count_bytes() + CHECKSUM_BYTES,
        }
    }

    /// Appends its encoding, which depends on its `key`.
    pub fn append_to(&self, key: &[u8], buffer: &mut Vec<u8>) {
        match &self.0 {
            ValueContents::Encoded(value) => buffer.extend_from_slice(value),
            ValueContents::Deferred(payload) => append_value(key, buffer, |buffer| payload.append_to(key, buffer)),
        }
    }

    pub fn encode(&self, key: &[u8]) -> Bytes {
        if let ValueContents::Encoded(value) = &self.0 {
            return value.clone();
        }
        let mut buffer = Vec::with_capacity(self.count_bytes());
        self.append_to(key, &mut buffer);
        buffer.into()
    }
}

pub(crate) fn convert_write((key, value): StateWrite) -> (Vec<u8>, Option<StateValue>) {
    (key, value.map(StateValue::from))
}

/// Storage in memory. A clone is a snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryStorage(pub BTreeMap<Vec<u8>, Bytes>);

impl MemoryStorage {
    pub fn write_changes(&mut self, changes: StateChanges) {
        for (key, value) in changes {
            assert!(key.len() <= MAX_KEY_BYTES, "key {key:02x?} has more than {MAX_KEY_BYTES} bytes");
            match value.map(|value| value.encode(&key)) {
                Some(value) => self.0.insert(key, value),
                None => self.0.remove(&key),
            };
        }
    }
}

impl StateStorage for MemoryStorage {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        Ok(self.0.get(key).cloned())
    }

    fn scan_prefix(&self, prefix: &[u8], visit: &mut ScanVisitor<'_>) -> Result<(), StorageError> {
        let mut entries = self.0.range(prefix.to_vec()..).take_while(|(key, _)| key.starts_with(prefix));
        entries.try_for_each(|(key, value)| visit(key, value.clone()))
    }
}

/// Returns the write of a value whose payload is the concatenation of `parts`.
pub(crate) fn encode_parts(key: Vec<u8>, parts: &[&[u8]]) -> StateWrite {
    let payload_bytes: usize = parts.iter().map(|part| part.len()).sum();
    let mut value = Vec::with_capacity(1 + payload_bytes + CHECKSUM_BYTES);
    append_value(&key, &mut value, |value| parts.iter().for_each(|part| value.extend_from_slice(part)));
    (key, Some(value.into()))
}

fn append_value(key: &[u8], buffer: &mut Vec<u8>, append_payload: impl FnOnce(&mut Vec<u8>)) {
    let start = buffer.len();
    buffer.push(FORMAT_VERSION);
    append_payload(buffer);
    let checksum = xxh3_64_with_seed(&buffer[start..], xxh3_64(key));
    buffer.extend_from_slice(&checksum.to_le_bytes());
}

pub(crate) fn encode_value(key: Vec<u8>, value: &impl Serialize) -> StateWrite {
    encode_parts(key, &[&serialize_value(value)])
}

pub(crate) fn serialize_value(value: &impl Serialize) -> Vec<u8> {
    postcard::to_vec(value).expect("state types always serialize")
}

/// Whether `value`, which a machine stored at `key`, passes its checksum.
pub fn is_value_intact(key: &[u8], value: &[u8]) -> bool {
    let parts = value.split_last_chunk::<CHECKSUM_BYTES>();
    parts.is_some_and(|(body, checksum)| u64::from_le_bytes(*checksum) == xxh3_64_with_seed(body, xxh3_64(key)))
}

/// Verifies `value` and returns its payload.
pub(crate) fn decode_payload(key: &[u8], value: Bytes) -> Result<Bytes, StorageError> {
    if !is_value_intact(key, &value) {
        return Err(report_corruption(key, "fails its checksum"));
    }
    let body = &value[..value.len() - CHECKSUM_BYTES];
    if body.first() != Some(&FORMAT_VERSION) {
        // Not corruption: a newer release wrote it, so rebuilding the replica would not help.
        return Err(StorageError::Io(format!("format version {:?} is not {FORMAT_VERSION}", body.first())));
    }
    Ok(value.slice(1..body.len()))
}

/// Returns the payload of a value that may fail its checksum.
pub(crate) fn get_unverified_payload(value: Bytes) -> Bytes {
    value.get(1..value.len().saturating_sub(CHECKSUM_BYTES)).map_or_else(Bytes::new, |payload| value.slice_ref(payload))
}

pub(crate) fn decode_value<T: DeserializeOwned>(key: &[u8], value: Bytes) -> Result<T, StorageError> {
    postcard::from_bytes(&decode_payload(key, value)?).map_err(|_| report_corruption(key, "cannot be decoded"))
}

/// Returns the still encoded value of a key that must exist.
pub(crate) fn get_required(storage: &dyn StateStorage, key: &[u8]) -> Result<Bytes, StorageError> {
    storage.get(key)?.ok_or_else(|| report_corruption(key, "is missing"))
}

pub(crate) fn report_corruption(key: &[u8], problem: &str) -> StorageError {
    StorageError::Corrupt(format!("the value of key {key:02x?} {problem}"))
}
