//! The sessions that had been deleted when a shard was lost, and still had bulk objects.
//!
//! Only the lost shard knew those objects. So its restore records their sessions' uids, and the sweep deletes the objects once the
//! history from before the restore has expired.

use std::collections::BTreeSet;

use object_store::path::Path;
use quirelog_format::{ObjectKey, SessionUid, ShardId, get_generation};
use quirelog_protocol::shard::get_position_generation;

use crate::segment::{decode_checked, encode_checked};
use crate::{Error, RestorePlan, Result, ShardArchive};

const RECORD_KIND: &str = "deleted";

impl RestorePlan {
    /// Stores the record for the restore of `shard` in `generation`.
    pub async fn record_deleted_sessions(&self, shard: ShardId, generation: u64) -> Result<()> {
        let plan = self.get_shard_plan(shard);
        let (archive, last_sequence) = (&plan.archive, plan.mark.last_sequence.0);
        let prefix = Path::from(ObjectKey::format_shard_prefix(archive.layout.cluster, shard));
        let objects = archive.bucket.list_objects(&prefix, prefix.clone(), |_| true).await?;
        let keys = objects.iter().filter_map(|object| object.location.as_ref().parse::<ObjectKey>().ok());
        let mut uids = BTreeSet::from_iter(keys.map(|key| key.uid).filter(|uid| uid.sequence() <= last_sequence));
        for uid in plan.chains.iter().map(|chain| &chain.uid).chain(plan.omitted_sessions.keys()) {
            uids.remove(uid);
        }
        // A uid of an earlier generation may be from a history that a forced recovery lost, unless a later catalog lists it.
        let cut_generation = get_generation(last_sequence);
        let mut earlier_uids =
            BTreeSet::from_iter(uids.extract_if(.., |uid| get_generation(uid.sequence()) < cut_generation));
        for base in archive.list_bases().await? {
            if get_position_generation(base.position) == cut_generation && !earlier_uids.is_empty() {
                match archive.read_catalog(base).await {
                    Err(Error::Missing(_) | Error::Corrupt(_)) => {}
                    catalog => {
                        uids.extend(catalog?.sessions.iter().filter_map(|session| earlier_uids.take(&session.uid)))
                    }
                }
            }
        }
        if uids.is_empty() {
            return Ok(());
        }
        let path = archive.get_record_path(RECORD_KIND, generation);
        archive.bucket.put_object(&path, encode_checked(&uids, generation).into()).await.map(drop)
    }
}

impl ShardArchive {
    /// Those that the restores up to `generation` have recorded.
    pub(crate) async fn read_deleted_uids(&self, generation: u64) -> Result<BTreeSet<SessionUid>> {
        let mut uids = BTreeSet::new();
        for generation in 1..=generation {
            let path = self.get_record_path(RECORD_KIND, generation);
            let decode = |bytes: bytes::Bytes| decode_checked::<BTreeSet<SessionUid>>(&bytes, generation);
            match self.bucket.read_object(&path, None, 0, decode).await {
                Err(Error::Missing(_)) => {}
                // It must not keep every later purge pending.
                Err(error @ Error::Corrupt(_)) => {
                    tracing::error!(%error, "cannot delete the objects of deleted sessions")
                }
                result => uids.extend(result?),
            }
        }
        Ok(uids)
    }
}
