//! Migrates a session before a client's SQL, or on an operator's request.

use std::sync::Arc;

use quirelog_engine::error::{Outcome, Result};
use quirelog_engine::session::Session;
use serde::{Deserialize, Serialize};

use crate::{Response, Router, SessionRequest, build_json_response};

#[derive(Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct MigrationQuery {
    /// With `false`, the statements run on the schema as it is, for example to repair the data that fails a migration.
    migrate: Option<bool>,
}

#[derive(Serialize, schemars::JsonSchema)]
pub struct MigrationReply {
    /// The session's last migration. It can be later than the last one that its owner has.
    schema_version: u32,
}

pub fn skips_migrations(request: &SessionRequest) -> Result<bool> {
    Ok(request.uri.query().is_some() && request.parse_query::<MigrationQuery>()?.migrate == Some(false))
}

/// As `Session::migrate`, but never creates the session.
pub async fn migrate_existing_session(router: &Router, session: &Arc<Session>) -> Result<Result<()>> {
    if !session.exists() {
        session.require_present().await?;
    }
    session.migrate(&router.registry.migrations).await
}

pub async fn migrate_session(router: &Router, request: &SessionRequest) -> Result<Response> {
    request.parse_optional_body::<crate::request::NoFields>()?;
    let session = router.engine.open_bound_session(request.get_target(), false).await?;
    session.reset_migration_state().await;
    if !session.exists() {
        session.require_present().await?;
    }
    let migrate = async {
        let migration = session.migrate(&router.registry.migrations).await?;
        session.read(|step| migration.clone().and_then(|()| step.read_schema_version())).await?.wait().await?
    };
    // Each migration is a step of its own, so those before the error may have committed.
    let schema = migrate.await.map_err(|error| error.with_outcome(Outcome::Unknown))?;
    Ok(build_json_response(&MigrationReply { schema_version: schema.version }))
}
