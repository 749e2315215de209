//! The most frequent request of a stream, decoded in one pass: a transaction of registered statements with no other field.
//!
//! It needs no URI, header map or body text. Whatever is unusual or invalid is declined and takes the general path, which
//! alone reports errors of decoding and authorization.

use quirelog_api::sql::{MigrationOptions, Parameters, SqlValue, Statement, StatementList};
use quirelog_engine::idempotency_key::parse_key_header;
use quirelog_format::SessionId;
use quirelog_service::{Grant, RequestOptions, StatementRequest, Statements};
use quirelog_stream::Scanner;

use super::statements::StatementTable;
use crate::route::{Route, SESSIONS_PREFIX};

/// Bounds what is decoded before admission.
const MAX_DECODED_BYTES: usize = 8 << 10;

pub struct DecodedTransaction {
    pub session: SessionId,
    pub grant: Grant,
    pub options: RequestOptions,
    pub request: StatementRequest,
    /// At least its memory, and at least the size of the same request's body over HTTP.
    pub size_bytes: usize,
}

/// Returns the request's id too. `get_grant` authenticates the stream again.
pub fn scan_transaction(
    scanner: &mut Scanner<'_>,
    table: &StatementTable,
    max_request_bytes: usize,
    get_grant: impl FnOnce() -> Option<Grant>,
) -> Option<(u64, DecodedTransaction)> {
    let initial_bytes = scanner.count_remaining_bytes();
    scanner.skip_literal(r#"{"type":"request","id":"#)?;
    let id = scanner.read_unsigned()?;
    scanner.skip_literal(r#","method":"POST","path":"#)?;
    let session = scan_session(scanner.read_plain_string()?)?;
    let options = scan_headers(scanner)?;
    scanner.skip_literal(r#","statements":"#)?;
    let mut added_bytes = 0;
    let mut charge_bytes = |scanner: &Scanner<'_>, size_bytes: usize| {
        added_bytes += size_bytes;
        let total_bytes = added_bytes + initial_bytes - scanner.count_remaining_bytes();
        (total_bytes <= MAX_DECODED_BYTES.min(max_request_bytes)).then_some(total_bytes)
    };
    let statements = scanner.read_list(|scanner| {
        scanner.skip_literal("[")?;
        let (statement, text_bytes) = table.find_statement(scanner.read_unsigned()?)?;
        charge_bytes(scanner, text_bytes + size_of::<Statement>())?;
        scanner.skip_literal(",")?;
        let values = scanner.read_list(|scanner| {
            charge_bytes(scanner, size_of::<SqlValue>())?;
            scan_value(scanner)
        })?;
        scanner.skip_literal("]")?;
        Some(Statement { params: Parameters::Positional(values), sql: statement.sql.clone(), ..*statement })
    })?;
    scanner.skip_literal("}")?;
    let size_bytes = charge_bytes(scanner, 0)?;
    let grant = get_grant()?;
    grant.check_session_access(Route::Transact.access(), session.as_str()).ok()?;
    let statements = Statements::from_list(StatementList { statements, ..StatementList::default() });
    let request = StatementRequest { statements, options: MigrationOptions::default() };
    Some((id, DecodedTransaction { session, grant, options, request, size_bytes }))
}

fn scan_session(path: &str) -> Option<SessionId> {
    let segment = path.strip_prefix(SESSIONS_PREFIX)?.strip_suffix("/transactions")?;
    segment
        .bytes()
        .all(|byte| byte.is_ascii_alphanumeric() || matches!(byte, b'-'..=b'.' | b'_' | b'%'))
        .then_some(())?;
    match segment.contains('%') {
        true => SessionId::new(&Route::Transact.decode_parameter(path, "{session}").ok()?).ok(),
        false => SessionId::new(segment).ok(),
    }
}

fn scan_headers(scanner: &mut Scanner<'_>) -> Option<RequestOptions> {
    scanner.skip_literal(r#","headers":{"#)?;
    let (mut options, mut is_first) = (RequestOptions::default(), true);
    while scanner.skip_literal("}").is_none() {
        if !std::mem::take(&mut is_first) {
            scanner.skip_literal(",")?;
        }
        if options.idempotency_key.is_none() && scanner.skip_literal(r#""idempotency-key":"#).is_some() {
            let key = scanner.read_plain_string()?.trim_ascii();
            options.idempotency_key = parse_key_header([key.as_bytes()].into_iter(), false).ok()?;
        } else if options.bound_sequence.is_none() && scanner.skip_literal(r#""quirelog-bound-sequence":"#).is_some() {
            options.bound_sequence = Some(scanner.read_plain_string()?.parse().ok()?);
        } else {
            scanner.skip_literal(r#""content-type":"application/json""#)?;
        }
    }
    Some(options)
}

fn scan_value(scanner: &mut Scanner<'_>) -> Option<SqlValue<'static>> {
    let start = *scanner;
    if let Some(integer) = scanner.read_integer()
        && ({ *scanner }.skip_literal(",").is_some() || { *scanner }.skip_literal("]").is_some())
    {
        return Some(SqlValue::Integer(integer));
    }
    *scanner = start;
    scanner.read_value::<SqlValue>().map(SqlValue::into_owned)
}

#[cfg(test)]
mod tests {
    use quirelog_service::Scope;
    use quirelog_stream::ClientMessage;
    use serde_json::value::RawValue;

    use super::*;

    const MESSAGE: &str = r#"{"type":"request","id":7,"method":"POST","path":"/v1/sessions/a%C3%A5/transactions","headers":{"idempotency-key":" k","quirelog-bound-sequence":"3"},"statements":[[0,[1,-20,1.5,"å\n",null,true,{"$base64":"AP8="}]],[1,[]]]}"#;

    fn create_table() -> StatementTable {
        let mut table = StatementTable::default();
        for (id, json) in (0..).zip([r#"{"sql":"A"}"#, r#"{"sql":"B \"b\"","expect_changes":1,"mode":"driver"}"#]) {
            table.register_statement(id, Some(&RawValue::from_string(json.into()).unwrap())).unwrap();
        }
        table
    }

    fn scan_text(text: &str, max_request_bytes: usize, grant: Option<Grant>) -> Option<(u64, DecodedTransaction)> {
        Scanner::new(text).read_all(|scanner| scan_transaction(scanner, &create_table(), max_request_bytes, || grant))
    }

    #[test]
    fn accepted_message_has_the_statements_that_the_general_path_decodes() {
        let (id, transaction) = scan_text(MESSAGE, usize::MAX, Some(Grant::Peer)).unwrap();
        assert_eq!((id, transaction.session.as_str()), (7, "aå"));
        let RequestOptions { idempotency_key, bound_sequence, .. } = transaction.options;
        assert_eq!((idempotency_key.as_deref(), bound_sequence), (Some("k"), Some(3)));

        let mut accepted_count = 0;
        for (offset, character) in MESSAGE.char_indices() {
            for (inserted, removed_bytes) in ["", "0", "1", "-", ".", "e", ",", "\"", "\\", "[", "]", "}", " "]
                .into_iter()
                .flat_map(|inserted| [(inserted, 0), (inserted, character.len_utf8())])
            {
                let text = format!("{}{inserted}{}", &MESSAGE[..offset], &MESSAGE[offset + removed_bytes..]);
                let Some((id, transaction)) = scan_text(&text, usize::MAX, Some(Grant::Peer)) else { continue };
                let message: ClientMessage = serde_json::from_str(&text).unwrap();
                let body = create_table().build_body(message.body, message.statements.as_deref()).unwrap();
                assert!(transaction.size_bytes >= body.count_expanded_bytes(), "{text}");
                let body = body.expand_statements();
                let expected = serde_json::to_vec(&serde_json::from_slice::<StatementList>(&body).unwrap()).unwrap();
                assert_eq!(transaction.request.statements.encode_json().unwrap(), expected, "{text}");
                assert_eq!(message.id, Some(id), "{text}");
                accepted_count += 1;
            }
        }
        assert!(accepted_count > 300, "{accepted_count} variants were accepted");
    }

    #[test]
    fn request_that_may_need_an_error_is_declined() {
        let create_grant = |scope, prefix: &str| {
            Some(Grant::Client { scope, prefix: prefix.into(), token_id: 1, token_name: None, worker_scope: None })
        };
        assert!(scan_text(MESSAGE, usize::MAX, create_grant(Scope::Write, "a")).is_some());
        for grant in [None, create_grant(Scope::Read, "a"), create_grant(Scope::Write, "b")] {
            assert!(scan_text(MESSAGE, usize::MAX, grant).is_none());
        }
        assert!(scan_text(MESSAGE, 100, Some(Grant::Peer)).is_none());
        for (old, new) in [
            (r#""quirelog-bound-sequence":"3""#, r#""idempotency-key":"l""#),
            ("quirelog-bound-sequence", "quirelog-assignment-version"),
            ("a%C3%A5", "a/b"),
            ("a%C3%A5", "a?b"),
            ("a%C3%A5", ""),
            (" k", " "),
            ("[1,[]]", "[2,[]]"),
            ("-20", &"1,".repeat(MAX_DECODED_BYTES / 16)),
        ] {
            assert!(scan_text(&MESSAGE.replace(old, new), usize::MAX, Some(Grant::Peer)).is_none(), "{new}");
        }
    }
}
