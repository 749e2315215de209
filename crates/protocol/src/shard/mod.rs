//! Messages of a shard. `Command` is also the stored format of a log entry: only append variants.

mod command;
mod query;
mod reply;

pub use command::{Command, CreditClass, Edit, EditKind, MAX_BLOB_BYTES, NewPack, OpenRequest, Ownership};
pub use query::{Query, SessionFilter};
pub use reply::{
    CreditGrant, DueSession, GarbageObject, PackStatus, Rejection, Reply, SessionImage, SessionStatus, ShardUsage,
};
