//! A call on its way to the driver. Encoding and classification happen here, on the caller's thread.

use std::time::Duration;

use quirelog_format::{Lsn, ShardId};
use quirelog_process::{Stage, StageTimer};
use quirelog_random::Backoff;
use tokio::sync::{mpsc, oneshot};

use super::call_queue::{QueueKey, QueueKind};
use super::driver::Event;
use crate::codec::encode_message;
use crate::control::{ControlReply, ControlRequest};
use crate::envelope::GroupId;
use crate::net::MAX_FRAME_BYTES;
use crate::shard::{Command, Query, RecordId, Rejection, Reply};
use crate::{StoreError, StoreFuture};

/// Assumed size of a reply whose size the request does not state: a listing, or the manifest and tail of an image.
const ESTIMATED_REPLY_BYTES: usize = 64 << 10;
/// Keeps pins in separate batches. Each reply holds a tail, and those of a busy session would not fit in one frame.
const PIN_REPLY_BYTES: usize = 1 << 20;
/// Memory that a queued call takes besides its encoded command.
const CALL_OVERHEAD_BYTES: usize = 256;
const MAX_COMMAND_BYTES: usize = MAX_FRAME_BYTES / 4;
/// The waits of a call while the leader ends a sealed epoch, or fetches a copy of a damaged value.
const RETRY_BACKOFF: Backoff = Backoff::new(Duration::from_millis(1), Duration::from_secs(1));
/// No retry follows once the waits add up to this.
const MAX_TOTAL_RETRY_DELAY: Duration = Duration::from_secs(5);

type ReplySender<T> = oneshot::Sender<Result<T, StoreError>>;

pub(super) enum Call {
    /// `record` is set if a quorum may acknowledge the command without the leader.
    Command {
        encoded: Vec<u8>,
        record: Option<RecordId>,
        timer: StageTimer,
        reply_bytes: usize,
        sender: ReplySender<Reply>,
    },
    Query {
        query: Query,
        reply_bytes: usize,
        sender: ReplySender<Reply>,
    },
    Control {
        request: ControlRequest,
        sender: ReplySender<ControlReply>,
    },
}

impl Call {
    pub fn is_votable(&self) -> bool {
        matches!(self, Self::Command { record: Some(_), .. } | Self::Query { query: Query::CheckEpoch(_), .. })
    }

    pub fn end_stage(&mut self, stage: Stage) {
        if let Self::Command { timer, .. } = self {
            timer.end_stage(stage);
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        match self {
            Self::Command { encoded, .. } => CALL_OVERHEAD_BYTES + encoded.len(),
            Self::Query { .. } | Self::Control { .. } => CALL_OVERHEAD_BYTES,
        }
    }

    /// The call's share of a batch: its own size plus that of the expected reply.
    pub fn get_transfer_bytes(&self) -> usize {
        match self {
            Self::Command { reply_bytes, .. } | Self::Query { reply_bytes, .. } => self.get_size_bytes() + reply_bytes,
            Self::Control { .. } => self.get_size_bytes(),
        }
    }

    // A send fails only if the caller has dropped its future, so its result is ignored.
    pub fn fail(self, error: StoreError) {
        match self {
            Self::Command { sender, .. } | Self::Query { sender, .. } => drop(sender.send(Err(error))),
            Self::Control { sender, .. } => drop(sender.send(Err(error))),
        }
    }

    pub fn complete_shard_call(mut self, result: Result<Reply, Rejection>) {
        self.end_stage(Stage::Receipt);
        match self {
            Self::Command { sender, .. } | Self::Query { sender, .. } => drop(sender.send(result.map_err(Into::into))),
            Self::Control { .. } => self.fail(create_mismatch_error()),
        }
    }

    pub fn complete_control_call(self, result: Result<ControlReply, Rejection>) {
        match self {
            Self::Control { sender, .. } => drop(sender.send(result.map_err(Into::into))),
            Self::Command { .. } | Self::Query { .. } => self.fail(create_mismatch_error()),
        }
    }
}

pub(super) fn create_mismatch_error() -> StoreError {
    StoreError::Unavailable("response does not match the request".into())
}

#[derive(Clone)]
pub(super) struct Caller {
    events: mpsc::UnboundedSender<Event>,
    /// For the queues that `FlushPacer` paces, so that a call which must wait does not wake the driver.
    paced_events: mpsc::UnboundedSender<Event>,
}

impl Caller {
    /// Also returns the receiver of the paced calls.
    pub fn new(events: mpsc::UnboundedSender<Event>) -> (Self, mpsc::UnboundedReceiver<Event>) {
        let (paced_events, receiver) = mpsc::unbounded_channel();
        (Self { events, paced_events }, receiver)
    }

    pub fn request_flush(&self) {
        // It fails only if the driver has ended, and with it all calls.
        _ = self.events.send(Event::Flush);
    }

