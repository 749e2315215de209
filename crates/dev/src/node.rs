//! One node of a local cluster, as `cluster.json` lists it.

use std::fs::File;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use anyhow::Context;
use serde::{Deserialize, Serialize};

const LOG_TAIL_LINE_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Server,
    Store,
    S3,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    /// Of the node's most recent process.
    pub pid: Option<u32>,
    pub url: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub data_dir: Option<PathBuf>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cache_dir: Option<PathBuf>,
    pub log_file: PathBuf,
    pub command: Vec<String>,
    /// A serving process's share of the machine. It is a variable, which yields to a flag and which older programs ignore.
    #[serde(skip)]
    pub memory_bytes: Option<u64>,
}

impl Node {
    pub(crate) fn spawn(&mut self) -> anyhow::Result<Child> {
        let log_file = File::options().create(true).append(true).open(&self.log_file)?;
        let (program, arguments) = self.command.split_first().context("command is empty")?;
        let child = Command::new(program)
            .args(arguments)
            // The launcher's own configuration file has settings that a node would reject.
            .env_remove("QUIRELOG_CONFIG")
            .envs(self.memory_bytes.map(|size_bytes| ("QUIRELOG_MEMORY", size_bytes.to_string())))
            .stdin(Stdio::null())
            .stdout(log_file.try_clone()?)
            .stderr(log_file)
            .spawn()
            .with_context(|| format!("cannot run {program} for {}", self.name))?;
        self.pid = Some(child.id());
        Ok(child)
    }

    pub fn read_log_tail(&self) -> String {
        let log = std::fs::read_to_string(&self.log_file).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }
}
