//! The images in a shard's queue, and which of their hot blobs a segment must hold.
//!
//! While promotions are behind, a session's hot packs have no bound, and each of its images names all of them. So a large
//! image is **incremental**: it leaves out the blobs that the session's previous image in the same period has.
//!
//! Two archivers must write the same bytes to one key, although only one of them may know that previous image. So a large
//! image is complete exactly if it is the last event of its segment. See journal/incremental-images.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use quirelog_format::{PackId, PackInfo, PinId, SessionUid};
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{Query, Rejection, Reply, SessionImage};

use crate::segment::Image;
use crate::{Archiver, Error, Result};

/// An image with this many bytes of blobs is large. That is twice the default threshold of a promotion.
const LARGE_IMAGE_BYTES: u64 = 16 << 20;
/// A reader loads every image back to the last complete one. Together they have at most this multiple of its blobs' bytes.
const MAX_CHAIN_FACTOR: u64 = 2;
const PRELOAD_BYTES: u32 = 1 << 20;

/// A state that a pin keeps on the shard.
pub(crate) struct PinnedImage {
    pub pin: PinId,
    /// It has only some of its blobs.
    pub image: SessionImage,
}

/// The id and the size of a blob. That of a pack is empty while it is cold, and its index before and after that.
pub(crate) type BlobKey = (PackId, u64);

pub(crate) fn get_blob_key(info: &PackInfo) -> BlobKey {
    (info.id, info.hot_size_bytes())
}

impl PinnedImage {
    pub fn iterate_blob_keys(&self) -> impl Iterator<Item = BlobKey> {
        self.image.manifest.packs.iter().map(get_blob_key)
    }

    pub fn is_large(&self) -> bool {
        sum_blob_bytes(self.iterate_blob_keys()) >= LARGE_IMAGE_BYTES
    }

    /// Returns the blob if it needs no query.
    pub fn find_blob(&self, (pack, size_bytes): BlobKey) -> Option<Bytes> {
        let preloaded = self.image.blobs.iter().find(|(other, _)| *other == pack);
        preloaded.map(|(_, blob)| blob.clone()).or((size_bytes == 0).then(Bytes::new))
    }
}

fn sum_blob_bytes(keys: impl Iterator<Item = BlobKey>) -> u64 {
    keys.map(|(_, size_bytes)| size_bytes).sum()
}

#[derive(Clone)]
struct PreviousImage {
    blob_keys: Arc<BTreeSet<BlobKey>>,
    /// The blobs of this image and of those before it, back to the last complete one.
    chain_bytes: u64,
}

/// The last image of each session in the current period, if it is large. An archiver that lacks one writes a complete image.
#[derive(Clone, Default)]
pub(crate) struct PreviousImages {
    /// Every event before this position is accounted for.
    pub end_position: u64,
    images_by_uid: BTreeMap<SessionUid, PreviousImage>,
}

impl PreviousImages {
    /// Returns the blobs that an incremental image of `pinned` holds, or `None` if the image must be complete. `pinned` then
    /// is its session's previous image.
    pub fn add_image(&mut self, pinned: &PinnedImage, may_be_incremental: bool) -> Option<Vec<BlobKey>> {
        let previous = self.images_by_uid.remove(&pinned.image.uid);
        if !pinned.is_large() {
            return None;
        }
        let blob_bytes = sum_blob_bytes(pinned.iterate_blob_keys());
        let increment = previous.filter(|_| may_be_incremental).and_then(|previous| {
            let new_keys: Vec<_> = pinned.iterate_blob_keys().filter(|key| !previous.blob_keys.contains(key)).collect();
            let chain_bytes = previous.chain_bytes + sum_blob_bytes(new_keys.iter().copied());
            (chain_bytes <= MAX_CHAIN_FACTOR * blob_bytes).then_some((new_keys, chain_bytes))
        });
        let (new_keys, chain_bytes) = increment.unzip();
        let blob_keys = Arc::new(pinned.iterate_blob_keys().collect());
        let image = PreviousImage { blob_keys, chain_bytes: chain_bytes.unwrap_or(blob_bytes) };
        self.images_by_uid.insert(pinned.image.uid, image);
        new_keys
    }

    pub fn remove_session(&mut self, uid: SessionUid) {
        self.images_by_uid.remove(&uid);
    }

    /// Periods expire one by one, so no image depends on an earlier period.
    pub fn start_period(&mut self) {
        self.images_by_uid.clear();
    }
}

/// Turns the error for a value that no replica can read into `None`. It must not stop the backup of the other sessions.
fn allow_lost_value<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Store(StoreError::Rejected(Rejection::ValueLost))) => Ok(None),
        result => result.map(Some),
    }
}

impl Archiver {
    /// Returns `None` if the tail is lost on every replica.
    pub(crate) async fn load_pinned_image(&self, pin: PinId) -> Result<Option<PinnedImage>> {
        match allow_lost_value(self.query(Query::LoadPin { pin, preload_bytes: PRELOAD_BYTES }).await)? {
            Some(Reply::Image(image)) => Ok(Some(PinnedImage { pin, image: *image })),
            Some(_) => Err(Error::from_unexpected_reply("LoadPin")),
            None => Ok(None),
        }
    }

    /// Returns `None` if the blob is lost on every replica.
    pub(crate) async fn read_blob(&self, (pack, size_bytes): BlobKey) -> Result<Option<Bytes>> {
        match allow_lost_value(self.query(Query::ReadBlob { pack, offset: 0, size_bytes: size_bytes as u32 }).await)? {
            Some(Reply::Blob(blob)) if blob.len() as u64 == size_bytes => Ok(Some(blob)),
            Some(_) => Err(Error::from_unexpected_reply("ReadBlob")),
            None => Ok(None),
        }
    }

    /// Reads all blobs into memory. Returns `None` if one is lost on every replica.
    pub(crate) async fn complete_image(&self, pinned: PinnedImage) -> Result<Option<Image>> {
        let mut blobs = Vec::new();
        for key in pinned.iterate_blob_keys() {
            let blob = match pinned.find_blob(key) {
                None => self.read_blob(key).await?,
                blob => blob,
            };
            let Some(blob) = blob else { return Ok(None) };
            blobs.push((key.0, blob));
        }
        Ok(Some(Image { blobs, ..pinned.image.into() }))
    }
}
