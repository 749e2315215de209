//! Reads and writes one stream's socket, and decides when the stream ends.

use std::cell::OnceCell;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::stream::{SplitSink, SplitStream};
use futures::{SinkExt, StreamExt};
use http::request::Parts;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use metrics::{Counter, counter, gauge};
use quirelog_admission::Permit;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_service::{Grant, SessionService, TransferTimer, WorkerConnection, check_body_size};
use quirelog_stream::{
    ClientMessage, ClientMessageType, Delivery, Outbox, Outgoing, Reassembler, Role, Scanned, SocketError,
    SocketMessage, create_socket, scan_messages,
};
use quirelog_workflow::MessageSink;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_util::sync::CancellationToken;

use super::handshake::Upgrade;
use super::requests::Requests;
use super::statements::StatementTable;
use super::transaction::scan_transaction;
use crate::handler::Handler;
use crate::listener::MAX_HEADER_BYTES;
use crate::response::encode_problem;
use crate::route::Route;

/// The interval of the checks of the token and of silence. A pause of this process counts as one interval.
const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// A silent worker is lost at the next check after this, so within 2.5 s.
const WORKER_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// The reader waits while this much is unsent, so that a client that does not read cannot add replies.
const MAX_UNSENT_BYTES: usize = 1 << 20;
/// Closing a socket with unread data resets it, which could destroy the last messages before the client has read them.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);

type Socket = quirelog_stream::Socket<TokioIo<Upgraded>>;

/// Serves the stream until it ends. `shutdown` starts its drain.
pub async fn serve_stream(
    upgrade: Upgrade,
    has_node_certificate: bool,
    handler: Arc<Handler>,
    shutdown: &CancellationToken,
) {
    let (Ok(connection), Some(service)) = (upgrade.connection.await, handler.get_service()) else { return };
    let (sink, mut source) = create_socket(TokioIo::new(connection), Role::Server).await.split();
    let requests = Requests::new(handler.clone(), has_node_certificate, upgrade.authorization);
    let has_written = AtomicBool::new(false);
    let mut writer = Writer { sink, service, has_written: &has_written };
    let reader = Reader {
        requests: &requests,
        fragment_memory: service
            .engine
            .resources
            .admission
            .request_memory
            .create_permit(upgrade.grant.get_admission_key()),
        fragment_transfer: Ok(None),
        grant: upgrade.grant,
        credentials: requests.create_parts(),
        has_node_certificate,
        service,
        worker: None,
        statements: StatementTable::default(),
        reassembler: Reassembler::default(),
        has_written: &has_written,
        silence: Duration::ZERO,
        message_counter: counter!("quirelog_stream_messages_total"),
    };
    let read_and_close = async {
        let result = reader.read_messages(&mut source, shutdown).await;
        requests.cancel_all();
        requests.outbox.close();
        match result {
            Ok(End::Idle) => Ok(None),
            Ok(End::Disconnected) => Err(Disconnected),
            Err(error) => Ok(Some(error)),
        }
    };
    let stream_gauge = gauge!("quirelog_streams");
    stream_gauge.increment(1);
    let end = tokio::try_join!(read_and_close, writer.write_messages(&requests.outbox));
    stream_gauge.decrement(1);
    requests.cancel_all();
    requests.outbox.close();
    if let Ok((error, ())) = end {
        writer.write_close(error).await;
    }
    let mut socket = source.reunite(writer.sink).expect("both halves are of one socket");
    tokio::spawn(timeout(LINGER_TIMEOUT, async move {
        _ = socket.close().await;
        tokio::io::copy(socket.get_mut(), &mut tokio::io::sink()).await
    }));
}

/// Nothing more can be sent to the client.
struct Disconnected;

enum End {
    /// No request is in progress, after a drain or a long silence.
    Idle,
    Disconnected,
}

struct Reader<'a> {
    requests: &'a Arc<Requests>,
    /// At the handshake.
    grant: Grant,
    credentials: Parts,
    has_node_certificate: bool,
    service: &'a SessionService,
    /// From the first `worker` message.
    worker: Option<WorkerConnection>,
    statements: StatementTable,
    reassembler: Reassembler,
    fragment_memory: Permit,
    /// The timer of the unfinished message, or why that message was discarded.
    fragment_transfer: Result<Option<TransferTimer<'a>>>,
    /// Whether the writer has made progress since the last check.
    has_written: &'a AtomicBool,
    silence: Duration,
    message_counter: Counter,
}

