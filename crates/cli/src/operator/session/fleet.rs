//! Commands that visit many sessions at a limited rate: `migrate-all`, `query-all` and `release-all`.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::fs::File;
use std::io::{ErrorKind, Read, Write};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use quirelog_client::api::session::MigrationReply;
use quirelog_client::{Client, Method, ReleaseChoices, Request, Statement, encode_path_segment};
use quirelog_format::get_generation;
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;
use tokio::time::{Instant, sleep_until};

use crate::operator::connection::Connection;
use crate::operator::output::{escape_control_characters, format_items, start_progress};

/// After a stall, no more than this much of the missed time is made up.
const MAX_BURST: Duration = Duration::from_millis(50);
const VERSION_REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const VERSION_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct FleetOptions {
    /// Only sessions whose id starts with this
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    prefix: String,
    /// Most sessions started per second
    #[arg(long, value_name = "COUNT", default_value = "500")]
    rate: NonZeroU32,
    /// Most sessions in progress at once
    #[arg(long, value_name = "COUNT", default_value = "16")]
    concurrency: NonZeroUsize,
}

#[derive(Deserialize)]
struct ListedSession {
    id: String,
    uid: String,
    lsn: Option<u64>,
    epoch: Option<u64>,
}

#[derive(Deserialize)]
struct SessionPage {
    sessions: Vec<ListedSession>,
    next_cursor: Option<String>,
}

impl FleetOptions {
    /// `filter` is empty, or a further query parameter with its leading `&`.
    fn list_sessions<'a>(
        &'a self,
        client: &'a Client,
        filter: &'a str,
    ) -> impl Stream<Item = anyhow::Result<ListedSession>> + 'a {
        let pages = stream::try_unfold(Some(String::new()), move |cursor| async move {
            let Some(cursor) = cursor else { return anyhow::Ok(None) };
            let (prefix, cursor) = (encode_path_segment(&self.prefix), encode_path_segment(&cursor));
            let request = Request::new(Method::GET, format!("/v1/sessions?prefix={prefix}&cursor={cursor}{filter}"));
            let page: SessionPage = client.call(request).await.context("cannot list the sessions")?;
            Ok(Some((stream::iter(page.sessions).map(Ok), page.next_cursor)))
        });
        pages.try_flatten()
    }

    /// Yields each session with its result as soon as it has one. It omits a session that was deleted meanwhile.
    fn visit_sessions<T>(
        &self,
        client: &Client,
        sessions: impl Stream<Item = anyhow::Result<ListedSession>>,
        visit: &impl AsyncFn(&str) -> Result<T, quirelog_client::Error>,
    ) -> impl Stream<Item = anyhow::Result<(ListedSession, Result<T, quirelog_client::Error>)>> {
        let (interval, mut start_at) = (Duration::from_secs(1) / self.rate.get(), Instant::now());
        let visits = sessions.map_ok(move |session| {
            start_at = (start_at + interval).max(Instant::now() - MAX_BURST);
            async move {
                sleep_until(start_at).await;
                let result = visit(&session.id).await;
                let is_deleted =
                    matches!(&result, Err(error) if matches!(error.code(), Some("not_found" | "session_deleted")))
                        && is_unlisted(client, &session).await;
                Ok((!is_deleted).then_some((session, result)))
            }
        });
        visits.try_buffer_unordered(self.concurrency.get()).try_filter_map(async |visit| Ok(visit))
    }
}

/// An error code alone does not show a delete: a proxy that decodes `%2F` in the path causes `not_found` too.
async fn is_unlisted(client: &Client, session: &ListedSession) -> bool {
    // An id precedes all others that start with it.
    let path = format!("/v1/sessions?prefix={}&limit=1", encode_path_segment(&session.id));
    let page = client.call::<SessionPage>(Request::new(Method::GET, path)).await;
    page.is_ok_and(|page| page.sessions.iter().all(|listed| listed.uid != session.uid))
}

/// One line for each migrated state of a session. A line that a crash cut short lacks its final period, and only repeats that session's request.
struct ProgressFile {
    file: File,
    lines: HashSet<String>,
}

impl ProgressFile {
    fn open(path: &Path) -> std::io::Result<Self> {
        let (mut file, mut text) = (File::options().read(true).append(true).create(true).open(path)?, String::new());
        file.read_to_string(&mut text)?;
        if !text.is_empty() && !text.ends_with('\n') {
            writeln!(file)?;
        }
        Ok(Self { file, lines: text.lines().map(str::to_owned).collect() })
    }
}

