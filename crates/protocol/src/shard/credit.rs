//! The rules of hot tier credit, which the shard and the serving processes must apply alike.

use quirelog_format::{CommitRecord, DatabaseState};
use serde::{Deserialize, Serialize};

/// How long after sending a `RequestCredit` a server may spend what the reply grants. The shard reclaims unspent credit
/// only after twice this time without a request.
pub const CREDIT_VALIDITY_MS: u64 = 5_000;

const RECORD_OVERHEAD_BYTES: u64 = 64;
/// Below the use at which small databases are promoted, so that none moves back and forth.
const DEMOTION_LIMIT_PERCENT: u64 = 70;

/// Small sessions draw on a reserved share of the hot budget.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum CreditClass {
    Small,
    Large,
}

impl CreditClass {
    /// The class of the record that produces `state`. `promotion_threshold_bytes` is the one in `ClusterSettings`.
    pub fn from_state(state: &DatabaseState, promotion_threshold_bytes: u64) -> Self {
        if state.size_bytes() <= promotion_threshold_bytes { Self::Small } else { Self::Large }
    }
}

/// The bytes of credit that `record` spends, and of the hot budget that it occupies.
pub fn get_record_charge(record: &CommitRecord) -> u64 {
    record.deltas.len() as u64 + RECORD_OVERHEAD_BYTES
}

/// The hot bytes that merging a session's tail and hot packs would free, or 0 if they are not worth a merge. The share
/// of `database_size_bytes` bounds the write amplification, since the merge rewrites a small database whole.
pub fn get_reclaimable_bytes(tail_bytes: u64, rewrite_gain_bytes: u64, database_size_bytes: u64) -> u64 {
    let reclaimable_bytes = tail_bytes + rewrite_gain_bytes;
    if reclaimable_bytes > (2 << 10) + database_size_bytes / 16 { reclaimable_bytes } else { 0 }
}

/// The most bytes of pages that a warm set should have under the current `promotion_threshold_bytes`.
pub fn get_max_warm_set_bytes(promotion_threshold_bytes: u64) -> u64 {
    promotion_threshold_bytes / 4
}

/// Whether a warm set with `page_bytes` is worth a rewrite. The margin keeps a slowly falling threshold from causing many.
pub fn is_warm_set_oversized(page_bytes: u64, promotion_threshold_bytes: u64) -> bool {
    let limit_bytes = get_max_warm_set_bytes(promotion_threshold_bytes);
    page_bytes > limit_bytes + limit_bytes / 4
}

/// The bytes that small databases may bring back from bulk storage to a shard that holds `used_bytes`.
pub fn get_demotion_capacity_bytes(used_bytes: u64, share_bytes: u64) -> u64 {
    (share_bytes / 100 * DEMOTION_LIMIT_PERCENT).saturating_sub(used_bytes)
}

/// An estimate of the hot bytes that a database of `size_bytes` takes when it returns from an offload.
pub fn get_return_bytes(size_bytes: u64, promotion_threshold_bytes: u64) -> u64 {
    if size_bytes <= promotion_threshold_bytes { size_bytes } else { get_max_warm_set_bytes(promotion_threshold_bytes) }
}
