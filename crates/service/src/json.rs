//! Decodes the JSON of a request.

use quirelog_engine::error::{Error, Result};
use serde::Deserialize;

pub fn parse_json<'a, T: Deserialize<'a>>(json: &'a [u8]) -> Result<T> {
    // One pass over the whole text is faster than the parser's validation of each string.
    let text = str::from_utf8(json).map_err(|error| Error::invalid_request(format!("invalid JSON body: {error}")))?;
    serde_json::from_str(text).map_err(|error| Error::invalid_request(format!("invalid JSON body: {error}")))
}
