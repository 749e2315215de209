//! One request of an interactive transaction, which only the session's owner decodes.

use bytes::Bytes;
use quirelog_api::transaction::{InteractiveRequest, TransactionEnd};
use quirelog_engine::error::{Error, Result};
use quirelog_engine::sql::check_statement_count;

use crate::json::parse_json;

pub struct InteractiveBody {
    /// An `InteractiveRequest`.
    pub json: Bytes,
    pub is_read_only: bool,
}

impl InteractiveBody {
    pub fn encode(request: &InteractiveRequest<'_>, is_read_only: bool) -> Result<Self> {
        let json = serde_json::to_vec(request)
            .map_err(|error| Error::invalid_request(format!("invalid statements: {error}")))?;
        Ok(Self { json: json.into(), is_read_only })
    }

    pub(super) fn decode_request(&self) -> Result<InteractiveRequest<'_>> {
        let request: InteractiveRequest = parse_json(&self.json)?;
        let InteractiveRequest { request_index, deferred_count, end, .. } = request;
        let (is_begin, statement_count) = (request.transaction_id.is_none(), request.statements.len());
        check_statement_count(statement_count)?;
        let has_commit_fields = request.output.is_some() || !request.workflows.is_empty();
        let detail = if is_begin != (request_index == 0) {
            format!("request_index is {request_index}, but must be 0 without transaction_id, and positive with it")
        } else if !is_begin && request.conflict_count.is_some() {
            "conflict_count belongs in the transaction's first request".to_owned()
        } else if request.is_provisional
            && (self.is_read_only || (request.conflict_count.is_none() && end != Some(TransactionEnd::Rollback)))
        {
            "is_provisional needs conflict_count or a rollback, and a transaction that may write".to_owned()
        } else if deferred_count > statement_count {
            format!("deferred_count is {deferred_count}, but there are {statement_count} statements")
        } else if end == Some(TransactionEnd::Rollback) && statement_count > 0 {
            "a rollback takes no statements".to_owned()
        } else if has_commit_fields && (self.is_read_only || end != Some(TransactionEnd::Commit)) {
            "output and workflows belong in the commit of a transaction that may write".to_owned()
        } else {
            return Ok(request);
        };
        Err(Error::invalid_request(detail))
    }
}
