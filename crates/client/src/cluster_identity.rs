//! The cluster that a client belongs to: the first that a trusted URL names. That is a given URL, or one that was in use
//! before the cluster finished its upgrade and began to name itself.

use std::sync::OnceLock;

use reqwest::header::{HeaderName, HeaderValue};
use reqwest::{RequestBuilder, Response};

use crate::endpoint::{Endpoint, Origin};

const CLUSTER_IDENTITY: HeaderName = HeaderName::from_static("quirelog-cluster-identity");

#[derive(Default)]
pub(crate) struct ClusterIdentity(OnceLock<HeaderValue>);

impl ClusterIdentity {
    /// A process of another cluster refuses a request with this header.
    pub fn add_header(&self, builder: RequestBuilder) -> RequestBuilder {
        match self.0.get() {
            Some(identity) => builder.header(CLUSTER_IDENTITY, identity),
            None => builder,
        }
    }

    /// Takes the identity in `response` from a trusted URL, unless there is one already. Returns whether it did.
    pub fn adopt_first(&self, source: &Endpoint, response: &Response) -> bool {
        self.0.get().is_none()
            && source.is_trusted()
            && response.headers().get(CLUSTER_IDENTITY).is_some_and(|identity| self.0.set(identity.clone()).is_ok())
    }

    /// A reply without an identity is from a proxy or an older release. Only a given URL may succeed with one, unless the
    /// whole cluster is of such a release.
    pub fn is_foreign(&self, source: &Endpoint, response: &Response) -> bool {
        match (self.0.get(), response.headers().get(CLUSTER_IDENTITY)) {
            (Some(own), Some(other)) => own != other,
            (None, None) => false,
            (Some(_), None) => {
                source.origin != Origin::Given
                    && (response.status().is_success() || response.status().is_informational())
            }
            (None, Some(_)) => !source.is_trusted(),
        }
    }
}
