//! The hash that tells a repeated workflow start or signal from a conflicting one. It is stored.
//!
//! Whitespace, escapes, the order of fields and the spelling of a number make no difference. Every digit does, also
//! beyond the precision of 64 bits, because workflow code receives the original text.

use quirelog_engine::error::{Error, Result};
use xxhash_rust::xxh3::xxh3_64;

/// `json` must be syntactically valid.
pub fn hash_request(names: &[&str], json: &str) -> Result<u64> {
    let reject = |error| Error::invalid_request(format!("invalid JSON body: {error}"));
    let mut value: serde_json::Value = serde_json::from_str(&quote_numbers(json)).map_err(reject)?;
    value.sort_all_objects();
    Ok(xxh3_64(&serde_json::to_vec(&(names, value)).map_err(reject)?))
}

/// Turns each number into a string, which the parser cannot round. A prefix keeps strings and numbers apart.
fn quote_numbers(mut json: &str) -> String {
    let mut quoted = String::with_capacity(json.len());
    while let Some(start) = json.find(|character| matches!(character, '"' | '-' | '0'..='9')) {
        quoted.push_str(&json[..start]);
        json = &json[start..];
        if let Some(content) = json.strip_prefix('"') {
            let mut is_escaped = false;
            let length = content.bytes().position(|byte| {
                let is_end = byte == b'"' && !is_escaped;
                is_escaped = byte == b'\\' && !is_escaped;
                is_end
            });
            let (string, remainder) = content.split_at(length.map_or(content.len(), |length| length + 1));
            quoted.extend(["\"s", string]);
            json = remainder;
        } else {
            let length = json.find(|character| !matches!(character, '-' | '+' | '.' | 'e' | 'E' | '0'..='9'));
            let (number, remainder) = json.split_at(length.unwrap_or(json.len()));
            quoted.extend(["\"n", normalize_real(number).as_deref().unwrap_or(number), "\""]);
            json = remainder;
        }
    }
    quoted + json
}

/// Writes a number with a fraction or an exponent as its significant digits and a power of ten. An integer has only
/// one spelling, and stays distinct from the real of the same value, as it is to SQL.
fn normalize_real(number: &str) -> Option<String> {
    number.find(['.', 'e', 'E'])?;
    let (sign, magnitude) = number.split_at(usize::from(number.starts_with('-')));
    let (mantissa, exponent) = magnitude.split_once(['e', 'E']).unwrap_or((magnitude, "0"));
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [integer, fraction].concat();
    let leading_digits = digits.trim_end_matches('0');
    let exponent = match leading_digits {
        "" => 0,
        _ => exponent.parse::<i64>().ok()?.checked_add(integer.len() as i64 - leading_digits.len() as i64)?,
    };
    Some(format!("{sign}0{}e{exponent}", leading_digits.trim_start_matches('0')))
}
