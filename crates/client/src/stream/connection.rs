//! One open stream: the requests that await replies, and the task that reads and writes its socket.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{SplitSink, SplitStream};
use futures::{SinkExt, StreamExt};
use parking_lot::Mutex;
use quirelog_stream::{
    Delivery, Outbox, Reassembler, Scanned, Scanner, ServerMessage, ServerMessageType, SocketMessage, scan_messages,
};
use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio::time::{MissedTickBehavior, interval, timeout};

use super::encoding::StatementTable;
use super::write_pacer::WritePacer;
use crate::attempt::{Attempt, Reply, ReplyBody, ReplyHead};
use crate::parameter::StatementsBody;
use crate::{Outcome, Problem};

/// A pause of the client counts as one interval.
const SILENCE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// While requests await replies, the stream sends a ping after this many silent intervals.
const PING_CHECK_COUNT: u32 = 2;
const MAX_SILENT_CHECK_COUNT: u32 = 10;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

type Socket = quirelog_stream::Socket<reqwest::Upgraded>;
type Waiter = oneshot::Sender<Result<Reply, StreamEnd>>;

/// Dropping it closes the stream.
pub(crate) struct Stream {
    shared: Arc<Shared>,
    statements: StatementTable,
}

struct Shared {
    outbox: Outbox,
    next_id: AtomicU64,
    /// By request id. It is `None` once the stream has ended.
    waiters: Mutex<Option<FxHashMap<u64, Waiter>>>,
    /// False once the server drains the stream, or it has ended.
    is_usable: AtomicBool,
    message_received: Notify,
}

/// Why a request got no reply.
#[derive(Clone)]
pub(crate) struct StreamEnd {
    pub cause: String,
    pub outcome: Outcome,
}

impl StreamEnd {
    fn create_unknown(cause: impl ToString) -> Self {
        Self { cause: cause.to_string(), outcome: Outcome::Unknown }
    }
}

/// Dropping it cancels its request.
pub(crate) struct PendingReply<'a> {
    shared: &'a Shared,
    /// `None` once there is nothing to cancel.
    id: Option<u64>,
    receiver: oneshot::Receiver<Result<Reply, StreamEnd>>,
}

impl Stream {
    pub(super) fn start(socket: Socket) -> Arc<Self> {
        let shared = Arc::new(Shared {
            outbox: Outbox::default(),
            next_id: AtomicU64::new(0),
            waiters: Mutex::new(Some(FxHashMap::default())),
            is_usable: AtomicBool::new(true),
            message_received: Notify::new(),
        });
        tokio::spawn(Driver(shared.clone()).run(socket));
        Arc::new(Self { shared, statements: StatementTable::default() })
    }

    pub fn is_usable(&self) -> bool {
        self.shared.is_usable.load(Ordering::Relaxed)
    }

    /// Returns `None`, and sends nothing, if the request is too large or the stream has ended.
    pub fn send_request(&self, attempt: &Attempt) -> Option<PendingReply<'_>> {
        let (shared, id) = (&*self.shared, self.shared.next_id.fetch_add(1, Ordering::Relaxed));
        let message = self.statements.encode_request(id, attempt, &shared.outbox)?;
        let (sender, receiver) = oneshot::channel();
        shared.waiters.lock().as_mut()?.insert(id, sender);
        shared.outbox.push_message(&message, Bytes::new(), Delivery::Unordered);
        if attempt.statements.is_some_and(StatementsBody::continues_transaction) {
            shared.outbox.expedite_messages();
        }
        Some(PendingReply { shared, id: Some(id), receiver })
    }

    /// Returns whether a message has arrived after a ping, and the stream is still usable.
    pub async fn probe(&self) -> bool {
        let message_received = self.shared.message_received.notified();
        self.shared.send_ping();
        if self.is_usable() {
            message_received.await;
        }
        self.is_usable()
    }
}

impl Drop for Stream {
    fn drop(&mut self) {
        self.shared.outbox.close();
    }
}

impl PendingReply<'_> {
    pub async fn wait(mut self) -> Result<Reply, StreamEnd> {
        let result = (&mut self.receiver).await;
        self.id = None;
        result.unwrap_or_else(|error| Err(StreamEnd::create_unknown(error)))
    }
}

