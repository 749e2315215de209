//! What SQLite would keep in a connection. The baton holds all of it, so any serving process can continue a stream, and
//! an idle stream costs nothing and never expires.
//!
//! A baton is not signed. It grants nothing, since the service authorizes each call with the request's token, and its
//! contents must be within the limits of the requests that could have produced them.

use std::collections::BTreeMap;

use base64::Engine as _;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use quirelog_engine::error::{Error, Result};
use quirelog_format::SessionId;
use serde::{Deserialize, Serialize};

use super::backend::TransactionHandle;
use super::error::HranaError;
use super::step::Pragma;

/// Of the texts that a stream stores at one time.
pub const MAX_STORED_SQL_BYTES: usize = 1 << 20;
pub const MAX_STORED_SQL_COUNT: usize = 1000;

#[derive(Default, Serialize, Deserialize)]
pub struct StreamState {
    session: String,
    pub stored_sql: BTreeMap<i32, String>,
    pub connection: ConnectionState,
    /// The process that gave out the baton, if its transaction is open.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    issuer: Option<ProcessIdentity>,
}

#[derive(Serialize, Deserialize)]
pub struct ProcessIdentity {
    pub name: String,
    /// Differs after a restart.
    pub server_id: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ConnectionState {
    pub transaction: TransactionState,
    /// Those that differ from their defaults.
    pub pragmas: BTreeMap<Pragma, bool>,
    /// The last statement was a `COMMIT` that failed. SQLite may then keep the transaction open, so clients send a `ROLLBACK`,
    /// whose error would replace that of the commit.
    #[serde(default)]
    pub has_failed_commit: bool,
    /// The client's serving process has restarted during the open transaction, so it may have missed a `ROLLBACK`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_interrupted: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub enum TransactionState {
    #[default]
    Autocommit,
    /// The service hears of a `BEGIN` only with the first statement.
    Open(TransactionHandle),
    /// It has been rolled back, but the client has not ended it. Its later statements must not commit by themselves.
    Aborted(HranaError),
}

impl StreamState {
    pub fn decode_baton(baton: Option<&str>, session: &SessionId) -> Result<Self> {
        let Some(baton) = baton else { return Ok(Self { session: session.as_str().into(), ..Self::default() }) };
        let state =
            BASE64_URL_SAFE_NO_PAD.decode(baton).ok().and_then(|json| serde_json::from_slice::<Self>(&json).ok());
        state
            .filter(|state| state.session == session.as_str() && state.is_within_limits())
            .ok_or_else(|| Error::invalid_request("baton is not from a reply for this session"))
    }

    /// Call once for each request, with the process that serves it.
    pub fn detect_restart(&mut self, process: &ProcessIdentity) {
        let has_restarted =
            |issuer: ProcessIdentity| issuer.name == process.name && issuer.server_id != process.server_id;
        self.connection.is_interrupted |= self.issuer.take().is_some_and(has_restarted);
    }

    fn is_within_limits(&self) -> bool {
        let is_transaction_valid = match &self.connection.transaction {
            TransactionState::Autocommit => true,
            TransactionState::Open(handle) => handle.has_valid_size(),
            TransactionState::Aborted(error) => error.is_valid_abort(),
        };
        is_transaction_valid
            && self.stored_sql.len() <= MAX_STORED_SQL_COUNT
            && self.stored_sql.values().map(String::len).sum::<usize>() <= MAX_STORED_SQL_BYTES
    }

    pub fn encode_baton(mut self, process: ProcessIdentity) -> String {
        self.issuer = matches!(self.connection.transaction, TransactionState::Open(_)).then_some(process);
        BASE64_URL_SAFE_NO_PAD.encode(serde_json::to_vec(&self).expect("the state serializes to JSON"))
    }
}

impl ConnectionState {
    pub fn is_autocommit(&self) -> bool {
        matches!(self.transaction, TransactionState::Autocommit)
    }

    pub fn get_pragma(&self, pragma: Pragma) -> bool {
        self.pragmas.get(&pragma).copied().unwrap_or(pragma.get_default())
    }

    pub fn set_pragma(&mut self, pragma: Pragma, value: bool) {
        self.pragmas.insert(pragma, value);
        self.pragmas.retain(|pragma, value| *value != pragma.get_default());
    }

    /// Returns the state that it had.
    pub fn end_transaction(&mut self) -> TransactionState {
        self.pragmas.remove(&Pragma::DeferForeignKeys);
        self.is_interrupted = false;
        std::mem::take(&mut self.transaction)
    }
}
