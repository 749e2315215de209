//! Tests of the store node.

mod ledger;
mod process;
mod scenarios;
mod versions;