impl Reader<'_> {
    async fn read_messages(mut self, source: &mut SplitStream<Socket>, shutdown: &CancellationToken) -> Result<End> {
        let requests = self.requests;
        let mut checks = interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut drain = pin!(async {
            shutdown.cancelled().await;
            requests.outbox.push_message(br#"{"type":"drain""#, Bytes::new(), Delivery::Unordered);
            requests.wait_until_idle().await;
        });
        loop {
            let read_message = async {
                requests.outbox.wait_for_space(MAX_UNSENT_BYTES).await;
                source.next().await
            };
            tokio::select! {
                biased;
                () = &mut drain => return Ok(End::Idle),
                _ = checks.tick() => {
                    self.check_token()?;
                    self.check_fragment_transfer();
                    if self.check_silence()? {
                        return Ok(End::Idle);
                    }
                }
                message = read_message => match message {
                    Some(Ok(SocketMessage::Close(_)) | Err(SocketError::Io(_))) | None => return Ok(End::Disconnected),
                    Some(Ok(message)) => self.handle_socket_message(message)?,
                    Some(Err(error)) => return convert_socket_error(error),
                },
            }
        }
    }

    fn authenticate_stream(&self) -> Result<Grant> {
        let security = &self.requests.handler.security;
        Ok(security.authorize_request(Ok(Route::OpenStream), &self.credentials, self.has_node_certificate)?.1)
    }

    fn check_token(&self) -> Result<()> {
        let grant = self.authenticate_stream()?;
        let reject = || Error::new(ErrorCode::Unauthenticated, "the scope or prefix of the bearer token has changed");
        (grant == self.grant).then_some(()).ok_or_else(reject)
    }

    /// Discards an unfinished message that has fallen behind. The stream stays open, since a client may abandon a message.
    fn check_fragment_transfer(&mut self) {
        let Ok(Some(timer)) = &mut self.fragment_transfer else { return };
        if self.requests.outbox.has_space(MAX_UNSENT_BYTES) {
            timer.record_wait(CHECK_INTERVAL);
        }
        if let Err(error) = timer.check_lag() {
            (self.reassembler, self.fragment_transfer) = (Reassembler::default(), Err(error));
            self.fragment_memory.try_resize(0).expect("a permit can shrink");
        }
    }

    /// Returns whether the stream has been idle for too long.
    fn check_silence(&mut self) -> Result<bool> {
        let (has_written, is_reading) =
            (self.has_written.swap(false, Ordering::Relaxed), self.requests.outbox.has_space(MAX_UNSENT_BYTES));
        let (silence_timeout, is_excused) = match self.worker {
            // The socket of a paused worker still accepts writes, until its buffer is full.
            Some(_) => (WORKER_SILENCE_TIMEOUT, has_written && !is_reading),
            // The writer has its own timeout for a client that keeps the reader waiting.
            None => (self.requests.handler.limits.header_timeout, has_written || !is_reading),
        };
        if is_excused {
            self.silence = Duration::ZERO;
        }
        if self.silence < silence_timeout {
            self.silence += CHECK_INTERVAL;
            return Ok(false);
        }
        let reject = || Error::unavailable(format!("the client has sent nothing for {silence_timeout:?}"));
        (self.requests.is_idle() && self.worker.is_none()).then_some(true).ok_or_else(reject)
    }

    fn handle_socket_message(&mut self, message: SocketMessage) -> Result<()> {
        self.silence = Duration::ZERO;
        let reject = |error| Error::invalid_request(format!("invalid stream message: {error}"));
        match message {
            SocketMessage::Text(text) => {
                let (max_bytes, grant) = (self.requests.handler.limits.max_request_bytes, OnceCell::new());
                let get_grant = || grant.get_or_init(|| self.authenticate_stream().ok()).clone();
                let messages =
                    scan_messages(&text, |scanner| scan_transaction(scanner, &self.statements, max_bytes, get_grant));
                let messages = messages.map_err(reject)?;
                self.message_counter.increment(messages.len() as u64);
                messages.into_iter().try_for_each(|message| match message {
                    Scanned::Compact((id, transaction)) => self.requests.start_transaction(id, transaction),
                    Scanned::General(message) => self.handle_message(&message),
                })
            }
            SocketMessage::Binary(fragment) => {
                let transfer = std::mem::replace(&mut self.fragment_transfer, Ok(None));
                let text = match self.reassembler.add_fragment(&fragment) {
                    Ok(text) => text,
                    Err(reason) => return Err(transfer.err().unwrap_or_else(|| Error::invalid_request(reason))),
                };
                let buffered_bytes = self.reassembler.count_buffered_bytes();
                if text.is_none() {
                    let engine = &self.service.engine;
                    let (pool, timeout) =
                        (&engine.resources.admission.request_memory, engine.config.limits.transfer_timeout);
                    let is_first = buffered_bytes < fragment.len();
                    let earlier_timer = transfer.ok().flatten().filter(|_| !is_first);
                    let mut timer = earlier_timer.unwrap_or_else(|| TransferTimer::new(pool, timeout));
                    timer.record_progress(fragment.len());
                    self.fragment_transfer = Ok(Some(timer));
                }
                // The body's own limit is checked later, where only its request fails.
                let max_bytes = self.requests.handler.limits.max_request_bytes + MAX_HEADER_BYTES as usize;
                check_body_size(text.as_ref().map_or(buffered_bytes, Vec::len) as u64, max_bytes as u64)?;
                self.fragment_memory.try_resize(buffered_bytes)?;
                let Some(text) = text else { return Ok(()) };
                self.message_counter.increment(1);
                self.handle_message(&serde_json::from_slice(&text).map_err(reject)?)
            }
            _ => Ok(()),
        }
    }

    fn handle_message(&mut self, message: &ClientMessage) -> Result<()> {
        let get_id = || message.id.ok_or_else(|| Error::invalid_request("invalid stream message: missing field `id`"));
        match message.r#type {
            ClientMessageType::Request => self.requests.start_request(get_id()?, message, &self.statements)?,
            ClientMessageType::Cancel => self.requests.cancel_request(get_id()?),
            ClientMessageType::Register => self.statements.register_statement(get_id()?, message.body)?,
            ClientMessageType::Ping => {
                self.requests.outbox.push_message(br#"{"type":"pong""#, Bytes::new(), Delivery::Unordered)
            }
            ClientMessageType::Worker => self.handle_worker_message(message)?,
        }
        Ok(())
    }

    fn handle_worker_message(&mut self, message: &ClientMessage) -> Result<()> {
        let worker = match &mut self.worker {
            Some(worker) => worker,
            None => {
                let sink = WorkerSink(self.requests.clone());
                self.worker.insert(self.service.connect_worker(&self.grant, Box::new(sink))?)
            }
        };
        let body = self.statements.build_body(message.body, message.statements.as_deref())?;
        check_body_size(body.count_expanded_bytes() as u64, self.requests.handler.limits.max_request_bytes as u64)?;
        worker.handle_message(&body.expand_statements())
    }
}

