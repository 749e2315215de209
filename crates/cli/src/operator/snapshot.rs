//! `quirelog snapshot`.

use std::time::Duration;

use bytesize::ByteSize;
use quirelog_client::PastPoint;
use quirelog_process::parse_duration;
use serde_json::{Value, json};

use super::connection::Connection;
use super::output::format_items;

const LIST_FIELDS: &[&str] = &["snapshot_id", "lsn", "ttl_ms", "hot_bytes", "bulk_bytes", "is_session_deleted"];

#[derive(clap::Args)]
pub struct PastOptions {
    /// Use the state at this time, in RFC 3339, from the backup. The session may have been deleted since
    #[arg(long, value_name = "TIME", conflicts_with = "lsn")]
    at: Option<String>,
    /// Use the state at this LSN, from the backup
    #[arg(long)]
    lsn: Option<u64>,
}

impl PastOptions {
    pub fn into_point(self) -> Option<PastPoint> {
        self.at.map(PastPoint::Time).or(self.lsn.map(PastPoint::Lsn))
    }
}

#[derive(clap::Subcommand)]
pub enum SnapshotCommand {
    /// Pin the current state or a past one, for `quirelog sql --snapshot`
    Create {
        session: String,
        #[command(flatten)]
        past: PastOptions,
        /// How long it lasts after its last use
        #[arg(long, value_name = "DURATION", value_parser = parse_duration, default_value = "10m")]
        ttl: Duration,
    },
    /// List a session's live snapshots with the bytes that they pin, also after it was deleted
    List { session: String },
    /// Release a snapshot before it expires
    Release { session: String, snapshot_id: String },
}

pub async fn run_command(command: SnapshotCommand, connection: &Connection) -> anyhow::Result<()> {
    let Connection { client, output } = connection;
    match command {
        SnapshotCommand::Create { session, past, ttl } => {
            let snapshot = match past.into_point() {
                Some(point) => client.session(session).create_past_snapshot(&point, ttl).await?,
                None => client.session(session).create_snapshot(ttl).await?,
            };
            let fields = ["snapshot_id", "lsn", "committed_at", "next_committed_at"];
            output.print_object(&snapshot, &fields[..if snapshot.committed_at.is_some() { 4 } else { 2 }])
        }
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
