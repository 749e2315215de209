//! Workflow behaviour, through `quirelog::testing`.

mod branches;
mod call_deadlines;
mod cancellation;
mod concurrency;
mod deployments;
mod external_calls;
mod fixtures;
mod held_steps;
mod late_copies;
mod messages;
mod migrations;
mod random_branches;
mod random_programs;
mod replay_order;
mod residency;
mod retention;
mod retry;
mod retry_as_outage;
mod retry_deadlines;
mod retry_nesting;
mod routes;
mod signals;
mod step_identity;
mod timers;
mod transactions;
mod waits;
