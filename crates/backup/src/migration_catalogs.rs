//! Copies of the registered migrations. The control group holds those, and no shard's archive has them.

use std::collections::BTreeSet;
use std::sync::Arc;

use object_store::path::Path;
use quirelog_format::{ClusterId, ObjectKey};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlCommand, ControlReply, ControlRequest};
use quirelog_protocol::migration_catalog::{MAX_CATALOG_BYTES, MigrationCatalog};

use crate::layout::parse_numbers;
use crate::segment::{decode_checked, encode_checked};
use crate::{Bucket, Error, Result};

/// Each revision is stored in both directories, because no other object shows the loss of one. Release 0.4.0 wrote only the first.
const DIRECTORY_NAMES: [&str; 2] = ["migrations", "migration-copies"];

/// A revision and its `changed_at_ms`.
type CatalogKey = (u64, u64);

fn get_prefix(cluster: ClusterId, directory_name: &str) -> Path {
    Path::from(format!("{}/meta/{directory_name}", ObjectKey::format_cluster_prefix(cluster)))
}

fn get_paths(cluster: ClusterId, (revision, changed_at_ms): CatalogKey) -> [Path; 2] {
    DIRECTORY_NAMES
        .map(|name| Path::from(format!("{}/{revision:016x}-{changed_at_ms:016x}", get_prefix(cluster, name))))
}

impl Bucket {
    /// Each revision has its own keys, so a late or repeated PUT changes nothing.
    pub async fn write_migration_catalog(&self, cluster: ClusterId, catalog: &MigrationCatalog) -> Result<()> {
        for path in get_paths(cluster, (catalog.revision, catalog.changed_at_ms)) {
            self.put_object(&path, encode_checked(catalog, catalog.revision).into()).await?;
        }
        Ok(())
    }

    /// The revisions that are not later than `time_ms`.
    async fn list_catalog_keys(&self, cluster: ClusterId, time_ms: u64) -> Result<BTreeSet<CatalogKey>> {
        let mut keys = BTreeSet::new();
        for prefix in DIRECTORY_NAMES.map(|name| get_prefix(cluster, name)) {
            let objects = self.list_objects(&prefix, prefix.clone(), |_| true).await?;
            keys.extend(objects.iter().filter_map(|object| parse_numbers(&object.location)));
        }
        keys.retain(|(_, changed_at_ms)| *changed_at_ms <= time_ms);
        Ok(keys)
    }

    async fn read_catalog_object(&self, path: &Path, revision: u64) -> Result<MigrationCatalog> {
        self.read_object(path, None, MAX_CATALOG_BYTES as u64, |bytes| decode_checked(&bytes, revision)).await
    }

    /// Returns the last revision that is not later than `time_ms`.
    async fn read_migration_catalog(&self, cluster: ClusterId, time_ms: u64) -> Result<Option<MigrationCatalog>> {
        let Some(key) = self.list_catalog_keys(cluster, time_ms).await?.pop_last() else { return Ok(None) };
        let [path, copy_path] = get_paths(cluster, key);
        match self.read_catalog_object(&path, key.0).await {
            Err(error @ (Error::Missing(_) | Error::Corrupt(_))) => {
                match self.read_catalog_object(&copy_path, key.0).await {
                    Err(Error::Missing(_)) => Err(error),
                    result => result.map(Some),
                }
            }
            result => result.map(Some),
        }
    }

    /// Returns one line for each lost or damaged object of the revisions that the cuts from `first_ms` to `last_ms` need.
    pub(crate) async fn verify_migrations(
        &self,
        cluster: ClusterId,
        first_ms: u64,
        last_ms: u64,
    ) -> Result<Vec<String>> {
        let mut problems = Vec::new();
        for key @ (revision, changed_at_ms) in self.list_catalog_keys(cluster, last_ms).await?.into_iter().rev() {
            for (index, path) in get_paths(cluster, key).iter().enumerate() {
                match self.read_catalog_object(path, revision).await {
                    Err(Error::Missing(_)) if index > 0 => {}
                    Err(error @ (Error::Missing(_) | Error::Corrupt(_))) => problems.push(error.to_string()),
                    result => drop(result?),
                }
            }
            if changed_at_ms <= first_ms {
                break;
            }
        }
        Ok(problems)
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
