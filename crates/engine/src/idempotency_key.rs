//! The canonical form of an idempotency key, and the key's encoding between serving processes.
//!
//! A request carries the key as the client sent it. The journal stores the canonical form, and also looks up the sent
//! form, which is what earlier releases stored.

use std::borrow::Cow;

use percent_encoding::{AsciiSet, CONTROLS, percent_decode, utf8_percent_encode};

use crate::error::{Error, Result};

const MAX_KEY_BYTES: usize = 256;
/// HTTP/1.1 strips these from the ends of a header value, and HTTP/2 does not.
const HEADER_WHITESPACE: [char; 2] = [' ', '\t'];
const FORWARDING_ESCAPES: &AsciiSet = &CONTROLS.add(b' ').add(b'%');

/// Removes surrounding whitespace, and the quotes of a structured field string (RFC 8941), in which the IETF draft for
/// `Idempotency-Key` writes a key. The result is a fixed point, so a key from the journal can be sent again.
pub fn canonicalize_key(key: &str) -> Cow<'_, str> {
    let key = key.trim_matches(HEADER_WHITESPACE);
    // Each level of quoting doubles the escapes, so the depth is logarithmic in the key's length.
    unquote_string(key).map_or(key.into(), |content| canonicalize_key(&content).into_owned().into())
}

/// Returns `None` unless all of `text` is one quoted string.
fn unquote_string(text: &str) -> Option<String> {
    let mut characters = text.strip_prefix('"')?.strip_suffix('"')?.chars();
    let mut content = String::new();
    while let Some(character) = characters.next() {
        content.push(match character {
            '\\' => characters.next().filter(|escaped| matches!(escaped, '"' | '\\'))?,
            '"' => return None,
            _ => character,
        });
    }
    Some(content)
}

/// Returns a header value that HTTP/1.1 leaves unchanged.
pub fn encode_forwarded_key(key: &str) -> String {
    utf8_percent_encode(key, FORWARDING_ESCAPES).to_string()
}

/// Validates the values of the `Idempotency-Key` header, and returns the key as the client sent it, if it sent one.
pub fn parse_key_header<'a>(mut values: impl Iterator<Item = &'a [u8]>, is_forwarded: bool) -> Result<Option<String>> {
    let Some(value) = values.next() else { return Ok(None) };
    let bytes = if is_forwarded { percent_decode(value).collect() } else { value.to_vec() };
    match String::from_utf8(bytes) {
        Ok(key) if may_be_stored(&key) && values.next().is_none() => Ok(Some(key)),
        _ => Err(create_invalid_key_error()),
    }
}

/// Earlier releases also stored keys such as `""`, whose canonical form is empty.
fn may_be_stored(key: &str) -> bool {
    let canonical_key = canonicalize_key(key);
    let stored_key = if canonical_key.is_empty() { key.trim_matches(HEADER_WHITESPACE) } else { &canonical_key };
    (1..=MAX_KEY_BYTES).contains(&stored_key.len())
}

/// Fails for a key that may only repeat a step of an earlier release.
pub fn check_new_key(key: &str) -> Result<()> {
    if canonicalize_key(key).is_empty() { Err(create_invalid_key_error()) } else { Ok(()) }
}

fn create_invalid_key_error() -> Error {
    Error::invalid_request(format!(
        "Idempotency-Key must be one value of 1 to {MAX_KEY_BYTES} bytes of UTF-8, without surrounding quotes and \
         whitespace"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_that_is_not_one_quoted_string_is_its_own_canonical_form() {
        for key in ["\"", r#""a"#, r#""a"b""#, r#""a\""#, r#""a\n""#, r#""a";b=1"#, "a  b"] {
            assert_eq!(canonicalize_key(key), key);
        }
        assert_eq!(canonicalize_key(r#""\"a\"""#), "a");
    }

    #[test]
    fn forwarding_keeps_the_sent_form() {
        for key in [" B0\t", "%30", "\"blåbær\""] {
            let header = encode_forwarded_key(key);
            assert_eq!(parse_key_header([header.trim().as_bytes()].into_iter(), true), Ok(Some(key.into())));
        }
    }
}
