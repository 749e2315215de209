//! The body of an upload, whose progress shows that its process is alive even if health checks wait behind it.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use http_body::{Frame, SizeHint};
use reqwest::Body;

use crate::endpoint::Endpoint;

/// The connection would take a larger chunk at once, and so report no progress while it sends it.
const MAX_CHUNK_BYTES: usize = 64 << 10;

pub(crate) fn report_progress(body: Body, endpoint: Arc<Endpoint>) -> Body {
    Body::wrap(UploadBody { body, remainder: Bytes::new(), endpoint })
}

struct UploadBody {
    body: Body,
    /// Of the last chunk of `body`.
    remainder: Bytes,
    endpoint: Arc<Endpoint>,
}

impl http_body::Body for UploadBody {
    type Data = Bytes;
    type Error = reqwest::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<reqwest::Result<Frame<Bytes>>>> {
        while self.remainder.is_empty() {
            match ready!(Pin::new(&mut self.body).poll_frame(context)).transpose()?.map(Frame::into_data) {
                Some(Ok(chunk)) => self.remainder = chunk,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        self.endpoint.record_upload_progress();
        let chunk_bytes = self.remainder.len().min(MAX_CHUNK_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.remainder.split_to(chunk_bytes)))))
    }

    fn size_hint(&self) -> SizeHint {
        let size_bytes = self.body.size_hint().exact();
        size_bytes.map(|size_bytes| SizeHint::with_exact(size_bytes + self.remainder.len() as u64)).unwrap_or_default()
    }
}
