//! The format of the marker, its updates and the published consistency tokens.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct Versioned<T> {
    version: u32,
    #[serde(flatten)]
    contents: T,
}

/// A line of JSON and a line with its hash. A flipped bit in a receipt would otherwise stop a healthy shard.
pub(super) fn encode_object(contents: &impl Serialize) -> String {
    let json = serde_json::to_string(&Versioned { version: FORMAT_VERSION, contents }).expect("all keys are strings");
    format!("{json}\n{:016x}\n", xxh3_64(json.as_bytes()))
}

/// Returns the line of JSON, if it matches its hash.
pub(super) fn verify_object(bytes: &[u8]) -> Option<&str> {
    let (json, hash) = str::from_utf8(bytes).ok()?.trim_end().split_once('\n')?;
    (u64::from_str_radix(hash, 16) == Ok(xxh3_64(json.as_bytes()))).then_some(json)
}

pub(super) fn decode_object<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, String> {
    let json =
        verify_object(bytes).ok_or("it fails its checksum; if that lasts, delete it, and it is written again")?;
    let Versioned { version, contents } = serde_json::from_str(json).map_err(|error| error.to_string())?;
    if version != FORMAT_VERSION {
        return Err(format!("it has version {version}, expected {FORMAT_VERSION}"));
    }
    Ok(contents)
}
