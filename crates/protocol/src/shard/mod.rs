//! Messages of a shard. `Command` is also the stored format of a log entry: only append variants.

mod archive;
mod command;
mod comparison;
mod credit;
mod ensemble;
mod founding;
mod history;
mod location;
mod offload;
mod precondition;
mod query;
mod reply;
mod tombstone;
mod workflow_index;

pub use archive::{
    ArchiveCommand, ArchiveEvent, ArchiveQuery, ArchiveStatus, Catalog, CatalogSession, Cut, CutMark, DeleteRecord,
    ImageObject, IncarnationKeys, MIN_THROTTLED_BYTES_PER_SECOND, Purge, ReleasedCatalog, RestoreCommand, RestorePoint,
    RestoreStage, RetentionLease, RetentionStatus, UnarchivedDelete, get_first_position, get_position_generation,
    get_retention_cutoff_ms, is_survivor_queue_position,
};
pub use command::{Command, Edit, EditKind, LeaderCommand, MAX_BLOB_BYTES, NewPack, OpenRequest, Ownership};
pub use comparison::{ComparisonCommand, StateHashes};
pub use credit::{
    CREDIT_VALIDITY_MS, CreditClass, get_demotion_capacity_bytes, get_max_warm_set_bytes, get_reclaimable_bytes,
    get_record_charge, get_return_bytes, is_warm_set_oversized,
};
pub use ensemble::{BufferId, Ensemble, EnsembleCommand, MIN_MEMBER_COUNT, Members, Quorum, Votes};
pub use founding::ShardFounding;
pub use history::{HistoryStatus, KnownHistory, Receipt, RecordId, WriterId};
pub use location::{BulkCommand, LocationVersion};
pub use offload::{ColdestSessions, OFFLOAD_USE_PERCENT, OpenSession, WakingSession};
pub use precondition::{Precondition, RetentionChange};
pub use query::{Query, SessionFilter};
pub use reply::{
    BulkObject, CreditGrant, DueSession, GarbageObject, PackStatus, PinList, PinStatus, Rejection, Reply, SessionImage,
    SessionStatus, ShardUsage,
};
pub use tombstone::{ShardSequence, Tombstone};
pub use workflow_index::{IndexedWorkflows, MAX_INDEXED_ROWS_BYTES, SearchCandidate, WorkflowSearch, WorkflowTerms};
