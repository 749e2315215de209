//! `quirelog backup`.

mod bucket;
mod lost_history;
mod shard_restore;

use std::time::Duration;

use quirelog_process::parse_duration;
use serde_json::{Value, json};

use super::connection::ConnectionOptions;
use super::output::{format_items, format_object};

const STATUS_FIELDS: &[&str] = &[
    "state",
    "retention",
    "age",
    "earliest_at",
    "latest_at",
    "queued_bytes",
    "retained_bulk_bytes",
    "pending_purge_count",
    "are_workflows_paused",
];

#[derive(clap::Subcommand)]
pub enum BackupCommand {
    /// Show the backup's age, the times that it covers, and its gaps
    Status(ConnectionOptions),
    /// Change how long every past state is kept. 0 turns the backup off and deletes it
    Retention {
        #[arg(value_parser = parse_duration)]
        duration: Duration,
        /// Also write a new base now, and delete all earlier history once it is complete, even within the retention
        #[arg(long)]
        discard_history: bool,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Check with the bucket alone that the backup can be restored, and fail if there is a problem
    Verify(bucket::VerifyCommand),
    /// Fill a newly created cluster from the backup of another, which is only read. Its workflows stay paused
    Restore(Box<bucket::RestoreCommand>),
    /// Restore a shard of which every replica is lost, from its own backup, while the other shards serve. Its workflows stay paused
    RestoreShard(Box<shard_restore::RestoreShardCommand>),
    /// After a forced recovery, find the messages that its lost steps received and sent. It precedes release-workflows
    CompareMessages(Box<shard_restore::ClusterOptions>),
    /// Let the workflows of a restored cluster, or of restored or recovered shards, run
    ReleaseWorkflows(ConnectionOptions),
    /// Give up the disks from before a forced recovery or a shard's restore, so that the objects that only they name are deleted
    DiscardLostHistory(lost_history::DiscardCommand),
    /// Erase a deleted session from the backup without waiting for the retention
    Purge {
        session: String,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

pub async fn run_command(command: BackupCommand) -> anyhow::Result<()> {
    match command {
        BackupCommand::Verify(command) => command.verify_backup().await,
        BackupCommand::Restore(command) => command.restore_cluster().await,
        BackupCommand::RestoreShard(command) => command.restore_shards().await,
        BackupCommand::CompareMessages(options) => options.compare_messages().await,
        BackupCommand::DiscardLostHistory(command) => command.discard_lost_history().await,
        BackupCommand::Status(connection) => {
            let connection = connection.connect()?;
            let status = connection.client.get_cluster().await?["backup"].take();
            connection.output.print_message(&status, format_status(&status))
        }
        BackupCommand::Retention { duration, discard_history, connection } => {
            let connection = connection.connect()?;
            let status = match discard_history {
                true => connection.client.discard_backup_history(duration).await?,
                false => connection.client.set_backup_retention(duration).await?,
            };
            connection.output.print_message(&status, format_status(&status))
        }
        BackupCommand::ReleaseWorkflows(connection) => {
            let connection = connection.connect()?;
            connection.client.release_workflows().await?;
            connection.output.print_message(&json!({}), "released the workflows")
        }
        BackupCommand::Purge { session, connection } => {
            let connection = connection.connect()?;
            connection.client.session(&session).purge().await?;
            let text = format!("purging {session}; `quirelog backup status` counts it as pending until it is erased");
            connection.output.print_message(&json!({}), text)
        }
    }
}

fn format_duration(duration_ms: &Value) -> Option<String> {
    Some(humantime::format_duration(Duration::from_millis(duration_ms.as_u64()?)).to_string())
}

fn list_gaps(status: &Value) -> &[Value] {
    status["gaps"].as_array().map_or(&[], Vec::as_slice)
}

fn format_status(status: &Value) -> String {
    let mut fields = status.clone();
    fields["retention"] = json!(format_duration(&status["retention_ms"]));
    fields["age"] = json!(format_duration(&status["age_ms"]));
    let table = format_object(&fields, STATUS_FIELDS);
    match list_gaps(status) {
        [] => table,
        gaps => format!("{table}\n\nGaps:\n{}", format_items(gaps, &["from", "to"])),
    }
}

/// One line for the cluster's status.
pub fn format_summary(status: &Value) -> Option<String> {
    let mut parts = vec![status["state"].as_str()?.replace('_', " ")];
    parts.extend(format_duration(&status["age_ms"]).map(|age| format!("{age} old, {} gaps", list_gaps(status).len())));
    parts.extend((status["are_workflows_paused"] == true).then(|| "workflows paused".to_owned()));
    Some(parts.join(", "))
}
