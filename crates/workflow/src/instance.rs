//! The core's side of the boundary to an SDK. `quirelog_workflow_protocol` has the messages and their rules.

use std::any::Any;
use std::sync::Arc;

use futures::future::BoxFuture;
use quirelog_engine::error::Result;
use quirelog_workflow_protocol::{Activation, Command, RunInput};
use rusqlite::Connection;

use crate::entry::{Defect, Outcome, StepId};
use crate::version_1::JournalOrder;
use crate::{HangGuard, Registry, Run, WorkerInstance};

/// The code of one workflow name, in any language.
pub trait Definition: Any + Send + Sync {
    /// Returns why a workflow cannot start with the JSON text `input`, if there is a reason.
    fn validate_input(&self, input: &str) -> Result<(), String>;

    /// Application code that runs in this process must do so under `hang_guard`.
    fn create_instance(&self, run: RunInput, hang_guard: Arc<HangGuard>, registry: &Arc<Registry>)
    -> Box<dyn Instance>;

    /// Returns `None` unless this is the SDK that wrote the journals of version 1.
    fn create_version_1_run(
        &self,
        run: RunInput,
        hang_guard: Arc<HangGuard>,
        registry: &Arc<Registry>,
        order: JournalOrder,
    ) -> Option<Box<dyn Run>>;
}

/// One run of a workflow's code. It stores nothing: after an error, which is one of the infrastructure and never a step's
/// result, the core drops it and replays the journal into another.
pub trait Instance: Send {
    /// Runs the code until all of it waits.
    fn activate(&mut self, activation: Activation) -> BoxFuture<'_, Result<Vec<Command>>>;

    /// Waits for commands that answer no activation: those of attempts. The core may drop the future, which must lose none.
    fn receive_commands(&mut self) -> BoxFuture<'_, Result<Vec<Command>>>;

    /// Runs the SQL of the `transact` step in the session's transaction, which the core may roll back and repeat. It must
    /// not wait for another process. The step stays in progress until its outcome is delivered.
    fn run_transaction(&mut self, step: &StepId, connection: &Connection) -> Result<Outcome, Defect>;

    /// Omits the random bytes that a tracing subscriber draws from the argument hashes. It precedes the first activation.
    fn exclude_subscriber_draws(&mut self) {}

    /// The core replays such an instance in pages, and serves its transactions interactively.
    fn as_worker_instance(&mut self) -> Option<&mut WorkerInstance> {
        None
    }
}
