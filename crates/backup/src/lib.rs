//! The backup: each shard's changes as segments in bulk storage. See docs/backup.md and journal/backup.md.
//!
//! [`Archiver`] writes them, and [`CutClock`] orders the shards. [`ShardArchive`] reads a past state of one session, and
//! [`RestorePlan`] one of the whole cluster. Nothing here reads a wall clock.

mod archiver;
mod bucket;
mod catalog;
mod chain;
mod completeness;
mod completion;
mod confirmations;
mod cut_times;
mod cutoff;
mod cuts;
mod deleted_sessions;
mod digest;
mod digest_writer;
mod error;
mod expiry_records;
mod history;
mod idle_images;
mod interval;
mod late_changes;
mod latest_cut;
mod latest_uploads;
mod layout;
mod lookup;
mod lost_history;
mod migration_catalogs;
mod multipart;
mod omitted_changes;
mod orphans;
mod pacing;
mod pending_settlements;
mod pinned_images;
mod plan;
mod purge;
mod purge_records;
mod rebuild;
mod restore;
mod restore_records;
mod retention_leases;
mod rotating_record;
mod segment;
mod segment_rewrite;
mod segment_upload;
mod settlement_states;
mod shards;
mod state_memory;
mod survivor_queue;
mod verify;
mod worker_names;

pub use archiver::{Archiver, CleanupState};
pub use bucket::Bucket;
pub use chain::ShardArchive;
pub use completeness::MAX_LISTING_LAG;
pub use completion::{finish_remaining_shards, is_restore_incomplete};
pub use cutoff::get_cutoff_ms;
pub use cuts::CutClock;
pub use digest_writer::{DIGEST_FAN_OUT, DigestWriter};
pub use error::{Error, Result};
pub use history::{Listing, PastState, SessionHistory};
pub use interval::{SessionStates, StateRange};
pub use late_changes::{LateChanges, Timeline};
pub use lookup::{Cursor, CutInterval, Lookup};
pub use omitted_changes::{MAX_OMITTED_DURATION_MS, OmittedChanges};
pub use pacing::wait_until_upload_is_due;
pub use plan::RestorePlan;
pub use restore_records::{RestoreRecord, SettlementStage, write_settlements};
pub use rotating_record::RotatingRecord;
pub use settlement_states::SettlementStates;
pub use shards::{fetch_retention, fetch_status, submit_command};
pub use verify::{Verification, VerifyOptions};

fn format_time(time_ms: u64) -> impl std::fmt::Display {
    humantime::format_rfc3339_millis(std::time::UNIX_EPOCH + std::time::Duration::from_millis(time_ms))
}
