//! One epoch of one session on its owner.
//!
//! All mutable state is under one mutex that is never held across an await. An idle session has no task and no timer.
//! When the owner can no longer be sure what the shard holds, the session is lost for good, and only a new epoch can
//! continue.

mod backlog;
mod backlog_controller;
mod clone;
mod commit;
mod gate;
mod handle;
mod import;
mod pipeline;
mod residency;
mod staged;
mod verify;

use std::sync::Arc;

pub use clone::StagedCopy;
pub use gate::Gate;
pub use handle::OwnedSession;
pub use import::{ImportWriter, StagedImport};
use parking_lot::Mutex;
use pipeline::Pipeline;
pub(crate) use pipeline::ReplyQueues;
use quirelog_format::{DatabaseState, Epoch, Lsn, Manifest, SessionId, ShardId, WorkflowSummary};
use quirelog_protocol::shard::{
    Command, CreditClass, Ownership, Query, Rejection, Reply, SessionImage, ShardSequence, get_record_charge,
};
use quirelog_protocol::{StoreError, StoreFuture};
use tokio::sync::Notify;
pub use verify::Verification;

use crate::credit::Account;
use crate::maintenance::{PageUsage, Schedule};
use crate::pages::Services;
use crate::read::FillRequest;
use crate::view::{Retention, Snapshot};
use crate::{Error, Result};

pub(crate) struct PageSession {
    pub services: Arc<Services>,
    pub id: SessionId,
    pub ownership: Ownership,
    pub last_delete: Option<ShardSequence>,
    pub state: Mutex<State>,
    /// Held while an edit or a reload is in flight, so neither sees a manifest that the other is changing.
    pub edit_lock: tokio::sync::Mutex<()>,
    /// Signalled whenever maintenance is dispatched, and when the session is lost.
    pub changed: Notify,
    pub page_usage: Mutex<PageUsage>,
    /// `None` once the session is lost.
    fill_request: Mutex<Option<FillRequest>>,
}

pub(crate) struct State {
    /// After the last commit, durable or not.
    pub current: DatabaseState,
    pub summary: WorkflowSummary,
    /// The pages of `current`. `None` after an eviction or a loss.
    pub snapshot: Option<Arc<Snapshot>>,
    pub manifest: Manifest,
    /// The holds on the manifest's packs. They outlive an eviction, because older views share them.
    pub retention: Arc<Retention>,
    /// The charges of the records after the manifest's LSN.
    pub tail_bytes: u64,
    /// While the edit of a staged commit is in flight, the shard may be ahead of `current`, so readers wait.
    pub is_publishing_commit: bool,
    /// When a record last waited in vain for room in the hot tier.
    pub credit_refused_at: Option<tokio::time::Instant>,
    pub maintenance: Schedule,
    pub pipeline: Pipeline,
    loss: Option<Loss>,
    loss_listener: Option<Box<dyn FnOnce(Error) + Send>>,
    /// This session's part of the memory budget's counter.
    charged_bytes: u64,
    /// The use bit of the memory budget's clock sweep.
    was_used: bool,
}

struct Loss {
    cause: Error,
    /// Whether the shard is known never to accept an LSN above the durable one in this epoch.
    is_exact: bool,
}

impl State {
    pub fn check_not_lost(&self) -> Result<()> {
        self.loss.as_ref().map_or(Ok(()), |loss| Err(loss.cause.clone()))
    }

    /// The size of the hot packs, without the warm set.
    pub fn get_hot_pack_bytes(&self) -> u64 {
        self.manifest.iterate_unpromoted_packs().map(|pack| pack.size_bytes).sum()
    }
}

impl PageSession {
    pub fn create(services: Arc<Services>, epoch: Epoch, image: SessionImage) -> Result<Arc<Self>> {
        let ownership = Ownership { uid: image.uid, epoch };
        let current = image.tail.last().map_or(image.manifest.state, |record| record.state);
        let holds = image.manifest.packs.iter().map(|pack| services.releaser.create_hold(ownership, pack.id, true));
        let holds = holds.collect();
        let session = Arc::new_cyclic(|session| Self {
            services,
            id: image.session.clone(),
            ownership,
            last_delete: image.last_delete,
            state: Mutex::new(State {
                current,
                summary: image.summary,
                snapshot: None,
                manifest: image.manifest.clone(),
                retention: Arc::new(Retention::Owner { session: session.clone(), holds }),
                tail_bytes: image.tail.iter().map(get_record_charge).sum(),
                is_publishing_commit: false,
                credit_refused_at: None,
                maintenance: Schedule::default(),
                pipeline: Pipeline::new(current.lsn),
                loss: None,
                loss_listener: None,
                charged_bytes: 0,
                was_used: true,
            }),
            edit_lock: Default::default(),
            changed: Notify::new(),
            page_usage: Mutex::default(),
            fill_request: Mutex::new(Some(FillRequest::default())),
        });
        session.install_image(image)?;
        Ok(session)
    }

    pub fn shard(&self) -> ShardId {
        self.ownership.uid.shard()
    }

    pub fn get_account(&self, state: &DatabaseState) -> &Arc<Account> {
        let class = CreditClass::from_state(state, self.services.settings.promotion_threshold_bytes);
        self.services.credit.get_account(self.shard(), class)
    }

    pub async fn submit_command(&self, command: Command) -> Result<Reply> {
        self.check_reply(self.services.store.submit(self.shard(), command).await)
    }

    pub async fn send_query(&self, query: Query) -> Result<Reply> {
        self.check_reply(self.services.store.query(self.shard(), query).await)
    }

    fn start_epoch_check(&self) -> StoreFuture<Reply> {
        self.services.store.query(self.shard(), Query::CheckEpoch(self.ownership))
    }

    pub async fn check_epoch(&self) -> Result<()> {
        self.check_reply(self.start_epoch_check().await).map(drop)
    }

    /// Converts the reply to a request made under this epoch, and loses the session if the epoch has ended.
    fn check_reply(&self, reply: Result<Reply, StoreError>) -> Result<Reply> {
        if let Err(StoreError::Rejected(Rejection::Fenced { last_lsn })) = reply {
            self.mark_lost(Error::Fenced, last_lsn);
        }
        Ok(reply?)
    }

    /// Fails every later call and resolves every gate. `last_lsn` is the last LSN that this epoch will ever have, if
    /// that is known. Only the first call has an effect.
    pub fn mark_lost(&self, cause: Error, last_lsn: Option<Lsn>) {
        let mut state = self.state.lock();
        if state.loss.is_some() {
            return;
        }
        state.loss = Some(Loss { cause: cause.clone(), is_exact: last_lsn.is_some() });
        let wakers = state.pipeline.stop(last_lsn);
        let listener = state.loss_listener.take();
        let snapshot = self.take_snapshot(&mut state);
        drop(state);

        drop(snapshot);
        self.fill_request.lock().take();
        if cause != Error::Fenced {
            tracing::warn!(session = %self.id, epoch = %self.ownership.epoch, %cause, "gave up the session");
        }
        metrics::counter!("quirelog_epochs_ended_total").increment(1);
        // The listener runs first, so that a caller that retries after its gate fails does not find this epoch.
        if let Some(listener) = listener {
            listener(cause);
        }
        wakers.into_iter().for_each(|(_, waker)| waker.wake());
        self.changed.notify_waiters();
    }
}

impl Drop for PageSession {
    fn drop(&mut self) {
        self.take_snapshot(&mut self.state.lock());
    }
}
