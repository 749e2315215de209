//! The workers that are connected to the cluster.

use quirelog_api::worker::WorkerList;
use reqwest::Method;

use crate::{Client, Error, Request};

impl Client {
    pub async fn list_workers(&self) -> Result<WorkerList, Error> {
        self.call(Request::new(Method::GET, "/v1/workers")).await
    }
}
