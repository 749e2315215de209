//! The migrations that are registered with the cluster.

use quirelog_api::migration::{MigrationList, MigrationRegistration};
use reqwest::Method;

use crate::{Client, Error, Request};

impl Client {
    pub async fn list_migrations(&self) -> Result<MigrationList, Error> {
        self.call(Request::new(Method::GET, "/v1/migrations")).await
    }

    /// Once it returns, each session under the prefix runs the migrations that it lacks before its next step.
    pub async fn register_migrations(&self, registration: &MigrationRegistration) -> Result<MigrationList, Error> {
        self.call(Request::new(Method::PUT, "/v1/migrations").with_json(registration)).await
    }
}
