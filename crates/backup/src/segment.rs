//! The stored formats of the archive. See docs/formats.md.
//!
//! A segment is its extents followed by its index. The index lists what happened in log order, and the extents are in
//! order of session, so one ranged GET returns all that a segment holds of a session, or of a range of sessions.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use quirelog_format::{
    CommitRecord, DatabaseState, Lsn, Manifest, PackId, PinId, SessionId, SessionUid, WorkflowSummary,
};
use quirelog_protocol::codec::{decode_message, encode_message};
use quirelog_protocol::shard::{ArchiveEvent, Cut, CutMark, SessionImage, ShardSequence};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::pinned_images::{BlobKey, PinnedImage};

const FORMAT_VERSION: u8 = 1;
/// The size of the value (u32), its version (u8), and a hash of all before it (u64).
pub const TRAILER_BYTES: usize = 13;
/// Orders the extents of `Entry::DeletedKeys` after those of all sessions. It is not stored.
const DELETED_KEYS_UID: SessionUid = SessionUid(u64::MAX);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub offset: u64,
    pub size_bytes: u64,
    pub hash: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// The extent holds `ArchiveEvent::Record`s.
    Records {
        uid: SessionUid,
        last_lsn: Lsn,
        extent: Extent,
    },
    Create {
        session: SessionId,
        uid: SessionUid,
    },
    /// The extent holds an `Image`. It is `None` if the session was damaged on every store node and the archive lacks
    /// that state. An entry with the session's last intact state then comes just before, if there is one.
    Image {
        session: SessionId,
        uid: SessionUid,
        lsn: Lsn,
        extent: Option<Extent>,
    },
    Delete {
        session: SessionId,
        uid: SessionUid,
        tombstone: Option<ShardSequence>,
    },
    /// Stored before protocol version 5. A `Period` has every mark in this form.
    Cut(CutMark),
    /// From cluster version 4. The extent holds `ArchiveEvent::DeletedKeys`.
    DeletedKeys {
        extent: Extent,
    },
    UnconfirmedCut(CutMark),
    CutConfirmation(Cut),
    /// From cluster version 6. The extent holds an `Image` without the blobs that the session's previous image has, which
    /// is in the same period.
    IncrementalImage {
        session: SessionId,
        uid: SessionUid,
        lsn: Lsn,
        extent: Extent,
    },
}

/// All that the hot tier holds of one state of a session.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    pub manifest: Manifest,
    pub tail: Vec<CommitRecord>,
    pub summary: WorkflowSummary,
    /// The hot blob of each pack of the manifest.
    pub blobs: Vec<(PackId, Bytes)>,
}

impl Image {
    pub fn get_lsn(&self) -> Lsn {
        self.get_state().lsn
    }

    pub fn into_session_image(self, session: SessionId, uid: SessionUid) -> SessionImage {
        let Self { manifest, tail, summary, blobs } = self;
        SessionImage { session, uid, last_delete: None, manifest, tail, summary, blobs }
    }

    pub fn get_state(&self) -> DatabaseState {
        self.tail.last().map_or(self.manifest.state, |record| record.state)
    }
}

impl From<SessionImage> for Image {
    fn from(SessionImage { manifest, tail, summary, blobs, .. }: SessionImage) -> Self {
        Self { manifest, tail, summary, blobs }
    }
}

impl Extent {
    pub fn describe(offset: usize, contents: &[u8]) -> Self {
        Self { offset: offset as u64, size_bytes: contents.len() as u64, hash: xxh3_64(contents) }
    }

    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.size_bytes
    }

    /// `bytes` are those of the segment from `start` on.
    pub fn extract_bytes(&self, bytes: &Bytes, start: u64) -> Result<Bytes, String> {
        let offset = (self.offset - start) as usize;
        let contents = bytes.get(offset..).and_then(|rest| rest.get(..self.size_bytes as usize));
        let contents = contents.filter(|contents| xxh3_64(contents) == self.hash);
        contents
            .map(|contents| bytes.slice_ref(contents))
            .ok_or(format!("fails the checksum at offset {}", self.offset))
    }
}

impl Entry {
    pub fn get_uid(&self) -> Option<SessionUid> {
        match *self {
            Self::Records { uid, .. }
            | Self::Create { uid, .. }
            | Self::Image { uid, .. }
            | Self::IncrementalImage { uid, .. }
            | Self::Delete { uid, .. } => Some(uid),
            Self::Cut(_) | Self::DeletedKeys { .. } | Self::UnconfirmedCut(_) | Self::CutConfirmation(_) => None,
        }
    }

