//! What every request for a session carries besides its operation's arguments.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use quirelog_engine::error::{Error, Result};
use quirelog_engine::{BoundSession, Engine};
use quirelog_format::SessionId;
use quirelog_protocol::shard::ShardSequence;

use crate::authorization::{Access, Grant};
use crate::operation::Operation;
use crate::reply::ReplyMemory;
use crate::running_requests::RequestId;

/// What the sender has chosen.
#[derive(Default)]
pub struct RequestOptions {
    /// As `parse_key_header` returns it. Without one, the service generates a key that deduplicates its own retries.
    pub idempotency_key: Option<String>,
    /// Selects the incarnation of the session that a write is meant for. See `incarnation`.
    pub bound_sequence: Option<u64>,
    pub request_id: Option<RequestId>,
    /// Set if the sender is another serving process.
    pub forwarding: Option<Forwarding>,
}

#[derive(Clone)]
pub struct Forwarding {
    /// Names the only assignment of the session's slot under which the request may run.
    pub assignment_version: u64,
    /// `RequestContext::is_unbound` in the forwarding process.
    pub is_unbound: bool,
    /// `RequestContext::has_client_key` in the forwarding process.
    pub has_client_key: bool,
    /// `RequestContext::token_id` in the forwarding process.
    pub token_id: u64,
    /// `RequestContext::token_name` in the forwarding process.
    pub token_name: Option<Arc<str>>,
}

pub struct RequestContext {
    pub session: SessionId,
    /// The client's, or the one that the first process to receive the request generated.
    pub idempotency_key: String,
    /// Whether the client chose no sequence, so that a retry from before a delete looks like a new request.
    pub is_unbound: bool,
    /// Whether the client chose the key.
    pub has_client_key: bool,
    /// Tells the client's token from the others. It is 0 without one.
    pub token_id: u64,
    /// The name of the client's token, which journals record.
    pub token_name: Option<Arc<str>>,
    pub request_id: Option<RequestId>,
    pub reply_memory: ReplyMemory,
    /// Whether other steps wait until the client has answered the reply.
    pub is_reply_urgent: AtomicBool,
    pub(crate) grant: Grant,
    /// Set for a forwarded request.
    pub(crate) assignment_version: Option<u64>,
    /// The sequence that the sender chose, which this process never changes.
    pub(crate) fixed_sequence: Option<ShardSequence>,
    /// Applies without a `fixed_sequence`.
    current_sequence: AtomicU64,
}

impl RequestContext {
    pub(crate) fn new(engine: &Engine, session: SessionId, grant: Grant, options: RequestOptions) -> Self {
        let RequestOptions { idempotency_key, bound_sequence, request_id, forwarding } = options;
        let forwarding = forwarding.as_ref();
        // The journal indexes a version 7 UUID cheaply.
        let generate_key = || quirelog_random::draw_time_ordered_uuid(engine.clock.now_ms()).to_string();
        Self {
            reply_memory: ReplyMemory::new((&session).into()),
            is_reply_urgent: AtomicBool::new(false),
            session,
            is_unbound: forwarding.map_or(bound_sequence.is_none(), |forwarding| forwarding.is_unbound),
            has_client_key: forwarding.map_or(idempotency_key.is_some(), |forwarding| forwarding.has_client_key),
            token_id: forwarding.map_or(grant.get_token_id(), |forwarding| forwarding.token_id),
            token_name: forwarding.map_or_else(|| grant.get_token_name(), |forwarding| forwarding.token_name.clone()),
            idempotency_key: idempotency_key.unwrap_or_else(generate_key),
            request_id,
            grant,
            assignment_version: forwarding.map(|forwarding| forwarding.assignment_version),
            fixed_sequence: bound_sequence.map(ShardSequence),
            current_sequence: AtomicU64::default(),
        }
    }

    pub fn is_forwarded(&self) -> bool {
        self.assignment_version.is_some()
    }

    pub fn get_bound_sequence(&self) -> ShardSequence {
        self.fixed_sequence.unwrap_or_else(|| ShardSequence(self.current_sequence.load(Ordering::Relaxed)))
    }

    /// The sequence that the client has bound the request to. A forwarding process binds the others itself.
    pub(crate) fn get_client_sequence(&self) -> Option<ShardSequence> {
        self.fixed_sequence.filter(|_| !self.is_unbound)
    }

    /// Has no effect if the sender chose the sequence.
    pub(crate) fn bind_to_sequence(&self, sequence: ShardSequence) {
        self.current_sequence.store(sequence.0, Ordering::Relaxed);
    }

    /// Every operation calls it first, so that its access rule holds in every transport.
    pub(crate) fn authorize_operation(&self, operation: Operation) -> Result<()> {
        if !self.is_forwarded() {
            return self.grant.check_session_access(operation.get_access(), self.session.as_str());
        }
        self.grant.check_access(Access::Peer)?;
        let refuse = || Error::invalid_request(format!("the operation {operation:?} cannot be forwarded"));
        operation.runs_on_owner().then_some(()).ok_or_else(refuse)
    }

    pub(crate) fn get_write_target(&self) -> BoundSession<'_> {
        BoundSession {
            id: &self.session,
            sequence: self.get_bound_sequence(),
            is_unbound_retryable: self.is_unbound && self.has_client_key,
        }
    }

    /// A workflow's id does for its start what a key does for other writes.
    pub(crate) fn get_start_target(&self) -> BoundSession<'_> {
        BoundSession { is_unbound_retryable: self.is_unbound, ..self.get_write_target() }
    }

    /// A read takes any incarnation. Refusing it would report a session as deleted that may have existed throughout.
    pub(crate) fn get_read_target(&self) -> BoundSession<'_> {
        BoundSession { id: &self.session, sequence: ShardSequence(u64::MAX), is_unbound_retryable: false }
    }

    pub(crate) fn get_request_id_text(&self) -> Option<&str> {
        self.request_id.as_ref().map(|id| &*id.text)
    }
}

pub fn parse_session_id(id: &str) -> Result<SessionId> {
    SessionId::new(id).map_err(|error| Error::invalid_request(error.to_string()))
}
