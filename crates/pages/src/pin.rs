//! Pinned views, which any process can read whoever owns the session. A pin is renewed while a view of it lives.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::{Lsn, PinId, SessionId};
use quirelog_protocol::shard::{Command, Query, Reply, SessionImage};
use quirelog_protocol::{Store, StoreError};
use tokio::sync::{Mutex as AsyncMutex, OwnedSemaphorePermit};
use tokio::task::AbortHandle;
use tokio::time::Instant;

use crate::error::expect_reply;
use crate::memory::MemoryCharge;
use crate::pages::Services;
use crate::view::{Retention, Snapshot};
use crate::{Error, Result, View, archived};

const MIN_RENEWAL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Renews a pin until it is dropped.
pub struct PinLease {
    store: Arc<dyn Store>,
    pin: PinId,
    renewal_task: AbortHandle,
    /// Of the view that holds the lease.
    view_memory: OnceLock<(OwnedSemaphorePermit, MemoryCharge)>,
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
        Self { store, pin, renewal_task: renewal_task.abort_handle(), view_memory: OnceLock::new() }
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
    // Every reader renews, which also tells it whether the pin still exists.
    let ttl_ms = renew_pin(services, pin).await?;
    let _lease = PinLease::start(services.store.clone(), pin, ttl_ms);
    services.shared_views.open_view(session, pin, load_pin(services, session, pin, ttl_ms)).await
}

/// `load_image` must limit its own concurrency. The caller has checked that `pin` belongs to `session`.
pub(crate) async fn open_hold<E: From<Error> + Clone + Send + 'static, F: Future<Output = Result<SessionImage, E>>>(
    services: &Services,
    session: &SessionId,
    pin: PinId,
    load_image: impl Fn() -> F,
) -> Result<View, E> {
    let ttl_ms = renew_pin(services, pin).await?;
    let start_lease = || PinLease::start(services.store.clone(), pin, ttl_ms);
    let _lease = start_lease();
    let load_view = || async {
        let image = load_image().await?;
        Ok::<_, E>((count_blob_bytes(&image), archived::create_view(&services.pack_store, image, Some(start_lease()))?))
    };
    services.shared_views.open_view(session, pin, load_within_budget(services, None, load_view)).await
}

/// Returns the pin's time to live in milliseconds.
pub(crate) async fn renew_pin(services: &Services, pin: PinId) -> Result<u64> {
    expect_reply!(Reply::PinRenewed { ttl_ms } = services.store.submit(pin.shard(), Command::RenewPin(pin)).await?);
    Ok(ttl_ms)
}

fn count_blob_bytes(image: &SessionImage) -> u64 {
    image.blobs.iter().map(|(_, blob)| blob.len() as u64).sum()
}

async fn load_pin(services: &Services, session: &SessionId, pin: PinId, ttl_ms: u64) -> Result<View> {
    let load_view = || load_pinned_view(services, session, pin, ttl_ms, services.config.preload_bytes);
    load_within_budget(services, Some(reserve_load(services).await?), load_view).await
}

pub(crate) async fn open_uncharged_pin(
    services: &Services,
    session: &SessionId,
    pin: PinId,
    ttl_ms: u64,
) -> Result<View> {
    let _lease = PinLease::start(services.store.clone(), pin, ttl_ms);
    let _reservation = reserve_load(services).await?;
    Ok(load_pinned_view(services, session, pin, ttl_ms, 0).await?.1)
}

async fn reserve_load(services: &Services) -> Result<OwnedSemaphorePermit> {
    let estimated_bytes =
        services.config.max_checkpoint_tail_bytes.saturating_add(services.config.preload_bytes.into());
    services.memory_pools.snapshot_loads.reserve(estimated_bytes.min(services.config.tail_memory_bytes / 8)).await
}

/// Returns the size of the view's blobs too.
async fn load_pinned_view(
    services: &Services,
    session: &SessionId,
    pin: PinId,
    ttl_ms: u64,
    preload_bytes: u32,
) -> Result<(u64, View)> {
    let load = services.store.query(pin.shard(), Query::LoadPin { pin, preload_bytes });
    expect_reply!(Reply::Image(image) = load.await?);
    if image.session != *session {
        return Err(Error::PinExpired);
    }
    let lease = PinLease::start(services.store.clone(), pin, ttl_ms);
    Ok((count_blob_bytes(&image), create_view(services, lease, *image)?))
}

/// `load_view` returns the size of the view's blobs too. The size is known only after the load. If there is no room for it
/// then, the view is dropped and loaded again after the wait.
async fn load_within_budget<E: From<Error>, F: Future<Output = Result<(u64, View), E>>>(
    services: &Services,
    load_reservation: Option<OwnedSemaphorePermit>,
    load_view: impl Fn() -> F,
) -> Result<View, E> {
    let (blob_bytes, view) = load_view().await?;
    let size_bytes = blob_bytes + view.0.tail.memory_bytes();
    let pool = services.memory_pools.get_snapshot_pool(size_bytes);
    let (reservation, view) = match pool.try_reserve(size_bytes) {
        Some(reservation) => (reservation, view),
        None => {
            drop((view, load_reservation));
            (pool.reserve(size_bytes).await?, load_view().await?.1)
        }
    };
    if let Retention::Pin(lease) | Retention::Archive { lease: Some(lease), .. } = &*view.0.retention {
        lease.view_memory.get_or_init(|| (reservation, services.memory.create_charge(size_bytes)));
    }
    Ok(view)
}

fn create_view(services: &Services, lease: PinLease, image: SessionImage) -> Result<View> {
    Ok(View(Arc::new(Snapshot::from_image(&services.pack_store, image, Arc::new(Retention::Pin(lease)))?)))
}

/// Lets the concurrent readers of a pin share one view, or the failure of its load.
#[derive(Default)]
pub(crate) struct SharedViews(Mutex<BTreeMap<(SessionId, PinId), SharedEntry>>);

type SharedEntry = Arc<AsyncMutex<SharedView>>;

#[derive(Default)]
struct SharedView {
    snapshot: Weak<Snapshot>,
    /// The error has the type of the load that failed.
    failure: Option<(Instant, Box<dyn Any + Send>)>,
}

impl SharedViews {
    async fn open_view<E: Clone + Send + 'static>(
        &self,
        session: &SessionId,
        pin: PinId,
        load: impl Future<Output = Result<View, E>>,
    ) -> Result<View, E> {
        let (entry, requested_at) = (self.get_entry(session, pin), Instant::now());
        let mut entry = entry.lock().await;
        if let Some(snapshot) = entry.snapshot.upgrade() {
            return Ok(View(snapshot));
        }
        let failure = entry.failure.as_ref().filter(|(failed_at, _)| *failed_at > requested_at);
        if let Some(error) = failure.and_then(|(_, error)| error.downcast_ref::<E>()) {
            return Err(error.clone());
        }
        let result = load.await;
        match &result {
            Ok(view) => entry.snapshot = Arc::downgrade(&view.0),
            Err(error) => entry.failure = Some((Instant::now(), Box::new(error.clone()))),
        }
        result
    }

    fn get_entry(&self, session: &SessionId, pin: PinId) -> SharedEntry {
        let (mut entries, key) = (self.0.lock(), (session.clone(), pin));
        if !entries.contains_key(&key) {
            entries
                .retain(|_, entry| Arc::get_mut(entry).is_none_or(|entry| entry.get_mut().snapshot.strong_count() > 0));
        }
        entries.entry(key).or_default().clone()
    }
}
