//! The body of an export, which ends with an error unless it is complete.

use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::{self, BoxStream};
use http_body::{Frame, SizeHint};
use reqwest::{Body, Response, ResponseBuilderExt};

use crate::{Error, Outcome};

/// Times the attempt timeout, for a chunk. The server may wait 15 s for bulk storage before it sends one.
const CHUNK_TIMEOUT_FACTOR: u32 = 6;

/// A proxy may end a truncated body like a complete one, so the bytes are counted against the server's own header.
pub(crate) fn check_export(mut response: Response, attempt_timeout: Duration) -> Result<Response, Error> {
    let announced_size =
        response.headers().get("quirelog-size-bytes").and_then(|value| value.to_str().ok()?.parse().ok());
    let size_bytes =
        announced_size.or(response.content_length()).filter(|_| response.headers().contains_key("quirelog-lsn"));
    let Some(remaining_bytes) = size_bytes else {
        return Err(Error::create_unavailable("the reply lacks an export's LSN or size".into(), Outcome::NotCommitted));
    };
    let mut builder = http::Response::builder().status(response.status()).version(response.version());
    builder.headers_mut().into_iter().for_each(|headers| *headers = std::mem::take(response.headers_mut()));
    let builder = builder.url(response.url().clone());
    let chunk_timeout = attempt_timeout.saturating_mul(CHUNK_TIMEOUT_FACTOR);
    let chunks = stream::try_unfold(response, move |mut response| async move {
        let chunk = tokio::time::timeout(chunk_timeout, response.chunk()).await?.map_err(io::Error::other)?;
        Ok(chunk.map(|chunk| (chunk, response)))
    });
    let body = Body::wrap(ExportBody { chunks: chunks.fuse().boxed().into(), remaining_bytes });
    Ok(builder.body(body).expect("the parts are those of a response").into())
}

struct ExportBody {
    /// The lock only makes the body `Sync`.
    chunks: parking_lot::Mutex<BoxStream<'static, io::Result<Bytes>>>,
    remaining_bytes: u64,
}

impl http_body::Body for ExportBody {
    type Data = Bytes;
    type Error = io::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<io::Result<Frame<Bytes>>>> {
        let chunk = ready!(self.chunks.get_mut().poll_next_unpin(context)).transpose()?;
        Poll::Ready(match chunk {
            Some(chunk) if chunk.len() as u64 <= self.remaining_bytes => {
                self.remaining_bytes -= chunk.len() as u64;
                Some(Ok(Frame::data(chunk)))
            }
            None if self.remaining_bytes == 0 => None,
            _ => Some(Err(io::Error::other("the export's body does not have the announced size"))),
        })
    }

    fn size_hint(&self) -> SizeHint {
        SizeHint::with_exact(self.remaining_bytes)
    }
}
