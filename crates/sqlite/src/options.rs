//! Settings of a connection pool, and the limits of one transaction.

use std::path::PathBuf;
use std::time::Duration;

const MIB: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct PoolOptions {
    /// Connections kept between transactions, which may hold cached pages. With 0, every transaction opens its own.
    pub max_idle_connections: usize,
    /// Memory for further idle connections, which keep only their parsed schema and prepared statements.
    pub schema_cache_bytes: u64,
    /// Page size of new databases: a power of two from 512 to 65536. Existing databases keep theirs.
    pub page_size: u32,
    /// SQLite's page cache per running transaction. A larger transaction moves dirty pages to its overlay.
    pub cache_size_bytes: u64,
    /// Size above which a transaction's overlay, and each journal or sort file, moves to a temporary file. A
    /// `WrittenPages::Memory` write set never holds more page bytes than this.
    pub spill_threshold_bytes: u64,
    /// The directory for those files, created if it is missing. They are unlinked at creation, so a crash leaves nothing behind.
    pub temporary_directory: PathBuf,
}

impl Default for PoolOptions {
    fn default() -> Self {
        Self {
            max_idle_connections: 256,
            schema_cache_bytes: 768 * MIB,
            page_size: 4096,
            cache_size_bytes: 4 * MIB,
            spill_threshold_bytes: MIB,
            temporary_directory: std::env::temp_dir(),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// CPU time of the transaction's thread. An inline transaction gets `Error::InlineBudgetExceeded` instead.
    pub execution_timeout: Duration,
    /// Set on an async worker, with a non-blocking source. A transaction that runs longer, or needs a temporary file
    /// or more than its private memory, fails with `Error::InlineBudgetExceeded`.
    pub inline_budget: Option<Duration>,
    /// A database cannot grow beyond this size, and no temporary file beyond twice this size.
    pub max_database_size_bytes: u64,
    /// Largest string, blob or row in user SQL. A larger one fails its statement with `ErrorCode::TooBig`.
    pub max_value_size_bytes: u32,
    /// Heap memory that SQLite may allocate during the transaction.
    pub max_memory_bytes: u64,
    /// The same for all transactions of the process together, not counting their private memory.
    pub max_process_memory_bytes: u64,
    /// What the transaction can allocate whatever the others use. The default is twice its page cache.
    pub private_memory_bytes: u32,
    /// Replaces LIKE and GLOB with functions that can be interrupted, but use no index and cost a new connection.
    /// Without it, a pattern of more than 256 bytes fails the transaction with `Error::LongPattern`.
    pub allows_long_patterns: bool,
}

impl Default for Limits {
    fn default() -> Self {
        Self {
            execution_timeout: Duration::from_secs(30),
            inline_budget: None,
            max_database_size_bytes: 64 << 30,
            max_value_size_bytes: 64 << 20,
            max_memory_bytes: 512 * MIB,
            max_process_memory_bytes: 1024 * MIB,
            private_memory_bytes: 8 << 20,
            allows_long_patterns: false,
        }
    }
}
