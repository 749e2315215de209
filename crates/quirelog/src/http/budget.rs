//! Bounds the requests in progress by their memory, for the process and for each slot, so that one busy session cannot
//! crowd out the others.

use std::sync::atomic::{AtomicUsize, Ordering};

use quirelog_format::{SLOT_COUNT, SlotId};

use crate::error::{Error, ErrorCode, Result};

/// What a request costs besides its body: its connection, its future and its reply.
const REQUEST_OVERHEAD_BYTES: usize = 8 << 10;
const SLOT_SHARE_DIVISOR: usize = 4;

pub struct RequestBudget {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
    used_bytes_by_slot: Box<[AtomicUsize]>,
}

/// Returns its bytes to the budget when dropped.
pub struct Reservation<'a> {
    budget: &'a RequestBudget,
    slot_used_bytes: &'a AtomicUsize,
    size_bytes: usize,
}

impl RequestBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        let used_bytes_by_slot = (0..SLOT_COUNT).map(|_| AtomicUsize::new(0)).collect();
        Self { capacity_bytes, used_bytes: AtomicUsize::new(0), used_bytes_by_slot }
    }

    /// Starts with no bytes.
    pub fn create_reservation(&self, slot: SlotId) -> Reservation<'_> {
        Reservation { budget: self, slot_used_bytes: &self.used_bytes_by_slot[usize::from(slot.0)], size_bytes: 0 }
    }
}

impl Reservation<'_> {
    /// Grows to cover a request whose body has `body_bytes`.
    pub fn cover_body(&mut self, body_bytes: usize) -> Result<()> {
        let added_bytes = (body_bytes + REQUEST_OVERHEAD_BYTES).saturating_sub(self.size_bytes);
        if added_bytes == 0 {
            return Ok(());
        }
        self.size_bytes += added_bytes;
        let used_bytes = self.budget.used_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes;
        let slot_used_bytes = self.slot_used_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes;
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

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.budget.used_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
        self.slot_used_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}
