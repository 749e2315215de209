//! `quirelog session`.

mod fleet;
mod hold;
mod import_source;

use std::fs::File;
use std::io::{IsTerminal, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::{StreamExt, TryStreamExt, stream};
use import_source::ImportSource;
use quirelog_client::{
    Body, EngineState, ImportOptions, Method, Request, RestoreOptions, Session, encode_path_segment,
};
use serde_json::{Value, json};
use tokio_util::io::ReaderStream;

use super::connection::{Connection, ListLimit};
use super::output::{format_items, format_object, run_with_spinner, start_progress};

const UPLOAD_CHUNK_BYTES: usize = 1 << 20;
const LIST_FIELDS: &[&str] = &["id", "owner", "lsn", "size_bytes", "hot_bytes", "bulk_bytes"];
const JOURNAL_FIELDS: &[&str] = &["lsn", "committed_at", "kind", "token_name", "key", "name"];
const STATUS_FIELDS: &[&str] = &[
    "id",
    "owner",
    "epoch",
    "lsn",
    "checkpoint_lsn",
    "size_bytes",
    "uncached_bytes",
    "slot",
    "shard",
    "wake_at",
    "paused_workflow_count",
    "failed_workflow_count",
    "is_held",
];

#[derive(clap::Subcommand)]
pub enum SessionCommand {
    /// List sessions in id order
    List {
        /// Only sessions whose id starts with this text
        #[arg(long)]
        prefix: Option<String>,
        /// Only sessions that have such workflows
        #[arg(long, value_parser = ["paused", "failed", "held"])]
        workflows: Option<String>,
        #[command(flatten)]
        limit: ListLimit,
    },
    /// Show a session's owner, size and tier layout
    Status { session: String },
    /// Show a session's committed steps, oldest first, with the tokens that requested them
    Journal {
        session: String,
        /// Only the steps after this LSN
        #[arg(long, value_name = "LSN", default_value = "0")]
        after: u64,
        #[command(flatten)]
        limit: ListLimit,
    },
    /// Create a session from a SQLite file
    Import {
        session: String,
        file: PathBuf,
        /// For an export: restore its journal, idempotency keys and workflows and hold them until a release, or import only your tables
        #[arg(long, value_parser = PossibleValuesParser::new(["keep", "drop"]).map(parse_engine_state))]
        engine_state: Option<EngineState>,
        /// Keep the unfinished work of an export that records no session id, although its messages may run twice
        #[arg(long)]
        accept_repeats: bool,
    },
    /// Return a session, also a deleted one, to a past state, and hold its workflows until a release
    Restore {
        session: String,
        #[command(flatten)]
        past: super::snapshot::PastOptions,
        /// Also undo what no release brings back, as the refusal of the restore describes it
        #[arg(long)]
        accept_unlisted: bool,
    },
    /// Show the workflows, messages and calls that the release of a restored or imported session would let run
    HeldWork { session: String },
    /// Let the workflows and messages of a restored or imported session run
    ReleaseWorkflows {
        session: String,
        #[command(flatten)]
        options: hold::ReleaseOptions,
    },
    /// Release every held session at a limited rate, and list those that need a decision
    ReleaseAll {
        #[command(flatten)]
        options: fleet::FleetOptions,
    },
    /// Write one committed state of a session to a new SQLite file
    Export { session: String, file: PathBuf },
    /// Create the session TARGET as an independent copy
    Clone {
        session: String,
        target: String,
        #[command(flatten)]
        past: super::snapshot::PastOptions,
    },
    /// Reread every page from the durable tiers, and fail if there is a problem
    Verify { session: String },
    /// Run the application's migrations that a session lacks
    Migrate { session: String },
    /// Migrate every session at a limited rate, and list those that fail
    MigrateAll {
        #[command(flatten)]
        options: fleet::FleetOptions,
        /// Record each migrated session in this file, and skip those that it already has
        #[arg(long, value_name = "FILE")]
        progress_file: Option<PathBuf>,
    },
    /// Run one read-only statement on every session, and print the rows as they arrive
    QueryAll {
        sql: String,
        #[command(flatten)]
        options: fleet::FleetOptions,
        /// Read each session as it is, without running the migrations that it lacks
        #[arg(long)]
        no_migrate: bool,
    },
    /// Delete a session
    Delete {
        session: String,
        /// Do not ask for confirmation
        #[arg(long)]
        yes: bool,
    },
}

pub async fn run_command(command: SessionCommand, connection: &Connection) -> anyhow::Result<()> {
    let Connection { client, output } = connection;
    let print_lsn = |text: String, lsn: u64| output.print_message(&json!({"lsn": lsn}), format!("{text} at LSN {lsn}"));
    match command {
        SessionCommand::Journal { session, after, limit } => {
            let request = client.session(session).build_request(Method::GET, "/journal")?;
            output.print_items(
                &connection.fetch_items_from(request, "entries", after.to_string(), limit).await?,
                JOURNAL_FIELDS,
            )
        }
        SessionCommand::List { prefix, workflows, limit } => {
            let filter = workflows.map(|filter| format!("&workflows={filter}")).unwrap_or_default();
            let path = format!("/v1/sessions?prefix={}{filter}", encode_path_segment(&prefix.unwrap_or_default()));
            output.print_items(
                &connection.fetch_items(Request::new(Method::GET, path), "sessions", limit).await?,
                LIST_FIELDS,
            )
        }
        SessionCommand::Status { session } => {
            let status = client.call(client.session(session).build_request(Method::GET, "")?).await?;
            output.print_message(
                &status,
                format!("{}\n\n{}", format_object(&status, STATUS_FIELDS), format_tiers(&status)),
            )
        }
        SessionCommand::Import { session, file, engine_state, accept_repeats } => {
            let options = ImportOptions { engine_state, accept_repeats };
            let lsn = import_file(&client.session(&session), &file, options).await?;
            if engine_state == Some(EngineState::Keep) && !output.is_json {
                eprintln!("note: its workflows are held until you run `quirelog session release-workflows`");
            }
            print_lsn(format!("created {session}"), lsn)
        }
        SessionCommand::HeldWork { session } => {
            let work = client.session(&session).get_held_work().await?;
            output.print_message(&json!(work), hold::format_held_work(&session, &work))
        }
        SessionCommand::Restore { session, past, accept_unlisted } => {
            let point = past.into_point().context("a restore needs --at or --lsn")?;
            let options = RestoreOptions { accept_unlisted, ..point.into() };
            let reply = run_with_spinner("restoring", client.session(&session).restore(options)).await?;
            output.print_message(&json!(reply), hold::format_restore(&session, &reply))
        }
        SessionCommand::ReleaseWorkflows { session, options } => {
            client.session(&session).release_workflows(&options.into_choices()).await?;
            output.print_message(&json!({}), format!("released the workflows of {session}"))
        }
        SessionCommand::ReleaseAll { options } => fleet::release_sessions(connection, options).await,
        SessionCommand::Export { session, file } => {
            let lsn = export_file(&client.session(&session), &file).await?;
            print_lsn(format!("exported {session} to {}", file.display()), lsn)
        }
        SessionCommand::Clone { session, target, past } => {
            let source = client.session(session);
            let lsn = match past.into_point() {
                Some(point) => run_with_spinner("cloning", source.clone_past_to(&target, &point)).await?,
                None => run_with_spinner("cloning", source.clone_to(&target)).await?,
            };
            print_lsn(format!("created {target}"), lsn)
        }
        SessionCommand::Verify { session } => {
            let result = run_with_spinner("verifying", client.session(&session).verify()).await?;
            let problems: String = result.problems.iter().map(|problem| format!("\n{problem}")).collect();
            let text = format!("{} problems at LSN {}{problems}", result.problems.len(), result.lsn);
            output.print_message(&json!(result), text)?;
            ensure!(result.ok, "session {session:?} failed verification");
            Ok(())
        }
        SessionCommand::Migrate { session } => {
            let version = run_with_spinner("migrating", client.session(&session).migrate()).await?;
            output.print_message(&json!({"schema_version": version}), format!("{session} has schema version {version}"))
        }
        SessionCommand::MigrateAll { options, progress_file } => {
            fleet::migrate_sessions(connection, options, progress_file).await
        }
        SessionCommand::QueryAll { sql, options, no_migrate } => {
            fleet::query_sessions(connection, options, &sql, no_migrate).await
        }
        SessionCommand::Delete { session, yes } => {
            if !yes {
                confirm_delete(&session)?;
            }
            client.session(&session).delete().await?;
            output.print_message(&json!({}), format!("deleted {session}"))
        }
    }
}

fn format_tiers(status: &Value) -> String {
    let tiers = [
        json!({"tier": "hot", "packs": status["hot_pack_count"], "bytes": status["hot_bytes"], "tail_bytes": status["tail_bytes"]}),
        json!({"tier": "bulk", "packs": status["bulk_pack_count"], "bytes": status["bulk_bytes"]}),
    ];
    format_items(&tiers, &["tier", "packs", "bytes", "tail_bytes"])
}

fn parse_engine_state(name: String) -> EngineState {
    if name == "keep" { EngineState::Keep } else { EngineState::Drop }
}

async fn import_file(session: &Session, path: &Path, options: ImportOptions) -> anyhow::Result<u64> {
    let describe_failure = || format!("cannot read {}", path.display());
    let file = tokio::fs::File::open(path).await.with_context(describe_failure)?;
    let metadata = file.metadata().await.with_context(describe_failure)?;
    ensure!(metadata.is_file(), "{} is not a regular file", path.display());
    let source = ImportSource::inspect(path)?;
    let progress = start_progress("importing", Some(metadata.len()));
    let upload_progress = progress.clone();
    let chunks = ReaderStream::with_capacity(file, UPLOAD_CHUNK_BYTES);
    let chunks = chunks.inspect_ok(move |chunk| upload_progress.inc(chunk.len() as u64));
    // An error at the end aborts the upload, so no session is created.
    let final_check = stream::once(async move { source.check_unchanged().map(|()| None) });
    let chunks = chunks.err_into().chain(final_check.try_filter_map(|chunk| async { Ok(chunk) }));
    let result = session.import_with(Body::wrap_stream(chunks), options).await;
    progress.finish_and_clear();
    Ok(result?)
}

/// The file gets its name only once it is complete.
async fn export_file(session: &Session, path: &Path) -> anyhow::Result<u64> {
    ensure!(!path.exists(), "{} already exists", path.display());
    check_no_log_files(path)?;
    let describe_failure = || format!("cannot write {}", path.display());
    let directory = path.parent().with_context(describe_failure)?;
    let mut file = tempfile::NamedTempFile::new_in(directory).with_context(describe_failure)?;
    let mut response = session.export().await?;
    let lsn = response.headers().get("quirelog-lsn").and_then(|value| value.to_str().ok()?.parse().ok());
    let lsn = lsn.context("the reply has no valid Quirelog-Lsn header")?;
    let progress = start_progress("exporting", response.content_length());
    while let Some(chunk) = response.chunk().await.context("the export ended early")? {
        file.write_all(&chunk).with_context(describe_failure)?;
        progress.inc(chunk.len() as u64);
    }
    file.as_file().sync_all().with_context(describe_failure)?;
    check_no_log_files(path)?;
    file.persist_noclobber(path).with_context(describe_failure)?;
    // An empty parent stands for the working directory.
    File::open(Path::new(".").join(directory))
        .and_then(|directory| directory.sync_all())
        .with_context(describe_failure)?;
    Ok(lsn)
}

fn check_no_log_files(database_path: &Path) -> anyhow::Result<()> {
    for suffix in ["-wal", "-journal"] {
        let mut path = database_path.to_owned();
        path.as_mut_os_string().push(suffix);
        ensure!(
            !path.metadata().is_ok_and(|metadata| metadata.len() > 0),
            "{} belongs to an earlier database, and SQLite would apply it to the export; remove it, or use another path",
            path.display()
        );
    }
    Ok(())
}

fn confirm_delete(session: &str) -> anyhow::Result<()> {
    ensure!(std::io::stdin().is_terminal(), "a delete cannot be undone; pass --yes to confirm it");
    eprint!("A delete cannot be undone. Type the session id to confirm: ");
    let mut answer = String::new();
    std::io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim_end_matches(['\r', '\n']) == session, "the id does not match, so nothing was deleted");
    Ok(())
}
