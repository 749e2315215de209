//! The marker, which names the cluster, the generation of each shard, and a recent receipt of each.
//!
//! The receipts change every 2 s, and a versioned bucket slows down once one key has millions of versions. So a write that
//! changes only receipts goes to an update object, whose key changes every `UPDATES_PER_KEY` writes. Any other write, and the
//! first for each such key, goes to `meta/marker`. A reader merges the two.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path;
use quirelog_format::ClusterIdentity;
use quirelog_protocol::shard::Receipt;
use serde::{Deserialize, Serialize};

use super::encoding::{encode_object, verify_object};
use super::requests::{send_hedged, send_request};
use super::{BucketError, ClusterMetadata, decode_stored_object};

/// One lost reply must not keep the marker unread for the time after which a forced recovery concludes that the old processes
/// have read it.
const HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// At one write every 2 s, `meta/marker` gets about 8,000 versions a year.
const UPDATES_PER_KEY: u64 = 2048;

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
    /// The bucket and the prefix for which `recover-store --rehearsal-prefix` has chosen `identity`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rehearsal_path: Option<String>,
    #[serde(default)]
    write_count: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardRecord {
    pub receipt: Receipt,
    /// The highest generation whose sessions may be opened. It follows that of `receipt` once the serving processes of
    /// an earlier generation have had time to read the marker.
    pub open_generation: u64,
    /// When `open_generation` was set. Release 0.4.0 neither writes nor keeps it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub opened_at_ms: Option<u64>,
}

impl Marker {
    pub fn new(identity: ClusterIdentity, shard_count: u16) -> Self {
        let shards = vec![ShardRecord::default(); shard_count.into()];
        Self { identity, shards, new_endpoints: BTreeSet::new(), path: None, rehearsal_path: None, write_count: 0 }
    }

    fn get_update_index(&self) -> u64 {
        self.write_count / UPDATES_PER_KEY
    }

    /// Takes only later receipts of the same generation, so a writer that a forced recovery has replaced changes nothing.
    fn merge_update(mut self, update: &Self) -> Self {
        if (update.identity, update.get_update_index()) == (self.identity, self.get_update_index()) {
            self.write_count = self.write_count.max(update.write_count);
            for (record, ShardRecord { receipt, .. }) in self.shards.iter_mut().zip(&update.shards) {
                if receipt.generation == record.receipt.generation {
                    record.receipt = record.receipt.max(*receipt);
                }
            }
        }
        self
    }
}

impl ClusterMetadata {
    pub fn get_marker_path(&self) -> Path {
        self.get_metadata_path("marker")
    }

    fn get_update_path(&self, index: u64) -> Path {
        self.get_metadata_path(&format!("marker-updates/{index}"))
    }

    pub async fn read_marker(&self) -> Result<Option<Marker>, BucketError> {
        let marker_path = self.get_marker_path();
        // The index rarely changes, so both objects are requested at once.
        let expected_index = self.marker_update_index.load(Ordering::Relaxed);
        let (marker, mut update) =
            futures::join!(self.read_object::<Marker>(&marker_path, HEDGE_INTERVAL), self.read_update(expected_index));
        let Some(marker) = marker? else { return Ok(None) };
        if marker.get_update_index() != expected_index {
            self.marker_update_index.store(marker.get_update_index(), Ordering::Relaxed);
            update = self.read_update(marker.get_update_index()).await;
        }
        Ok(Some(update?.iter().fold(marker, Marker::merge_update)))
    }

    /// An update whose stored bytes are damaged has lost its receipts, so it counts as absent, and the next write replaces it.
    /// Two reads must return the same bytes, or one faulty transfer would hide the receipts of an intact update.
    async fn read_update(&self, index: u64) -> Result<Option<Marker>, BucketError> {
        let path = self.get_update_path(index);
        let mut bytes = self.read_hedged(&path, HEDGE_INTERVAL).await?;
        if let Some(damaged_bytes) = bytes.take_if(|bytes| verify_object(bytes).is_none()) {
            bytes = self.read_hedged(&path, HEDGE_INTERVAL).await?;
            if bytes == Some(damaged_bytes) {
                tracing::warn!(%path, "ignoring an update of the marker that fails its checksum");
                return Ok(None);
            }
        }
        bytes.map(|bytes| decode_stored_object(&path, &bytes)).transpose()
    }

    pub async fn create_marker(&self, marker: &Marker) -> Result<(), BucketError> {
        self.write_marker_object(&self.get_marker_path(), marker).await
    }

