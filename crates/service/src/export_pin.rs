//! The pin of an export. Its client decides how long it lasts, so it has the limits of a snapshot.
//!
//! Snapshots at those limits must not prevent an export, so each process may run one export for each shard beyond them.

use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_engine::Engine;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::{SessionId, ShardId};
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::snapshots::TemporaryPin;

#[derive(Default)]
pub struct ExportPins {
    exemptions: Mutex<FxHashMap<ShardId, Arc<Semaphore>>>,
}

pub struct ExportPin {
    pub pin: TemporaryPin,
    _exemption: Option<OwnedSemaphorePermit>,
}

impl ExportPins {
    pub async fn create_pin(&self, engine: &Arc<Engine>, session: &SessionId) -> Result<ExportPin> {
        if let Some(pin) = TemporaryPin::create_within_limits(engine, session).await? {
            return Ok(ExportPin { pin, _exemption: None });
        }
        let shard = session.slot().shard(engine.membership.get_routes().map.settings.shard_count);
        let exemption = self.exemptions.lock().entry(shard).or_insert_with(|| Arc::new(Semaphore::new(1))).clone();
        let exemption = exemption.try_acquire_owned().map_err(|_| {
            let detail = "the snapshots and running exports of this session or its shard are at their limit; try again when \
                          an export has ended";
            Error::new(ErrorCode::Overloaded, detail)
        })?;
        Ok(ExportPin { pin: TemporaryPin::create(engine, session).await?, _exemption: Some(exemption) })
    }
}
