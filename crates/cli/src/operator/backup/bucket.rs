//! The commands that read the backup in the bucket, and need no serving process.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use bytesize::ByteSize;
use quirelog_backup::{Bucket, MAX_OMITTED_DURATION_MS, RestorePlan, VerifyOptions};
use quirelog_engine::clock::{format_time, parse_time};
use quirelog_engine::{claim_bucket, complete_startup_verification};
use quirelog_format::ClusterId;
use quirelog_pages::bulk::BulkOptions;
use quirelog_protocol::net::{TcpTransport, TlsOptions};
use quirelog_protocol::shard::Cut;
use quirelog_protocol::{StoreClient, StoreClientConfig};
use serde_json::json;

use crate::operator::output::{Output, start_progress};

#[derive(clap::Args)]
pub struct SourceOptions {
    /// Id of the cluster that wrote the backup, as `cluster status` shows it [default: the only one with a backup]
    #[arg(long, value_name = "CLUSTER_ID", value_parser = parse_cluster_id)]
    source: Option<ClusterId>,
    /// Use the last state without a step that began after this time, in RFC 3339 [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    at: Option<u64>,
    /// Print one JSON document
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    bulk: BulkOptions,
}

#[derive(clap::Args)]
pub struct VerifyCommand {
    /// Check only that each bulk object exists with its size, instead of reading every page of every session
    #[arg(long)]
    skip_pages: bool,
    /// Also check the checksums of all older history
    #[arg(long)]
    all_history: bool,
    #[command(flatten)]
    source: SourceOptions,
}

#[derive(clap::Args)]
pub struct RestoreCommand {
    /// Addresses of some store nodes of the new cluster, separated by commas
    #[arg(long, env = "QUIRELOG_STORES", value_name = "HOST:PORT", value_delimiter = ',', required = true)]
    stores: Vec<String>,
    /// Restore each session that a client asks for first, and open it at once. Use it only if the source has stopped
    #[arg(long)]
    open_on_demand: bool,
    #[command(flatten)]
    source: SourceOptions,
    #[command(flatten)]
    tls: TlsOptions,
}

pub(super) fn parse_cluster_id(text: &str) -> Result<ClusterId, String> {
    u64::from_str_radix(text, 16).map(ClusterId).map_err(|_| "a cluster id is up to 16 hexadecimal digits".to_owned())
}

/// Fails if `at_ms` is far after the state that it selects.
pub(super) fn check_time(at_ms: Option<u64>, plan: &RestorePlan) -> anyhow::Result<()> {
    let (time_ms, selecting_ms) = (plan.point.cut.time_ms, plan.get_selecting_time_ms());
    let Some(at_ms) = at_ms.filter(|at_ms| *at_ms > selecting_ms.max(time_ms + MAX_OMITTED_DURATION_MS)) else {
        return Ok(());
    };
    let [at, time, selecting_time] = [at_ms, time_ms, selecting_ms].map(format_time);
    bail!(
        "the backup does not cover {at}. Its last state before that is from {time}; pass --at {selecting_time} to \
             use it"
    )
}

impl SourceOptions {
    /// `target` is no candidate for the source.
    async fn open_backup(&self, target: Option<ClusterId>) -> anyhow::Result<(Bucket, ClusterId)> {
        quirelog_process::reserve_descriptors();
        let bucket = Bucket::new(self.bulk.build_store().context("invalid bulk storage options")?);
        if let Some(source) = self.source {
            return Ok((bucket, source));
        }
        let mut clusters = bucket.list_backups().await?;
        if clusters.len() > 1 {
            clusters.retain(|cluster| Some(*cluster) != target);
        }
        let ids: Vec<_> = clusters.iter().map(|cluster| format!("{:016x}", cluster.0)).collect();
        match clusters[..] {
            [source] => Ok((bucket, source)),
            [] => bail!("the bucket holds no backup under this prefix"),
            _ => bail!("the bucket holds backups of the clusters {}; choose one with --source", ids.join(", ")),
        }
    }

    fn print_result(
        &self,
        verb: &str,
        plan: &RestorePlan,
        session_count: usize,
        problems: &[String],
    ) -> anyhow::Result<()> {
        let (source, at) = (format!("{:016x}", plan.point.source.0), format_time(plan.point.cut.time_ms));
        let size_bytes = plan.get_size_bytes();
        let summary =
            format!("{verb} {session_count} sessions ({} hot) of cluster {source} as of {at}", ByteSize(size_bytes));
        let result = json!({
            "source": source, "at": at, "selected_by": format_time(plan.get_selecting_time_ms()),
            "session_count": session_count, "hot_bytes": size_bytes, "problems": problems,
        });
        Output { is_json: self.json }.print_message(&result, [&[summary], problems].concat().join("\n"))
    }
}

