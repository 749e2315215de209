//! The memory that an interactive transaction is charged.
//!
//! Its log cannot be discarded, so a transaction that waited to grow would hold what others need to finish. A refused one
//! must roll back instead. It may then wait for a reservation, while it holds nothing.

use quirelog_admission::Permit;

use crate::error::Result;
use crate::session::Session;

/// For the connection. It also bounds the number of open transactions.
const MIN_OVERHEAD_BYTES: usize = 128 << 10;

pub struct TransactionMemory {
    permit: Permit,
    /// The permit does not shrink below it.
    reserved_bytes: usize,
    max_transaction_bytes: usize,
    /// `None` unless the last `resize` has failed.
    next_reservation_bytes: Option<usize>,
}

impl Session {
    /// Waits until a transaction has `size_bytes`, or the least that one needs. The caller must have no open transaction.
    pub async fn reserve_transaction_memory(&self, size_bytes: usize) -> TransactionMemory {
        let pool = &self.executor.resources.transaction_memory;
        TransactionMemory::new(self, pool.acquire(self.get_key(), size_bytes.max(MIN_OVERHEAD_BYTES)).await)
    }
}

impl TransactionMemory {
    fn new(session: &Session, permit: Permit) -> Self {
        let max_transaction_bytes = session.executor.resources.limits.max_transaction_bytes;
        Self { reserved_bytes: permit.amount(), permit, max_transaction_bytes, next_reservation_bytes: None }
    }

    pub(super) fn try_acquire(session: &Session) -> Result<Self> {
        let pool = &session.executor.resources.transaction_memory;
        Ok(Self::new(session, pool.try_acquire(session.get_key(), MIN_OVERHEAD_BYTES)?))
    }

    /// `overhead_bytes` is what does not count toward the transaction's own limit.
    pub(super) fn resize(&mut self, size_bytes: usize, overhead_bytes: usize) -> Result<()> {
        let overhead_bytes = overhead_bytes.max(MIN_OVERHEAD_BYTES);
        let result = self.permit.try_resize((size_bytes + overhead_bytes).max(self.reserved_bytes));
        // A larger reservation could wait for the whole pool, and others would wait behind it.
        let double_size = |size_bytes: usize| (2 * size_bytes).min(self.max_transaction_bytes.max(MIN_OVERHEAD_BYTES));
        self.next_reservation_bytes = result.is_err().then(|| double_size(size_bytes) + double_size(overhead_bytes));
        Ok(result?)
    }

    pub(super) fn get_next_reservation_bytes(&self) -> Option<usize> {
        self.next_reservation_bytes
    }
}
