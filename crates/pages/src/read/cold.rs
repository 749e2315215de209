//! Reads the packs of an offloaded session, of which the hot tier holds nothing.
//!
//! A wake costs one round trip to bulk storage: it reads the session's newest objects whole, and the indexes of the others,
//! all in parallel.

use std::sync::Arc;

use bytes::{Bytes, BytesMut};
use futures::future::try_join_all;
use quirelog_format::{Block, FormatError, Manifest, PackId, PackIndex, PackInfo, SessionUid, Tier};

use super::pack::Pack;
use super::{PackError, PackStore, ReadConfig};
use crate::bulk::Priority;

/// The cold packs that a wake reads whole: the newest ones that together fit `max_bytes`.
pub(super) fn select_whole_packs(manifest: &Manifest, mut max_bytes: u64) -> impl Iterator<Item = PackId> {
    let packs = manifest.packs.iter().rev().filter(|info| info.tier == Tier::Cold);
    packs.filter_map(move |info| {
        max_bytes = max_bytes.checked_sub(info.size_bytes)?;
        Some(info.id)
    })
}

fn decode_pack(info: &PackInfo, bytes: &Bytes) -> Result<(Arc<PackIndex>, Vec<Block>), FormatError> {
    let index = PackIndex::decode_from_pack(info, bytes)?;
    let blocks = index.verify_blocks(0..index.block_count(), bytes.clone())?;
    Ok((Arc::new(index), blocks))
}

impl ReadConfig {
    /// Whether one request fetches all cold packs of `manifest`, or about that many bytes.
    pub(crate) fn is_woken_at_once(&self, manifest: &Manifest) -> bool {
        let packs = manifest.packs.iter().filter(|info| info.tier == Tier::Cold);
        packs.map(|info| info.size_bytes).sum::<u64>() <= self.cold_request_bytes
    }
}

impl Pack {
    pub async fn load_cold_index(&self) -> Result<Arc<PackIndex>, PackError> {
        let (shared, info) = (&self.store.0, &self.info);
        // If the index of a larger pack is cached, a timer is waking the session, or it was open a moment ago. Neither is
        // worth the bandwidth.
        let is_small = self.is_read_whole && info.size_bytes <= shared.config.cold_request_bytes;
        if let Some(index) = shared.cold_indexes.get_index(info).filter(|_| !is_small || self.is_on_disk()) {
            return Ok(Arc::new(index));
        }
        if self.is_read_whole
            && let Some((index, blocks)) = self.read_whole_object(Priority::Demand).await?
        {
            self.local_copy.iter().for_each(|local_copy| local_copy.insert_blocks(&index, 0, &blocks, 0));
            let (store, key) = (self.store.clone(), self.get_cache_key());
            let insert_blocks = move || store.0.memory.insert_blocks(key, 0, &blocks);
            if is_small {
                insert_blocks()
            } else {
                self.store.start_computation(insert_blocks).await
            }
            return Ok(index);
        }
        self.read_cold_index(Priority::Demand).await.map(Arc::new)
    }

    fn is_on_disk(&self) -> bool {
        self.count_uncached_bulk_bytes() == 0
    }

    async fn read_cold_index(&self, priority: Priority) -> Result<PackIndex, PackError> {
        let (index, bytes) = self.store.read_bulk_index(self.uid, &self.info, priority).await?;
        self.store.0.cold_indexes.insert_index(&self.info, &bytes);
        Ok(index)
    }

    /// Returns `None` if the bytes fail a check. The reads of single blocks then find out which pages are damaged.
    async fn read_whole_object(&self, priority: Priority) -> Result<Option<(Arc<PackIndex>, Vec<Block>)>, PackError> {
        let (shared, size_bytes) = (&self.store.0, self.info.size_bytes);
        let part_count = size_bytes.div_ceil(shared.config.cold_request_bytes.max(1));
        let read_part = |part_index| {
            let range = size_bytes * part_index / part_count..size_bytes * (part_index + 1) / part_count;
            shared.bulk.read_range(self.get_object_key(), range, priority, Ok)
        };
        let parts = match try_join_all((0..part_count).map(read_part)).await {
            Err(PackError::Corrupt(_)) => return Ok(None),
            parts => parts?,
        };
        let (store, info) = (self.store.clone(), self.info.clone());
        let decode = move |bytes: Bytes| {
            decode_pack(&info, &bytes).ok().inspect(|_| store.0.cold_indexes.insert_index(&info, &bytes))
        };
        Ok(match &parts[..] {
            [bytes] => decode(bytes.clone()),
            _ => {
                let join_parts = move || {
                    let mut bytes = BytesMut::with_capacity(size_bytes as usize);
                    parts.into_iter().for_each(|part| bytes.extend_from_slice(&part));
                    decode(bytes.freeze())
                };
                self.store.start_computation(join_parts).await
            }
        })
    }

    async fn prefetch_cold_pack(&self) -> Result<(), PackError> {
        let has_index = self.store.0.cold_indexes.get_index(&self.info).is_some();
        match self.local_copy.as_ref().filter(|_| self.is_read_whole && !self.is_on_disk()) {
            Some(local_copy) => {
                if let Some((index, blocks)) = self.read_whole_object(Priority::Prefetch).await? {
                    local_copy.write_blocks(&index, 0, blocks, 1).await;
                }
            }
            None if has_index => {}
            None => drop(self.read_cold_index(Priority::Prefetch).await?),
        }
        Ok(())
    }
}

impl PackStore {
    /// Keeps the local copy of a bulk pack readable once the pack is cold. After a failure, a wake reads the index from
    /// the object.
    pub(crate) async fn cache_hot_index(&self, info: &PackInfo) {
        if self.0.disk.is_some()
            && let Ok(index) = self.read_hot_blob(info).await
        {
            self.0.cold_indexes.insert_index(info, &index);
        }
    }

    /// Caches the indexes of the cold packs of `manifest`, and saves its small packs and warm set on disk. Nothing keeps
    /// the packs alive, so `Missing` is no evidence of damage.
    pub async fn prefetch_cold_packs(&self, uid: SessionUid, manifest: &Manifest) -> Result<(), PackError> {
        let whole_ids: Vec<_> = select_whole_packs(manifest, self.0.config.cold_request_bytes).collect();
        let infos = manifest.packs.iter().filter(|info| info.tier == Tier::Cold);
        let packs: Vec<_> =
            infos.map(|info| Pack::new(self, uid, info.clone(), whole_ids.contains(&info.id))).collect();
        try_join_all(packs.iter().map(Pack::prefetch_cold_pack)).await.map(drop)
    }
}