struct WorkerSink(Arc<Requests>);

impl MessageSink for WorkerSink {
    fn push_message(&self, json: Bytes) {
        self.0.outbox.push_message(br#"{"type":"worker","body":"#, json, Delivery::Ordered);
    }

    fn expedite_messages(&self) {
        self.0.outbox.expedite_messages();
    }
}

fn convert_socket_error(error: SocketError) -> Result<End> {
    match error {
        SocketError::Protocol(quirelog_stream::ProtocolError::ResetWithoutClosingHandshake) => Ok(End::Disconnected),
        SocketError::Capacity(error) => {
            Err(Error::limit_exceeded(format!("a WebSocket message is too large: {error}")))
        }
        error => Err(Error::invalid_request(format!("invalid WebSocket frame: {error}"))),
    }
}

struct Writer<'a> {
    sink: SplitSink<Socket, SocketMessage>,
    service: &'a SessionService,
    has_written: &'a AtomicBool,
}

impl<'a> Writer<'a> {
    /// Returns once `outbox` is closed and empty.
    async fn write_messages(&mut self, outbox: &Outbox) -> Result<(), Disconnected> {
        let write_counter = counter!("quirelog_stream_writes_total");
        while outbox.wait_for_message().await {
            let mut timer = self.create_timer();
            while let Some(Outgoing { message, retained_bodies: _retained_bodies }) = outbox.take_message() {
                self.write_message(message, &mut timer).await?;
                write_counter.increment(1);
            }
        }
        Ok(())
    }

    async fn write_close(&mut self, error: Option<Error>) {
        let text = error.map_or(r#"[{"type":"close"}]"#.into(), |error| {
            tracing::debug!(%error, "closing a stream");
            counter!("quirelog_stream_errors_total").increment(1);
            format!(r#"[{{"type":"close","error":{}}}]"#, String::from_utf8_lossy(&encode_problem(&error, false)))
        });
        _ = self.write_message(SocketMessage::text(text), &mut self.create_timer()).await;
    }

    async fn write_message(
        &mut self,
        message: SocketMessage,
        timer: &mut TransferTimer<'_>,
    ) -> Result<(), Disconnected> {
        let size_bytes = message.len();
        let result = timer.wait_for_client(self.sink.send(message)).await.map_err(|error| {
            tracing::debug!(%error, "closing a stream that does not read its replies");
            counter!("quirelog_http_unread_replies_total").increment(1);
            Disconnected
        });
        result?.map_err(|_| Disconnected)?;
        timer.record_progress(size_bytes);
        self.has_written.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn create_timer(&self) -> TransferTimer<'a> {
        let engine = &self.service.engine;
        TransferTimer::new(&engine.resources.admission.reply_memory, engine.config.limits.transfer_timeout)
    }
}
