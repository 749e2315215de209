//! Everything below SQL in a serving process: page reads, the commit pipeline, checkpoint, promotion, compaction and
//! cleanup.
//!
//! [`Pages`] opens a session as an [`OwnedSession`], which hands out immutable [`View`]s and turns write sets into
//! commits. A [`Gate`] tells when the output of a step may leave the process.

mod archived;
mod backup_room;
mod btree;
pub mod bulk;
mod cache;
mod config;
mod credit;
mod damage;
mod error;
mod garbage;
mod image_history;
mod maintenance;
mod memory;
mod memory_pool;
mod open_pacer;
mod pack_references;
mod pages;
mod pin;
pub mod read;
mod session;
mod task;
mod upload_pacer;
mod view;

pub use archived::ImageVerifier;
pub use config::PagesConfig;
pub use damage::Damage;
pub use error::{CommitError, Error, Outcome, Result};
pub use image_history::ImageHistory;
pub use pages::Pages;
pub use pin::PinLease;
pub use session::{Gate, ImportWriter, OwnedSession, StagedCopy, StagedImport, Verification};
pub use view::{BlockingSource, RetainedPacks, SpeculativeSource, View};
