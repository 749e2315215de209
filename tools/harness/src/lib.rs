//! Fault harness. It records what HTTP clients send and receive while real processes fail, then checks that history
//! against the promises in `docs/guarantees.md`. It shares no storage or protocol code with the engine.

pub mod check;
pub mod cluster;
pub mod history;
pub mod ledger;
pub mod paused_owner;
pub mod random_faults;
pub mod record;
pub mod report;
pub mod servers;
pub mod workload;
