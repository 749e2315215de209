//! End-to-end tests: every node is a real process, and the tests use only the public interfaces.

mod bad_input;
mod failover;
mod fixture;
mod load;
mod random_sql;
mod reference;
