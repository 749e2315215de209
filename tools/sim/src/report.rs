//! The result of one simulation.

use std::collections::BTreeMap;

/// How often each kind of event happened.
pub type Counts = BTreeMap<&'static str, u64>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Report {
    /// The first one, which ended the run.
    pub violation: Option<Violation>,
    /// Covers the time and contents of every message, bulk request and counted event.
    pub trace_hash: u64,
    pub counts: Counts,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    pub check: Check,
    pub time_ms: u64,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Check {
    /// An acknowledged commit is part of every later state.
    Durability,
    /// A recovered database is exactly the result of one step, with that step's summary.
    Atomicity,
    /// A session has one history, and an ended epoch neither commits, publishes nor confirms a read.
    SingleOwner,
    /// A view returns the pages of its own state, and finds its packs while its epoch or pin lasts.
    ConsistentReads,
    /// No edit names a bulk pack before bulk storage holds all of it.
    BulkDurability,
    /// A commit that failed as `NotCommitted` never appears.
    NotCommittedIsAbsent,
    /// An object key never gets different contents.
    ImmutableObjects,
    HotBudget,
    /// Replicas that have applied the same entries report the same usage and store the same state.
    ReplicaAgreement,
    /// After the faults end, every session commits and every store node becomes ready.
    Progress,
    /// At rest, both tiers hold exactly what the sessions reference.
    NoLeaks,
    /// A transaction, a workflow step or a message takes effect once, and in order.
    ExactlyOnce,
    /// What a session held before a delete never appears after it.
    DeletesAreFinal,
    /// A started workflow completes with all its effects, and no timer is early.
    Workflows,
    /// No fault becomes a step's result, or a reply that blames the request or the stored data.
    ErrorClasses,
    /// A retained state is readable and is the one that was acknowledged. A restore loses and repeats no message.
    Backup,
    /// Nothing panics, and no store node stops by itself.
    NoCrash,
}
