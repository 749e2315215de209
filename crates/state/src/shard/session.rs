//! One incarnation of a session, as its shard knows it.

use std::collections::BTreeMap;

use quirelog_faults::{Defect, has_defect};
use quirelog_format::{
    DatabaseState, Epoch, Lsn, Manifest, PackId, PinId, SessionId, SessionUid, Tier, WorkflowSummary,
};
use quirelog_protocol::control::ServerId;
use serde::{Deserialize, Serialize};

use super::epoch::EndedEpochs;
use super::packs::{Pack, PackState};
use super::pinned_bytes::PinnedBytes;
use super::pins::Pin;
use super::tail::{LsnRange, Tail};
use crate::storage::serialize_value;

/// The holder of the current epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    pub server: ServerId,
    pub assignment_version: u64,
    /// The last accepted LSN when the epoch began.
    pub base_lsn: Lsn,
    /// The sequence number of the owner's last open or reservation.
    pub activity_sequence: u64,
    /// Identifies the last edit of this epoch, so that a copy of it is recognized.
    pub last_edit_hash: Option<u64>,
}

/// Sums over a session's tail and packs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SessionBytes {
    /// Every retained record and blob, whether the manifest, a pin, a hold or a reservation keeps it.
    pub hot: u64,
    /// The records after the manifest's LSN.
    pub tail: u64,
    /// The manifest's hot packs, without the warm set.
    pub hot_packs: u64,
    /// The part of `hot_packs` that a rewrite would free.
    pub rewrite_gain: u64,
    /// The indexes of the manifest's bulk packs.
    pub indexes: u64,
    /// The manifest's warm set, as stored, unless it is cold.
    pub warm_set: u64,
    /// The pages in it, uncompressed.
    pub warm_pages: u64,
    pub pinned: PinnedBytes,
    pub bulk: u64,
    pub bulk_object_count: u64,
    /// Pages in the manifest's bulk and cold packs, superseded ones included, without the warm set.
    pub bulk_page_count: u64,
    pub has_cold_packs: bool,
    /// Packs that only the current epoch keeps.
    pub epoch_pack_count: usize,
}

/// A commit does not rewrite the stored session, so the stored `state` and `summary` can be older than the tail.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionRecord {
    pub id: SessionId,
    pub uid: SessionUid,
    /// The latest epoch. It is current while there is an `owner`.
    pub epoch: Epoch,
    pub owner: Option<Owner>,
    /// The last accepted state.
    pub state: DatabaseState,
    pub summary: WorkflowSummary,
    pub manifest: Manifest,
    pub packs: BTreeMap<PackId, Pack>,
    pub pins: BTreeMap<PinId, Pin>,
    pub ended_epochs: EndedEpochs,
    pub is_deleted: bool,
    /// The shard's sequence number at the end of the last epoch that committed. Released records lack it, and have 0.
    #[serde(skip)]
    pub last_write_sequence: u64,
    #[serde(skip)]
    pub tail: Tail,
    #[serde(skip)]
    pub bytes: SessionBytes,
}

impl SessionRecord {
    pub fn new(id: SessionId, uid: SessionUid) -> Self {
        Self {
            id,
            uid,
            epoch: Epoch::default(),
            owner: None,
            state: DatabaseState::default(),
            summary: WorkflowSummary::default(),
            manifest: Manifest::default(),
            packs: BTreeMap::new(),
            pins: BTreeMap::new(),
            ended_epochs: EndedEpochs::default(),
            is_deleted: false,
            last_write_sequence: 0,
            tail: Tail::default(),
            bytes: SessionBytes::default(),
        }
    }

    /// The payload of the stored value.
    pub fn encode(&self) -> Vec<u8> {
        match self.last_write_sequence {
            sequence @ 1.. if !has_defect(Defect::FlushForgetsColdness) => serialize_value(&(self, sequence)),
            _ => serialize_value(self),
        }
    }

    /// The result has no tail, and its `bytes` are not counted.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let (session, remainder) = postcard::take_from_bytes(payload).ok()?;
        let last_write_sequence = if remainder.is_empty() { 0 } else { postcard::from_bytes(remainder).ok()? };
        Some(Self { last_write_sequence, ..session })
    }

    /// False for a placeholder at LSN 0, and after a delete.
    pub fn is_visible(&self) -> bool {
        self.state.lsn > Lsn(0)
    }

    pub fn get_tail_range(&self) -> LsnRange {
        self.manifest.state.lsn.next()..=self.state.lsn
    }

    /// The pins that keep packs and records alive.
    pub fn iterate_effective_pins(&self) -> impl Iterator<Item = &Pin> {
        self.pins.values().filter(|_| !has_defect(Defect::CleanupIgnoresPins))
    }

    /// The pins other than the archive's.
    pub fn iterate_client_pins(&self) -> impl Iterator<Item = (&PinId, &Pin)> {
        self.pins.iter().filter(|(_, pin)| !pin.is_image())
    }

    pub fn get_needed_tail_ranges(&self) -> Vec<LsnRange> {
        [self.get_tail_range()].into_iter().chain(self.iterate_effective_pins().map(Pin::get_tail_range)).collect()
    }

    pub fn recount_bytes(&mut self) {
        let mut bytes = SessionBytes {
            hot: self.tail.sum_charges(|_| true),
            tail: self.tail.sum_charges(|lsn| lsn > self.manifest.state.lsn),
            rewrite_gain: self.manifest.estimate_rewrite_gain_bytes(),
            pinned: self.count_pinned_bytes(),
            ..SessionBytes::default()
        };
        for pack in self.packs.values() {
            bytes.hot += pack.get_hot_bytes();
            bytes.bulk += pack.object_size_bytes.unwrap_or(0);
            bytes.bulk_object_count += u64::from(pack.object_size_bytes.is_some());
            bytes.epoch_pack_count += usize::from(matches!(pack.state, PackState::Reserved | PackState::Held));
        }
        for info in &self.manifest.packs {
            match info.tier {
                Tier::Hot if info.is_warm_set => {
                    bytes.warm_set += info.size_bytes;
                    bytes.warm_pages += u64::from(info.page_count) * u64::from(self.manifest.state.page_size);
                }
                Tier::Hot => bytes.hot_packs += info.size_bytes,
                Tier::Bulk => bytes.indexes += info.hot_size_bytes(),
                Tier::Cold => bytes.has_cold_packs = true,
            }
            if info.tier.has_object() && !info.is_warm_set {
                bytes.bulk_page_count += u64::from(info.page_count);
            }
        }
        self.bytes = bytes;
    }
}
