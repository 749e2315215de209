//! Until its release, the record of a restored or recovered shard holds messages from the sessions of every shard. No purge
//! rewrites it, so none completes meanwhile.

use std::collections::BTreeMap;

use object_store::path::Path;
use quirelog_format::{ObjectKey, ShardId};
use quirelog_protocol::shard::RestoreStage;

use crate::{Archiver, Error, Result, SettlementStage, ShardArchive, fetch_status};

impl Archiver {
    /// Whether the record of any shard has messages, or may get some that were read before now.
    pub(crate) async fn has_pending_settlement(&self) -> Result<bool> {
        let ShardArchive { bucket, layout, .. } = &self.archive;
        let prefix = Path::from(format!("{}/meta", ObjectKey::format_cluster_prefix(layout.cluster)));
        let key_prefix = format!("{prefix}/restored-");
        let is_record = |path: &Path| path.as_ref().starts_with(&key_prefix);
        let parse_key = |path: &Path| {
            let (shard, generation) = path.as_ref().strip_prefix(&key_prefix)?.split_once('-')?;
            Some((ShardId(u16::from_str_radix(shard, 16).ok()?), u64::from_str_radix(generation, 16).ok()?))
        };
        let objects = bucket.list_objects(&prefix, Path::from(&*key_prefix), is_record).await?;
        // The keys ascend, so each shard's last generation stays.
        let generations: BTreeMap<_, _> = objects.iter().filter_map(|object| parse_key(&object.location)).collect();
        for (shard, generation) in generations {
            let record = ShardArchive::new(bucket.clone(), layout.cluster, shard).read_restore_record(generation).await;
            let is_delivered = match record {
                Ok(record) => record.is_none_or(|record| matches!(record.stage, SettlementStage::Delivered { .. })),
                Err(Error::Corrupt(_)) => false,
                Err(error) => return Err(error),
            };
            if !is_delivered && fetch_status(&*self.store, shard).await?.restore_stage != RestoreStage::Running {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
