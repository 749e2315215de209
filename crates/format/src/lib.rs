//! Value types and stored encodings. This crate does no I/O and reads no clock.

mod commit_record;
mod delta;
mod encoding;
mod ids;
mod manifest;
mod object_key;
mod pack;
mod page;
mod page_contents;
mod simd;
mod workflow_summary;
mod write_set;

pub use commit_record::{CommitRecord, DatabaseState};
pub use delta::{PageDelta, apply_deltas, encode_deltas, split_deltas};
pub use encoding::FormatError;
pub use ids::{
    ClusterId, ClusterIdentity, Epoch, InvalidSessionId, Lsn, PackId, PageNumber, PinId, SLOT_COUNT, SessionId,
    SessionUid, ShardId, SlotId, get_generation, get_generation_start, skip_to_next_generation,
};
pub use manifest::{Manifest, PackInfo, Tier};
pub use object_key::ObjectKey;
pub use pack::{
    Block, ChunkedBlock, Compression, EncodedBlock, FinishedPack, PackIndex, PackOptions, PackWriter, PagePosition,
    StoredPage, verify_pack,
};
pub use page::{Checksum, Page, PageReadError, PageSource};
pub use workflow_summary::{ListingVersion, StoredSchedule, WorkflowSummary};
pub use write_set::{PageWrite, SpilledPages, WriteSet, WrittenPages};
