//! Bounds the requests in progress by their memory, for the process and for each slot, so that one busy session cannot
//! crowd out the others.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::FutureExt;
use quirelog_engine::error::{Error, ErrorCode, Result};
use quirelog_format::{SLOT_COUNT, SlotId};

use super::Response;

/// What a request costs besides its body: its connection, its future and its reply.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;
const MIN_CHARGED_REPLY_BYTES: usize = 64 << 10;
const SLOT_SHARE_DIVISOR: usize = 4;

pub struct RequestBudget {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
    used_bytes_by_slot: Box<[AtomicUsize]>,
}

/// Returns its bytes to the budget when dropped.
pub struct Charge<Budget: Deref<Target = RequestBudget>> {
    budget: Budget,
    slot: SlotId,
    size_bytes: usize,
}

pub type Reservation<'a> = Charge<&'a RequestBudget>;

struct ChargedReply {
    bytes: Bytes,
    _charge: Charge<Arc<RequestBudget>>,
}

impl AsRef<[u8]> for ChargedReply {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl RequestBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let used_bytes_by_slot = (0..SLOT_COUNT).map(|_| AtomicUsize::new(0)).collect();
        Self { capacity_bytes, used_bytes: AtomicUsize::new(0), used_bytes_by_slot }
    }

    /// Starts with no bytes.
    pub fn create_reservation(&self, slot: SlotId) -> Reservation<'_> {
        Charge { budget: self, slot, size_bytes: 0 }
    }

    /// Charges a large reply until its last byte is written. Past the budget, only the reply of a write is still sent.
    pub fn charge_reply(self: &Arc<Self>, slot: SlotId, response: Response, is_write: bool) -> Result<Response> {
        let size_bytes = response.body().size_hint().exact().unwrap_or(0) as usize;
        if size_bytes < MIN_CHARGED_REPLY_BYTES {
            return Ok(response);
        }
        let mut charge = Charge { budget: self.clone(), slot, size_bytes: 0 };
        if charge.cover_body(size_bytes).is_err() && !is_write {
            return Err(Error::new(ErrorCode::Overloaded, "too many large replies are waiting for their clients"));
        }
        Ok(response.map(|body| {
            let bytes = axum::body::to_bytes(body, usize::MAX).now_or_never().and_then(Result::ok);
            let bytes = bytes.expect("a reply of a known size is in memory");
            Body::from(Bytes::from_owner(ChargedReply { bytes, _charge: charge }))
        }))
    }
}

impl<Budget: Deref<Target = RequestBudget>> Charge<Budget> {
    fn get_slot_counter(&self) -> &AtomicUsize {
        &self.budget.used_bytes_by_slot[usize::from(self.slot.0)]
    }

    /// Grows to cover a request whose body has `body_bytes`.
    pub fn cover_body(&mut self, body_bytes: usize) -> Result<()> {
        let added_bytes = (body_bytes + REQUEST_OVERHEAD_BYTES).saturating_sub(self.size_bytes);
        if added_bytes == 0 {
            return Ok(());
        }
        self.size_bytes += added_bytes;
        let used_bytes = self.budget.used_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes;
        let slot_used_bytes = self.get_slot_counter().fetch_add(added_bytes, Ordering::Relaxed) + added_bytes;
        let scope = if slot_used_bytes > self.size_bytes.max(self.budget.capacity_bytes / SLOT_SHARE_DIVISOR) {
            "for this session's slot"
        } else if used_bytes > self.size_bytes.max(self.budget.capacity_bytes) {
            "in this process"
        } else {
            return Ok(());
        };
        Err(Error::new(ErrorCode::Overloaded, format!("too many requests are in progress {scope}")))
    }
}

impl<Budget: Deref<Target = RequestBudget>> Drop for Charge<Budget> {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
        self.get_slot_counter().fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}
