//! Workflow behaviour, through `quirelog::testing`.

mod cancellation;
mod concurrency;
mod deployments;
mod external_calls;
mod fixtures;
mod messages;
mod migrations;
mod residency;
mod retention;
mod retry;
mod routes;
mod signals;
mod timers;
mod transactions;
mod waits;
