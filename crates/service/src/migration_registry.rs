//! Registers an application's migrations with the cluster. See journal/registered-migrations.md.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::try_join_all;
use quirelog_api::migration::{MigrationList, MigrationRegistration, NewMigration, RegisteredMigration};
use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_protocol::control::{ControlCommand, ServerId};
use quirelog_protocol::migration_catalog::{MAX_CATALOG_BYTES, MigrationCatalog};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_128;

use crate::authorization::{Access, Grant, Scope};
use crate::change_sequence::{allocate_sequence, change_cluster};
use crate::service::SessionService;

const PROPAGATION_TIMEOUT: Duration = Duration::from_secs(5);
const PROPAGATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

impl SessionService {
    pub fn list_migrations(&self, grant: &Grant) -> MigrationList {
        let catalog = self.get_catalog();
        let lists = catalog.scripts_by_prefix.iter().filter(|(prefix, _)| grant.restrict_listing(prefix).is_ok());
        let migrations = lists.flat_map(|(prefix, scripts)| {
            let describe = |(version, script)| RegisteredMigration {
                prefix: prefix.clone(),
                version,
                checksum: compute_checksum(script),
            };
            (1..).zip(scripts.iter().map(String::as_str)).map(describe)
        });
        MigrationList { revision: catalog.revision, migrations: migrations.collect() }
    }

    /// Returns once every serving process runs the migrations before a session's next step.
    pub async fn register_migrations(&self, grant: &Grant, request: MigrationRegistration) -> Result<MigrationList> {
        let MigrationRegistration { prefix, migrations, replaced_revision } = request;
        let scope = if replaced_revision.is_some() { Scope::Admin } else { Scope::Write };
        grant.check_session_access(Access::Session(scope), &prefix).map_err(Error::mark_not_committed)?;
        let scripts = order_scripts(migrations).map_err(Error::mark_not_committed)?;
        let (mut is_map_current, mut has_sent_change) = (false, false);
        loop {
            let change = match plan_change(&self.get_catalog(), &prefix, &scripts, replaced_revision) {
                Ok(None) if is_map_current || replaced_revision.is_none() => break,
                Ok(Some(catalog)) => self.check_catalog(grant, &catalog, &prefix).await.map(|()| catalog),
                // Only the current map justifies a refusal, or a replacement without a change.
                _ if !is_map_current => {
                    allocate_sequence(&self.engine).await?;
                    is_map_current = true;
                    continue;
                }
                result => result.map(Option::unwrap_or_default),
            };
            let mut catalog =
                change.map_err(|error| if has_sent_change { error } else { error.mark_not_committed() })?;
            catalog.changed_at_ms = self.engine.clock.read_time().earliest_ms();
            // It is ignored if another change came first. The reply has the current map in either case.
            change_cluster(&self.engine, ControlCommand::SetMigrations(Arc::new(catalog))).await?;
            (is_map_current, has_sent_change) = (true, true);
        }
        self.wait_for_propagation().await.map_err(|error| error.with_outcome(Outcome::Unknown))?;
        Ok(self.list_migrations(grant))
    }

    fn get_catalog(&self) -> Arc<MigrationCatalog> {
        self.engine.membership.get_routes().map.migrations.clone()
    }

    async fn check_catalog(&self, grant: &Grant, catalog: &MigrationCatalog, prefix: &str) -> Result<()> {
        self.engine.rollback_detector.wait_for_current_cluster().await?;
        let Some(scripts) = catalog.scripts_by_prefix.get(prefix) else { return Ok(()) };
        let size_bytes = catalog.get_size_bytes();
        if size_bytes > MAX_CATALOG_BYTES {
            let detail = format!(
                "the cluster's migrations would have {size_bytes} bytes, over the limit of {MAX_CATALOG_BYTES}"
            );
            return Err(Error::new(ErrorCode::LimitExceeded, detail));
        }
        let current = self.get_catalog();
        if size_bytes > current.get_size_bytes() && grant.check_unrestricted("").is_err() {
            check_token_share(grant, catalog)?;
        }
        let registered = current.scripts_by_prefix.get(prefix).map_or(&[][..], Vec::as_slice);
        if self.peers.has_compiled_migrations().await? {
            return Err(report_conflict(
                "the serving processes have compiled migrations, which cover every session".into(),
            ));
        }
        self.engine.try_migrations(scripts, registered, grant.get_admission_key()).await
    }

