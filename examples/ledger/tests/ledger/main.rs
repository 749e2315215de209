//! Tests of the ledger application.

mod processes;
mod store_faults;
mod workflows;
