//! The pin of an export. Its client decides how long it lasts, so it has the limits of a snapshot.
//!
//! Snapshots at those limits must not prevent an export, so each process may run one export for each shard beyond them.

use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_admission::{Permit, Pool};
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::{SessionId, ShardId};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::snapshots::TemporaryPin;

pub struct ExportPins {
    /// The decoded tails. In the pool of replies they would get slow readers closed, and in that of replays they would delay those.
    tail_memory: Pool,
    exemptions: Mutex<FxHashMap<ShardId, Arc<Semaphore>>>,
}

pub struct ExportPin {
    pub pin: TemporaryPin,
    _tail_permit: Permit,
    _exemption: Option<OwnedSemaphorePermit>,
}

impl ExportPins {
    pub fn new(tail_memory_bytes: usize) -> Self {
        Self { tail_memory: Pool::new("memory for exports", tail_memory_bytes), exemptions: Mutex::default() }
    }

    pub async fn create_pin(&self, engine: &Arc<Engine>, session: &SessionId) -> Result<ExportPin> {
        let (pin, exemption) = match TemporaryPin::create_within_limits(engine, session).await? {
            Some(pin) => (pin, None),
            None => {
                let exemption = self.acquire_exemption(engine, session)?;
                (TemporaryPin::create(engine, session).await?, Some(exemption))
            }
        };
        let tail_permit = self.tail_memory.try_acquire(session.into(), pin.view.get_tail_memory_bytes() as usize)?;
        Ok(ExportPin { pin, _tail_permit: tail_permit, _exemption: exemption })
    }

    fn acquire_exemption(&self, engine: &Engine, session: &SessionId) -> Result<OwnedSemaphorePermit> {
        let shard = engine.find_shard(session);
        let exemption = self.exemptions.lock().entry(shard).or_insert_with(|| Arc::new(Semaphore::new(1))).clone();
        exemption.try_acquire_owned().map_err(|_| {
            let detail = "the snapshots and running exports of this session or its shard are at their limit; try again when \
                          an export has ended";
            Error::new(ErrorCode::Overloaded, detail)
        })
    }
}
