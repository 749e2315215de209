//! Tests of the ledger application.

mod workflows;
