//! Reads request bodies within a size limit and a timeout.

use std::fmt::Display;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt};
use http::Version;
use http_body_util::{BodyExt, Limited};
use hyper::body::{Body, Frame, Incoming, SizeHint};
use quirelog_admission::Permit;
use quirelog_engine::error::{Error, Result};
use quirelog_service::{REQUEST_OVERHEAD_BYTES, TransferTimer, Upload, check_body_size};
use tokio::time::timeout;

use crate::stream::CompactBody;

/// The most that an HTTP/2 client can send on a stream whose body nobody reads.
pub const STREAM_WINDOW_BYTES: u32 = 1 << 20;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(2);
/// Such a body usually arrives as one chunk, with its headers.
pub const MAX_SMALL_BODY_BYTES: u64 = 8 << 10;

/// The body of a request that has not been read yet.
pub enum Payload {
    Http(Incoming),
    Stream(CompactBody),
}

impl Payload {
    pub fn count_buffered_bytes(&self, version: Version) -> usize {
        match self {
            Self::Http(body) => count_buffered_bytes(body, version),
            Self::Stream(body) => body.count_buffered_bytes(),
        }
    }

    pub async fn read_bytes(self, max_bytes: usize, permit: &mut Permit, timer: TransferTimer<'_>) -> Result<Bytes> {
        match self {
            Self::Http(mut body) => {
                read_body(&mut body, max_bytes, permit, timer).await.inspect_err(|_| discard_body(body))
            }
            Self::Stream(body) => {
                let size_bytes = body.count_expanded_bytes();
                check_body_size(size_bytes as u64, max_bytes as u64)?;
                permit.try_resize(REQUEST_OVERHEAD_BYTES + size_bytes)?;
                Ok(body.expand_statements())
            }
        }
    }

    pub fn into_upload(self) -> Option<Upload> {
        let Self::Http(body) = self else { return None };
        Some(Upload { size_bytes: body.size_hint().exact(), chunks: UploadChunks(Some(body)).boxed() })
    }

    pub async fn skip(self) {
        if let Self::Http(body) = self {
            skip_body(body).await;
        }
    }

    /// As `skip`, but it returns a body of up to `MAX_SMALL_BODY_BYTES`, which needs no permit.
    pub async fn read_small_body(self) -> Option<Bytes> {
        let Self::Http(mut body) = self else { return None };
        let mut bytes = None;
        if body.size_hint().lower() <= MAX_SMALL_BODY_BYTES {
            let chunks = Limited::new(&mut body, MAX_SMALL_BODY_BYTES as usize).collect();
            bytes = timeout(DISCARD_TIMEOUT, chunks).await.ok().and_then(|chunks| Some(chunks.ok()?.to_bytes()));
        }
        discard_body(body);
        bytes
    }

    pub fn discard(self) {
        if let Self::Http(body) = self {
            discard_body(body);
        }
    }
}

pub trait RequestBody: Body<Data = Bytes, Error: Display> + Unpin {}

impl<B: Body<Data = Bytes, Error: Display> + Unpin> RequestBody for B {}

/// The memory of a `body` that is not being read. An HTTP/1.1 body stays in the kernel meanwhile, but an HTTP/2 connection
/// buffers each stream's window.
fn count_buffered_bytes(body: &impl RequestBody, version: Version) -> usize {
    let max_bytes = if version == Version::HTTP_2 { STREAM_WINDOW_BYTES.into() } else { MAX_SMALL_BODY_BYTES };
    body.size_hint().upper().map_or(max_bytes, |size_bytes| size_bytes.min(max_bytes)) as usize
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

async fn read_chunk(body: &mut impl RequestBody, timer: &mut TransferTimer<'_>) -> Result<Option<Bytes>> {
    let chunk = extract_chunk(timer.wait_for_client(body.frame()).await?).transpose()?;
    Ok(chunk.inspect(|chunk| timer.record_progress(chunk.len())))
}

/// Returns `None` at the end of the body or at its trailers.
fn extract_chunk(frame: Option<Result<Frame<Bytes>, impl Display>>) -> Option<Result<Bytes>> {
    match frame? {
        Ok(frame) => frame.into_data().ok().map(Ok),
        Err(error) => Some(Err(Error::invalid_request(format!("cannot read the request body: {error}")))),
    }
}

/// Discards what the service has not read. It is `None` after the end of the body.
struct UploadChunks(Option<Incoming>);

impl Stream for UploadChunks {
    type Item = Result<Bytes>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Some(body) = &mut self.0 else { return Poll::Ready(None) };
        let chunk = extract_chunk(ready!(Pin::new(body).poll_frame(context)));
        self.0.take_if(|_| chunk.is_none());
        Poll::Ready(chunk)
    }
}

impl Drop for UploadChunks {
    fn drop(&mut self) {
        if let Some(body) = self.0.take().filter(|_| tokio::runtime::Handle::try_current().is_ok()) {
            discard_body(body);
        }
    }
}

/// The inverse of `Payload::into_upload`.
pub fn convert_to_body(upload: Upload) -> axum::body::Body {
    axum::body::Body::new(UploadBody(upload))
}

/// Unlike `Body::from_stream` it has a size, so that the owner can refuse an oversized file before it is sent.
struct UploadBody(Upload);

impl Body for UploadBody {
    type Data = Bytes;
    type Error = Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Result<Frame<Bytes>>>> {
        self.0.chunks.poll_next_unpin(context).map_ok(|chunk| {
            self.0.size_bytes = self.0.size_bytes.map(|size_bytes| size_bytes.saturating_sub(chunk.len() as u64));
            Frame::data(chunk)
        })
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_bytes.map_or_else(SizeHint::default, SizeHint::with_exact)
    }
}

/// As `discard_body`, but without the cost of a task for a small body that arrives as one chunk.
async fn skip_body(mut body: impl RequestBody + Send + 'static) {
    if body.size_hint().upper().is_some_and(|size_bytes| size_bytes <= MAX_SMALL_BODY_BYTES) {
        _ = timeout(DISCARD_TIMEOUT, body.frame()).await;
    }
    discard_body(body);
}

/// Consumes the rest of a refused request in the background. Closing a socket with unread data resets it, and a client
/// that is still sending would never see the error reply.
fn discard_body(mut body: impl RequestBody + Send + 'static) {
    if !body.is_end_stream() {
        tokio::spawn(timeout(DISCARD_TIMEOUT, async move { while body.frame().await.is_some_and(|f| f.is_ok()) {} }));
    }
}
