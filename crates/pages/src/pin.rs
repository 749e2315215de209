//! Pinned views, which any process can read whoever owns the session. A pin is renewed while a view of it lives.

use std::sync::Arc;
use std::time::Duration;

use quirelog_format::{Lsn, PinId, SessionId};
use quirelog_protocol::shard::{Command, Query, Reply, SessionImage};
use quirelog_protocol::{Store, StoreError};
use tokio::task::AbortHandle;

use crate::error::expect_reply;
use crate::pages::Services;
use crate::view::{Retention, Snapshot};
use crate::{Error, Result, View};

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Renews a pin until it is dropped.
pub struct PinLease {
    store: Arc<dyn Store>,
    pin: PinId,
    renewal_task: AbortHandle,
}

impl PinLease {
    pub(crate) fn start(store: Arc<dyn Store>, pin: PinId, ttl_ms: u64) -> Self {
        let interval = Duration::from_millis(ttl_ms / 3).clamp(MIN_RENEWAL_INTERVAL, MAX_RENEWAL_INTERVAL);
        let task_store = store.clone();
        let renewal_task = tokio::spawn(async move {
            loop {
                tokio::time::sleep(interval).await;
                if let Err(StoreError::Rejected(_)) = task_store.submit(pin.shard(), Command::RenewPin(pin)).await {
                    return;
                }
            }
        });
        Self { store, pin, renewal_task: renewal_task.abort_handle() }
    }

    pub(crate) async fn renew_pin(&self) -> Result<()> {
        self.store.submit(self.pin.shard(), Command::RenewPin(self.pin)).await?;
        Ok(())
    }
}

impl Drop for PinLease {
    fn drop(&mut self) {
        self.renewal_task.abort();
    }
}

pub(crate) async fn create_pin(services: &Services, session: SessionId, ttl: Duration) -> Result<(PinId, View)> {
    let shard = session.slot().shard(services.settings.shard_count);
    let ttl_ms = u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX);
    expect_reply!(Reply::Pinned { pin, image } = services.store.submit(shard, Command::Pin { session, ttl_ms }).await?);
    Ok((pin, create_view(services, PinLease::start(services.store.clone(), pin, ttl_ms), *image)?))
}

pub(crate) async fn create_snapshot(services: &Services, session: SessionId, ttl: Duration) -> Result<(PinId, Lsn)> {
    let shard = session.slot().shard(services.settings.shard_count);
    let command = Command::Snapshot { session, ttl_ms: u64::try_from(ttl.as_millis()).unwrap_or(u64::MAX) };
    expect_reply!(Reply::SnapshotCreated { pin, lsn } = services.store.submit(shard, command).await?);
    Ok((pin, lsn))
}

pub(crate) async fn open_pin(services: &Services, session: &SessionId, pin: PinId) -> Result<View> {
    let shard = session.slot().shard(services.settings.shard_count);
    if pin.shard() != shard {
        return Err(Error::PinExpired);
    }
    let renewal = services.store.submit(shard, Command::RenewPin(pin));
    let load = services.store.query(shard, Query::LoadPin { pin, preload_bytes: services.config.preload_bytes });
    expect_reply!(Reply::PinRenewed { ttl_ms } = renewal.await?);
    let lease = PinLease::start(services.store.clone(), pin, ttl_ms);
    expect_reply!(Reply::Image(image) = load.await?);
    if image.session != *session {
        return Err(Error::PinExpired);
    }
    create_view(services, lease, *image)
}

fn create_view(services: &Services, lease: PinLease, image: SessionImage) -> Result<View> {
    Ok(View(Arc::new(Snapshot::from_image(&services.pack_store, image, Arc::new(Retention::Pin(lease)))?)))
}
