//! Looks for a copy that has taken the names of the recorded location.
//!
//! The claim is written once, so another modification time means that the objects were copied. Only then are they compared
//! with the shards. Any other absent object concerns only its session.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use quirelog_format::ShardId;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use super::BucketVerifier;
use crate::cluster_metadata::BucketError;

const RETRY_DELAY: Duration = Duration::from_secs(2);

impl BucketVerifier {
    /// Repeats `check_for_copy` until it has a result.
    pub(super) async fn finish_copy_check(&self) {
        while let Err(error @ BucketError::Unavailable(_)) = self.check_for_copy().await {
            tracing::debug!(%error, "cannot check whether a copy has replaced the objects");
            sleep(RETRY_DELAY).await;
        }
    }

    /// Does nothing once it has passed.
    pub(crate) async fn check_for_copy(&self) -> Result<(), BucketError> {
        if self.location.is_none() || self.has_passed_copy_check.load(Ordering::Relaxed) {
            return Ok(());
        }
        let marker = self.verified_marker.lock().clone();
        let (Some(marker), Some(recorded)) = (marker, self.find_own_location()) else {
            return Err(BucketError::Unavailable("the location has not been verified".to_owned()));
        };
        // A move has checked its copy, so it starts a new record.
        let name = format!("copy-time-{}-{:016x}", recorded.move_count, xxh3_64(recorded.path.as_bytes()));
        let (record_path, claim_path) =
            (self.metadata.get_metadata_path(&name), self.metadata.get_claim_path(marker.identity));
        let (claim, record) =
            futures::try_join!(self.metadata.find_object(&claim_path), self.metadata.read_bytes(&record_path))?;
        let claim_time = claim.map(|claim| claim.last_modified.timestamp().to_string());
        let new_time = claim_time.filter(|time| record.as_deref() != Some(time.as_bytes()));
        let decision_id = match record {
            Some(_) => new_time.as_deref(),
            None => (recorded.move_count == 0).then_some("0"),
        };
        if let Some(decision_id) = decision_id {
            let check_shard = async |shard: ShardId| match self.is_copy_of_lost_history(shard, &marker).await? {
                true => Ok(Vec::new()),
                false => self.list_missing_objects(shard).await,
            };
            // A shard that is down must not hide what another lacks.
            let results = join_all(self.list_shards().map(check_shard)).await;
            let missing_objects: Vec<_> = results.iter().flatten().flatten().cloned().collect();
            self.check_missing_objects(&recorded, &missing_objects, decision_id).await?;
            results.into_iter().try_for_each(|result| result.map(drop))?;
        }
        if let Some(time) = new_time {
            self.metadata.write_text(&record_path, time).await?;
        }
        self.has_passed_copy_check.store(true, Ordering::Relaxed);
        Ok(())
    }
}