impl Drop for PendingReply<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id.filter(|id| self.shared.take_waiter(*id).is_some()) {
            let message = format!(r#"{{"type":"cancel","id":{id}"#);
            self.shared.outbox.push_message(message.as_bytes(), Bytes::new(), Delivery::Unordered);
        }
    }
}

impl Shared {
    fn take_waiter(&self, id: u64) -> Option<Waiter> {
        self.waiters.lock().as_mut()?.remove(&id)
    }

    fn send_ping(&self) {
        self.outbox.push_message(br#"{"type":"ping""#, Bytes::new(), Delivery::Unordered);
    }

    /// Only the first call has an effect.
    fn end_stream(&self, end: StreamEnd) {
        self.is_usable.store(false, Ordering::Relaxed);
        self.outbox.close();
        let waiters = self.waiters.lock().take();
        for (_, waiter) in waiters.into_iter().flatten() {
            _ = waiter.send(Err(end.clone()));
        }
        self.message_received.notify_waiters();
    }
}

/// Ends the stream when dropped, which includes the shutdown of the runtime that it was spawned on.
struct Driver(Arc<Shared>);

impl Driver {
    async fn run(self, socket: Socket) {
        let (mut sink, mut source) = socket.split();
        // The random order keeps either direction from taking the task's whole I/O budget.
        let end = tokio::select! {
            Err(end) = self.read_messages(&mut source) => end,
            // After a failed write, the reader still gets what the server has sent before it closed.
            Ok(()) = self.write_messages(&mut sink) => StreamEnd::create_unknown("the client has closed it"),
        };
        self.0.end_stream(end);
        _ = timeout(CLOSE_TIMEOUT, sink.close()).await;
    }

    async fn write_messages(
        &self,
        sink: &mut SplitSink<Socket, SocketMessage>,
    ) -> Result<(), quirelog_stream::SocketError> {
        let mut pacer = WritePacer::new();
        while self.0.outbox.wait_for_message().await {
            let is_unanswered = |id| self.0.waiters.lock().as_ref().is_some_and(|waiters| waiters.contains_key(&id));
            self.0.outbox.wait_unless_expedited(pacer.wait_for_turn(is_unanswered)).await;
            pacer.record_write(self.0.next_id.load(Ordering::Relaxed));
            while let Some(outgoing) = self.0.outbox.take_message() {
                sink.send(outgoing.message).await?;
            }
        }
        Ok(())
    }

    async fn read_messages(&self, source: &mut SplitStream<Socket>) -> Result<std::convert::Infallible, StreamEnd> {
        let (mut reassembler, mut silent_check_count) = (Reassembler::default(), 0);
        let mut checks = interval(SILENCE_CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                message = source.next() => {
                    let message = message.ok_or_else(|| StreamEnd::create_unknown("the connection was closed"))?;
                    self.handle_socket_message(message.map_err(StreamEnd::create_unknown)?, &mut reassembler)?;
                    self.0.message_received.notify_waiters();
                    silent_check_count = 0;
                }
                _ = checks.tick() => silent_check_count = self.check_silence(silent_check_count)?,
            }
        }
    }

    /// Returns the new count.
    fn check_silence(&self, silent_check_count: u32) -> Result<u32, StreamEnd> {
        // An unanswered ping keeps the count running, although attempts with shorter timeouts come and go.
        if silent_check_count <= PING_CHECK_COUNT && self.0.waiters.lock().as_ref().is_none_or(FxHashMap::is_empty) {
            return Ok(0);
        }
        if silent_check_count == PING_CHECK_COUNT {
            self.0.send_ping();
        }
        if silent_check_count == MAX_SILENT_CHECK_COUNT {
            let silence = SILENCE_CHECK_INTERVAL * MAX_SILENT_CHECK_COUNT;
            return Err(StreamEnd::create_unknown(format!("nothing has arrived for {silence:?}")));
        }
        Ok(silent_check_count + 1)
    }

