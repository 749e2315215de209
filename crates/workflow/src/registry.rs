//! An application's workflows, by name, and its migrations.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;

use quirelog_engine::session::Migrations;
use serde::{Deserialize, Serialize};

use crate::Definition;

/// Each check of `Registry::checks_replays` costs a replay, so after this many the next waits until the journal has doubled.
pub const DENSE_REPLAY_CHECK_COUNT: u32 = 64;

#[derive(Default)]
pub struct Registry {
    definitions: BTreeMap<String, Box<dyn Definition>>,
    pub migrations: Migrations,
    pub release: Release,
    /// Only a test engine sets it. It exposes code that does not replay, and makes a workflow's cost quadratic.
    pub evicts_at_every_step: AtomicBool,
    /// Only a test engine sets it. A compiled workflow is then compared with a replayed copy, and a worker's is evicted.
    pub checks_replays: AtomicBool,
    /// Only the test server sets it. While no worker is connected, any name may start, and a workflow stays due instead of
    /// recording that it waits. So a test does not take a reconnection for idleness, and a crash at every commit cannot
    /// prevent all progress.
    pub expects_worker: bool,
}

/// Tells the code of two processes apart.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Release {
    /// The version that the application declares.
    pub application_version: Option<String>,
    /// A hash of the executable.
    pub build_id: Option<String>,
}

impl Registry {
    /// Equal for processes with the same release, workflows and number of migrations.
    pub fn compute_code_hash(&self) -> u64 {
        let code = (&self.release, self.list_names(), self.migrations.len());
        xxhash_rust::xxh3::xxh3_64(&quirelog_protocol::codec::encode_message(&code))
    }

    /// # Panics
    ///
    /// If `name` is already registered.
    pub fn add_definition(&mut self, name: &str, definition: Box<dyn Definition>) {
        let previous = self.definitions.insert(name.into(), definition);
        assert!(previous.is_none(), "workflow {name:?} is registered twice");
    }

    pub fn get_definition(&self, name: &str) -> Option<&dyn Definition> {
        self.definitions.get(name).map(Box::as_ref)
    }

    pub fn list_names(&self) -> Vec<&str> {
        self.definitions.keys().map(String::as_str).collect()
    }

    /// Returns why this process cannot run the workflow `name` with `input`, if there is a reason.
    pub fn validate_start(&self, name: &str, input: &str) -> Result<(), String> {
        match self.get_definition(name) {
            Some(definition) => definition.validate_input(input),
            None => Err(format!("workflow {name:?} is not registered; known: {}", self.list_names().join(", "))),
        }
    }
}
