//! Value types and stored encodings. This crate does no I/O and reads no clock.

mod commit_record;
mod ids;
mod manifest;
mod page;
mod write_set;

pub use commit_record::{CommitRecord, DatabaseState, WorkflowSummary};
pub use ids::{
    ClusterId, Epoch, InvalidSessionId, Lsn, PackId, PageNumber, PinId, SLOT_COUNT, SessionId, SessionUid, ShardId,
    SlotId,
};
pub use manifest::{Manifest, PackInfo, Tier};
pub use page::{Checksum, Page, PageReadError, PageSource};
pub use write_set::{PageWrite, SpilledPages, WriteSet, WrittenPages};
