//! The command line, run as a process against clusters of real processes.

mod cli;
mod cluster;
mod exit;
mod migrations;
mod partial_failures;
mod security;
mod session;
mod snapshot;
mod sql;
mod test_server;
mod values;
mod workflow;
