//! Tests of the ledger application.

mod processes;
mod workflows;
