//! The objects that tie a bucket and prefix to one cluster and one history. See docs/formats.md.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog_format::{ClusterId, ClusterIdentity, ObjectKey};
use quirelog_pages::bulk::BulkStore;
use quirelog_protocol::control::{RecordedLocation, ServerId};
use quirelog_protocol::shard::Receipt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::evidence::Evidence;

const FORMAT_VERSION: u32 = 1;
const EVIDENCE_DIRECTORY: &str = "receipts";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(30);
/// One lost reply must not keep the marker unread or unchanged for the time after which a forced recovery concludes that
/// the old processes have read it, or have stopped.
const HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// A hold waits for all published receipts. Many are read at once, so their requests are repeated less often.
const EVIDENCE_HEDGE_INTERVAL: Duration = Duration::from_secs(5);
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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marker {
    pub identity: ClusterIdentity,
    /// By `ShardId`.
    pub shards: Vec<ShardRecord>,
    /// The location's `move_count` and the hash of an endpoint, from each process that awaits the proof that its endpoint
    /// leads to the bucket of the running processes.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub new_endpoints: BTreeSet<(u64, u64)>,
    /// The bucket and the prefix of the process that last updated the marker. In a copy, that is the original.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub path: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    pub receipt: Receipt,
    /// The highest generation whose sessions may be opened. It follows that of `receipt` once the serving processes of
    /// an earlier generation have had time to read the marker.
    pub open_generation: u64,
    /// Rises with each update that the shard has answered, so that an idle shard's record changes too.
    #[serde(default)]
    pub update_count: u64,
}

impl Marker {
    pub fn new(identity: ClusterIdentity, shard_count: u16) -> Self {
        let shards = vec![ShardRecord::default(); shard_count.into()];
        Self { identity, shards, new_endpoints: BTreeSet::new(), path: None }
    }
}

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    contents: T,
}

/// A line of JSON and a line with its hash. A flipped bit in a receipt would otherwise stop a healthy shard.
fn encode_object(contents: &impl Serialize) -> String {
    let json = serde_json::to_string(&Versioned { version: FORMAT_VERSION, contents }).expect("all keys are strings");
    format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes()))
}

fn decode_object<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    let lines = str::from_utf8(bytes).ok().and_then(|text| text.trim_end().split_once('\n'));
    let (json, _) = lines
        .filter(|(json, hash)| u64::from_str_radix(hash, 16) == Ok(xxh3_64(json.as_bytes())))
        .ok_or("it fails its checksum; if that lasts, delete it, and it is written again")?;
    let Versioned { version, contents } = serde_json::from_str(json).map_err(|error| error.to_string())?;
    if version != FORMAT_VERSION {
        return Err(format!("it has version {version}, expected {FORMAT_VERSION}"));
    }
    Ok(contents)
}

fn decode_stored_object<T: DeserializeOwned>(path: &Path, bytes: Option<Bytes>) -> Result<Option<T>, BucketError> {
    let describe_error = |error| BucketError::Unavailable(format!("cannot decode {path}: {error}"));
    bytes.map(|bytes| decode_object(&bytes).map_err(describe_error)).transpose()
}

/// Repeats no failed request, and bypasses the bulk scheduler, which refuses all requests until the marker has been checked.
pub struct Bucket {
    pub store: Arc<dyn BulkStore>,
    pub cluster: ClusterId,
}

impl Bucket {
    pub fn get_marker_path(&self) -> Path {
        self.get_metadata_path("marker")
    }

    pub fn get_claim_path(&self, identity: ClusterIdentity) -> Path {
        self.get_metadata_path(&format!("claim-{:016x}", identity.0))
    }

    pub async fn read_marker(&self) -> Result<Option<Marker>, BucketError> {
        let path = self.get_marker_path();
        decode_stored_object(&path, send_request(&path, send_hedged(HEDGE_INTERVAL, || self.fetch_bytes(&path))).await?)
    }

    pub async fn read_object<T: DeserializeOwned>(&self, path: &Path) -> Result<Option<T>, BucketError> {
        let bytes = send_request(path, send_hedged(EVIDENCE_HEDGE_INTERVAL, || self.fetch_bytes(path))).await?;
        decode_stored_object(path, bytes)
    }

    async fn fetch_bytes(&self, path: &Path) -> object_store::Result<Option<Bytes>> {
        allow_absence(async { self.store.get(path).await?.bytes().await }.await)
    }

    pub async fn write_marker(&self, marker: &Marker) -> Result<(), BucketError> {
        let path = self.get_marker_path();
        let write = || self.store.put(&path, encode_object(marker).into());
        send_request(&path, send_hedged(HEDGE_INTERVAL, write)).await.map(drop)
    }

