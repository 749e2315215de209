//! Tests of the ledger application.

mod cluster;
mod crashes;
mod deployments;
mod long_sleeps;
mod operations;
mod planned_stops;
mod processes;
mod released_cluster;
mod restore;
mod session_restore;
mod shard_restore;
mod store_faults;
mod workflows;