    pub fn get_session(&self) -> Option<&SessionId> {
        match self {
            Self::Create { session, .. }
            | Self::Image { session, .. }
            | Self::IncrementalImage { session, .. }
            | Self::Delete { session, .. } => Some(session),
            _ => None,
        }
    }

    pub fn get_extent(&self) -> Option<Extent> {
        match *self {
            Self::Records { extent, .. } | Self::IncrementalImage { extent, .. } | Self::DeletedKeys { extent } => {
                Some(extent)
            }
            Self::Image { extent, .. } => extent,
            Self::Create { .. } | Self::Delete { .. } => None,
            Self::Cut(_) | Self::UnconfirmedCut(_) | Self::CutConfirmation(_) => None,
        }
    }

    pub fn set_extent(&mut self, range: Range<u64>, hash: u64) {
        if let Self::Records { extent, .. }
        | Self::Image { extent: Some(extent), .. }
        | Self::IncrementalImage { extent, .. }
        | Self::DeletedKeys { extent } = self
        {
            *extent = Extent { offset: range.start, size_bytes: range.end - range.start, hash };
        }
    }

    pub fn get_mark(&self) -> Option<&CutMark> {
        if let Self::Cut(mark) | Self::UnconfirmedCut(mark) = self { Some(mark) } else { None }
    }
}

/// Encodes an index, a record or an image. `position` seeds the hash, so an object under another key fails it.
pub fn encode_checked(value: &impl Serialize, position: u64) -> Vec<u8> {
    encode_versioned(value, FORMAT_VERSION, position)
}

pub fn encode_versioned(value: &impl Serialize, version: u8, position: u64) -> Vec<u8> {
    let mut bytes = encode_message(value);
    bytes.extend((bytes.len() as u32).to_le_bytes());
    bytes.push(version);
    bytes.extend(xxh3_64_with_seed(&bytes, position).to_le_bytes());
    bytes
}

/// The size of the checked value with which `suffix` ends. It is unverified.
pub fn get_checked_size(suffix: &[u8]) -> Option<usize> {
    let trailer = suffix.last_chunk::<TRAILER_BYTES>()?;
    Some(u32::from_le_bytes(*trailer.first_chunk()?) as usize + TRAILER_BYTES)
}

/// The version of the checked value with which `suffix` ends. It is unverified.
pub fn get_version(suffix: &[u8]) -> Option<u8> {
    suffix.last_chunk::<TRAILER_BYTES>().map(|trailer| trailer[size_of::<u32>()])
}

/// Decodes the checked value with which `suffix` ends.
pub fn decode_checked<T: DeserializeOwned>(suffix: &[u8], position: u64) -> Result<T, String> {
    decode_versioned(suffix, FORMAT_VERSION, position)
}

pub fn decode_versioned<T: DeserializeOwned>(suffix: &[u8], expected_version: u8, position: u64) -> Result<T, String> {
    let start = get_checked_size(suffix).and_then(|size_bytes| suffix.len().checked_sub(size_bytes));
    let parts = start.and_then(|start| suffix[start..].split_last_chunk::<8>());
    let (body, _) = parts
        .filter(|(body, hash)| xxh3_64_with_seed(body, position).to_le_bytes() == **hash)
        .ok_or("fails its checksum")?;
    match body[body.len() - 1] {
        version if version == expected_version => {
            decode_message(&body[..body.len() - 5]).map_err(|error| error.to_string())
        }
        version => Err(format!("has version {version}, expected {expected_version}")),
    }
}

/// Removes the first event from `bytes`, and returns it with its encoding.
pub fn take_event(bytes: &mut Bytes) -> Result<(ArchiveEvent, Bytes), String> {
    let (event, remainder) =
        postcard::take_from_bytes(bytes).map_err(|error| format!("has a malformed event: {error}"))?;
    Ok((event, bytes.split_to(bytes.len() - remainder.len())))
}

pub enum ExtentPart {
    Bytes(Bytes),
    /// A blob that is still on the shard, where `pin` keeps it.
    Blob {
        pin: PinId,
        key: BlobKey,
    },
}

impl ExtentPart {
    fn get_size_bytes(&self) -> u64 {
        match self {
            Self::Bytes(bytes) => bytes.len() as u64,
            Self::Blob { key: (_, size_bytes), .. } => *size_bytes,
        }
    }
}

#[derive(Default)]
pub struct SegmentBuilder {
    entries: Vec<Entry>,
    /// The parts of each extent, by session and entry index.
    extents: BTreeMap<(SessionUid, usize), Vec<ExtentPart>>,
    /// The index of each session's `Records` entry that may still grow.
    open_entries: BTreeMap<SessionUid, usize>,
    pub size_bytes: u64,
}

