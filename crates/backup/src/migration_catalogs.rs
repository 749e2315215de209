//! Copies of the registered migrations. The control group holds those, and no shard's archive has them.

use std::sync::Arc;

use object_store::path::Path;
use quirelog_format::{ClusterId, ObjectKey};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlCommand, ControlReply, ControlRequest};
use quirelog_protocol::migration_catalog::{MAX_CATALOG_BYTES, MigrationCatalog};

use crate::layout::parse_numbers;
use crate::segment::{decode_checked, encode_checked};
use crate::{Bucket, Error, Result};

fn get_prefix(cluster: ClusterId) -> Path {
    Path::from(format!("{}/meta/migrations", ObjectKey::format_cluster_prefix(cluster)))
}

impl Bucket {
    /// Each revision has its own key, so a late or repeated PUT changes nothing.
    pub async fn write_migration_catalog(&self, cluster: ClusterId, catalog: &MigrationCatalog) -> Result<()> {
        let path =
            Path::from(format!("{}/{:016x}-{:016x}", get_prefix(cluster), catalog.revision, catalog.changed_at_ms));
        self.put_object(&path, encode_checked(catalog, catalog.revision).into()).await.map(drop)
    }

    /// Returns the last revision that is not later than `time_ms`.
    async fn read_migration_catalog(&self, cluster: ClusterId, time_ms: u64) -> Result<Option<MigrationCatalog>> {
        let prefix = get_prefix(cluster);
        let objects = self.list_objects(&prefix, prefix.clone(), |_| true).await?;
        let keys = objects.iter().filter_map(|object| Some((parse_numbers(&object.location)?, &object.location)));
        let Some(((revision, _), path)) = keys.filter(|((_, changed_at_ms), _)| *changed_at_ms <= time_ms).max() else {
            return Ok(None);
        };
        self.read_object(path, None, MAX_CATALOG_BYTES as u64, |bytes| decode_checked(&bytes, revision)).await.map(Some)
    }

    /// Registers in the cluster behind `store` what `source` had at `time_ms`, except for the sessions that an application
    /// has already registered migrations for.
    pub(crate) async fn restore_migrations(&self, source: ClusterId, time_ms: u64, store: &dyn Store) -> Result<()> {
        let Some(copy) = self.read_migration_catalog(source, time_ms).await? else { return Ok(()) };
        let mut request = ControlRequest::WatchMap { known_version: 0 };
        loop {
            let ControlReply::Map(map) = store.call_control(request).await? else {
                return Err(Error::from_unexpected_reply("SetMigrations"));
            };
            let mut catalog = MigrationCatalog { changed_at_ms: copy.changed_at_ms, ..(*map.migrations).clone() };
            for (prefix, scripts) in &copy.scripts_by_prefix {
                if map.migrations.find_overlap(prefix).is_none() {
                    catalog.scripts_by_prefix.entry(prefix.clone()).or_insert_with(|| scripts.clone());
                }
            }
            if catalog.scripts_by_prefix == map.migrations.scripts_by_prefix {
                return Ok(());
            }
            request = ControlRequest::Change(ControlCommand::SetMigrations(Arc::new(catalog)));
        }
    }
}
