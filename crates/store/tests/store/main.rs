//! Tests of the store node.

mod disk;
mod ledger;
mod process;
mod scenarios;
