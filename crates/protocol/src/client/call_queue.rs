//! A queue is the FIFO of one group's calls of one kind. It forms batches, and resends go-back-N: after any failure,
//! every unanswered call returns to the queue in call order, and responses to the earlier copies are ignored.

use std::collections::VecDeque;

use quirelog_format::ShardId;
use quirelog_process::Stage;
use tokio::time::Instant;

use super::StoreClientConfig;
use super::call::{Call, create_mismatch_error};
use super::history::Histories;
use super::link::TrafficClass;
use crate::StoreError;
use crate::codec::encode_message;
use crate::envelope::{CommandBatch, GroupId, RequestBody, ResponseBody};
use crate::shard::{Query, Rejection, Reply};

/// A queue with many commits sends further batches, so that a commit does not first wait for another's round trip. Each
/// needs this many more calls than the one before, so batches still grow when a shard slows down.
const CALLS_PER_EXTRA_BATCH: usize = 6;
const MAX_EXTRA_BATCH_COUNT: usize = 6;
const READ_WINDOW: usize = 8;
/// An open may preload more than a batch holds, so this is also the number of opens in flight after a failover.
const OPEN_WINDOW: usize = 16;
/// A shard holds the checks too, and a check with new evidence must not wait behind them.
const HISTORY_CHECK_WINDOW: usize = 1_024;
const STAGE_WINDOW: usize = 2;
const CONTROL_WINDOW: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum QueueKind {
    /// Every command except `Open` and `Stage`.
    Commit,
    EpochCheck,
    /// Evidence of a rollback must not wait behind the reads that a restored shard holds.
    HistoryCheck,
    /// A shard answers these during a hold, so they share no batch with a call that it holds.
    HistoryStatus,
    Open,
    Read,
    Stage,
    Control,
    MapWatch,
}

impl QueueKind {
    pub fn get_traffic_class(self) -> TrafficClass {
        match self {
            Self::Commit | Self::EpochCheck => TrafficClass::Commit,
            Self::Open | Self::Read | Self::HistoryCheck | Self::HistoryStatus => TrafficClass::Download,
            Self::Stage => TrafficClass::Upload,
            // Replies to heartbeats spare a pending watch the pings that a silent connection gets.
            Self::Control | Self::MapWatch => TrafficClass::Control,
        }
    }

    fn has_commands(self) -> bool {
        matches!(self, Self::Commit | Self::Open | Self::Stage)
    }