impl VerifyCommand {
    pub async fn verify_backup(self) -> anyhow::Result<()> {
        let (bucket, source) = self.source.open_backup(None).await?;
        let limit = Cut { number: u64::MAX, time_ms: self.source.at.unwrap_or(u64::MAX) };
        let latest_cut_ms = if self.source.at.is_none() { bucket.read_latest_cut(source).await? } else { None };
        let plan = match RestorePlan::create(&bucket, source, limit).await {
            // The object was listed, so the backup may have been turned off since.
            Err(quirelog_backup::Error::Missing(_)) => RestorePlan::create(&bucket, source, limit).await?,
            result => result?,
        };
        check_time(self.source.at, &plan)?;
        let options = VerifyOptions { skip_pages: self.skip_pages, include_history: self.all_history };
        let progress = start_progress("verifying", Some(plan.get_size_bytes()));
        let mut problems = plan.verify(options, &|size_bytes| progress.inc(size_bytes)).await?.problems;
        if let Some(problem) = plan.describe_lag(latest_cut_ms) {
            plan.check_retention().await?;
            problems.push(problem);
        }
        problems.extend(plan.describe_stalled_cut());
        drop(progress);
        let verb = if problems.is_empty() { "verified" } else { "checked" };
        self.source.print_result(verb, &plan, plan.count_sessions(), &problems)?;
        ensure!(problems.is_empty(), "the backup has {} problems", problems.len());
        Ok(())
    }
}

impl RestoreCommand {
    pub async fn restore_cluster(self) -> anyhow::Result<()> {
        let transport = Arc::new(TcpTransport::new(&self.tls)?);
        let store = StoreClient::connect(transport, StoreClientConfig::new(self.stores)).await?;
        let settings = store.watch_map().borrow().settings;
        let (bucket, source) = self.source.open_backup(Some(settings.cluster_id)).await?;
        complete_startup_verification(Arc::new(store.clone()), bucket.store.clone(), settings).await;
        let mut plan = RestorePlan::create_for_cluster(&bucket, source, self.source.at, &store, settings).await?;
        plan.opens_on_demand = self.open_on_demand;
        check_time(self.source.at, &plan)?;
        // The copies would overwrite the packs of another cluster with the same id.
        let claim = claim_bucket(Arc::new(store.clone()), bucket.store.clone(), settings).await;
        claim.context(
            "cannot restore here; if another cluster has this id, create the new one with another --cluster-id",
        )?;
        let unsettled_shards = match plan.list_unsettled_shards().await {
            Err(error @ quirelog_backup::Error::Corrupt(_)) => {
                eprintln!("warning: cannot tell whether a shard awaited its release at that time: {error}");
                Vec::new()
            }
            result => result?,
        };
        for (shard, _) in unsettled_shards {
            eprintln!(
                "warning: shard {shard} had been restored in place and not released at that time, so it lacks the messages that the \
                 release delivers again; reconcile them, or restore a state from after that release"
            );
        }
        let progress = start_progress("restoring", Some(plan.get_size_bytes()));
        let report_progress = |size_bytes| progress.inc(size_bytes);
        let report_omissions = |omissions| {
            for line in [plan.describe_omissions(), omissions].concat() {
                progress.suspend(|| eprintln!("warning: {line}"));
            }
        };
        let result = plan.restore_and_report_omissions(&store, settings, &report_progress, &report_omissions).await;
        let omissions = result.context("the restore is incomplete; the same command continues it")?;
        drop(progress);
        let session_count = plan.count_sessions() - omissions.len();
        let problems = [plan.describe_omissions(), omissions].concat();
        self.source.print_result("restored", &plan, session_count, &problems)?;
        if let Some(changes) = plan.get_omitted_changes().describe() {
            eprintln!("note: the restore omits what only some shards had uploaded: {changes}");
        }
        eprintln!("note: workflows are held until you run `quirelog backup release-workflows`");
        ensure!(problems.is_empty(), "{} sessions could not be restored", problems.len());
        Ok(())
    }
}
