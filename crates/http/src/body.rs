//! Reads request bodies within a size limit and a timeout.

use std::fmt::Display;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use http::Version;
use http_body_util::BodyExt;
use hyper::body::Body;
use memchr::{memchr2, memchr3};
use quirelog_admission::Permit;
use quirelog_engine::error::{Error, Result};
use tokio::time::timeout;

use super::transfer::TransferTimer;

/// What a request costs besides its body: its connection, its future and a small reply.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;
/// The most that an HTTP/2 client can send on a stream whose body nobody reads.
pub const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// Such a body usually arrives as one chunk, with its headers.
const MAX_SMALL_BODY_BYTES: u64 = 8 << 10;
/// A smaller body is not scanned, which keeps the scan off the path of a typical step.
const MIN_SCANNED_BYTES: usize = 8 << 10;
const PARSED_VALUE_BYTES: usize = 32;
/// The mean of a statement and its map of named parameters.
const PARSED_OBJECT_BYTES: usize = 320;
const MAX_PARSED_BYTES: usize = 128 << 20;

pub trait RequestBody: Body<Data = Bytes, Error: Display> + Unpin {}

impl<B: Body<Data = Bytes, Error: Display> + Unpin> RequestBody for B {}

/// Sizes `permit` for a request whose `body` is not being read. An HTTP/1.1 body stays in the kernel meanwhile, but an
/// HTTP/2 connection buffers each stream's window.
pub fn reserve_unread_body(body: &impl RequestBody, version: Version, permit: &mut Permit) -> Result<()> {
    let max_bytes = if version == Version::HTTP_2 { STREAM_WINDOW_BYTES.into() } else { MAX_SMALL_BODY_BYTES };
    let size_bytes = body.size_hint().upper().map_or(max_bytes, |size_bytes| size_bytes.min(max_bytes));
    Ok(permit.try_resize(REQUEST_OVERHEAD_BYTES + size_bytes as usize)?)
}

/// `permit` grows as the bytes arrive, so a large declared length holds no memory.
pub async fn read_body(
    body: &mut impl RequestBody,
    max_bytes: usize,
    permit: &mut Permit,
    mut timer: TransferTimer<'_>,
) -> Result<Bytes> {
    check_body_size(body.size_hint().lower(), max_bytes as u64)?;
    permit.try_resize(REQUEST_OVERHEAD_BYTES + body.size_hint().lower().min(MAX_SMALL_BODY_BYTES) as usize)?;
    let mut buffer = BytesMut::new();
    while let Some(chunk) = read_chunk(body, &mut timer).await? {
        let size_bytes = buffer.len() + chunk.len();
        check_body_size(size_bytes as u64, max_bytes as u64)?;
        permit.try_resize(REQUEST_OVERHEAD_BYTES + size_bytes)?;
        if buffer.is_empty() && body.is_end_stream() {
            return Ok(chunk);
        }
        buffer.extend_from_slice(&chunk);
    }
    Ok(buffer.freeze())
}

/// Adds the memory of the parsed form of `json` to `permit`. That can be 16 times the size of the text.
pub fn reserve_parsed_memory(json: &[u8], permit: &mut Permit) -> Result<()> {
    if json.len() < MIN_SCANNED_BYTES {
        return Ok(());
    }
    let (mut parsed_bytes, mut is_in_string, mut remainder) = (0, false, json);
    while let Some(index) =
        if is_in_string { memchr2(b'"', b'\\', remainder) } else { memchr3(b'"', b',', b'{', remainder) }
    {
        match remainder[index] {
            b'"' => is_in_string = !is_in_string,
            b',' => parsed_bytes += PARSED_VALUE_BYTES,
            b'{' => parsed_bytes += PARSED_OBJECT_BYTES,
            _ => {}
        }
        remainder = remainder.get(index + 1 + usize::from(remainder[index] == b'\\')..).unwrap_or_default();
    }
    if parsed_bytes > MAX_PARSED_BYTES {
        return Err(Error::limit_exceeded(format!(
            "the request body has too many values: parsed, they would exceed the limit of {MAX_PARSED_BYTES} bytes"
        )));
    }
    Ok(permit.try_resize(permit.amount() + parsed_bytes)?)
}

pub async fn read_chunk(body: &mut impl RequestBody, timer: &mut TransferTimer<'_>) -> Result<Option<Bytes>> {
    match timer.wait_for_client(body.frame()).await? {
        None => Ok(None),
        Some(Ok(frame)) => Ok(frame.into_data().ok().inspect(|chunk| timer.record_progress(chunk.len()))),
        Some(Err(error)) => Err(Error::invalid_request(format!("cannot read the request body: {error}"))),
    }
}

pub fn check_body_size(size_bytes: u64, max_bytes: u64) -> Result<()> {
    if size_bytes > max_bytes {
        return Err(Error::limit_exceeded(format!("the request body exceeds the limit of {max_bytes} bytes")));
    }
    Ok(())
}

/// As `discard_body`, but without the cost of a task for a small body that arrives as one chunk.
pub async fn skip_body(mut body: impl RequestBody + Send + 'static) {
    if body.size_hint().upper().is_some_and(|size_bytes| size_bytes <= MAX_SMALL_BODY_BYTES) {
        _ = timeout(DISCARD_TIMEOUT, body.frame()).await;
    }
    discard_body(body);
}

/// Consumes the rest of a refused request in the background. Closing a socket with unread data resets it, and a client
/// that is still sending would never see the error reply.
pub fn discard_body(mut body: impl RequestBody + Send + 'static) {
    if !body.is_end_stream() {
        tokio::spawn(timeout(DISCARD_TIMEOUT, async move { while body.frame().await.is_some_and(|f| f.is_ok()) {} }));
    }
}