/// Waits for each serving process to report its schema version or leave the cluster, since a silent one may be older.
async fn fetch_complete_status(client: &Client) -> anyhow::Result<serde_json::Value> {
    let deadline = Instant::now() + VERSION_REPORT_TIMEOUT;
    loop {
        let cluster = client.get_cluster().await?;
        let mut nodes = cluster["nodes"].as_array().into_iter().flatten();
        let Some(silent) = nodes.find(|node| node["role"] == "server" && node["schema_version"].is_null()) else {
            return Ok(cluster);
        };
        ensure!(
            Instant::now() < deadline,
            "serving process {} does not report its schema version; restart or remove it, and finish the rollout first",
            silent["name"]
        );
        tokio::time::sleep(VERSION_POLL_INTERVAL).await;
    }
}

/// Continues after a session's error, and fails at the end if there was one.
pub async fn migrate_sessions(
    Connection { client, output }: &Connection,
    options: FleetOptions,
    progress_path: Option<PathBuf>,
) -> anyhow::Result<()> {
    let cluster = fetch_complete_status(client).await?;
    let nodes = cluster["nodes"].as_array().into_iter().flatten();
    let versions: BTreeSet<_> = nodes.filter_map(|node| node["schema_version"].as_u64()).collect();
    ensure!(
        versions.len() == 1,
        "the serving processes have the schema versions {versions:?}; finish the rollout first"
    );
    // By prefix. The list is in order of version, and compiled migrations cover every session.
    let compiled_version = versions.into_iter().find(|&version| version > 0);
    let registered = if compiled_version.is_some() { Vec::new() } else { client.list_migrations().await?.migrations };
    let mut latest_versions: BTreeMap<_, _> =
        registered.into_iter().map(|entry| (entry.prefix, u64::from(entry.version))).collect();
    latest_versions.extend(compiled_version.map(|version| (String::new(), version)));
    latest_versions.retain(|prefix, _| prefix.starts_with(&options.prefix) || options.prefix.starts_with(prefix));
    let version = *latest_versions.values().max().context("the application registers no migration")?;
    let get_version =
        |id: &str| latest_versions.iter().find(|(prefix, _)| id.starts_with(*prefix)).map_or(0, |entry| *entry.1);

    let open_file =
        |path: PathBuf| ProgressFile::open(&path).with_context(|| format!("cannot open {}", path.display()));
    let progress_file = progress_path.map(open_file).transpose()?;
    let cluster_id = cluster["cluster_id"].as_str().unwrap_or_default();
    // A forced recovery keeps the cluster id and the uids, and may lose migrations. Each starts a generation of the map.
    let generation = get_generation(cluster["map_version"].as_u64().unwrap_or_default());
    let history_id = if generation == 0 { cluster_id.to_owned() } else { format!("{cluster_id}-{generation}") };
    // A restore of the session is a step, and one of its shard starts a generation of epochs. Release 0.4.0 reports no `lsn`.
    let format_line = |session: &ListedSession, lsn: Option<u64>, epoch: Option<u64>| {
        let (version, generation) = (get_version(&session.id), get_generation(epoch?));
        Some(format!("{history_id} {version} {} {generation} {} .", session.uid, lsn?))
    };
    let (mut migrated_count, mut skipped_count, mut errors) = (0_u64, 0_u64, Vec::new());
    let visit = async |id: &str| {
        let request = client.session(id).build_request(Method::POST, "/migrate")?;
        client.call::<MigrationReply>(request.without_timeout()).await
    };
    let run = async {
        let sessions = options.list_sessions(client, "").try_filter(|session| {
            let line = format_line(session, session.lsn, session.epoch);
            let is_done = progress_file.as_ref().zip(line).is_some_and(|(file, line)| file.lines.contains(&line));
            skipped_count += u64::from(is_done);
            std::future::ready(!is_done)
        });
        let (progress, mut results) =
            (start_progress("listing", None), pin!(options.visit_sessions(client, sessions, &visit)));
        while let Some((session, result)) = results.try_next().await? {
            let version = get_version(&session.id);
            let result = result.map_err(anyhow::Error::from).and_then(|reply| {
                ensure!(u64::from(reply.schema_version) >= version, "its owner lacks migration {version}");
                Ok(format_line(&session, reply.lsn, reply.epoch))
            });
            match result {
                Err(error) => errors.push(json!({"session": session.id, "error": error.to_string()})),
                Ok(line) => {
                    migrated_count += 1;
                    if let Some((mut file, line)) =
                        progress_file.as_ref().map(|progress_file| &progress_file.file).zip(line)
                    {
                        file.write_all((line + "\n").as_bytes()).context("cannot write the progress file")?;
                    }
                }
            }
            progress.set_message(format!("{migrated_count} migrated, {} errors", errors.len()));
        }
        anyhow::Ok(())
    };
    let result = run.await;
    let subject =
        if latest_versions.len() == 1 { format!("migration {version}") } else { "their last migration".into() };
    let mut text = format!("{migrated_count} sessions have {subject}, and {skipped_count} were done earlier");
    if !errors.is_empty() {
        text = format!("{text}\n{}", format_items(&errors, &["session", "error"]));
    }
    let report = json!({
        "schema_version": version, "migrated_count": migrated_count, "skipped_count": skipped_count, "errors": errors,
    });
    output.print_message(&report, text).and(result)?;
    ensure!(errors.is_empty(), "{} sessions were not migrated", errors.len());
    Ok(())
}

