//! The id of an interactive transaction.
//!
//! The owner chooses it. With a client's id, a delayed copy of the first request could begin the transaction again, on
//! another state than the one whose rows the client has.

use std::fmt;

use quirelog_engine::error::{Error, ErrorCode, Outcome, Result};
use quirelog_engine::session::Session;
use uuid::Uuid;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct TransactionId {
    /// The default idempotency key of its commit.
    pub uuid: Uuid,
    /// The sequence of the last delete of the session's id before the transaction, or 0.
    incarnation: u64,
}

impl TransactionId {
    pub fn generate(session: &Session, time_ms: u64) -> Self {
        Self { uuid: quirelog_random::draw_time_ordered_uuid(time_ms), incarnation: get_incarnation(session) }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let parse_parts = || {
            let (uuid, incarnation) = text.split_once('.')?;
            Some(Self { uuid: Uuid::try_parse(uuid).ok()?, incarnation: incarnation.parse().ok()? })
        };
        parse_parts().ok_or_else(|| Error::invalid_request(format!("transaction_id {text:.80} is not from a reply")))
    }

    /// After a delete, the journal no longer shows whether the transaction has committed.
    pub fn check_incarnation(self, session: &Session) -> Result<()> {
        if get_incarnation(session) == self.incarnation {
            return Ok(());
        }
        let detail = format!("session {:?} was deleted after the transaction began", session.id().as_str());
        Err(Error::new(ErrorCode::SessionDeleted, detail).with_outcome(Outcome::Unknown))
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.uuid, self.incarnation)
    }
}

fn get_incarnation(session: &Session) -> u64 {
    session.pages().last_delete().map_or(0, |sequence| sequence.0)
}
