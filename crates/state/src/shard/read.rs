//! Replies that carry tail records, blobs or events. The machine decides what they contain, and takes along whatever is not
//! flushed yet; the driver reads the rest from storage on another thread.

use std::ops::Range;

use bytes::Bytes;
use quirelog_format::{CommitRecord, Epoch, Lsn, Manifest, PackId, PinId, Tier, WorkflowSummary};
use quirelog_protocol::shard::{Rejection, Reply, SessionImage};

use super::keys::{BLOB_CHUNK_BYTES, get_chunk_key, get_event_key, get_segment_key};
use super::session::SessionRecord;
use super::tail::{LsnRange, decode_segment};
use super::workflow_index::SearchRead;
use super::{Answer, ShardMachine, ensure_valid};
use crate::storage::{StateStorage, StorageError, decode_payload, get_required, report_corruption};

const MAX_PRELOAD_BYTES: u32 = 16 << 20;

/// The reply that carries an image.
pub enum ImageReply {
    Opened(Epoch),
    Pinned(PinId),
    Image,
}

enum BlobSource {
    Memory(Bytes),
    Storage(PackId, Range<usize>),
}

struct ImageRead {
    reply: ImageReply,
    /// Lacks the flushed records and the blobs.
    image: Box<SessionImage>,
    tail_range: LsnRange,
    segment_lsns: Vec<Lsn>,
    blobs: Vec<(PackId, BlobSource)>,
}

enum Read {
    Blob(BlobSource),
    Image(ImageRead),
    Search(SearchRead),
    /// A stored chunk of the backup's queue, from an offset.
    Events {
        chunk_position: u64,
        offset: usize,
    },
}

pub struct PendingRead(Read);

impl PendingRead {
    pub(super) fn from_event_chunk(chunk_position: u64, offset: usize) -> Self {
        Self(Read::Events { chunk_position, offset })
    }

    pub(super) fn from_search(read: SearchRead) -> Self {
        Self(Read::Search(read))
    }

    /// `storage` must hold every flush taken before this read was returned, and none taken after it: use a snapshot,
    /// or run reads and writes in one queue.
    pub fn resolve(self, storage: &dyn StateStorage) -> Result<Reply, StorageError> {
        match self.0 {
            Read::Blob(source) => source.read_bytes(storage).map(Reply::Blob),
            Read::Image(read) => read.resolve(storage),
            Read::Search(read) => read.resolve(storage),
            Read::Events { chunk_position, offset } => {
                let key = get_event_key(chunk_position);
                let chunk = decode_payload(&key, get_required(storage, &key)?)?;
                let events = chunk.get(offset..).ok_or_else(|| report_corruption(&key, "is short"))?;
                Ok(Reply::Blob(chunk.slice_ref(events)))
            }
        }
    }

    pub(super) fn list_keys(&self) -> Vec<Vec<u8>> {
        match &self.0 {
            Read::Blob(source) => source.list_keys(),
            Read::Image(read) => read.segment_lsns.iter().map(|&lsn| get_segment_key(read.image.uid, lsn)).collect(),
            Read::Search(_) => Vec::new(),
            Read::Events { chunk_position, .. } => vec![get_event_key(*chunk_position)],
        }
    }
}

impl Answer {
    /// The pin that the command has created, if its reply reads storage.
    pub fn get_new_pin(&self) -> Option<PinId> {
        let Self::Pending(read) = self else { return None };
        let Read::Image(ImageRead { reply: ImageReply::Pinned(pin), .. }) = &read.0 else { return None };
        Some(*pin)
    }

    /// Returns the reply, reading `storage` as `PendingRead::resolve` does if it must.
    pub fn resolve(self, storage: &dyn StateStorage) -> Result<Reply, StorageError> {
        match self {
            Self::Ready(reply) => Ok(reply),
            Self::Pending(read) => read.resolve(storage),
        }
    }
}

impl BlobSource {
    fn list_keys(&self) -> Vec<Vec<u8>> {
        let Self::Storage(pack, range) = self else { return Vec::new() };
        let indexes = range.start / BLOB_CHUNK_BYTES..range.end.div_ceil(BLOB_CHUNK_BYTES);
        indexes.map(|index| get_chunk_key(*pack, index)).collect()
    }

    fn read_bytes(self, storage: &dyn StateStorage) -> Result<Bytes, StorageError> {
        let (pack, range) = match self {
            Self::Memory(bytes) => return Ok(bytes),
            Self::Storage(pack, range) => (pack, range),
        };
        let mut parts = Vec::new();
        let mut offset = range.start;
        while offset < range.end {
            let key = get_chunk_key(pack, offset / BLOB_CHUNK_BYTES);
            let chunk = decode_payload(&key, get_required(storage, &key)?)?;
            let start = offset % BLOB_CHUNK_BYTES;
            let size_bytes = (range.end - offset).min(BLOB_CHUNK_BYTES - start);
            let part = chunk.get(start..start + size_bytes).ok_or_else(|| report_corruption(&key, "is short"))?;
            parts.push(chunk.slice_ref(part));
            offset += size_bytes;
        }
        Ok(if let [part] = &parts[..] { part.clone() } else { parts.concat().into() })
    }
}

