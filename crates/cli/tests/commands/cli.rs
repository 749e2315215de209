//! Runs the `quirelog` binary.

use std::io::{Seek, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use quirelog_testkit::{Role, TestCluster};
use serde_json::Value;

#[derive(Clone)]
pub struct Cli {
    directory: PathBuf,
    variables: Vec<(&'static str, String)>,
    input: Vec<u8>,
}

/// Starts a cluster with two serving processes.
pub async fn start_cluster(store_count: u16) -> (TestCluster, Cli) {
    let cluster =
        TestCluster::start(|options| (options.servers, options.stores) = (2, Some(store_count))).await.unwrap();
    let cli = Cli::new(cluster.directory()).with_variable("QUIRELOG_URL", &cluster.list_nodes(Role::Server)[0].url);
    (cluster, cli.with_variable("QUIRELOG_RETRY_TIMEOUT", "60s"))
}

impl Cli {
    pub fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), variables: Vec::new(), input: Vec::new() }
    }

    pub fn with_variable(&self, name: &'static str, value: &str) -> Self {
        Self { variables: [&self.variables[..], &[(name, value.into())]].concat(), ..self.clone() }
    }

    pub fn with_input(&self, input: impl AsRef<[u8]>) -> Self {
        Self { input: input.as_ref().into(), ..self.clone() }
    }

    pub fn run(&self, arguments: &[&str]) -> Output {
        let mut input = tempfile::tempfile().unwrap();
        input.write_all(&self.input).and_then(|()| input.rewind()).unwrap();
        let mut command = Command::new(env!("CARGO_BIN_EXE_quirelog"));
        command.current_dir(&self.directory).envs(self.variables.clone()).stdin(input).args(arguments).output().unwrap()
    }

    /// Returns standard output, with each run of spaces reduced to one.
    #[track_caller]
    pub fn expect_text(&self, arguments: &[&str]) -> String {
        let output = self.run(arguments);
        assert!(output.status.success(), "{arguments:?}: {}", String::from_utf8_lossy(&output.stderr));
        let text = String::from_utf8(output.stdout).unwrap();
        text.lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ")).collect::<Vec<_>>().join("\n")
    }

    #[track_caller]
    pub fn expect_json(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.expect_text(&[arguments, &["--json"]].concat())).unwrap()
    }

    #[track_caller]
    pub fn expect_error(&self, arguments: &[&str], expected_message: &str) {
        let output = self.run(arguments);
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(expected_message), "{arguments:?}: {message}");
    }
}
