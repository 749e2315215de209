//! The objects that hold the images of idle sessions. They lie among the sessions' bulk packs, and their shard says when
//! they are deleted.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use quirelog_format::{ObjectKey, PackId, PinId, SessionUid};
use quirelog_protocol::shard::{ArchiveCommand, ImageObject};

use crate::segment::{Image, decode_checked, encode_checked};
use crate::{Archiver, Error, Result, ShardArchive};

/// The shard bounds the bytes of the queued images.
const UPLOAD_CONCURRENCY: usize = 128;
const MAX_REPLACED_IMAGE_COUNT: usize = 1000;

/// An `ArchiveEvent::IdleImage`.
pub(crate) type ImageRequest = (SessionUid, PinId, PackId);

impl ShardArchive {
    fn get_image_path(&self, uid: SessionUid, pack: PackId) -> Path {
        Path::from(ObjectKey { cluster: self.layout.cluster, uid, pack }.to_string())
    }

    pub(crate) async fn read_image_object(&self, uid: SessionUid, object: ImageObject) -> Result<Image> {
        let decode = |bytes: bytes::Bytes| decode_checked(&bytes, object.pack.0);
        self.bucket.read_object(&self.get_image_path(uid, object.pack), None, object.size_bytes.into(), decode).await
    }
}

impl Archiver {
    /// Has the shard give up the image objects that its newest catalog names and the bucket lacks. It skips a catalog
    /// that is not after `checked_position`, which it advances.
    pub(crate) async fn replace_lost_images(&self, checked_position: &mut u64) -> Result<()> {
        let ShardArchive { bucket, layout, .. } = &self.archive;
        let Some(base) = self.archive.list_bases().await?.pop().filter(|base| base.position > *checked_position) else {
            return Ok(());
        };
        let sessions = self.archive.read_catalog(base).await?.sessions.into_iter();
        let mut images = Vec::from_iter(sessions.filter_map(|session| Some((session.id, session.uid, session.image?))));
        if !images.is_empty() {
            let prefix = Path::from(ObjectKey::format_shard_prefix(layout.cluster, self.shard));
            let objects = bucket.list_objects(&prefix, prefix.clone(), |_| true).await?;
            let listed = BTreeSet::from_iter(objects.into_iter().map(|object| (object.location, object.size)));
            images.retain(|(_, uid, image)| {
                !listed.contains(&(self.archive.get_image_path(*uid, image.pack), image.size_bytes.into()))
            });
        }
        for images in images.chunks(MAX_REPLACED_IMAGE_COUNT) {
            let mut lost_images = Vec::new();
            for (session, uid, image) in images {
                // The listing may lag.
                match bucket.get_object_size(&self.archive.get_image_path(*uid, image.pack)).await {
                    Ok(size_bytes) if size_bytes == u64::from(image.size_bytes) => {}
                    Ok(_) | Err(Error::Missing(_)) => lost_images.push((session.clone(), image.pack)),
                    Err(error) => return Err(error),
                }
            }
            if !lost_images.is_empty() {
                self.submit(ArchiveCommand::ReplaceImages(lost_images)).await?;
            }
        }
        *checked_position = base.position;
        Ok(())
    }

    /// Leaves out a session that is damaged on every store node, which the next base then rebuilds, and one with a
    /// large image, which a segment of that base takes in bounded memory.
    pub(crate) async fn upload_idle_images(&self, requests: Vec<ImageRequest>) -> Result<Vec<ImageObject>> {
        let upload_image = |(uid, pin, pack): ImageRequest| async move {
            let pinned = self.load_pinned_image(pin).await?.filter(|pinned| !pinned.is_large());
            let Some(pinned) = pinned else { return Ok(None) };
            let Some(image) = self.complete_image(pinned).await? else { return Ok(None) };
            let bytes = encode_checked(&image, pack.0);
            let size_bytes = bytes.len() as u32;
            self.archive.bucket.put_object(&self.archive.get_image_path(uid, pack), bytes.into()).await?;
            metrics::counter!("quirelog_backup_bytes_total").increment(size_bytes.into());
            Ok(Some(ImageObject { pack, size_bytes }))
        };
        let uploads = stream::iter(requests).map(upload_image).buffer_unordered(UPLOAD_CONCURRENCY);
        uploads.try_filter_map(|object| std::future::ready(Ok(object))).try_collect().await
    }
}
