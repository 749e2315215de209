//! Refuses the copy of a request that this process is still serving.
//!
//! Behind a load balancer, a client cannot tell a slow request from one that a silent process has. So it sends a copy,
//! which must not run in the first case. The process that receives the copy checks it, and so does the session's owner.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use quirelog_engine::error::{Error, ErrorCode, Result};

#[derive(Clone)]
pub struct RequestId {
    pub text: Arc<str>,
    /// Whether the request repeats the one that has this id.
    pub is_copy: bool,
}

/// By id, the number of requests in progress. A repeated forward can overlap with the first.
#[derive(Default)]
pub struct RunningRequests(Mutex<HashMap<Arc<str>, usize>>);

/// The request counts as in progress until this is dropped.
pub struct Registration<'a> {
    requests: &'a RunningRequests,
    id: Arc<str>,
}

impl RunningRequests {
    pub fn register_request(&self, id: &RequestId) -> Result<Registration<'_>> {
        let mut counts = self.0.lock();
        if id.is_copy && counts.contains_key(&id.text) {
            return Err(Error::new(ErrorCode::InProgress, format!("request {:?} is still in progress", id.text)));
        }
        *counts.entry(id.text.clone()).or_default() += 1;
        Ok(Registration { requests: self, id: id.text.clone() })
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut counts = self.requests.0.lock();
        if let Some((id, count @ 2..)) = counts.remove_entry(&self.id) {
            counts.insert(id, count - 1);
        }
    }
}
