//! The memory that an interactive transaction is charged.
//!
//! Its log cannot be discarded, so a transaction that waited to grow would hold what others need to finish. A refused one
//! must roll back instead. It may then wait for a reservation, while it holds nothing.

use quirelog_admission::Permit;

use crate::error::Result;
use crate::session::Session;

/// For the connection. It also bounds the number of open transactions.
const MIN_CHARGED_BYTES: usize = 128 << 10;

pub struct TransactionMemory {
    permit: Permit,
    /// The permit does not shrink below it.
    reserved_bytes: usize,
    /// The size that the last `resize` could not get.
    refused_bytes: Option<usize>,
}

impl Session {
    /// Waits until a transaction may grow to `size_bytes`, or to the limit of its size if that is less. The caller must have
    /// no open transaction.
    pub async fn reserve_transaction_memory(&self, size_bytes: usize) -> TransactionMemory {
        let resources = &self.executor.resources;
        let reserved_bytes = size_bytes.min(resources.limits.max_transaction_bytes);
        let permit = resources.transaction_memory.acquire(self.get_key(), MIN_CHARGED_BYTES + reserved_bytes).await;
        TransactionMemory { permit, reserved_bytes, refused_bytes: None }
    }
}

impl TransactionMemory {
    pub(super) fn try_acquire(session: &Session) -> Result<Self> {
        let permit = session.executor.resources.transaction_memory.try_acquire(session.get_key(), MIN_CHARGED_BYTES)?;
        Ok(Self { permit, reserved_bytes: 0, refused_bytes: None })
    }

    pub(super) fn resize(&mut self, size_bytes: usize) -> Result<()> {
        let result = self.permit.try_resize(MIN_CHARGED_BYTES + size_bytes.max(self.reserved_bytes));
        self.refused_bytes = result.is_err().then_some(size_bytes);
        Ok(result?)
    }

    pub(super) fn get_refused_bytes(&self) -> Option<usize> {
        self.refused_bytes
    }
}
