//! Takes the image of a session that is damaged on every store node from the archive itself, so that the copy there does
//! not expire with its base.

use quirelog_format::{DatabaseState, PinId, SessionId, SessionUid};
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{ArchiveCommand, Query, Rejection, Reply, get_position_generation};

use crate::segment::{Image, SegmentBuilder};
use crate::{Archiver, Error, Result, fetch_status};

impl Archiver {
    /// Adds the last intact state of `uid` before `position`, and an omission unless that is the state of `pin`.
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
        if let Some((image, is_continued)) = last_image {
            let packs = image.manifest.packs.iter().map(|info| info.id).collect();
            match self.submit(ArchiveCommand::ExtendRetention(packs)).await {
                // Below cluster version 4 the copy lasts only while its bulk packs are live or retained.
                Ok(()) | Err(Error::Store(StoreError::Rejected(Rejection::Invalid(_)))) => {}
                Err(error) => return Err(error),
            }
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
        Ok(Some((archive.load_state(&state).await?.into(), is_continued)))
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