    pub fn submit(&self, shard: ShardId, command: Command) -> StoreFuture<Reply> {
        match command {
            Command::Open(_)
            | Command::Delete(_)
            | Command::Pin { .. }
            | Command::Snapshot { .. }
            | Command::ClaimedSnapshot { .. } => {
                self.retry_until_ready(move |caller| caller.send_command(shard, &command))
            }
            _ => self.send_command(shard, &command),
        }
    }

    pub fn query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        match query {
            Query::ReadBlob { .. } | Query::LoadSession { .. } | Query::LoadPin { .. } => {
                self.retry_until_ready(move |caller| caller.send_query(shard, query.clone()))
            }
            _ => self.send_query(shard, query),
        }
    }

    /// The retries are new calls, so the other calls of the queue do not wait for them, and they end with the future.
    fn retry_until_ready(
        &self,
        send_call: impl Fn(&Self) -> StoreFuture<Reply> + Send + 'static,
    ) -> StoreFuture<Reply> {
        let (caller, mut reply) = (self.clone(), send_call(self));
        let (mut backoff, mut total_delay) = (RETRY_BACKOFF, Duration::ZERO);
        Box::pin(async move {
            loop {
                let result = reply.await;
                let Err(StoreError::Rejected(rejection @ (Rejection::ValueMissing | Rejection::EpochEnding))) = result
                else {
                    return result;
                };
                if total_delay >= MAX_TOTAL_RETRY_DELAY {
                    return Err(StoreError::Unavailable(rejection.to_string()));
                }
                let delay = backoff.draw_delay();
                total_delay += delay;
                tokio::time::sleep(delay).await;
                reply = send_call(&caller);
            }
        })
    }

    fn send_command(&self, shard: ShardId, command: &Command) -> StoreFuture<Reply> {
        let (kind, reply_bytes) = match command {
            Command::Open(request) => (QueueKind::Open, ESTIMATED_REPLY_BYTES + request.preload_bytes as usize),
            Command::Stage { .. } => (QueueKind::Stage, 0),
            Command::Pin { .. } => (QueueKind::Commit, PIN_REPLY_BYTES),
            _ => (QueueKind::Commit, 0),
        };
        let encoded = encode_message(command);
        if encoded.len() > MAX_COMMAND_BYTES {
            let message = format!("command of {} bytes exceeds the limit of {MAX_COMMAND_BYTES} bytes", encoded.len());
            return Box::pin(std::future::ready(Err(Rejection::Invalid(message).into())));
        }
        // The first record makes the session visible to opens, which read only the log.
        let record = match command {
            Command::Commit(record) if record.state.lsn > Lsn(1) => Some(record.into()),
            _ => None,
        };
        let timer = record.map_or_else(StageTimer::default, |_| StageTimer::start_sampled());
        self.enqueue_call(GroupId::Shard(shard), kind, |sender| Call::Command {
            encoded,
            record,
            timer,
            reply_bytes,
            sender,
        })
    }

    fn send_query(&self, shard: ShardId, query: Query) -> StoreFuture<Reply> {
        let (kind, reply_bytes) = match query {
            Query::CheckEpoch(_) => (QueueKind::EpochCheck, 0),
            Query::CheckHistory(_) => (QueueKind::HistoryCheck, 0),
            _ if query.is_history_status_query() => (QueueKind::HistoryStatus, 0),
            Query::ReadBlob { size_bytes, .. } => (QueueKind::Read, size_bytes as usize),
            Query::LoadSession { preload_bytes, .. } | Query::LoadPin { preload_bytes, .. } => {
                (QueueKind::Read, ESTIMATED_REPLY_BYTES + preload_bytes as usize)
            }
            _ => (QueueKind::Read, ESTIMATED_REPLY_BYTES),
        };
        self.enqueue_call(GroupId::Shard(shard), kind, |sender| Call::Query { query, reply_bytes, sender })
    }

    pub fn call_control(&self, request: ControlRequest) -> StoreFuture<ControlReply> {
        let kind = match request {
            ControlRequest::WatchMap { .. } => QueueKind::MapWatch,
            _ => QueueKind::Control,
        };
        self.enqueue_call(GroupId::Control, kind, |sender| Call::Control { request, sender })
    }

    fn enqueue_call<T: Send + 'static>(
        &self,
        group: GroupId,
        kind: QueueKind,
        create_call: impl FnOnce(ReplySender<T>) -> Call,
    ) -> StoreFuture<T> {
        let (sender, receiver) = oneshot::channel();
        let is_paced = matches!(kind, QueueKind::Commit | QueueKind::EpochCheck);
        let events = if is_paced { &self.paced_events } else { &self.events };
        // If the driver has stopped, this drops `sender`, which the receiver reports.
        let _ = events.send(Event::Call(QueueKey { group, kind }, create_call(sender)));
        Box::pin(async { receiver.await.unwrap_or_else(|_| Err(StoreError::Unavailable("client is closed".into()))) })
    }
}
