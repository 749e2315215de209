//! The objects below `meta/`, which tie a bucket and prefix to one cluster and one history. See docs/formats.md.

mod encoding;
mod marker;
mod requests;
mod token_sets;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStoreExt};
use quirelog_format::{ClusterId, ClusterIdentity, ObjectKey};
use quirelog_pages::bulk::BulkStore;
use quirelog_protocol::control::{RecordedLocation, ServerId};
use serde::de::DeserializeOwned;

use self::encoding::decode_object;
pub use self::marker::{Marker, ShardRecord};
use self::requests::{allow_absence, send_hedged, send_request};
pub use self::token_sets::{TokenSet, TokenSets};

/// One page of a listing.
const SAMPLED_OBJECT_COUNT: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BucketError {
    /// The check did not finish. Try again later.
    #[error("cannot check that the bucket belongs to this cluster: {0}")]
    Unavailable(String),
    #[error("--bulk-bucket and --bulk-prefix do not name this cluster's location: {0}")]
    Mismatch(String),
}

/// Repeats no failed request, and bypasses the bulk scheduler, which refuses all requests until the marker has been checked.
pub struct ClusterMetadata {
    pub store: Arc<dyn BulkStore>,
    pub cluster: ClusterId,
    /// The index of the object with the marker's updates, as of the last read.
    marker_update_index: AtomicU64,
}

fn decode_stored_object<T: DeserializeOwned>(path: &Path, bytes: &[u8]) -> Result<T, BucketError> {
    decode_object(bytes).map_err(|error| BucketError::Unavailable(format!("cannot decode {path}: {error}")))
}

impl ClusterMetadata {
    pub fn new(store: Arc<dyn BulkStore>, cluster: ClusterId) -> Self {
        Self { store, cluster, marker_update_index: AtomicU64::new(0) }
    }

    pub fn get_claim_path(&self, identity: ClusterIdentity) -> Path {
        self.get_metadata_path(&format!("claim-{:016x}", identity.0))
    }

    async fn read_object<T: DeserializeOwned>(
        &self,
        path: &Path,
        hedge_interval: Duration,
    ) -> Result<Option<T>, BucketError> {
        self.read_hedged(path, hedge_interval).await?.map(|bytes| decode_stored_object(path, &bytes)).transpose()
    }

    async fn read_hedged(&self, path: &Path, hedge_interval: Duration) -> Result<Option<Bytes>, BucketError> {
        send_request(path, send_hedged(hedge_interval, || self.fetch_bytes(path))).await
    }

    async fn fetch_bytes(&self, path: &Path) -> object_store::Result<Option<Bytes>> {
        allow_absence(async { self.store.get(path).await?.bytes().await }.await)
    }

    pub async fn read_bytes(&self, path: &Path) -> Result<Option<Bytes>, BucketError> {
        send_request(path, self.fetch_bytes(path)).await
    }

    pub async fn write_text(&self, path: &Path, text: String) -> Result<(), BucketError> {
        send_request(path, self.store.put(path, text.into())).await.map(drop)
    }

    pub async fn delete_objects(&self, paths: Vec<Path>) -> Result<(), BucketError> {
        let deletions = paths.iter().map(|path| send_request(path, self.store.delete(path).map(allow_absence)));
        try_join_all(deletions).await.map(drop)
    }

    pub async fn has_claim(&self, identity: ClusterIdentity) -> Result<bool, BucketError> {
        self.has_object(&self.get_claim_path(identity)).await
    }

    pub async fn has_object(&self, path: &Path) -> Result<bool, BucketError> {
        Ok(self.find_object(path).await?.is_some())
    }

    pub async fn find_object(&self, path: &Path) -> Result<Option<ObjectMeta>, BucketError> {
        send_request(path, self.store.head(path).map(allow_absence)).await
    }

    pub async fn write_claim(&self, identity: ClusterIdentity) -> Result<(), BucketError> {
        self.write_text(&self.get_claim_path(identity), format!("{:016x}\n", identity.0)).await
    }

    /// States that `server` does not use `recorded`.
    pub async fn write_move_request(&self, recorded: &RecordedLocation, server: ServerId) -> Result<(), BucketError> {
        self.write_text(&self.get_move_request_path(recorded, server), format!("{}\n", recorded.path)).await
    }

    /// The name changes with each move and each accepted endpoint, either of which can make `server` a user.
    pub fn get_move_request_path(&self, recorded: &RecordedLocation, server: ServerId) -> Path {
        let (move_count, endpoint_count) = (recorded.move_count, recorded.endpoint_hashes.len());
        self.get_metadata_path(&format!("move-request-{move_count}-{endpoint_count}-{:016x}", server.0))
    }

    /// Returns the first packs that are stored under this cluster's id.
    pub async fn sample_packs(&self) -> Result<Vec<ObjectKey>, BucketError> {
        let prefix = Path::from(ObjectKey::format_cluster_prefix(self.cluster));
        let listing = self.store.list(Some(&prefix)).take(SAMPLED_OBJECT_COUNT).try_collect::<Vec<_>>();
        let objects = send_request(&prefix, listing).await?;
        Ok(objects.iter().filter_map(|object| object.location.as_ref().parse().ok()).collect())
    }

    pub fn get_metadata_path(&self, name: &str) -> Path {
        Path::from(format!("{}/meta/{name}", ObjectKey::format_cluster_prefix(self.cluster)))
    }
}
