//! Backing up, verifying and restoring test clusters.

use std::process::Output;
use std::time::{Duration, SystemTime};

use anyhow::Context;
use quirelog_dev::{DevOptions, Role, find_quirelog_binary};
use serde_json::Value;

use crate::{TestCluster, wait_until};

impl TestCluster {
    /// Makes `options` those of a cluster with a backup, which is written often so that tests wait little.
    pub fn enable_backup(options: &mut DevOptions) {
        options.backup_retention = Some(Duration::from_secs(3600));
        options.server_arguments.push("--backup-interval=200ms".into());
    }

    /// Starts an empty cluster that uses this one's bucket.
    pub async fn start_neighbor(&self, configure: impl FnOnce(&mut DevOptions)) -> anyhow::Result<Self> {
        let endpoint = self.find_node("s3")?.url.clone();
        Self::start(|options| {
            options.bulk_endpoint = Some(endpoint);
            options.server_arguments.push("--bulk-anonymous".into());
            configure(options);
        })
        .await
    }

    /// Runs `quirelog backup` with `arguments` on this cluster's bucket.
    pub async fn run_backup_command(&self, arguments: &[&str]) -> anyhow::Result<Output> {
        Ok(self.build_backup_command(arguments)?.output().await?)
    }

    /// Dropping its process kills it.
    pub fn build_backup_command(&self, arguments: &[&str]) -> anyhow::Result<tokio::process::Command> {
        let mut command = tokio::process::Command::new(find_quirelog_binary()?);
        command.arg("backup").args(arguments).args(["--bulk-anonymous", "--bulk-endpoint", &self.find_node("s3")?.url]);
        command.kill_on_drop(true);
        Ok(command)
    }

    /// The option that makes this cluster the target of `quirelog backup restore`.
    pub fn get_stores_option(&self) -> anyhow::Result<String> {
        let mut arguments = self.list_nodes(Role::Server).into_iter().flat_map(|node| node.command);
        arguments.find(|argument| argument.starts_with("--stores=")).context("no serving process has --stores")
    }

    pub async fn get_backup_status(&self) -> anyhow::Result<Value> {
        Ok(self.client.get_cluster().await?["backup"].take())
    }

    /// Returns, in RFC 3339, a time that the backup covers and that follows every step acknowledged so far.
    pub async fn wait_for_backup(&self) -> String {
        let now = humantime::format_rfc3339_millis(SystemTime::now()).to_string();
        let get_later_time = async || {
            let status = self.get_backup_status().await.ok().filter(|status| status["state"] == "on")?;
            status["latest_at"].as_str().filter(|time| **time > *now).map(String::from)
        };
        wait_until("the backup covers the present", get_later_time).await
    }
}
