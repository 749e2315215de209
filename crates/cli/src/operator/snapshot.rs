//! `quirelog snapshot`.

use bytesize::ByteSize;
use serde_json::{Value, json};

use super::connection::Connection;
use super::output::format_items;

const LIST_FIELDS: &[&str] = &["snapshot_id", "lsn", "ttl_ms", "hot_bytes", "bulk_bytes", "is_session_deleted"];

#[derive(clap::Subcommand)]
pub enum SnapshotCommand {
    /// List a session's live snapshots with the bytes that they pin, also after it was deleted
    List { session: String },
    /// Release a snapshot before it expires
    Release { session: String, snapshot_id: String },
}

pub async fn run_command(command: SnapshotCommand, connection: &Connection) -> anyhow::Result<()> {
    let Connection { client, output } = connection;
    match command {
        SnapshotCommand::List { session } => {
            let list = client.session(session).list_snapshots().await?;
            let rows: Vec<Value> = list.snapshots.iter().map(|snapshot| json!(snapshot)).collect();
            let (retained, limit) = (ByteSize(list.retained_bytes), ByteSize(list.retained_limit_bytes));
            let table = format_items(&rows, LIST_FIELDS);
            output.print_message(&json!(list), format!("{table}\n\nretained in the hot tier: {retained} of {limit}"))
        }
        SnapshotCommand::Release { session, snapshot_id } => {
            client.session(session).release_snapshot(&snapshot_id).await?;
            output.print_message(&json!({}), format!("released {snapshot_id}"))
        }
    }
}
