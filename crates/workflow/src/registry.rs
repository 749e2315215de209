//! An application's workflow functions, by name, behind a JSON interface, and its migrations.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::BoxFuture;
use quirelog_engine::session::Migrations;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::entry::{Defect, Outcome, encode_plain_value};
use super::instance::{FutureInstance, Instance};
use super::null_markers::InputProbe;
use super::runtime::HangGuard;
use super::{Context, Error, Result, sql_script};

pub type WorkflowFuture = BoxFuture<'static, Result<Outcome, Defect>>;

type StartFunction = dyn Fn(Context, String, Arc<HangGuard>) -> Box<dyn Instance> + Send + Sync;

pub(crate) struct Definition {
    pub validate_input: fn(&str) -> Result<(), String>,
    pub input_probe: InputProbe,
    pub start: Box<StartFunction>,
}

pub struct Registry {
    definitions: BTreeMap<String, Definition>,
    pub migrations: Migrations,
    pub release: Release,
}

/// Tells the code of two processes apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// The version that the application declares.
    pub application_version: Option<String>,
    /// A hash of the executable.
    pub build_id: Option<String>,
}

impl Default for Registry {
    fn default() -> Self {
        let definitions = BTreeMap::from([(sql_script::NAME.into(), sql_script::create_definition())]);
        Self { definitions, migrations: Migrations::default(), release: Release::default() }
    }
}

impl Registry {
    /// # Panics
    ///
    /// If `name` is already registered.
    pub fn add_workflow<I, O, F>(
        &mut self,
        name: &str,
        function: impl Fn(Context, I) -> F + Clone + Send + Sync + 'static,
    ) where
        I: DeserializeOwned + Send,
        O: Serialize,
        F: Future<Output = Result<O>> + Send,
    {
        let previous = self.definitions.insert(name.into(), Definition::new(function));
        assert!(previous.is_none(), "workflow {name:?} is registered twice");
    }

    pub(crate) fn get_definition(&self, name: &str) -> Option<&Definition> {
        self.definitions.get(name)
    }

    pub fn list_names(&self) -> Vec<&str> {
        self.definitions.keys().map(String::as_str).collect()
    }

    /// Returns why this process cannot run the workflow `name` with `input`, if there is a reason.
    pub fn validate_start(&self, name: &str, input: &str) -> Result<(), String> {
        match self.get_definition(name) {
            Some(definition) => quirelog_watchdog::run_watched(|| (definition.validate_input)(input)),
            None => Err(format!("workflow {name:?} is not registered; known: {}", self.list_names().join(", "))),
        }
    }
}

impl Definition {
    pub fn new<I, O, F>(function: impl Fn(Context, I) -> F + Clone + Send + Sync + 'static) -> Self
    where
        I: DeserializeOwned + Send,
        O: Serialize,
        F: Future<Output = Result<O>> + Send,
    {
        let start = move |context: Context, input: String, hang_guard| -> Box<dyn Instance> {
            let (function, shared_context) = (function.clone(), context.clone());
            let future = Box::pin(async move {
                let parsed_input = parse_input(&input).map_err(Defect)?;
                drop(input);
                function(context, parsed_input).await.map_or_else(
                    |error| Ok(Err(error)),
                    |output| Ok(encode_plain_value("the output", &output)?.map_err(Error::mark_outcome_unknown)),
                )
            });
            Box::new(FutureInstance::new(shared_context, future, hang_guard))
        };
        Self {
            validate_input: |input| parse_input::<I>(input).map(drop),
            input_probe: InputProbe::new::<I>(),
            start: Box::new(start),
        }
    }
}

fn parse_input<I: DeserializeOwned>(input: &str) -> Result<I, String> {
    serde_json::from_str(input).map_err(|error| format!("invalid workflow input: {error}"))
}
