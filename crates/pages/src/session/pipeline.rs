//! Commit records that await acknowledgement.
//!
//! One task per shard awaits the replies, so a commit costs no task and no timer, and progress does not depend on anyone
//! polling a gate. It takes them in any order, because a record that needs the leader must not hold up those that a
//! quorum has acknowledged. An acknowledgement of one LSN covers all LSNs below it.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use futures::FutureExt;
use futures::future::{MaybeDone, maybe_done};
use parking_lot::{Mutex, MutexGuard};
use quirelog_format::{CommitRecord, Lsn};
use quirelog_protocol::shard::{Command, Rejection, Reply, get_record_charge};
use quirelog_protocol::{StoreError, StoreFuture};
use tokio::sync::mpsc;
use tokio::task::unconstrained;
use tokio::time::Instant;

use super::PageSession;
use super::backlog::Backlog;
use super::backlog_controller::BacklogController;
use crate::PagesConfig;

/// Resends without an acknowledgement in between, after which the owner gives up.
const MAX_RESEND_COUNT: u32 = 16;
const MAX_REPLIES_PER_TURN: usize = 256;
/// Queue capacity that a session keeps while it has nothing in flight.
const IDLE_CAPACITY: usize = 16;

pub(crate) struct Pipeline {
    pub durable_lsn: Lsn,
    /// Consecutive, starting after `durable_lsn`.
    records: VecDeque<CommitRecord>,
    record_bytes: u64,
    /// Rises with each resend. A failure of a copy from an earlier generation is already being dealt with.
    generation: u32,
    resend_count: u32,
    /// Sorted by LSN.
    waiters: VecDeque<(Lsn, Waker)>,
}

impl Pipeline {
    pub fn new(durable_lsn: Lsn) -> Self {
        let (records, waiters) = Default::default();
        Self { durable_lsn, records, record_bytes: 0, generation: 0, resend_count: 0, waiters }
    }

    pub fn is_full(&self, config: &PagesConfig) -> bool {
        !self.records.is_empty()
            && (self.records.len() >= config.window_record_count || self.record_bytes >= config.window_bytes)
    }

    pub fn add_waiter(&mut self, lsn: Lsn, waker: Waker) {
        let index = self.waiters.partition_point(|(waiter_lsn, _)| *waiter_lsn <= lsn);
        self.waiters.insert(index, (lsn, waker));
    }

    /// Appends the waiters whose LSN is now durable to `wakers`.
    pub fn acknowledge(&mut self, lsn: Lsn, wakers: &mut Vec<Waker>) {
        if lsn <= self.durable_lsn {
            return;
        }
        self.durable_lsn = lsn;
        self.resend_count = 0;
        while let Some(record) = self.records.pop_front_if(|record| record.state.lsn <= lsn) {
            self.record_bytes -= get_record_charge(&record);
        }
        while let Some((_, waker)) = self.waiters.pop_front_if(|(waiter_lsn, _)| *waiter_lsn <= lsn) {
            wakers.push(waker);
        }
        if self.records.is_empty() {
            self.records.shrink_to(IDLE_CAPACITY);
            self.waiters.shrink_to(IDLE_CAPACITY);
        }
    }

    /// Drops the records and returns all waiters.
    pub fn stop(&mut self, last_lsn: Option<Lsn>) -> VecDeque<(Lsn, Waker)> {
        let durable_lsn = self.durable_lsn.max(last_lsn.unwrap_or_default());
        std::mem::replace(self, Self::new(durable_lsn)).waiters
    }
}

/// A record that awaits its reply. As the waker of that reply it joins its shard's queue, so sending a record wakes no task.
struct SentRecord {
    session: Arc<PageSession>,
    lsn: Lsn,
    generation: u32,
    sent_at: Instant,
    reply: Mutex<MaybeDone<StoreFuture<Reply>>>,
}

impl SentRecord {
    /// Returns the reply's future if it has an output to take. A late wake-up finds none.
    fn poll_reply(self: &Arc<Self>) -> Option<MutexGuard<'_, MaybeDone<StoreFuture<Reply>>>> {
        let mut reply = self.reply.lock();
        // The budget of whichever task polls is not this future's.
        let is_ready = !matches!(*reply, MaybeDone::Gone)
            && unconstrained(&mut *reply).poll_unpin(&mut Context::from_waker(&self.clone().into())).is_ready();
        is_ready.then_some(reply)
    }
}

impl Wake for SentRecord {
    fn wake(self: Arc<Self>) {
        // The task ends before its sender only when the runtime shuts down.
        self.session.get_reply_queue().sender.send(self.clone()).ok();
    }
}

