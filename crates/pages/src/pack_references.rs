//! The owner's claims on packs. A pack that the manifest does not name, because it is only reserved or because an
//! edit removed it, is released to the shard when the last view or job that holds it is dropped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use quirelog_format::PackId;
use quirelog_protocol::shard::{Command, Ownership};
use quirelog_protocol::{Store, StoreError};
use tokio::sync::{mpsc, oneshot};

const MAX_BATCH_SIZE: usize = 4096;

/// An epoch has one hold per pack, shared through an `Arc`.
pub(crate) struct PackReference {
    pub id: PackId,
    ownership: Ownership,
    is_in_manifest: AtomicBool,
    releaser: Releaser,
}

impl PackReference {
    pub fn is_in_manifest(&self) -> bool {
        self.is_in_manifest.load(Ordering::Relaxed)
    }

    pub fn set_in_manifest(&self, is_in_manifest: bool) {
        self.is_in_manifest.store(is_in_manifest, Ordering::Relaxed);
    }
}

impl Drop for PackReference {
    fn drop(&mut self) {
        if !*self.is_in_manifest.get_mut() {
            // The task ends before its senders only when the runtime shuts down.
            self.releaser.0.send(Request::Release(self.ownership, self.id)).ok();
        }
    }
}

enum Request {
    Release(Ownership, PackId),
    Flush(oneshot::Sender<()>),
}

/// Sends releases in batches, and resends each until it is applied or its epoch has ended. Its queue has at most one
/// entry for each pack that a shard keeps for this process.
#[derive(Clone)]
pub(crate) struct Releaser(mpsc::UnboundedSender<Request>);

impl Releaser {
    pub fn start(store: Arc<dyn Store>, retry_delay: Duration) -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_releases(store, receiver, sender.downgrade(), retry_delay));
        Self(sender)
    }

    pub fn create_hold(&self, ownership: Ownership, id: PackId, is_in_manifest: bool) -> Arc<PackReference> {
        Arc::new(PackReference { id, ownership, is_in_manifest: is_in_manifest.into(), releaser: self.clone() })
    }

    /// Waits until the release of every hold dropped so far has been attempted.
    pub async fn flush_releases(&self) {
        let (sender, receiver) = oneshot::channel();
        self.0.send(Request::Flush(sender)).ok();
        receiver.await.ok();
    }
}

async fn run_releases(
    store: Arc<dyn Store>,
    mut receiver: mpsc::UnboundedReceiver<Request>,
    retry_sender: mpsc::WeakUnboundedSender<Request>,
    retry_delay: Duration,
) {
    let mut requests = Vec::new();
    while receiver.recv_many(&mut requests, MAX_BATCH_SIZE).await > 0 {
        let mut releases: BTreeMap<Ownership, Vec<PackId>> = BTreeMap::new();
        let mut flushes = Vec::new();
        for request in requests.drain(..) {
            match request {
                Request::Release(ownership, pack) => releases.entry(ownership).or_default().push(pack),
                Request::Flush(sender) => flushes.push(sender),
            }
        }
        quirelog_faults::reach("cleanup.releasing");
        let replies = join_all(releases.iter().map(|(&ownership, packs)| {
            store.submit(ownership.uid.shard(), Command::Release { ownership, packs: packs.clone() })
        }))
        .await;
        for sender in flushes {
            sender.send(()).ok();
        }
        let failed: Vec<_> = (releases.into_iter().zip(replies))
            .filter(|(_, reply)| matches!(reply, Err(StoreError::Unavailable(_))))
            .flat_map(|((ownership, packs), _)| packs.into_iter().map(move |pack| Request::Release(ownership, pack)))
            .collect();
        if !failed.is_empty() {
            tokio::time::sleep(retry_delay).await;
            let Some(sender) = retry_sender.upgrade() else { return };
            for request in failed {
                sender.send(request).ok();
            }
        }
    }
}