    async fn wait_for_propagation(&self) -> Result<()> {
        let map = self.engine.membership.get_routes().map.clone();
        let revision = map.migrations.revision;
        if self.propagated_migration_revision.load(Ordering::Relaxed) < revision {
            try_join_all(map.servers.iter().map(|(&server, info)| async move {
                timeout(PROPAGATION_TIMEOUT, self.wait_for_revision(server, &info.url, revision)).await.map_err(|_| {
                    Error::unavailable(format!("serving process {} has not confirmed the migrations", info.name))
                })
            }))
            .await?;
            self.propagated_migration_revision.fetch_max(revision, Ordering::Relaxed);
        }
        Ok(())
    }

    /// A process that has left the map gets a newer one before it owns a slot again.
    async fn wait_for_revision(&self, server: ServerId, url: &str, revision: u64) {
        while self.engine.membership.get_routes().map.servers.contains_key(&server) {
            let description = self.peers.fetch_description(server, url).await;
            if description.is_ok_and(|description| description.migration_revision >= revision) {
                return;
            }
            sleep(PROPAGATION_POLL_INTERVAL).await;
        }
    }
}

/// A token with a prefix must leave as many bytes free as its sessions' scripts take, so that it cannot fill the catalog.
fn check_token_share(grant: &Grant, catalog: &MigrationCatalog) -> Result<()> {
    let mut own_catalog = catalog.clone();
    own_catalog.scripts_by_prefix.retain(|prefix, _| grant.check_session(prefix).is_ok());
    let (own_bytes, free_bytes) = (own_catalog.get_size_bytes(), MAX_CATALOG_BYTES - catalog.get_size_bytes());
    if own_bytes > free_bytes {
        let detail = format!(
            "the migrations under the token's prefix would have {own_bytes} bytes, over half of what the cluster's other \
             migrations leave of {MAX_CATALOG_BYTES}; register them with a token that has no prefix"
        );
        return Err(Error::new(ErrorCode::LimitExceeded, detail));
    }
    Ok(())
}

fn order_scripts(mut migrations: Vec<NewMigration>) -> Result<Vec<String>> {
    migrations.sort_by_key(|migration| migration.version);
    let take_script = |(expected_version, NewMigration { version, sql })| match version == expected_version {
        true => Ok(sql),
        false => Err(Error::invalid_request(format!(
            "expected migration {expected_version}, found {version}: versions start at 1, with no gap and no repeat"
        ))),
    };
    (1..).zip(migrations).map(take_script).collect()
}

/// Returns `None` if `current` needs no change.
fn plan_change(
    current: &MigrationCatalog,
    prefix: &str,
    scripts: &[String],
    replaced_revision: Option<u64>,
) -> Result<Option<MigrationCatalog>> {
    let registered = current.scripts_by_prefix.get(prefix).map_or(&[][..], Vec::as_slice);
    let checksums = registered.iter().zip(scripts).map(|(old, new)| (compute_checksum(old), compute_checksum(new)));
    let new_scripts = match (replaced_revision, (1..).zip(checksums).find(|(_, (old, new))| old != new)) {
        (None, Some((version, (old, new)))) => {
            return Err(report_conflict(format!(
                "migration {version} of the prefix {prefix:?} is registered with the checksum {old}, not {new}; add a \
                 migration instead of changing one, or give each application its own prefix"
            )));
        }
        (None, None) if scripts.len() <= registered.len() => return Ok(None),
        (None, None) => [registered, &scripts[registered.len()..]].concat(),
        (Some(_), None) if scripts.len() == registered.len() => return Ok(None),
        (Some(revision), _) if revision != current.revision => {
            let detail =
                format!("replaced_revision is {revision}, but the migrations have revision {}", current.revision);
            return Err(Error::new(ErrorCode::PreconditionFailed, detail));
        }
        (Some(_), _) => scripts.to_vec(),
    };
    if let Some(other) = current.find_overlap(prefix) {
        return Err(report_conflict(format!("the prefix {prefix:?} overlaps {other:?}, which has its own migrations")));
    }
    let mut catalog = current.clone();
    catalog.scripts_by_prefix.insert(prefix.to_owned(), new_scripts);
    catalog.scripts_by_prefix.retain(|_, scripts| !scripts.is_empty());
    Ok(Some(catalog))
}

/// A checkout on another system may have other line endings.
fn compute_checksum(script: &str) -> String {
    format!("{:032x}", xxh3_128(script.trim().replace("\r\n", "\n").as_bytes()))
}

fn report_conflict(detail: String) -> Error {
    Error::new(ErrorCode::MigrationConflict, detail)
}