    /// Replaces `stored`, a result of `read_marker`, unless it equals `marker`. Returns what the next read returns.
    pub async fn update_marker(&self, stored: &Marker, marker: Marker) -> Result<Marker, BucketError> {
        if marker == *stored {
            return Ok(marker);
        }
        let marker = Marker { write_count: stored.write_count + 1, ..marker };
        let index = marker.get_update_index();
        let is_update = stored.clone().merge_update(&marker) == marker;
        let path = if is_update { self.get_update_path(index) } else { self.get_marker_path() };
        self.write_marker_object(&path, &marker).await?;
        if index > stored.get_update_index() {
            self.marker_update_index.store(index, Ordering::Relaxed);
            // The previous object stays for a reader that has just read the previous index.
            let obsolete_paths = index.checked_sub(2).map(|index| self.get_update_path(index));
            let deletion = self.delete_objects(obsolete_paths.into_iter().collect());
            if !matches!(tokio::time::timeout(HEDGE_INTERVAL, deletion).await, Ok(Ok(()))) {
                tracing::debug!(index, "cannot delete an obsolete update of the marker");
            }
        }
        Ok(marker)
    }

    async fn write_marker_object(&self, path: &Path, marker: &Marker) -> Result<(), BucketError> {
        let write = || self.store.put(path, encode_object(marker).into());
        send_request(path, send_hedged(HEDGE_INTERVAL, write)).await.map(drop)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::sync::Arc;

    use futures::TryStreamExt;
    use object_store::memory::InMemory;
    use quirelog_format::ClusterId;

    use super::*;

    async fn create_metadata() -> (ClusterMetadata, Marker) {
        let metadata = ClusterMetadata::new(Arc::new(InMemory::new()), ClusterId(7));
        let marker = Marker::new(ClusterIdentity(1), 2);
        metadata.create_marker(&marker).await.unwrap();
        (metadata, marker)
    }

    async fn write_receipt(metadata: &ClusterMetadata, stored: &Marker, generation: u64, sequence: u64) -> Marker {
        let mut marker = stored.clone();
        marker.shards[0].receipt = Receipt { generation, sequence, ..Receipt::default() };
        metadata.update_marker(stored, marker).await.unwrap()
    }

    #[tokio::test]
    async fn new_reader_sees_every_write_and_no_key_gets_more_than_its_share_of_versions() {
        let (metadata, mut marker) = create_metadata().await;
        let mut versions_by_path = BTreeMap::<Path, BTreeSet<_>>::new();
        for sequence in 1..=4 * UPDATES_PER_KEY {
            marker = write_receipt(&metadata, &marker, 0, sequence).await;
            let reader = ClusterMetadata::new(metadata.store.clone(), metadata.cluster);
            assert_eq!(reader.read_marker().await.unwrap().unwrap().shards[0].receipt.sequence, sequence);
            let objects: Vec<_> = metadata.store.list(None).try_collect().await.unwrap();
            assert!(objects.len() <= 3, "{objects:?}");
            for object in objects {
                versions_by_path.entry(object.location).or_default().insert(object.e_tag);
            }
        }
        assert_eq!(versions_by_path[&metadata.get_marker_path()].len(), 5);
        assert!(versions_by_path.values().all(|versions| versions.len() < UPDATES_PER_KEY as usize));
    }

    #[tokio::test]
    async fn damaged_update_counts_as_absent_and_is_replaced_but_one_of_another_version_is_an_error() {
        let (metadata, initial) = create_metadata().await;
        write_receipt(&metadata, &initial, 0, 5).await;
        let path = metadata.get_update_path(0);
        let mut bytes = metadata.read_bytes(&path).await.unwrap().unwrap().to_vec();
        bytes[20] ^= 1;
        metadata.store.put(&path, bytes.into()).await.unwrap();
        assert_eq!(metadata.read_marker().await, Ok(Some(initial.clone())));
        let updated = write_receipt(&metadata, &initial, 0, 6).await;
        assert_eq!(metadata.read_marker().await, Ok(Some(updated)));

        let json = r#"{"version":2}"#;
        let text = format!("{json}\n{:016x}\n", xxhash_rust::xxh3::xxh3_64(json.as_bytes()));
        metadata.write_text(&path, text).await.unwrap();
        assert!(metadata.read_marker().await.is_err());
    }

    #[tokio::test]
    async fn late_update_of_a_replaced_generation_changes_no_record() {
        let (metadata, stored) = create_metadata().await;
        let recovered = write_receipt(&metadata, &stored, 1, 5).await;
        write_receipt(&metadata, &stored, 0, 9).await;
        assert_eq!(metadata.read_marker().await.unwrap().unwrap().shards, recovered.shards);
    }
}