/// One queue per shard, bounded by the commit windows of its sessions.
pub(crate) struct ReplyQueues(Vec<ReplyQueue>);

struct ReplyQueue {
    sender: mpsc::UnboundedSender<Arc<SentRecord>>,
    backlog: Arc<Backlog>,
}

impl ReplyQueues {
    pub fn start(shard_count: u16) -> Self {
        let start_queue = |_| {
            let ((sender, receiver), backlog) = (mpsc::unbounded_channel(), Arc::new(Backlog::new()));
            tokio::spawn(handle_replies(receiver, backlog.clone()));
            ReplyQueue { sender, backlog }
        };
        Self((0..shard_count).map(start_queue).collect())
    }
}

async fn handle_replies(mut receiver: mpsc::UnboundedReceiver<Arc<SentRecord>>, backlog: Arc<Backlog>) {
    let (mut records, mut wakers, mut controller) = (Vec::new(), Vec::new(), BacklogController::new(backlog.clone()));
    while receiver.recv_many(&mut records, MAX_REPLIES_PER_TURN).await > 0 {
        let now = Instant::now();
        for record in records.drain(..) {
            let Some(reply) = record.poll_reply().and_then(|mut reply| Pin::new(&mut *reply).take_output()) else {
                continue;
            };
            let SentRecord { session, lsn, generation, sent_at, .. } = &*record;
            if reply.is_ok() {
                controller.record_acknowledgement(*sent_at, now, session.services.store.get_receipt_delay());
                session.services.job_limits.get_pacer(session.shard()).record_commit(*sent_at, now);
            }
            backlog.remove_pending();
            session.handle_reply(*lsn, *generation, reply, &mut wakers);
        }
        // Together, so that the replies to one client share a write.
        wakers.drain(..).for_each(Waker::wake);
    }
}

impl PageSession {
    fn get_reply_queue(&self) -> &ReplyQueue {
        &self.services.reply_queues.0[usize::from(self.shard().0)]
    }

    pub(super) fn get_backlog(&self) -> &Arc<Backlog> {
        &self.get_reply_queue().backlog
    }

    pub(super) async fn wait_for_backlog_capacity(&self) -> crate::Result<()> {
        let count_commits = || self.state.lock().pipeline.records.len();
        self.get_backlog().wait_for_capacity(count_commits, self.services.config.admission_timeout).await
    }

    /// The caller holds the state lock, which keeps submissions in LSN order.
    pub(super) fn append_record(self: &Arc<Self>, pipeline: &mut Pipeline, record: CommitRecord) {
        self.send_record(&record, pipeline.generation);
        pipeline.record_bytes += get_record_charge(&record);
        pipeline.records.push_back(record);
    }

    fn send_record(self: &Arc<Self>, record: &CommitRecord, generation: u32) {
        let reply = self.services.store.submit(self.shard(), Command::Commit(record.clone()));
        let (session, lsn, reply) = (self.clone(), record.state.lsn, Mutex::new(maybe_done(reply)));
        let record = Arc::new(SentRecord { session, lsn, generation, sent_at: Instant::now(), reply });
        self.get_backlog().add_pending();
        if record.poll_reply().is_some() {
            record.wake();
        }
    }

    fn handle_reply(
        self: &Arc<Self>,
        lsn: Lsn,
        generation: u32,
        reply: Result<Reply, StoreError>,
        wakers: &mut Vec<Waker>,
    ) {
        let error = match reply {
            Ok(_) => {
                quirelog_faults::reach("commit.acknowledged");
                return self.state.lock().pipeline.acknowledge(lsn, wakers);
            }
            Err(StoreError::Rejected(Rejection::Fenced { last_lsn })) => {
                metrics::counter!("quirelog_fenced_commits_total").increment(1);
                return self.mark_lost(crate::Error::Fenced, last_lsn);
            }
            Err(error) => error,
        };
        let mut state = self.state.lock();
        let pipeline = &mut state.pipeline;
        if lsn <= pipeline.durable_lsn || generation != pipeline.generation {
            return;
        }
        let StoreError::Rejected(Rejection::OutOfOrder { .. }) = error else {
            drop(state);
            return self.mark_lost(error.into(), None);
        };
        if pipeline.resend_count == MAX_RESEND_COUNT {
            drop(state);
            let detail = format!("LSN {lsn} is still out of order after {MAX_RESEND_COUNT} resends");
            return self.mark_lost(crate::Error::StoreUnavailable(detail), None);
        }
        metrics::counter!("quirelog_commit_resends_total").increment(1);
        pipeline.generation = pipeline.generation.wrapping_add(1);
        pipeline.resend_count += 1;
        for record in &pipeline.records {
            self.send_record(record, pipeline.generation);
        }
    }
}