    fn handle_socket_message(&self, message: SocketMessage, reassembler: &mut Reassembler) -> Result<(), StreamEnd> {
        let reject = |error| StreamEnd::create_unknown(format!("invalid message: {error}"));
        match message {
            SocketMessage::Text(text) => {
                scan_messages(&text, scan_success).map_err(reject)?.into_iter().try_for_each(|message| match message {
                    Scanned::Compact((id, owner_url, body)) => {
                        let head = ReplyHead { status: 200, owner_url: Some(owner_url.into()), ..ReplyHead::default() };
                        self.deliver_reply(id, head, Bytes::slice_ref(text.as_ref(), body.as_bytes()));
                        Ok(())
                    }
                    Scanned::General(message) => self.handle_message(&message, text.as_ref()),
                })
            }
            SocketMessage::Binary(fragment) => match reassembler.add_fragment(&fragment) {
                Ok(Some(text)) => {
                    let text = Bytes::from(text);
                    self.handle_message(&serde_json::from_slice(&text).map_err(reject)?, &text)
                }
                result => result.map(drop).map_err(StreamEnd::create_unknown),
            },
            _ => Ok(()),
        }
    }

    fn deliver_reply(&self, id: u64, head: ReplyHead, body: Bytes) {
        if let Some(waiter) = self.0.take_waiter(id) {
            _ = waiter.send(Ok(Reply { head, body: ReplyBody::Stream(body) }));
        }
    }

    /// `message` borrows from `text`.
    fn handle_message(&self, message: &ServerMessage, text: &Bytes) -> Result<(), StreamEnd> {
        match (message.r#type, message.error) {
            (ServerMessageType::Reply, _) => {
                if let Some(id) = message.id {
                    let head = ReplyHead::parse(message.status, |name| {
                        message.headers.0.iter().find(|(other, _)| other == name).map(|(_, value)| &**value)
                    });
                    let body = message.body.map(|body| text.slice_ref(body.get().as_bytes())).unwrap_or_default();
                    self.deliver_reply(id, head, body);
                }
            }
            (ServerMessageType::Drain, _) => self.0.is_usable.store(false, Ordering::Relaxed),
            (ServerMessageType::Close, None) => {
                return Err(StreamEnd { cause: "the server has closed it".into(), outcome: Outcome::NotCommitted });
            }
            (ServerMessageType::Close, Some(error)) => {
                let problem = serde_json::from_str::<Problem>(error.get());
                return Err(StreamEnd::create_unknown(problem.map_or(error.get().into(), |problem| problem.detail)));
            }
            (ServerMessageType::Other, _) => {}
        }
        Ok(())
    }
}

/// Reads the id, the owner's URL and the body of the usual reply. The request's own task parses the body.
fn scan_success<'a>(scanner: &mut Scanner<'a>) -> Option<(u64, &'a str, &'a str)> {
    scanner.skip_literal(r#"{"type":"reply","id":"#)?;
    let id = scanner.read_unsigned()?;
    scanner.skip_literal(r#","status":200,"headers":{"quirelog-owner":"#)?;
    let owner_url = scanner.read_plain_string()?;
    scanner.skip_literal(r#"},"body":"#)?;
    let body = scanner.read_unchecked_object()?;
    scanner.skip_literal("}").map(|()| (id, owner_url, body))
}

impl Drop for Driver {
    fn drop(&mut self) {
        self.0.end_stream(StreamEnd::create_unknown("its runtime has shut down"));
    }
}

#[cfg(test)]
mod tests {
    use serde_json::Value;

    use super::*;
    use crate::attempt::tests::list_mutations;

    /// The scanner leaves the check of the body to the request's task, so an invalid message must have an invalid body.
    #[test]
    fn scanned_success_has_the_fields_that_serde_json_decodes() {
        let reply = r#"{"type":"reply","id":10,"status":200,"headers":{"quirelog-owner":"http://a:1"},"body":{"a":[{"é}":"\"}\\"}]}}"#;
        let mut valid_count = 0;
        for text in list_mutations(reply) {
            let Some((id, owner_url, body)) = Scanner::new(&text).read_all(scan_success) else { continue };
            let Ok(message) = serde_json::from_str::<ServerMessage>(&text) else {
                assert!(serde_json::from_str::<Value>(body).is_err(), "{text}");
                continue;
            };
            assert_eq!((message.id, message.status, message.body.map(|body| body.get())), (Some(id), 200, Some(body)));
            assert_eq!(message.headers.0, [("quirelog-owner".into(), owner_url.into())], "{text}");
            valid_count += 1;
        }
        assert!(valid_count > 300, "{valid_count} variants were valid");
    }
}
