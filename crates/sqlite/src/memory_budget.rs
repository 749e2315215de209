//! Bounds the memory of each transaction, and of all transactions of the process together.
//!
//! A transaction, or one call of a suspended one, runs on one thread, so a thread-local counter bounds it without a lock. Its first
//! bytes are its own, so large transactions never make a small one fail. It borrows the rest from the process.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};

use crate::LimitExceeded;

const MIN_BORROWED_BYTES: i64 = 1 << 20;
const UNLIMITED_BYTES: i64 = i64::MAX / 4;

static PROCESS_BORROWED_BYTES: AtomicI64 = AtomicI64::new(0);

thread_local! {
    /// What the transaction can allocate without borrowing more.
    static REMAINING_BYTES: Cell<i64> = const { Cell::new(UNLIMITED_BYTES) };
    static ACCOUNT: Cell<Account> = const { Cell::new(Account::UNLIMITED) };
}

#[derive(Clone, Copy)]
struct Account {
    private_bytes: i64,
    borrowed_bytes: i64,
    /// The sum of `reserve_transaction_memory`.
    external_bytes: i64,
    limit_bytes: i64,
    process_limit_bytes: i64,
    exceeded_limit: Option<LimitExceeded>,
}

impl Account {
    const UNLIMITED: Self = Self {
        private_bytes: UNLIMITED_BYTES,
        borrowed_bytes: 0,
        external_bytes: 0,
        limit_bytes: UNLIMITED_BYTES,
        process_limit_bytes: 0,
        exceeded_limit: None,
    };

    fn borrow_bytes(&mut self, needed_bytes: i64) -> Result<i64, LimitExceeded> {
        let available_bytes = self.limit_bytes - self.private_bytes - self.borrowed_bytes;
        if needed_bytes > available_bytes {
            return Err(LimitExceeded::Memory { limit_bytes: self.limit_bytes as u64 });
        }
        let size_bytes = needed_bytes.max(MIN_BORROWED_BYTES).min(available_bytes);
        borrow_from_process(size_bytes, self.process_limit_bytes)?;
        self.borrowed_bytes += size_bytes;
        Ok(size_bytes)
    }
}

fn borrow_from_process(size_bytes: i64, limit_bytes: i64) -> Result<(), LimitExceeded> {
    let add_size = |total: i64| Some(total + size_bytes).filter(|total| *total <= limit_bytes);
    let result = PROCESS_BORROWED_BYTES.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_size);
    result.map(drop).map_err(|_| LimitExceeded::ProcessMemory { limit_bytes: limit_bytes as u64 })
}

/// Memory that counts toward the limit of the process until it is dropped, on any thread.
pub(crate) struct ProcessReservation {
    size_bytes: i64,
    limit_bytes: i64,
    /// The sum of the reservations of its connection.
    connection_bytes: Arc<AtomicI64>,
}

impl ProcessReservation {
    pub fn new(limit_bytes: u64, connection_bytes: Arc<AtomicI64>) -> Self {
        Self { size_bytes: 0, limit_bytes: limit_bytes.min(UNLIMITED_BYTES as u64) as i64, connection_bytes }
    }

    pub fn grow_to(&mut self, size_bytes: u64) -> Result<(), LimitExceeded> {
        let growth_bytes = size_bytes as i64 - self.size_bytes;
        if growth_bytes > 0 {
            borrow_from_process(growth_bytes, self.limit_bytes)?;
            self.size_bytes += growth_bytes;
            self.connection_bytes.fetch_add(growth_bytes, Ordering::Relaxed);
        }
        Ok(())
    }
}

impl Drop for ProcessReservation {
    fn drop(&mut self) {
        PROCESS_BORROWED_BYTES.fetch_sub(self.size_bytes, Ordering::Relaxed);
        self.connection_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

/// Limits the net allocation on this thread until it is dropped.
pub(crate) struct MemoryBudget {
    outer_remaining_bytes: i64,
    outer_account: Account,
}

impl MemoryBudget {
    pub fn start(limits: &crate::Limits) -> Self {
        let [limit_bytes, process_limit_bytes] = [limits.max_memory_bytes, limits.max_process_memory_bytes]
            .map(|size_bytes| size_bytes.min(UNLIMITED_BYTES as u64) as i64);
        let private_bytes = limit_bytes.min(limits.private_memory_bytes.into());
        // Nothing interrupts a function while it builds a large value, so an async worker runs none.
        let limit_bytes = if limits.inline_budget.is_some() { private_bytes } else { limit_bytes };
        Self::open_account(Account { private_bytes, limit_bytes, process_limit_bytes, ..Account::UNLIMITED })
    }

    pub fn start_unlimited() -> Self {
        Self::open_account(Account::UNLIMITED)
    }

    fn open_account(account: Account) -> Self {
        Self {
            outer_remaining_bytes: REMAINING_BYTES.replace(account.private_bytes),
            outer_account: ACCOUNT.replace(account),
        }
    }

    /// Bytes allocated minus bytes freed since the start. No later budget may be alive.
    pub fn get_used_bytes(&self) -> i64 {
        let account = ACCOUNT.get();
        account.private_bytes + account.borrowed_bytes - REMAINING_BYTES.get()
    }

    /// As `get_used_bytes`, without the memory outside SQLite.
    pub fn get_sqlite_bytes(&self) -> i64 {
        self.get_used_bytes() - ACCOUNT.get().external_bytes
    }
}

impl Drop for MemoryBudget {
    fn drop(&mut self) {
        REMAINING_BYTES.set(self.outer_remaining_bytes);
        let borrowed_bytes = ACCOUNT.replace(self.outer_account).borrowed_bytes;
        if borrowed_bytes > 0 {
            PROCESS_BORROWED_BYTES.fetch_sub(borrowed_bytes, Ordering::Relaxed);
        }
    }
}

/// Counts memory outside SQLite, such as a result buffer, against the transaction that runs on this thread, until that
/// ends. After an error the transaction fails, whatever its closure returns.
pub fn reserve_transaction_memory(size_bytes: usize) -> Result<(), LimitExceeded> {
    if admit_growth(size_bytes as i64) {
        charge_bytes(size_bytes as i64);
        let account = ACCOUNT.get();
        ACCOUNT.set(Account { external_bytes: account.external_bytes + size_bytes as i64, ..account });
    }
    get_exceeded_memory_limit().map_or(Ok(()), Err)
}

/// Fails the transaction that runs on this thread.
#[cold]
pub(crate) fn record_exceeded_limit(limit: LimitExceeded) {
    ACCOUNT.with(|cell| {
        cell.update(|account| Account { exceeded_limit: account.exceeded_limit.or(Some(limit)), ..account })
    });
}

pub(crate) fn get_exceeded_memory_limit() -> Option<LimitExceeded> {
    ACCOUNT.get().exceeded_limit
}

#[inline]
pub(crate) fn admit_growth(growth_bytes: i64) -> bool {
    growth_bytes <= REMAINING_BYTES.get() || extend_budget(growth_bytes - REMAINING_BYTES.get())
}

#[inline]
pub(crate) fn charge_bytes(size_bytes: i64) {
    REMAINING_BYTES.set(REMAINING_BYTES.get() - size_bytes);
}

#[cold]
fn extend_budget(needed_bytes: i64) -> bool {
    let mut account = ACCOUNT.get();
    let result = account.borrow_bytes(needed_bytes).map(|size_bytes| charge_bytes(-size_bytes));
    ACCOUNT.set(account);
    result.map_err(record_exceeded_limit).is_ok()
}
