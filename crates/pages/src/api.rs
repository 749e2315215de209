//! The public interface of the owner's half of this crate.
#![allow(unused)]

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::stream::BoxStream;
use quirelog_format::*;
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterSettings, ServerId};

use crate::bulk::BulkStore;
use crate::{CommitError, Error, PagesConfig, Result};

/// The page layer of one serving process. Clones share it.
#[derive(Clone)]
pub struct Pages;

impl Pages {
    /// Must be called inside a tokio runtime. Background tasks end when the last handle and session are dropped.
    pub fn new(
        store: Arc<dyn Store>,
        bulk: Arc<dyn BulkStore>,
        settings: ClusterSettings,
        server: ServerId,
        config: PagesConfig,
    ) -> std::io::Result<Self> {
        todo!()
    }
    /// Starts a new epoch. With `create`, an absent session is opened at LSN 0; without, it is `NotFound`.
    pub async fn open_session(
        &self,
        session: SessionId,
        assignment_version: u64,
        create: bool,
    ) -> Result<OwnedSession> {
        todo!()
    }
    /// Pins the last accepted state of `session`, on any process.
    pub async fn create_pin(&self, session: SessionId, ttl: Duration) -> Result<(PinId, View)> {
        todo!()
    }
    /// Renews `pin` and returns its state, on any process. A pin is also renewed while any of its views lives.
    /// `PinExpired` if it is gone or belongs to another session.
    pub async fn open_pin(&self, session: &SessionId, pin: PinId) -> Result<View> {
        todo!()
    }
    pub async fn release_pin(&self, pin: PinId) -> Result<()> {
        todo!()
    }
    /// For the garbage collector and the sweeper.
    pub fn pack_store(&self) -> &crate::read::PackStore {
        todo!()
    }
}

/// One epoch of one session. Clones share it. Dropping the last clone frees its memory and sends nothing.
#[derive(Clone)]
pub struct OwnedSession;

impl OwnedSession {
    pub fn id(&self) -> &SessionId {
        todo!()
    }
    pub fn uid(&self) -> SessionUid {
        todo!()
    }
    pub fn epoch(&self) -> Epoch {
        todo!()
    }
    /// The state after the last commit, which may not be durable yet.
    pub fn get_state(&self) -> DatabaseState {
        todo!()
    }
    pub fn get_summary(&self) -> WorkflowSummary {
        todo!()
    }
    /// Why the session was lost, if it was. A lost session fails every call: drop it and open a new epoch.
    pub fn get_loss(&self) -> Option<Error> {
        todo!()
    }
    /// Calls `listener` once, without any lock of this crate held, when the session is lost, closed or deleted
    /// (at once if it already is). It replaces any earlier listener, and must not block or own the session.
    pub fn set_loss_listener(&self, listener: impl FnOnce(Error) + Send + 'static) {
        todo!()
    }
    /// Returns the latest state. It waits only if the session was evicted from memory.
    pub async fn get_view(&self) -> Result<View> {
        todo!()
    }
    /// Waits for room in the commit window and for hot tier credit. Call it before a step runs.
    pub async fn admit_step(&self) -> Result<()> {
        todo!()
    }
    /// Appends `write_set`, made on `view`, as the next LSN. The next `get_view` includes it, and the gate opens when
    /// it is durable. The caller serializes commits. An ordinary write set completes without yielding, and is fastest
    /// if no clone of `view` is left. A spilled or oversized one is staged, and dropping the future then may lose the
    /// session. An import is a spilled write set on the empty view.
    pub async fn commit(&self, view: View, write_set: WriteSet, summary: WorkflowSummary) -> Result<Gate, CommitError> {
        todo!()
    }
    /// For a reply that commits nothing: the gate opens once `view` is durable and the epoch has been proved current
    /// after this call. Its failures have the outcome `Unknown`.
    pub fn confirm_view(&self, view: &View) -> Gate {
        todo!()
    }
    /// A gate that opens once `lsn` is durable, without an epoch check.
    pub fn wait_until_durable(&self, lsn: Lsn) -> Gate {
        todo!()
    }
    /// Makes this session, which must be at LSN 0, an independent copy of the pinned view `source` with `write_set`
    /// (made on `source`) on top. The copy is durable on return, at LSN 1.
    pub async fn commit_clone(
        &self,
        source: &View,
        write_set: Option<WriteSet>,
        summary: WorkflowSummary,
    ) -> Result<Lsn, CommitError> {
        todo!()
    }
    /// Moves the whole tail into hot packs.
    pub async fn checkpoint(&self) -> Result<()> {
        todo!()
    }
    /// Checkpoints, then moves all hot packs to bulk storage, whatever their size.
    pub async fn promote(&self) -> Result<()> {
        todo!()
    }
    /// Merges bulk packs until none holds garbage and no two fit in one.
    pub async fn compact(&self) -> Result<()> {
        todo!()
    }
    /// Releases the removed packs that no view uses, and deletes the shard's dead bulk objects.
    pub async fn cleanup(&self) -> Result<()> {
        todo!()
    }
    /// For a session that its shard lists with `needs_maintenance`. Returns at once if a call is already running.
    pub async fn run_maintenance(&self) -> Result<()> {
        todo!()
    }
    /// Rereads every page from the durable tiers, bypassing caches, and recomputes the checksum.
    pub async fn verify(&self) -> Result<Verification> {
        todo!()
    }
    /// Waits for outstanding commits, then ends the epoch.
    pub async fn close(&self) -> Result<()> {
        todo!()
    }
    pub async fn delete(&self) -> Result<(), CommitError> {
        todo!()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verification {
    pub lsn: Lsn,
    /// Empty if the session is intact.
    pub problems: Vec<String>,
}

/// Resolves when output that depends on `lsn()` may leave the process. Dropping it affects nothing.
pub struct Gate;

impl Gate {
    pub fn lsn(&self) -> Lsn {
        todo!()
    }
}

impl Future for Gate {
    type Output = Result<(), CommitError>;
    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        todo!()
    }
}

/// One immutable state of a session. Cloning is cheap. As a `PageSource` it never blocks: it reports `Miss`.
#[derive(Clone)]
pub struct View;

impl PageSource for View {
    fn state(&self) -> DatabaseState {
        todo!()
    }
    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        todo!()
    }
}

impl View {
    /// The same non-blocking source, without an allocation.
    pub fn to_source(&self) -> Arc<dyn PageSource> {
        todo!()
    }
    /// Brings pages into memory, in parallel, for this view and later ones.
    pub async fn fetch_pages(&self, numbers: &[PageNumber]) -> Result<()> {
        todo!()
    }
    /// A source for a blocking thread, with read-ahead. Must be called inside a tokio runtime.
    pub fn create_blocking_source(&self) -> Arc<BlockingSource> {
        todo!()
    }
    /// All pages in order, for an export. It ends with an error if they do not add up to the checksum.
    pub fn stream_pages(&self) -> BoxStream<'static, Result<Page>> {
        todo!()
    }
}

pub struct BlockingSource;

impl BlockingSource {
    /// The cause of the last `PageReadError::FetchFailed`.
    pub fn take_error(&self) -> Option<Error> {
        todo!()
    }
    /// Total time spent waiting for pages, which does not count toward a step's timeout.
    pub fn get_wait_time(&self) -> Duration {
        todo!()
    }
}

impl PageSource for BlockingSource {
    fn state(&self) -> DatabaseState {
        todo!()
    }
    fn read_page(&self, number: PageNumber) -> Result<Page, PageReadError> {
        todo!()
    }
}
