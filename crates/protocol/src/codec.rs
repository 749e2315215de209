//! The serialization of every message.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct DecodeError(pub String);

pub fn encode_message(message: &impl Serialize) -> Vec<u8> {
    let size_bytes = postcard::serialized_size(message).expect("messages have no fallible serializer");
    let mut buffer = vec![0; size_bytes];
    postcard::to_slice(message, &mut buffer).expect("buffer has the serialized size");
    buffer
}

/// Decodes `bytes`, which must hold exactly one message.
pub fn decode_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    postcard::from_bytes_exact(bytes).map_err(|error| DecodeError(error.to_string()))
}

/// Decodes the first of a concatenation of messages, and returns the others too.
pub(crate) fn take_message<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, &'a [u8]), DecodeError> {
    postcard::take_from_bytes(bytes).map_err(|error| DecodeError(error.to_string()))
}