impl SegmentBuilder {
    pub fn add_record(&mut self, record: &CommitRecord, encoded_event: Bytes) {
        let (uid, last_lsn) = (record.uid, record.state.lsn);
        let index = *self.open_entries.entry(uid).or_insert(self.entries.len());
        let entry = Entry::Records { uid, last_lsn, extent: Extent::default() };
        match self.entries.get_mut(index) {
            Some(open_entry) => *open_entry = entry,
            None => self.entries.push(entry),
        }
        self.add_part(uid, index, ExtentPart::Bytes(encoded_event));
    }

    pub fn add_deleted_keys(&mut self, encoded_event: Bytes) {
        let index = *self.open_entries.entry(DELETED_KEYS_UID).or_insert(self.entries.len());
        if index == self.entries.len() {
            self.entries.push(Entry::DeletedKeys { extent: Extent::default() });
        }
        self.add_part(DELETED_KEYS_UID, index, ExtentPart::Bytes(encoded_event));
    }

    pub fn add_image(&mut self, session: SessionId, uid: SessionUid, image: Option<&Image>) {
        if let Some(image) = image {
            self.add_part(uid, self.entries.len(), ExtentPart::Bytes(encode_message(image).into()));
        }
        let (lsn, extent) = (image.map(Image::get_lsn).unwrap_or_default(), image.map(|_| Extent::default()));
        self.add_entry(Entry::Image { session, uid, lsn, extent });
    }

    /// With `new_blob_keys` the image is incremental, and holds only those blobs. The parts are the encoding of an `Image`.
    pub fn add_pinned_image(&mut self, pinned: &PinnedImage, new_blob_keys: Option<Vec<BlobKey>>) {
        let SessionImage { session, uid, manifest, tail, summary, .. } = &pinned.image;
        let (session, uid, index) = (session.clone(), *uid, self.entries.len());
        let (lsn, extent) = (tail.last().map_or(manifest.state, |record| record.state).lsn, Extent::default());
        self.add_entry(match new_blob_keys {
            Some(_) => Entry::IncrementalImage { session, uid, lsn, extent },
            None => Entry::Image { session, uid, lsn, extent: Some(extent) },
        });
        let blob_keys = new_blob_keys.unwrap_or_else(|| pinned.iterate_blob_keys().collect());
        let header = encode_message(&(manifest, tail, summary, blob_keys.len()));
        self.add_part(uid, index, ExtentPart::Bytes(header.into()));
        for key in blob_keys {
            self.add_part(uid, index, ExtentPart::Bytes(encode_message(&key).into()));
            let blob = pinned.find_blob(key).map_or(ExtentPart::Blob { pin: pinned.pin, key }, ExtentPart::Bytes);
            self.add_part(uid, index, blob);
        }
    }

    /// `pinned` must be the image of the last entry.
    pub fn complete_last_image(&mut self, pinned: &PinnedImage) {
        self.entries.pop();
        let parts = self.extents.remove(&(pinned.image.uid, self.entries.len())).unwrap_or_default();
        self.size_bytes -= parts.iter().map(ExtentPart::get_size_bytes).sum::<u64>();
        self.add_pinned_image(pinned, None);
    }

    /// Records that come later are not grouped with those before `entry`.
    pub fn add_entry(&mut self, entry: Entry) {
        match entry.get_uid() {
            Some(uid) => drop(self.open_entries.remove(&uid)),
            // Its order among the records has no meaning.
            None if matches!(entry, Entry::CutConfirmation(_)) => {}
            None => self.open_entries.clear(),
        }
        self.entries.push(entry);
    }

    fn add_part(&mut self, uid: SessionUid, index: usize, part: ExtentPart) {
        self.size_bytes += part.get_size_bytes();
        self.extents.entry((uid, index)).or_default().push(part);
    }

    pub fn has_session(&self, uid: SessionUid) -> bool {
        self.entries.iter().any(|entry| entry.get_uid() == Some(uid))
    }

    pub fn list_marks(&self) -> Vec<CutMark> {
        self.entries.iter().filter_map(Entry::get_mark).copied().collect()
    }

    /// Returns the index, whose extents are not yet set, and the parts of each extent in stored order, with its entry's index.
    pub fn into_parts(self) -> (Vec<Entry>, Vec<(usize, Vec<ExtentPart>)>) {
        (self.entries, self.extents.into_iter().map(|((_, index), parts)| (index, parts)).collect())
    }
}
