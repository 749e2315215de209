//! Lets a snapshot of a past state outlive the history without keeping it. Once the hold is all that keeps its base from
//! expiring, the archiver copies the state to an object of its own and detaches the hold.

use quirelog_format::PinId;
use quirelog_protocol::shard::{
    ArchiveCommand, RetentionLease, RetentionStatus, SessionImage, get_position_generation,
};

use crate::layout::parse_last_number;
use crate::segment::{Image, decode_checked, encode_checked};
use crate::{Archiver, Error, Result, ShardArchive, fetch_retention};

/// An image has the hot packs and the tail of one session.
const COPY_SIZE_HINT_BYTES: u64 = 32 << 20;

impl ShardArchive {
    /// Loads the state that the hold `pin` keeps.
    pub async fn load_held_state(&self, pin: PinId, hold: &RetentionLease) -> Result<SessionImage> {
        if let Some(image) = self.read_copy(pin, hold).await? {
            return Ok(image);
        }
        match self.assemble_held_state(hold).await {
            // The hold may have been detached meanwhile.
            Err(error) => self.read_copy(pin, hold).await?.ok_or(error),
            result => result,
        }
    }

    /// The result depends only on `hold`, so that two archivers write the same copy.
    async fn assemble_held_state(&self, hold: &RetentionLease) -> Result<SessionImage> {
        let archive = self.clone().skip_to(hold.base_position);
        let mut history = archive.open_history(&hold.session, get_position_generation(hold.base_position)).await?;
        match history.find_held_state(hold).await? {
            Some(state) => archive.load_state(&state).await,
            None => Err(Error::BulkUnavailable(format!("the bucket does not list LSN {}", hold.lsn))),
        }
    }

    async fn read_copy(&self, pin: PinId, hold: &RetentionLease) -> Result<Option<SessionImage>> {
        let (path, decode) =
            (self.layout.get_copy_path(pin), |bytes: bytes::Bytes| decode_checked::<Image>(&bytes, pin.0));
        match self.bucket.read_object(&path, None, COPY_SIZE_HINT_BYTES, decode).await {
            Err(Error::Missing(_)) => Ok(None),
            result => Ok(Some(result?.into_session_image(hold.session.clone(), hold.uid))),
        }
    }
}

impl Archiver {
    pub(crate) async fn fetch_retention(&self) -> Result<RetentionStatus> {
        fetch_retention(&*self.store, self.shard).await
    }

    pub(crate) async fn detach_holds(&self, holds: Vec<(PinId, RetentionLease)>) -> Result<()> {
        let ShardArchive { bucket, layout, .. } = &self.archive;
        for (pin, hold) in holds {
            let image = Image::from(self.archive.load_held_state(pin, &hold).await?);
            bucket.put_object(&layout.get_copy_path(pin), encode_checked(&image, pin.0).into()).await?;
            self.submit(ArchiveCommand::DetachHold(pin)).await?;
        }
        Ok(())
    }

    /// Deletes the copies whose holds have ended, and returns the pins of the others. A hold precedes its copy and no pin
    /// id is used twice, so the shard is asked after the listing.
    pub(crate) async fn delete_unheld_copies(&self) -> Result<Vec<PinId>> {
        let ShardArchive { bucket, layout, .. } = &self.archive;
        let objects = bucket.list_objects(&layout.get_copy_prefix(), layout.get_copy_prefix(), |_| true).await?;
        let RetentionStatus { attached_holds, detached_pins, .. } = self.fetch_retention().await?;
        let mut held_pins = Vec::new();
        for pin in objects.iter().filter_map(|object| parse_last_number(&object.location).map(PinId)) {
            if detached_pins.contains(&pin) || attached_holds.iter().any(|(other, _)| *other == pin) {
                held_pins.push(pin);
            } else {
                bucket.delete_object(&layout.get_copy_path(pin)).await?;
            }
        }
        Ok(held_pins)
    }
}
