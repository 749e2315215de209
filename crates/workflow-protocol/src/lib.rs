//! What the workflow core and an SDK tell each other. Every type is plain data, so it can cross a connection.
//!
//! The core sends one [`Activation`] at a time. The SDK runs the workflow's code until all of it waits, and answers with
//! [`Command`]s. The core completes no step before it has that answer, so the code never has two results to choose from,
//! and a step that the answer drops or suspends has no effect. The core owns the journal, clocks, random values,
//! idempotency keys and backoff. An SDK owns only the code, and the ids that it gives to steps.
//!
//! The same activations must give the same commands. A replay sends those that the journal implies.

mod activation;
mod argument_hash;
mod command;
mod error;
mod step_id;
pub mod worker;

pub use activation::{Activation, Job, Marker, RunInput};
pub use argument_hash::ArgumentHash;
pub use command::{AttemptPolicy, Command, MessageRequest, Request, Timer};
pub use error::{Error, MAX_ERROR_BYTES, Outcome, Result};
pub use quirelog_api::workflow::EntryKind;
pub use step_id::{BranchPath, StepId};

/// The limit on the JSON text of a step's result and of a workflow's input or output.
pub const MAX_VALUE_BYTES: usize = 16 << 20;
