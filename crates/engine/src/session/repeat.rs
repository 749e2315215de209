//! Answers the repeat of a committed request although the session can take no step.

use super::{Session, Step};
use crate::error::{Error, ErrorCode, Result};

impl Session {
    /// A full hot tier refuses a write before it looks up its key, but a repeat needs no room. Returns what `find_reply` reads
    /// in that case, and otherwise `error`, which is that of the write.
    pub async fn replace_refusal_with_repeat<T: Send>(
        &self,
        error: Error,
        find_reply: impl FnMut(&mut Step<'_>) -> Result<Option<T>> + Send,
    ) -> Result<T> {
        if error.code != ErrorCode::HotTierFull || !self.exists() {
            return Err(error);
        }
        let Ok(gated) = self.read(find_reply).await else { return Err(error) };
        let (result, gate) = gated.split();
        match result.transpose() {
            None => Err(error),
            Some(result) => gate.wait().await.map_or(Err(error), |_| result),
        }
    }
}
