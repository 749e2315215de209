//! `quirelog worker`.

use super::connection::Connection;
use super::output::format_items;

const FIELDS: &[&str] = &["id", "build_id", "prefix", "run_count", "is_draining", "servers", "workflows"];

#[derive(clap::Subcommand)]
pub enum WorkerCommand {
    /// List the connected workers, with their builds and workflows
    List,
}

pub async fn run_command(
    WorkerCommand::List: WorkerCommand,
    Connection { client, output }: &Connection,
) -> anyhow::Result<()> {
    let list = client.list_workers().await?;
    output.print_message(&list, format_items(&list.workers, FIELDS))?;
    let servers = list.unavailable_servers.join(", ");
    anyhow::ensure!(
        servers.is_empty(),
        "the list is incomplete, because these serving processes did not answer: {servers}"
    );
    Ok(())
}
