//! SQLite over a [`PageSource`](quirelog_format::PageSource), with a sandbox for user SQL.
//!
//! A transaction reads one immutable state of a database and writes to a private overlay, which becomes a
//! [`WriteSet`](quirelog_format::WriteSet) after `COMMIT` returns. Nothing here modifies the source. Connections belong
//! to a process-wide [`ConnectionPool`], and are shared by all databases that have the same schema.

mod capture;
mod connection;
mod context;
mod database;
mod error;
mod exact_functions;
mod excerpt;
mod execution_timer;
mod failure_mode;
#[allow(unsafe_code)]
mod ffi;
mod foreign_keys;
mod import;
mod json_patch;
mod memory_budget;
mod options;
mod overlay;
mod pattern;
mod pool;
mod random;
mod sandbox;
mod schema;
mod schema_cache;
mod spill_file;
mod spill_writer;
mod step_check;
mod structure;
mod suspended;
mod temporary_file;
mod text_search;
mod transaction;

pub use database::Database;
pub use error::{Error, LimitExceeded};
pub use ffi::{
    forget_initial_counters, get_last_insert_rowid, has_deferred_violations, has_schema_object, initialize_sqlite,
    list_column_types, record_statements, release_free_memory, visit_column_names,
};
pub use foreign_keys::announce_later_drops;
pub use import::{FileSplitter, set_user_actions_enabled};
pub use memory_budget::reserve_transaction_memory;
pub use options::{Limits, PoolOptions};
pub use pool::ConnectionPool;
pub use random::RandomSeed;
pub use rusqlite;
pub use structure::StructureMark;
pub use suspended::{ApplicationSql, SuspendedTransaction};
pub use transaction::Transaction;
