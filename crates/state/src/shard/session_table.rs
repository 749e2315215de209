//! The records of a shard's sessions. That of a closed, offloaded session is kept encoded, in an eighth of the memory.
//!
//! Which form a record has depends only on its contents, so all replicas agree on it. Every read works on both forms.

use std::ops::{Deref, Index};
use std::sync::{Mutex, OnceLock, PoisonError};

use quirelog_format::SessionUid;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::hashed_map::HashedMap;
use super::session::SessionRecord;

type UidMap<V> = HashedMap<SessionUid, V, FxHashMap<SessionUid, V>>;

#[derive(Debug)]
pub struct SessionTable {
    resident: UidMap<Box<SessionRecord>>,
    encoded: UidMap<EncodedRecord>,
    /// The encoded records that have a decoded copy.
    decoded_uids: Mutex<Vec<SessionUid>>,
}

#[derive(Debug)]
struct EncodedRecord {
    payload: Box<[u8]>,
    /// Lets `get` return a reference. It lasts until `drop_decoded_copies`.
    decoded: OnceLock<Box<SessionRecord>>,
}

/// A record, or a decoded copy of one.
pub enum LoadedRecord<'a> {
    Resident(&'a SessionRecord),
    Decoded(Box<SessionRecord>),
}

impl SessionRecord {
    fn can_be_encoded(&self) -> bool {
        self.owner.is_none()
            && self.pins.is_empty()
            && self.is_visible()
            && self.state == self.manifest.state
            && self.manifest.has_cold_packs()
            && self.packs.values().all(|pack| pack.blob_size_bytes == Some(0))
    }
}

impl EncodedRecord {
    fn decode(&self) -> Box<SessionRecord> {
        let mut session = Box::new(SessionRecord::decode(&self.payload).expect("this table encoded the record"));
        session.recount_bytes();
        session
    }
}

impl SessionTable {
    pub fn new() -> Self {
        Self {
            resident: HashedMap::with_entry_hash(|_, session| session.compute_hash()),
            encoded: HashedMap::with_entry_hash(|_, record| xxh3_64(&record.payload)),
            decoded_uids: Mutex::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.resident.len() + self.encoded.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn contains_key(&self, uid: &SessionUid) -> bool {
        self.resident.contains_key(uid) || self.encoded.contains_key(uid)
    }

    /// In no order.
    pub fn keys(&self) -> impl Iterator<Item = &SessionUid> {
        self.resident.keys().chain(self.encoded.keys())
    }

    /// Includes every session with an owner, a pin or any hot bytes, in no order.
    pub fn iterate_resident(&self) -> impl Iterator<Item = &SessionRecord> {
        self.resident.values().map(Box::as_ref)
    }

    /// An encoded record then takes its full memory until the next command. Use `load` to visit many sessions.
    #[inline]
    pub fn get(&self, uid: &SessionUid) -> Option<&SessionRecord> {
        self.resident.get(uid).or_else(|| self.get_decoded_copy(uid)).map(Box::as_ref)
    }

    #[cold]
    #[expect(clippy::borrowed_box, reason = "it is the alternative to a resident entry")]
    fn get_decoded_copy(&self, uid: &SessionUid) -> Option<&Box<SessionRecord>> {
        let record = self.encoded.get(uid)?;
        Some(record.decoded.get_or_init(|| {
            self.decoded_uids.lock().unwrap_or_else(PoisonError::into_inner).push(*uid);
            record.decode()
        }))
    }

    /// The session must exist.
    pub fn load(&self, uid: &SessionUid) -> LoadedRecord<'_> {
        match self.resident.get(uid) {
            Some(session) => LoadedRecord::Resident(session),
            None => LoadedRecord::Decoded(self.encoded[uid].decode()),
        }
    }

    #[inline]
    pub fn drop_decoded_copies(&mut self) {
        while let Some(uid) = self.decoded_uids.get_mut().unwrap_or_else(PoisonError::into_inner).pop() {
            if self.encoded.contains_key(&uid) {
                self.encoded.change_entry(&uid, |record| {
                    record.decoded.take();
                    0
                });
            }
        }
    }

    pub fn insert(&mut self, uid: SessionUid, session: Box<SessionRecord>) {
        debug_assert!(!self.contains_key(&uid), "session uid {uid} is inserted twice");
        if session.can_be_encoded() {
            // A copy, because shrinking a buffer need not free anything.
            self.encoded.insert(uid, EncodedRecord { payload: session.encode()[..].into(), decoded: OnceLock::new() });
            self.encoded.limit_changed_entries();
        } else {
            self.resident.insert(uid, session);
            self.resident.limit_changed_entries();
        }
    }

    pub fn remove(&mut self, uid: &SessionUid) -> Option<Box<SessionRecord>> {
        self.resident.remove(uid).or_else(|| {
            let mut record = self.encoded.remove(uid)?;
            Some(record.decoded.take().unwrap_or_else(|| record.decode()))
        })
    }

    /// For a change of the tail, after which the record cannot be encoded.
    pub fn get_mut(&mut self, uid: &SessionUid) -> Option<&mut SessionRecord> {
        self.make_resident(uid);
        self.resident.get_mut(uid).map(Box::as_mut)
    }

    /// As `get_mut`, with the contract of `HashedMap::change_entry`.
    #[inline]
    pub fn change_entry(&mut self, uid: &SessionUid, change: impl FnOnce(&mut SessionRecord) -> u64) {
        self.make_resident(uid);
        self.resident.change_entry(uid, |session| change(session));
    }

    #[inline]
    fn make_resident(&mut self, uid: &SessionUid) {
        if !self.resident.contains_key(uid)
            && let Some(record) = self.encoded.remove(uid)
        {
            self.resident.insert(*uid, record.decode());
        }
    }

    pub fn compute_hash(&mut self) -> u64 {
        self.resident.compute_hash().wrapping_add(self.encoded.compute_hash())
    }

    #[cfg(test)]
    pub fn count_changed_entries(&self) -> usize {
        self.resident.count_changed_entries()
    }
}

impl Index<&SessionUid> for SessionTable {
    type Output = SessionRecord;

    fn index(&self, uid: &SessionUid) -> &SessionRecord {
        self.get(uid).expect("the uid is that of a session")
    }
}

impl Deref for LoadedRecord<'_> {
    type Target = SessionRecord;

    fn deref(&self) -> &SessionRecord {
        match self {
            Self::Resident(session) => session,
            Self::Decoded(session) => session,
        }
    }
}

impl PartialEq for SessionTable {
    fn eq(&self, other: &Self) -> bool {
        self.resident == other.resident && self.encoded == other.encoded
    }
}

impl Eq for SessionTable {}

impl PartialEq for EncodedRecord {
    fn eq(&self, other: &Self) -> bool {
        self.payload == other.payload
    }
}
