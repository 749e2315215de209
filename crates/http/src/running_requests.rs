//! Refuses the copy of a request that this process is still serving.
//!
//! Behind a load balancer, a client cannot tell a slow request from one that a silent process has. So it sends a copy,
//! which must not run in the first case. The process that receives the copy checks it, and so does the session's owner.

use std::collections::HashMap;

use http::{HeaderMap, HeaderName, HeaderValue};
use parking_lot::Mutex;
use quirelog_engine::error::{Error, ErrorCode, Result};

const REQUEST_ID: HeaderName = HeaderName::from_static("quirelog-request-id");
const COPY_OF: HeaderName = HeaderName::from_static("quirelog-copy-of");

#[derive(Clone)]
pub struct RequestId {
    /// `REQUEST_ID` or `COPY_OF`.
    pub name: HeaderName,
    pub value: HeaderValue,
}

impl RequestId {
    /// Boxed, to keep the future of a request without an id small.
    pub fn from_headers(headers: &HeaderMap) -> Option<Box<Self>> {
        let read_header = |name| Some(Box::new(Self { value: headers.get(&name)?.clone(), name }));
        read_header(COPY_OF).or_else(|| read_header(REQUEST_ID))
    }

    pub fn get_text(&self) -> Option<&str> {
        self.value.to_str().ok()
    }
}

/// By id, the number of requests in progress. A repeated forward can overlap with the first.
#[derive(Default)]
pub struct RunningRequests(Mutex<HashMap<HeaderValue, usize>>);

pub struct Registration<'a> {
    requests: &'a RunningRequests,
    id: Box<RequestId>,
}

impl RunningRequests {
    /// The request counts as in progress until the result is dropped.
    pub fn register_request(&self, headers: &HeaderMap) -> Result<Option<Registration<'_>>> {
        let Some(id) = RequestId::from_headers(headers) else { return Ok(None) };
        let mut counts = self.0.lock();
        if id.name == COPY_OF && counts.contains_key(&id.value) {
            return Err(Error::new(ErrorCode::InProgress, format!("request {:?} is still in progress", id.value)));
        }
        *counts.entry(id.value.clone()).or_default() += 1;
        Ok(Some(Registration { requests: self, id }))
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        let mut counts = self.requests.0.lock();
        if let Some((id, count @ 2..)) = counts.remove_entry(&self.id.value) {
            counts.insert(id, count - 1);
        }
    }
}
