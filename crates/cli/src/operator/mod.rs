//! The commands that call a running cluster over its HTTP API. Results go to standard output; progress and notes go
//! to standard error.

mod backup;
mod cluster;
mod connection;
mod migrations;
mod output;
mod session;
mod snapshot;
mod sql;
mod worker;
mod workflow;

use connection::ConnectionOptions;
use quirelog_client::Outcome;

#[derive(clap::Subcommand)]
pub enum OperatorCommand {
    /// Run SQL on a session, from an argument, standard input or a prompt
    Sql {
        #[command(flatten)]
        options: sql::SqlOptions,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// List, inspect, copy and delete sessions
    Session {
        #[command(subcommand)]
        command: session::SessionCommand,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Create, list and release a session's snapshots
    Snapshot {
        #[command(subcommand)]
        command: snapshot::SnapshotCommand,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Start, inspect and control workflows
    Workflow {
        #[command(subcommand)]
        command: workflow::WorkflowCommand,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// List the workers that run workflows
    Worker {
        #[command(subcommand)]
        command: worker::WorkerCommand,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Register and list the SQL migrations of the sessions
    Migrations {
        #[command(subcommand)]
        command: migrations::MigrationsCommand,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
    /// Inspect, verify and restore the backup
    #[command(subcommand)]
    Backup(backup::BackupCommand),
    /// Inspect and change the cluster
    Cluster {
        #[command(subcommand)]
        command: cluster::ClusterCommand,
        #[command(flatten)]
        connection: ConnectionOptions,
    },
}

pub async fn run_command(command: OperatorCommand) -> anyhow::Result<()> {
    use OperatorCommand::*;
    let result = match command {
        Sql { options, connection } => sql::run_command(options, &connection.connect()?).await,
        Session { command, connection } => session::run_command(command, &connection.connect()?).await,
        Snapshot { command, connection } => snapshot::run_command(command, &connection.connect()?).await,
        Workflow { command, connection } => workflow::run_command(command, &connection.connect()?).await,
        Worker { command, connection } => worker::run_command(command, &connection.connect()?).await,
        Migrations { command, connection } => migrations::run_command(command, &connection.connect()?).await,
        Backup(command) => backup::run_command(command).await,
        Cluster { command, connection } => cluster::run_command(command, &connection.connect()?).await,
    };
    result.map_err(describe_outcome)
}

/// Adds what the server's message leaves out: that a failed write may still have taken effect.
fn describe_outcome(error: anyhow::Error) -> anyhow::Error {
    match error.downcast_ref() {
        Some(quirelog_client::Error::Problem(problem)) if problem.outcome == Some(Outcome::Unknown) => {
            error.context("the request may have committed")
        }
        _ => error,
    }
}
