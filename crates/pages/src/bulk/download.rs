//! Continues a GET whose connection fails in the middle of the body.
//!
//! Starting again would never finish a range that is larger than what any one connection carries. A request that delivers no
//! byte is not repeated here, so failures without progress keep the backoff and the limits of `RequestRunner`.

use std::ops::Range;

use bytes::Bytes;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use object_store::path::Path;
use object_store::{GetOptions, GetResult, GetResultPayload, ObjectStore, Result};

struct Download<S> {
    store: S,
    path: Path,
    e_tag: String,
    remaining_range: Range<u64>,
    body: BoxStream<'static, Result<Bytes>>,
    has_body_progressed: bool,
}

/// `result` is the response of `store` to a GET of `path`.
pub(super) fn resume_after_failures(store: impl ObjectStore, path: &Path, result: GetResult) -> GetResult {
    // Without an entity tag, the rest could come from an object that has replaced this one.
    let Some(e_tag) = result.meta.e_tag.clone() else { return result };
    let GetResultPayload::Stream(body) = result.payload else { return result };
    let (path, remaining_range) = (path.clone(), result.range.clone());
    let download = Download { store, path, e_tag, remaining_range, body, has_body_progressed: false };
    let chunks = stream::try_unfold(download, async |mut download| {
        Ok(download.read_chunk().await?.map(|chunk| (chunk, download)))
    });
    GetResult { payload: GetResultPayload::Stream(chunks.boxed()), ..result }
}

impl<S: ObjectStore> Download<S> {
    async fn read_chunk(&mut self) -> Result<Option<Bytes>> {
        loop {
            let error = match self.body.try_next().await {
                Ok(chunk) => {
                    let size_bytes = chunk.as_ref().map_or(0, Bytes::len);
                    self.remaining_range.start += size_bytes as u64;
                    self.has_body_progressed |= size_bytes > 0;
                    return Ok(chunk);
                }
                Err(error) if !self.has_body_progressed || self.remaining_range.is_empty() => return Err(error),
                Err(error) => error,
            };
            let options = GetOptions { range: Some(self.remaining_range.clone().into()), ..GetOptions::default() };
            let rest = self.store.get_opts(&self.path, options).await?;
            if rest.meta.e_tag.as_ref() != Some(&self.e_tag) || rest.range != self.remaining_range {
                return Err(error);
            }
            (self.body, self.has_body_progressed) = (rest.into_stream(), false);
        }
    }
}
