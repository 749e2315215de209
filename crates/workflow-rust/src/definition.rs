//! An application's workflow functions, behind the core's JSON interface.

use std::any::Any;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use parking_lot::Mutex;
use quirelog_workflow::version_1::JournalOrder;
use quirelog_workflow::{Defect, Definition, HangGuard, Instance, Registry, Run};
use quirelog_workflow_protocol::RunInput;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::branch_tree::SharedTree;
use crate::function::{Function, WorkflowFuture};
use crate::instance::RustInstance;
use crate::null_markers::InputProbe;
use crate::replay_check::CheckedInstance;
use crate::step::{RunState, StepTable};
use crate::values::encode_plain_value;
use crate::version_1::Version1Run;
use crate::wake::WakeFlag;
use crate::{Context, Error, Result, sql_script};

type StartFunction = dyn Fn(Context, String) -> WorkflowFuture + Send + Sync;

pub struct RustDefinition {
    pub validate_input: fn(&str) -> Result<(), String>,
    input_probe: InputProbe,
    start: Arc<StartFunction>,
}

/// A registry with the built-in workflows.
pub fn create_registry() -> Registry {
    let mut registry = Registry::default();
    registry.add_definition(sql_script::NAME, Box::new(sql_script::create_definition()));
    registry
}

/// # Panics
///
/// If `name` is already registered.
pub fn add_workflow<I, O, F>(
    registry: &mut Registry,
    name: &str,
    function: impl Fn(Context, I) -> F + Clone + Send + Sync + 'static,
) where
    I: DeserializeOwned + Send,
    O: Serialize,
    F: Future<Output = Result<O>> + Send,
{
    registry.add_definition(name, Box::new(RustDefinition::new(function)));
}

/// The probe of the input type that this process has registered for `workflow_name`.
pub fn find_input_probe(registry: &Registry, workflow_name: &str) -> Option<InputProbe> {
    let definition: &dyn Any = registry.get_definition(workflow_name)?;
    Some(definition.downcast_ref::<RustDefinition>()?.input_probe)
}

impl RustDefinition {
    pub fn new<I, O, F>(function: impl Fn(Context, I) -> F + Clone + Send + Sync + 'static) -> Self
    where
        I: DeserializeOwned + Send,
        O: Serialize,
        F: Future<Output = Result<O>> + Send,
    {
        let function = Arc::new(function);
        let start = move |context: Context, input: String| -> WorkflowFuture {
            let function = function.clone();
            Box::pin(async move {
                let parsed_input = parse_input(&input).map_err(Defect)?;
                drop(input);
                function(context, parsed_input).await.map_or_else(
                    |error| Ok(Err(error)),
                    |output| Ok(encode_plain_value("the output", &output)?.map_err(Error::mark_outcome_unknown)),
                )
            })
        };
        Self {
            validate_input: |input| parse_input::<I>(input).map(drop),
            input_probe: InputProbe::new::<I>(),
            start: Arc::new(start),
        }
    }

    fn create_program(&self, run: RunInput, hang_guard: Arc<HangGuard>, registry: &Arc<Registry>) -> (Program, String) {
        let RunInput { session_id, workflow_id, input, .. } = run;
        let (start, registry) = (self.start.clone(), registry.clone());
        (Program { start, input_probe: self.input_probe, session_id, workflow_id, hang_guard, registry }, input)
    }
}

impl Definition for RustDefinition {
    fn validate_input(&self, input: &str) -> Result<(), String> {
        quirelog_watchdog::run_watched(|| (self.validate_input)(input))
    }

    fn create_instance(
        &self,
        run: RunInput,
        hang_guard: Arc<HangGuard>,
        registry: &Arc<Registry>,
    ) -> Box<dyn Instance> {
        let (program, input) = self.create_program(run, hang_guard, registry);
        match registry.checks_replays.load(Ordering::Relaxed) {
            true => Box::new(CheckedInstance::new(program, input)),
            false => Box::new(RustInstance::new(&program, input)),
        }
    }

    fn create_version_1_run(
        &self,
        run: RunInput,
        hang_guard: Arc<HangGuard>,
        registry: &Arc<Registry>,
        order: JournalOrder,
    ) -> Option<Box<dyn Run>> {
        let (program, input) = self.create_program(run, hang_guard, registry);
        Some(Box::new(Version1Run::new(program, input, order)))
    }
}

/// The function of one workflow, before its first poll.
pub struct Program {
    start: Arc<StartFunction>,
    input_probe: InputProbe,
    session_id: String,
    workflow_id: String,
    hang_guard: Arc<HangGuard>,
    registry: Arc<Registry>,
}

impl Program {
    /// It runs no application code.
    pub fn create_function(
        &self,
        input: String,
        tree: SharedTree,
        steps: Arc<Mutex<dyn StepTable>>,
        wake_flag: Arc<WakeFlag>,
    ) -> Function {
        let run = RunState { tree: tree.clone(), steps };
        let context = Context::new(
            self.session_id.clone(),
            self.workflow_id.clone(),
            self.input_probe,
            self.registry.clone(),
            run,
        );
        Function::new((self.start)(context, input), tree, wake_flag, self.hang_guard.clone())
    }
}

fn parse_input<I: DeserializeOwned>(input: &str) -> Result<I, String> {
    serde_json::from_str(input).map_err(|error| format!("invalid workflow input: {error}"))
}
