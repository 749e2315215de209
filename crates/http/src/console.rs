//! Serves the files of the web console. They hold no data, so they need no token.

use http::HeaderValue;
use http::header::{
    CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE, REFERRER_POLICY, X_CONTENT_TYPE_OPTIONS, X_FRAME_OPTIONS,
};
use quirelog_engine::error::{Error, Result};

use crate::response::Response;

pub const CONSOLE_PREFIX: &str = "/ui";

pub fn serve_file(request_path: &str) -> Result<Response> {
    let file_path = request_path.strip_prefix(CONSOLE_PREFIX).map(|path| path.trim_start_matches('/'));
    let file = file_path
        .and_then(quirelog_console::find_file)
        .ok_or_else(|| Error::not_found(format!("the console has no file at {request_path}")))?;
    let headers = [
        (CONTENT_TYPE, file.content_type),
        (CONTENT_SECURITY_POLICY, quirelog_console::CONTENT_SECURITY_POLICY),
        (X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (X_FRAME_OPTIONS, "DENY"),
        (REFERRER_POLICY, "same-origin"),
        (http::HeaderName::from_static("cross-origin-opener-policy"), "same-origin"),
        // The paths stay the same across releases.
        (CACHE_CONTROL, "no-cache"),
    ];
    let mut response = Response::new(file.content.into());
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    Ok(response)
}