    fn get_window(self, config: &StoreClientConfig) -> usize {
        match self {
            Self::Commit | Self::EpochCheck => config.commit_window,
            Self::Open => OPEN_WINDOW,
            Self::Read | Self::HistoryStatus => READ_WINDOW,
            Self::HistoryCheck => HISTORY_CHECK_WINDOW,
            Self::Stage => STAGE_WINDOW,
            Self::Control | Self::MapWatch => CONTROL_WINDOW,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct QueueKey {
    pub group: GroupId,
    pub kind: QueueKind,
}

struct QueuedCall {
    call: Call,
    deadline: Instant,
}

struct Batch {
    request_id: u64,
    sent_at: Instant,
    /// Not empty.
    calls: Vec<QueuedCall>,
    /// Withheld until the earlier batches are answered.
    response: Option<ResponseBody>,
}

pub(super) struct CallQueue {
    key: QueueKey,
    histories: Histories,
    queue: VecDeque<QueuedCall>,
    in_flight: VecDeque<Batch>,
    /// Of `queue` and `in_flight` together.
    size_bytes: usize,
    /// Set from a `Busy` response until an earlier batch is answered, or the driver's next tick.
    pub is_paused: bool,
}

impl CallQueue {
    pub fn new(key: QueueKey, histories: Histories) -> Self {
        Self { key, histories, queue: VecDeque::new(), in_flight: VecDeque::new(), size_bytes: 0, is_paused: false }
    }

    pub fn push_call(&mut self, call: Call, now: Instant, config: &StoreClientConfig) {
        if self.size_bytes >= config.max_queued_bytes {
            let message = format!("{} bytes of calls are already queued for {}", self.size_bytes, self.key.group);
            return call.fail(StoreError::Unavailable(message));
        }
        self.size_bytes += call.get_size_bytes();
        self.queue.push_back(QueuedCall { call, deadline: now + config.request_timeout });
    }

    pub fn is_idle(&self) -> bool {
        self.queue.is_empty() && self.in_flight.is_empty()
    }

    pub fn can_send(&self, config: &StoreClientConfig) -> bool {
        let extra_batch_count = match self.key.kind {
            QueueKind::Commit => count_extra_batches(self.queue.len()),
            _ => 0,
        };
        !self.is_paused
            && !self.queue.is_empty()
            && self.in_flight.len() < self.key.kind.get_window(config) + extra_batch_count
    }

    /// Whether a response is overdue. A map watch is a long poll, so its age says nothing.
    pub fn is_stalled(&self, now: Instant, config: &StoreClientConfig) -> bool {
        self.key.kind != QueueKind::MapWatch
            && self.in_flight.front().is_some_and(|batch| now - batch.sent_at >= config.probe_delay)
    }

    /// `None` unless the batch is in flight.
    pub fn find_send_time(&self, request_id: u64) -> Option<Instant> {
        self.in_flight.iter().find(|batch| batch.request_id == request_id).map(|batch| batch.sent_at)
    }

    /// Moves the next calls into flight, and returns their request and their count. Requires `can_send`.
    pub fn start_batch(&mut self, request_id: u64, now: Instant, config: &StoreClientConfig) -> (RequestBody, usize) {
        let max_bytes = if self.key.group == GroupId::Control { 0 } else { config.max_batch_bytes };
        let mut batch_bytes = 0;
        let fitting_calls = self.queue.iter().take_while(|queued| {
            batch_bytes += queued.call.get_transfer_bytes();
            batch_bytes <= max_bytes
        });
        let call_count = fitting_calls.count().max(1);
        let calls: Vec<_> = self.queue.drain(..call_count).collect();
        let body = build_request(self.key.group, &calls, &self.histories);
        self.in_flight.push_back(Batch { request_id, sent_at: now, calls, response: None });
        (body, call_count)
    }

    pub fn complete_batch(&mut self, request_id: u64, response: ResponseBody) {
        let Some(index) = self.in_flight.iter().position(|batch| batch.request_id == request_id) else { return };
        self.is_paused = response == ResponseBody::Busy;
        if self.is_paused {
            self.requeue_batches_from(index);
            return;
        }
        // A rejection may be due to an earlier batch that the node dropped. If so, both are about to be resent.
        let has_rejection = matches!(&response, ResponseBody::Replies(results) if results.iter().any(Result::is_err));
        if index > 0 && has_rejection && self.key.kind == QueueKind::Commit {
            self.in_flight[index].response = Some(response);
            return;
        }
        self.deliver_response(index, response);
        while let Some(response) = self.in_flight.front_mut().and_then(|batch| batch.response.take()) {
            self.deliver_response(0, response);
        }
    }

    /// Returns the calls in flight to the queue, and returns their count.
    pub fn requeue_batches(&mut self) -> usize {
        self.requeue_batches_from(0)
    }

    fn requeue_batches_from(&mut self, index: usize) -> usize {
        let previous_count = self.queue.len();
        for queued in self.in_flight.drain(index..).flat_map(|batch| batch.calls).rev() {
            self.queue.push_front(queued);
        }
        self.queue.len() - previous_count
    }

    /// Does nothing unless the batch is in flight.
    pub fn extend_deadline(&mut self, request_id: u64, deadline: Instant) {
        let batches = self.in_flight.iter_mut().filter(|batch| batch.request_id == request_id);
        batches.flat_map(|batch| &mut batch.calls).for_each(|queued| queued.deadline = deadline);
    }

    /// Deadlines ascend, except for one that `extend_deadline` has moved.
    fn find_expired_batch(&self, now: Instant) -> Option<&Batch> {
        self.in_flight.iter().find(|batch| batch.calls[0].deadline <= now)
    }

    /// Fails the calls whose deadline has passed. A batch in flight fails as a whole.
    pub fn expire_calls(&mut self, now: Instant, config: &StoreClientConfig) {
        let group = self.key.group;
        let describe_timeout = || format!("no leader of {group} answered within {:?}", config.request_timeout);
        while let Some(batch) = self.find_expired_batch(now) {
            self.complete_batch(batch.request_id, ResponseBody::Failed(describe_timeout()));
        }
        while let Some(queued) = self.queue.pop_front_if(|queued| queued.deadline <= now) {
            self.size_bytes -= queued.call.get_size_bytes();
            queued.call.fail(StoreError::Unavailable(describe_timeout()));
        }
    }

    fn deliver_response(&mut self, index: usize, response: ResponseBody) {
        let Some(batch) = self.in_flight.remove(index) else { return };
        self.size_bytes -= batch.calls.iter().map(|queued| queued.call.get_size_bytes()).sum::<usize>();
        let check_count = usize::from(needs_history_check(&batch.calls));
        let calls = batch.calls.into_iter().map(|queued| queued.call);
        match response {
            ResponseBody::Replies(results) if results.len() == check_count + calls.len() => {
                let GroupId::Shard(shard) = self.key.group else { return };
                let receipt = match results.first().filter(|_| check_count > 0) {
                    Some(Ok(Reply::Receipt(receipt))) if self.key.kind.has_commands() => Some(*receipt),
                    Some(Err(rejection)) => return calls.for_each(|call| refuse_call(call, shard, rejection)),
                    _ => None,
                };
                let results = calls.zip(results.into_iter().skip(check_count)).map(|(mut call, result)| {
                    call.end_stage(Stage::LeaderFallback);
                    (call, result)
                });
                match receipt {
                    Some(receipt) => self.histories.record_acknowledgement(shard, receipt, results),
                    None => results.for_each(|(call, result)| call.complete_shard_call(result)),
                }
            }
            ResponseBody::Control(result) => calls.for_each(|call| call.complete_control_call(result.clone())),
            ResponseBody::Failed(message) => calls.for_each(|call| call.fail(StoreError::Unavailable(message.clone()))),
            _ => calls.for_each(|call| call.fail(create_mismatch_error())),
        }
    }
}

fn count_extra_batches(queued_call_count: usize) -> usize {
    (queued_call_count / CALLS_PER_EXTRA_BATCH).min(MAX_EXTRA_BATCH_COUNT)
}

/// A reader checks a blob against its hash, and a leader answers a batch of blob reads without asking its followers.
fn needs_history_check(calls: &[QueuedCall]) -> bool {
    calls.iter().any(|queued| !matches!(queued.call, Call::Query { query: Query::ReadBlob { .. }, .. }))
}

/// An earlier copy of a command may be in the lost history, so only a call that asks about the history gets `rejection`.
fn refuse_call(call: Call, shard: ShardId, rejection: &Rejection) {
    let error = match call {
        Call::Query { query: Query::CheckHistory(_), .. } => rejection.clone().into(),
        _ => StoreError::Unavailable(format!("shard {shard}: {rejection}")),
    };
    call.fail(error);
}

/// All calls of a queue are of the same variant.
fn build_request(group: GroupId, calls: &[QueuedCall], histories: &Histories) -> RequestBody {
    let (mut commands, mut queries) = (Vec::new(), Vec::new());
    for queued in calls {
        match &queued.call {
            Call::Command { encoded, .. } => commands.push(&encoded[..]),
            Call::Query { query, .. } => queries.push(query.clone()),
            Call::Control { request, .. } => return RequestBody::Control(request.clone()),
        }
    }
    let GroupId::Shard(shard) = group else { unreachable!("the control group has only control calls") };
    if queries.is_empty() {
        let history_command = encode_message(&histories.create_command(shard));
        commands.insert(0, &history_command);
        return RequestBody::Commands { shard, batch: CommandBatch(commands.concat().into()) };
    }
    if needs_history_check(calls) {
        queries.insert(0, histories.create_query(shard));
    }
    RequestBody::Queries { shard, queries }
}
