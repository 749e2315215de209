//! Decides how much of an offloaded session its wake fetches. journal/wake-cost.md has the measurements.
//!
//! Without a warm set, a step finds the schema and each level of a B-tree one round trip after another, so such a session is
//! read whole. With one, a step needs only a few leaves of the older packs, which are read whole only if steps keep missing them,
//! or for a step that cannot request its leaves in parallel: see `PackSet::expect_serial_reads`.

use quirelog_format::{Manifest, PackId, Tier};
use roaring::RoaringBitmap;

use super::ReadConfig;
use crate::bulk::Hedging;

/// A wake that reads single blocks also reads the newest packs whole, up to `cold_request_bytes` divided by this.
const NEWEST_PACKS_DIVISOR: u64 = 4;
/// The round trips of a step that reads one row: the schema, an interior page and a leaf.
const DESCENT_ROUND_COUNT: u64 = 3;
/// More round trips than a few steps take beside a warm set, if each requests its leaves in parallel.
const STEP_ROUND_COUNT: u64 = 12;
/// A pack is worth a whole read once steps have missed its blocks, divided by this.
const MISSED_SHARE_DIVISOR: u64 = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WholeReadPolicy {
    Never,
    /// Once `MissHistory::justifies_whole_read`.
    AfterMisses,
    AtWake,
}

/// How steps read one pack.
#[derive(Clone, Copy)]
pub(super) struct PackPlan {
    pub whole_read: WholeReadPolicy,
    pub hedging: Hedging,
}

pub(super) struct WakePlan {
    /// The packs that may be read whole.
    candidate_ids: Vec<PackId>,
    /// Those that the wake itself reads.
    initial_ids: Vec<PackId>,
    hedging: Hedging,
}

impl WakePlan {
    pub fn new(config: &ReadConfig, manifest: &Manifest) -> Self {
        let candidate_ids = select_newest_packs(manifest, config.wake_read_bytes);
        let cold_packs = manifest.packs.iter().filter(|info| info.tier == Tier::Cold);
        let has_warm_set = manifest.packs.iter().any(|info| info.is_warm_set);
        let mut initial_ids = candidate_ids.clone();
        if has_warm_set && cold_packs.clone().map(|info| info.size_bytes).sum::<u64>() > config.cold_request_bytes {
            let mut newest_ids = select_newest_packs(manifest, config.cold_request_bytes / NEWEST_PACKS_DIVISOR);
            newest_ids.extend(cold_packs.clone().filter(|info| info.is_warm_set).map(|info| info.id));
            initial_ids.retain(|id| newest_ids.contains(id));
        }
        let takes_one_round_trip = initial_ids.len() == cold_packs.count();
        Self { candidate_ids, initial_ids, hedging: if takes_one_round_trip { Hedging::Late } else { Hedging::Early } }
    }

    /// The fetch ahead of a timer, for which no step waits.
    pub fn for_prefetch(config: &ReadConfig, manifest: &Manifest) -> Self {
        let initial_ids = select_newest_packs(manifest, config.cold_request_bytes);
        Self { candidate_ids: Vec::new(), initial_ids, hedging: Hedging::Late }
    }

    pub fn get_pack_plan(&self, id: PackId) -> PackPlan {
        let whole_read = if self.initial_ids.contains(&id) {
            WholeReadPolicy::AtWake
        } else if self.candidate_ids.contains(&id) {
            WholeReadPolicy::AfterMisses
        } else {
            WholeReadPolicy::Never
        };
        PackPlan { whole_read, hedging: self.hedging }
    }
}

/// The newest cold packs that together fit `max_bytes`.
fn select_newest_packs(manifest: &Manifest, mut max_bytes: u64) -> Vec<PackId> {
    let packs = manifest.packs.iter().rev().filter(|info| info.tier == Tier::Cold);
    let fitting_ids = packs.filter_map(|info| {
        max_bytes = max_bytes.checked_sub(info.size_bytes)?;
        Some(info.id)
    });
    fitting_ids.collect()
}

/// The single blocks of one pack that steps have requested.
#[derive(Default)]
pub(super) struct MissHistory {
    blocks: RoaringBitmap,
    /// The longest chain of reads in which each began after the previous one had been delivered.
    round_count: u64,
}

impl MissHistory {
    /// Returns the read's position in its chain. A repeated miss shows no need for more blocks, and extends no chain.
    pub fn record_miss(&mut self, block_index: u32) -> u64 {
        self.round_count + u64::from(self.blocks.insert(block_index))
    }

    pub fn record_delivery(&mut self, round_number: u64) {
        self.round_count = self.round_count.max(round_number);
    }

    /// Whether the misses have cost more round trips than `policy` expects, or a part of the bytes of a whole read. That takes
    /// `part_count` requests for `block_count` blocks.
    pub fn justifies_whole_read(&self, policy: WholeReadPolicy, block_count: u32, part_count: u64) -> bool {
        let min_round_count = match policy {
            WholeReadPolicy::Never => return false,
            WholeReadPolicy::AfterMisses => STEP_ROUND_COUNT,
            WholeReadPolicy::AtWake => DESCENT_ROUND_COUNT + part_count - 1,
        };
        self.round_count >= min_round_count
            || self.blocks.len() >= DESCENT_ROUND_COUNT.max(u64::from(block_count) / MISSED_SHARE_DIVISOR)
    }
}
