//! Takes the image of a session that is damaged on every store node from the archive itself, so that the copy there does
//! not expire with its base.

use bytes::Bytes;
use object_store::GetRange;
use quirelog_format::{DatabaseState, PackIndex, PackInfo, PinId, SessionId, SessionUid, Tier};
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{ArchiveCommand, Query, Rejection, Reply, get_position_generation};

use crate::pinned_images::get_blob_key;
use crate::restore::get_pack_path;
use crate::segment::{Image, SegmentBuilder};
use crate::{Archiver, Error, Result, fetch_status};

/// A reply leaves out the blobs that the shard has lost, so only a lost tail fails the load.
const PRELOAD_BYTES: u32 = 1 << 20;

impl Archiver {
    /// Adds the image of `pin` if other copies complete it. Otherwise it adds the last intact state of `uid` before `position`,
    /// and an omission unless that is the state of `pin`.
    pub(crate) async fn rebuild_image(
        &self,
        builder: &mut SegmentBuilder,
        position: u64,
        session: SessionId,
        uid: SessionUid,
        pin: PinId,
    ) -> Result<()> {
        let last_image = match self.load_last_image(position, &session, uid).await {
            Err(error @ (Error::Corrupt(_) | Error::Missing(_))) => {
                tracing::error!(%session, %error, "cannot read the archived copy of a damaged session");
                None
            }
            result => result?,
        };
        if let Some(image) = self.repair_image(pin, last_image.as_ref().map(|(image, _)| image)).await? {
            tracing::warn!(%session, "the backup used another copy of a hot blob that is damaged on every store node");
            builder.add_image(session, uid, Some(&image));
            return Ok(());
        }
        if let Some((image, is_continued)) = last_image {
            let packs = image.manifest.packs.iter().map(|info| info.id).collect();
            self.submit(ArchiveCommand::ExtendRetention(packs)).await?;
            builder.add_image(session.clone(), uid, Some(&image));
            if self.is_pinned_state(image.get_state(), is_continued, &session, pin).await? {
                tracing::warn!(%session, "the backup keeps its copy of a session that is damaged on every store node");
                return Ok(());
            }
        }
        tracing::error!(%session, "the backup omits a session that is damaged on every store node");
        builder.add_image(session, uid, None);
        Ok(())
    }

    /// Returns the image of `pin` if its tail is intact and each of its hot blobs has a copy: in `last_image`, on the
    /// shard, or in a bulk object.
    async fn repair_image(&self, pin: PinId, last_image: Option<&Image>) -> Result<Option<Image>> {
        let mut image = match self.query(Query::LoadPin { pin, preload_bytes: PRELOAD_BYTES }).await {
            Ok(Reply::Image(image)) => *image,
            Ok(_) => return Err(Error::from_unexpected_reply("LoadPin")),
            Err(Error::Store(StoreError::Rejected(Rejection::ValueLost))) => return Ok(None),
            Err(error) => return Err(error),
        };
        let preloaded_blobs = std::mem::take(&mut image.blobs);
        for info in &image.manifest.packs {
            let mut known_blobs = preloaded_blobs.iter().chain(last_image.iter().flat_map(|image| &image.blobs));
            // A pack's blob is empty while it is cold, and its index before and after that.
            let blob =
                match known_blobs.find(|(pack, blob)| *pack == info.id && blob.len() as u64 == info.hot_size_bytes()) {
                    Some((_, blob)) => Some(blob.clone()),
                    None if info.tier == Tier::Cold => Some(Bytes::new()),
                    None => self.read_durable_blob(image.uid, info).await?,
                };
            let Some(blob) = blob else { return Ok(None) };
            image.blobs.push((info.id, blob));
        }
        Ok(Some(image.into()))
    }

    /// Returns `None` if every copy is lost.
    async fn read_durable_blob(&self, uid: SessionUid, info: &PackInfo) -> Result<Option<Bytes>> {
        match self.read_blob(get_blob_key(info)).await? {
            None if info.tier.has_object() => self.read_bulk_index(uid, info).await,
            blob => Ok(blob),
        }
    }

    /// Reads the hot blob of a bulk pack, which is its index, from the end of its object. Returns `None` if that is lost too.
    async fn read_bulk_index(&self, uid: SessionUid, info: &PackInfo) -> Result<Option<Bytes>> {
        let (path, size_bytes) = (get_pack_path(self.archive.layout.cluster, uid, info), info.hot_size_bytes());
        let range = GetRange::Bounded(info.size_bytes.saturating_sub(size_bytes)..info.size_bytes);
        let verify = |blob: Bytes| PackIndex::decode(info, &blob).map(|_| blob).map_err(|error| error.to_string());
        match self.archive.bucket.read_object(&path, Some(range), size_bytes, verify).await {
            Err(Error::Corrupt(_) | Error::Missing(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Also returns whether the archive has every record of the session up to `position`.
    async fn load_last_image(
        &self,
        position: u64,
        session: &SessionId,
        uid: SessionUid,
    ) -> Result<Option<(Image, bool)>> {
        let expired_position = fetch_status(&*self.store, self.shard).await?.expired_position;
        let archive = self.archive.clone().skip_to(expired_position).stop_at(position);
        let mut history = archive.open_history(session, get_position_generation(position)).await?;
        let Some((state, is_continued)) = history.find_last_state(uid, position).await? else { return Ok(None) };
        Ok(Some((archive.load_state_without_limit(&state).await?.into(), is_continued)))
    }

    async fn is_pinned_state(
        &self,
        state: DatabaseState,
        is_continued: bool,
        session: &SessionId,
        pin: PinId,
    ) -> Result<bool> {
        match self.query(Query::LoadPin { pin, preload_bytes: 0 }).await {
            Ok(Reply::Image(image)) => return Ok(Image::from(*image).get_state() == state),
            Ok(_) => return Err(Error::from_unexpected_reply("LoadPin")),
            // The pin has a tail, so its state comes from a record and not from a staged commit.
            Err(Error::Store(StoreError::Rejected(Rejection::ValueLost))) if is_continued => return Ok(true),
            Err(Error::Store(StoreError::Rejected(Rejection::ValueLost))) => {}
            Err(error) => return Err(error),
        }
        match self.query(Query::GetSession(session.clone())).await {
            Ok(Reply::Status(status)) => Ok(status.state == state),
            Ok(_) | Err(Error::Store(StoreError::Rejected(Rejection::NotFound))) => Ok(false),
            Err(error) => Err(error),
        }
    }
}
