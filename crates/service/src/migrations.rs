//! Migrates a session on an operator's request.

use quirelog_api::session::MigrationReply;
use quirelog_engine::error::{Outcome, Result};

use crate::context::RequestContext;
use crate::link::OwnerRequest;
use crate::reply::Reply;
use crate::service::SessionService;

impl SessionService {
    /// Runs the migrations that the session lacks. It never creates the session, and leaves none open that was closed.
    pub async fn migrate_session(&self, context: &RequestContext) -> Result<Reply<MigrationReply>> {
        let migrate_on_owner = || async {
            let session = self.engine.open_bound_session(context.get_write_target(), false).await?;
            session.reset_migration_state().await;
            if !session.exists() {
                session.require_present().await?;
            }
            let migrate = async {
                let migration = session.migrate(&self.registry.migrations).await?;
                let read = session.read(|step| {
                    let (lsn, epoch) = (Some(step.lsn().0), Some(step.epoch().0));
                    let schema = migration.clone().and_then(|()| step.read_schema_version());
                    schema.map(|schema| MigrationReply { schema_version: schema.version, lsn, epoch })
                });
                read.await?.wait().await?
            };
            // Each migration is a step of its own, so those before the error may have committed.
            migrate.await.map(Reply::Value).map_err(|error| error.with_outcome(Outcome::Unknown))
        };
        let serve = || Box::pin(self.engine.visit_session(&context.session, migrate_on_owner));
        self.router.route_to_owner(context, OwnerRequest::MigrateSession, serve).await
    }
}
