//! The pin of an export. Its client decides how long it lasts, so it has the limits of a snapshot.
//!
//! Snapshots at those limits must not prevent an export, so each process may run one export of a session beyond them,
//! within the limit of `Exemptions`.

use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_admission::{Permit, Pool};
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::{SessionId, ShardId};
use rustc_hash::FxHashMap;

use crate::sessions::fetch_status;
use crate::snapshots::{TemporaryPin, fetch_pins};

/// A state of up to this fraction of the limit is small.
const SMALL_STATE_DIVISOR: u64 = 16;

pub struct ExportPins {
    /// The decoded tails. In the pool of replies they would get slow readers closed, and in that of replays they would delay those.
    tail_memory: Pool,
    exemptions: Mutex<FxHashMap<ShardId, Exemptions>>,
}

pub struct ExportPin {
    pub pin: TemporaryPin,
    _tail_permit: Permit,
    _exemption: Option<Exemption>,
}

/// The exports of one shard that run beyond the limits of snapshots, with the hot bytes of their states.
#[derive(Clone, Default)]
struct Exemptions(Arc<Mutex<FxHashMap<SessionId, u64>>>);

/// Removes its entry when dropped.
struct Exemption {
    exemptions: Exemptions,
    session: SessionId,
}

impl ExportPins {
    pub fn new(tail_memory_bytes: usize) -> Self {
        Self { tail_memory: Pool::new("memory for exports", tail_memory_bytes), exemptions: Mutex::default() }
    }

    pub async fn create_pin(&self, engine: &Arc<Engine>, session: &SessionId) -> Result<ExportPin> {
        let (pin, exemption) = match TemporaryPin::create_within_limits(engine, session).await? {
            Some(pin) => (pin, None),
            None => {
                let exemption = self.acquire_exemption(engine, session).await?;
                (TemporaryPin::create(engine, session).await?, Some(exemption))
            }
        };
        let tail_permit = self.tail_memory.try_acquire(session.into(), pin.view.get_tail_memory_bytes() as usize)?;
        Ok(ExportPin { pin, _tail_permit: tail_permit, _exemption: exemption })
    }

    async fn acquire_exemption(&self, engine: &Engine, session: &SessionId) -> Result<Exemption> {
        let status = fetch_status(engine, session).await?;
        let hot_bytes = status.tail_bytes + status.manifest.packs.iter().map(|info| info.hot_size_bytes()).sum::<u64>();
        let limit_bytes = fetch_pins(engine, session).await?.retained_limit_bytes;
        let exemptions = self.exemptions.lock().entry(engine.find_shard(session)).or_default().clone();
        exemptions.try_acquire(session, hot_bytes, limit_bytes).ok_or_else(|| {
            let detail = "the snapshots and running exports of this session or its shard are at their limit; try again when \
                          an export has ended";
            Error::new(ErrorCode::Overloaded, detail)
        })
    }
}

impl Exemptions {
    /// The largest state does not count toward `limit_bytes`, so one session cannot exclude another. Small states have that
    /// limit for themselves, so large ones cannot exclude them. All together have at most twice `limit_bytes` plus two states.
    fn try_acquire(&self, session: &SessionId, hot_bytes: u64, limit_bytes: u64) -> Option<Exemption> {
        let mut bytes_by_session = self.0.lock();
        let is_small = |size_bytes| size_bytes <= limit_bytes / SMALL_STATE_DIVISOR;
        let sizes_bytes =
            bytes_by_session.values().copied().filter(|&size_bytes| is_small(size_bytes) == is_small(hot_bytes));
        let counted_bytes = match is_small(hot_bytes) {
            true => sizes_bytes.sum::<u64>() + hot_bytes,
            false => sizes_bytes.clone().sum::<u64>() - sizes_bytes.max().unwrap_or(0),
        };
        if counted_bytes > limit_bytes || bytes_by_session.contains_key(session) {
            return None;
        }
        bytes_by_session.insert(session.clone(), hot_bytes);
        Some(Exemption { exemptions: self.clone(), session: session.clone() })
    }
}

impl Drop for Exemption {
    fn drop(&mut self) {
        self.exemptions.0.lock().remove(&self.session);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exemptions_are_one_for_each_session_and_limited_without_the_largest() {
        let exemptions = Exemptions::default();
        let acquire_exemption = |id, hot_bytes| exemptions.try_acquire(&SessionId::new(id).unwrap(), hot_bytes, 10);
        let states = [("a", 100), ("a", 1), ("b", 10), ("c", 50), ("d", 1)];
        let results = states.map(|(id, hot_bytes)| acquire_exemption(id, hot_bytes));
        assert_eq!(results.each_ref().map(Option::is_some), [true, false, true, true, false]);
        drop(results);
        assert!(exemptions.0.lock().is_empty());
    }

    #[test]
    fn large_states_exclude_no_small_one_and_small_states_have_their_own_limit() {
        let exemptions = Exemptions::default();
        let acquire_exemption =
            |id: &str, hot_bytes| exemptions.try_acquire(&SessionId::new(id).unwrap(), hot_bytes, 160);
        let large_results = ["a", "b", "c"].map(|id| acquire_exemption(id, 1_000));
        assert_eq!(large_results.each_ref().map(Option::is_some), [true, true, false]);
        let small_results: Vec<_> = (0..100).filter_map(|index| acquire_exemption(&format!("s{index}"), 10)).collect();
        assert_eq!(small_results.len(), 16);
    }
}