/// Releases each held session that needs no decision, and fails at the end if another remains.
pub async fn release_sessions(Connection { client, output }: &Connection, options: FleetOptions) -> anyhow::Result<()> {
    let visit = async |id: &str| client.session(id).release_workflows(&ReleaseChoices::default()).await;
    let mut results = pin!(options.visit_sessions(client, options.list_sessions(client, "&workflows=held"), &visit));
    let (progress, mut released_count, mut errors) = (start_progress("listing", None), 0_u64, Vec::new());
    while let Some((session, result)) = results.try_next().await? {
        match result {
            Ok(()) => released_count += 1,
            Err(error) => errors.push(json!({"session": session.id, "error": error.to_string()})),
        }
        progress.set_message(format!("{released_count} released, {} errors", errors.len()));
    }
    drop(progress);
    let mut text = format!("released {released_count} sessions");
    if !errors.is_empty() {
        text = format!("{text}\n{}", format_items(&errors, &["session", "error"]));
    }
    output.print_message(&json!({"released_count": released_count, "errors": errors}), text)?;
    ensure!(errors.is_empty(), "{} sessions were not released", errors.len());
    Ok(())
}

/// Values stay text, because parsing would round their numbers.
#[derive(Deserialize)]
struct QueryReply {
    results: (QueryResult,),
}

#[derive(Deserialize)]
struct QueryResult {
    columns: Vec<String>,
    rows: Vec<Vec<Box<RawValue>>>,
}

#[derive(serde::Serialize)]
struct JsonRow<'a> {
    session: &'a str,
    row: &'a [Box<RawValue>],
}

/// Prints rows and errors as they arrive, and fails at the end if there was an error.
pub async fn query_sessions(
    Connection { client, output }: &Connection,
    options: FleetOptions,
    sql: &str,
    skips_migrations: bool,
) -> anyhow::Result<()> {
    let path = if skips_migrations { "/query?keep_open=false&migrate=false" } else { "/query?keep_open=false" };
    let visit = async |id: &str| {
        let request = client.session(id).build_request(Method::POST, path)?;
        let request = request.with_body(json!({"statements": [Statement::new(sql)]}));
        client.call::<QueryReply>(request.without_timeout()).await
    };
    let mut results = pin!(options.visit_sessions(client, options.list_sessions(client, ""), &visit));
    let (mut printed_columns, mut error_count) = (None, 0_u64);
    while let Some((session, result)) = results.try_next().await? {
        let QueryResult { columns, rows } = match result {
            Ok(reply) => reply.results.0,
            Err(error) => {
                eprintln!("{}", escape_control_characters(&format!("error: session {}: {error}", session.id)));
                error_count += 1;
                continue;
            }
        };
        let mut text = String::new();
        if !output.is_json && !rows.is_empty() && printed_columns.as_ref() != Some(&columns) {
            text = format_row("session", printed_columns.insert(columns).iter().cloned());
        }
        for row in &rows {
            text += &match output.is_json {
                true => serde_json::to_string(&JsonRow { session: &session.id, row })? + "\n",
                false => format_row(&session.id, row.iter().map(|value| format_value(value.get()))),
            };
        }
        match std::io::stdout().write_all(text.as_bytes()) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => break,
            result => result?,
        }
    }
    ensure!(error_count == 0, "the query failed on {error_count} sessions");
    Ok(())
}

fn format_value(json: &str) -> String {
    serde_json::from_str::<Option<String>>(json)
        .map_or_else(|_| json.into(), |text| text.unwrap_or_else(|| "NULL".into()))
}

fn format_row(session: &str, cells: impl Iterator<Item = String>) -> String {
    let cells = [session.to_owned()].into_iter().chain(cells);
    cells.map(|cell| escape_control_characters(&cell)).collect::<Vec<_>>().join("\t") + "\n"
}
