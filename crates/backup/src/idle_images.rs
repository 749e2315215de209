//! The objects that hold the images of idle sessions. They lie among the sessions' bulk packs, and their shard says when
//! they are deleted.

use futures::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use quirelog_format::{ObjectKey, PackId, PinId, SessionUid};
use quirelog_protocol::shard::ImageObject;

use crate::segment::{Image, decode_checked, encode_checked};
use crate::{Archiver, Result, ShardArchive};

/// The shard bounds the bytes of the queued images.
const UPLOAD_CONCURRENCY: usize = 128;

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
