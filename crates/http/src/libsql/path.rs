//! Finds the session in the paths that libSQL clients send.
//!
//! A client resolves `v2/pipeline` against its URL, which drops the last segment unless a slash follows it. So that segment
//! is the fixed `db`, and a path without it is refused.

use http::Uri;
use percent_encoding::percent_decode_str;
use quirelog_engine::error::{Error, Result};

use crate::route::{LIBSQL_PREFIX, encode_segment};

const SEPARATOR: &str = "/db/";

/// Puts the path in the form of the route table. `@libsql/client` decodes the slashes of a session id, and other clients
/// double the slash after `db`.
pub fn normalize_uri(uri: &mut Uri) -> Result<()> {
    let path = uri.path();
    let Some((session, endpoint)) = path.strip_prefix(LIBSQL_PREFIX).and_then(|rest| rest.rsplit_once(SEPARATOR))
    else {
        return Err(Error::not_found(format!(
            "no route matches {path}; a libSQL URL is /libsql/SESSION/db/, with the final slash"
        )));
    };
    let session = (percent_decode_str(session).decode_utf8())
        .map_err(|_| Error::invalid_request(format!("session id {session:?} is not percent-encoded UTF-8")))?;
    // A client or a proxy can turn the URL of such an id into that of another.
    let is_ambiguous = |(index, segment)| matches!((index, segment), (_, "" | "." | "..") | (1.., "db"));
    if session.split('/').enumerate().any(is_ambiguous) {
        return Err(Error::invalid_request(format!(
            "session id {session:?} cannot be used in a libSQL URL: it has an empty, . or .. segment, or db after a slash"
        )));
    }
    let (session, endpoint) = (encode_segment(&session), endpoint.trim_start_matches('/'));
    let query = uri.query().map(|query| format!("?{query}")).unwrap_or_default();
    let mut parts = uri.clone().into_parts();
    parts.path_and_query = format!("{LIBSQL_PREFIX}{session}{SEPARATOR}{endpoint}{query}").parse().ok();
    *uri = Uri::from_parts(parts).map_err(|error| Error::invalid_request(format!("invalid path: {error}")))?;
    Ok(())
}