impl ImageRead {
    fn resolve(self, storage: &dyn StateStorage) -> Result<Reply, StorageError> {
        let mut image = self.image;
        let mut tail: Vec<CommitRecord> = Vec::new();
        for first_lsn in self.segment_lsns {
            let key = get_segment_key(image.uid, first_lsn);
            let records = decode_segment(&key, get_required(storage, &key)?)?;
            tail.extend(records.into_iter().filter(|record| self.tail_range.contains(&record.state.lsn)));
        }
        tail.append(&mut image.tail);
        // A restored segment is in memory until the next flush, although later ones are not.
        tail.sort_by_key(|record| record.state.lsn);
        if !tail.iter().map(|record| record.state.lsn.0).eq(self.tail_range.start().0..=self.tail_range.end().0) {
            return Err(StorageError::Corrupt(format!("the tail of session uid {} has a gap", image.uid)));
        }
        image.tail = tail;
        for (pack, source) in self.blobs {
            image.blobs.push((pack, source.read_bytes(storage)?));
        }
        Ok(self.reply.wrap_image(image))
    }
}

impl ImageReply {
    fn wrap_image(self, image: Box<SessionImage>) -> Reply {
        match self {
            Self::Opened(epoch) => Reply::Opened { epoch, image },
            Self::Pinned(pin) => Reply::Pinned { pin, image },
            Self::Image => Reply::Image(image),
        }
    }
}

impl ShardMachine {
    pub(super) fn read_blob(&self, pack: PackId, offset: u32, size_bytes: u32) -> Result<Answer, Rejection> {
        let Some(blob_bytes @ 1..) = self.find_pack(pack).and_then(|pack| pack.blob_size_bytes) else {
            return Err(Rejection::PackMissing(pack));
        };
        let range = offset as usize..offset as usize + size_bytes as usize;
        ensure_valid!(
            range.end <= blob_bytes as usize,
            "range {range:?} exceeds the {blob_bytes} bytes of pack {pack}"
        );
        Ok(match self.locate_blob(pack, range) {
            BlobSource::Memory(bytes) => Answer::Ready(Reply::Blob(bytes)),
            source => Answer::Pending(Box::new(PendingRead(Read::Blob(source)))),
        })
    }

    fn locate_blob(&self, pack: PackId, range: Range<usize>) -> BlobSource {
        match self.unflushed.blobs.get(&pack) {
            Some(blob) => BlobSource::Memory(blob.slice(range)),
            None => BlobSource::Storage(pack, range),
        }
    }

    pub(super) fn read_current_image(&self, session: &SessionRecord, preload_bytes: u32, reply: ImageReply) -> Answer {
        self.read_image(session, (&session.manifest, session.get_tail_range(), session.summary), preload_bytes, reply)
    }

    pub(super) fn read_pinned_image(&self, id: PinId, preload_bytes: u32) -> Result<Answer, Rejection> {
        let (session, pin) = self.find_pin(id)?;
        let version = (&pin.manifest, pin.get_tail_range(), pin.summary);
        Ok(self.read_image(session, version, preload_bytes, ImageReply::Image))
    }

    fn read_image(
        &self,
        session: &SessionRecord,
        (manifest, tail_range, summary): (&Manifest, LsnRange, WorkflowSummary),
        preload_bytes: u32,
        reply: ImageReply,
    ) -> Answer {
        let (segment_lsns, tail) = session.tail.locate_records(session.uid, &tail_range, &self.unflushed.segments);
        let blobs = self.select_preloaded_blobs(manifest, preload_bytes);
        let image = Box::new(SessionImage {
            session: session.id.clone(),
            uid: session.uid,
            last_delete: self.tombstones.get(&session.id).copied().filter(|_| matches!(reply, ImageReply::Opened(_))),
            manifest: manifest.clone(),
            tail,
            summary,
            blobs: Vec::new(),
        });
        if segment_lsns.is_empty() && blobs.is_empty() {
            return Answer::Ready(reply.wrap_image(image));
        }
        let read = ImageRead { reply, image, tail_range, segment_lsns, blobs };
        Answer::Pending(Box::new(PendingRead(Read::Image(read))))
    }

    fn select_preloaded_blobs(&self, manifest: &Manifest, preload_bytes: u32) -> Vec<(PackId, BlobSource)> {
        let mut packs: Vec<_> = manifest.packs.iter().rev().filter(|info| info.tier != Tier::Cold).collect();
        packs.sort_by_key(|info| (info.tier != Tier::Bulk, !info.is_warm_set));
        let mut remaining_bytes = u64::from(preload_bytes.min(MAX_PRELOAD_BYTES));
        let mut blobs = Vec::new();
        for info in packs {
            let size_bytes = info.hot_size_bytes();
            if size_bytes > remaining_bytes || !self.uids_by_pack.contains_key(&info.id) {
                continue;
            }
            let source = self.locate_blob(info.id, 0..size_bytes as usize);
            if !self.has_missing_keys() || !source.list_keys().iter().any(|key| self.is_missing(key)) {
                remaining_bytes -= size_bytes;
                blobs.push((info.id, source));
            }
        }
        blobs
    }
}