    /// The name is a hash of the contents, so a deletion never removes newer receipts.
    pub async fn write_evidence(&self, evidence: &Evidence) -> Result<(), BucketError> {
        let text = encode_object(evidence);
        let path = self.get_metadata_path(&format!("{EVIDENCE_DIRECTORY}/{:016x}", xxh3_64(text.as_bytes())));
        send_request(&path, self.store.put(&path, text.into())).await.map(drop)
    }

    /// The name has `index`, so that deleting this object removes no other write of the same contents.
    pub fn get_indexed_evidence_path(&self, evidence: &Evidence, index: u64) -> Path {
        let hash = xxh3_64(encode_object(evidence).as_bytes());
        self.get_metadata_path(&format!("{EVIDENCE_DIRECTORY}/{hash:016x}-{index}"))
    }

    pub async fn write_indexed_evidence(&self, evidence: &Evidence, index: u64) -> Result<Path, BucketError> {
        let path = self.get_indexed_evidence_path(evidence, index);
        send_request(&path, self.store.put(&path, encode_object(evidence).into())).await.map(|_| path)
    }

    pub async fn list_evidence(&self) -> Result<BTreeSet<Path>, BucketError> {
        let prefix = self.get_metadata_path(EVIDENCE_DIRECTORY);
        let list = || self.store.list(Some(&prefix)).map_ok(|object| object.location).try_collect();
        send_request(&prefix, send_hedged(EVIDENCE_HEDGE_INTERVAL, list)).await
    }

    pub async fn delete_objects(&self, paths: Vec<Path>) -> Result<(), BucketError> {
        let deletions = paths.iter().map(|path| send_request(path, self.store.delete(path).map(allow_absence)));
        try_join_all(deletions).await.map(drop)
    }

    pub async fn has_claim(&self, identity: ClusterIdentity) -> Result<bool, BucketError> {
        self.has_object(&self.get_claim_path(identity)).await
    }

    pub async fn has_object(&self, path: &Path) -> Result<bool, BucketError> {
        Ok(send_request(path, self.store.head(path).map(allow_absence)).await?.is_some())
    }

    pub async fn write_claim(&self, identity: ClusterIdentity) -> Result<(), BucketError> {
        let path = self.get_claim_path(identity);
        send_request(&path, self.store.put(&path, format!("{:016x}\n", identity.0).into())).await.map(drop)
    }

    /// States that `server` does not use `recorded`.
    pub async fn write_move_request(&self, recorded: &RecordedLocation, server: ServerId) -> Result<(), BucketError> {
        let path = self.get_move_request_path(recorded, server);
        send_request(&path, self.store.put(&path, format!("{}\n", recorded.path).into())).await.map(drop)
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

fn allow_absence<T>(result: object_store::Result<T>) -> object_store::Result<Option<T>> {
    match result {
        Err(object_store::Error::NotFound { .. }) => Ok(None),
        result => result.map(Some),
    }
}

/// Calls `send` again after each `interval` without a result, and returns the first result of any call.
async fn send_hedged<F: Future>(interval: Duration, send: impl Fn() -> F) -> F::Output {
    let mut attempts = FuturesUnordered::new();
    loop {
        attempts.push(send());
        if let Ok(Some(result)) = timeout(interval, attempts.next()).await {
            return result;
        }
    }
}

async fn send_request<T>(
    path: &Path,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, BucketError> {
    match timeout(REQUEST_TIMEOUT, request).await {
        Ok(result) => result.map_err(|error| BucketError::Unavailable(error.to_string())),
        Err(_) => Err(BucketError::Unavailable(format!("no response for {path} within {REQUEST_TIMEOUT:?}"))),
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn listing_and_read_outlast_a_lost_reply() {
        let delay = 10 * REQUEST_TIMEOUT;
        let config = ThrottleConfig { wait_list_per_call: delay, wait_get_per_call: delay, ..Default::default() };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), config));
        let bucket = Bucket { store: store.clone(), cluster: ClusterId(7) };
        let path = bucket.get_metadata_path(&format!("{EVIDENCE_DIRECTORY}/1"));
        let marker = Marker::new(ClusterIdentity(1), 1);
        store.put(&path, encode_object(&marker).into()).await.unwrap();
        let end_fault = async {
            sleep(HEDGE_INTERVAL / 2).await;
            store.config_mut(|config| *config = ThrottleConfig::default());
        };
        let (paths, object, ()) = futures::join!(bucket.list_evidence(), bucket.read_object(&path), end_fault);
        assert_eq!((paths, object), (Ok([path].into()), Ok(Some(marker))));
    }
}
