//! Creates the fleet's ledgers: imports one template for each size and kind of key, clones it, and migrates each clone.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use quirelog_client::Statement;
use quirelog_process::parse_size_bytes;
use uuid::Uuid;

use super::cluster::{FleetCluster, FleetClusterOptions};
use super::ledger::Ledger;
use super::ledger_file::{KeyKind, LedgerFile, LedgerSpec};
use super::schema::build_clone_migrations;

pub const CONCURRENT_LEDGERS_PER_SERVER: usize = 16;
const CONCURRENT_TEMPLATE_COUNT: usize = 4;
const MIN_SMALL_SIZE_BYTES: f64 = (64 << 10) as f64;
const SMALL_SIZE_COUNT: u32 = 10;
const CACHE_CHECK_INVOICE_COUNT: i64 = 10_000;
/// Below the 40 random bytes in each of those invoices, which no compression removes.
const CACHE_CHECK_MIN_BYTES: u64 = 256 << 10;

#[derive(clap::Args)]
#[command(next_help_heading = "Scenario")]
pub struct PopulationOptions {
    /// Number of small ledgers
    #[arg(long, value_name = "COUNT", default_value_t = 2_350, value_parser = clap::value_parser!(u32).range(1..))]
    pub small_ledgers: u32,
    /// Number of large ledgers
    #[arg(long, value_name = "COUNT", default_value_t = 150, value_parser = clap::value_parser!(u32).range(1..))]
    pub large_ledgers: u32,
    /// The sizes of the small ledgers are spread between 64KiB and this
    #[arg(long, value_name = "SIZE", value_parser = parse_size_bytes, default_value = "2MiB")]
    max_small_size: u64,
    /// Sizes of the large ledgers, in equal numbers. Each size has a file with sequential keys and one with random keys
    #[arg(long, value_name = "SIZE", value_delimiter = ',', value_parser = parse_size_bytes, default_value = "300MiB,1350MiB,6GiB")]
    large_sizes: Vec<u64>,
    /// Give this size to the large ledger of median activity, for a fleet whose other ledgers are scaled down
    #[arg(long, value_name = "SIZE", value_parser = parse_size_bytes)]
    largest_size: Option<u64>,
    /// Give the clones of a file the same root pages and statistics, to measure what differing ones cost
    #[arg(long)]
    identical_clones: bool,
}

impl PopulationOptions {
    /// From the most to the least active ledger of the class.
    fn list_specs(&self, is_large: bool) -> Vec<LedgerSpec> {
        // The midpoints of equal parts of the log-uniform range.
        let compute_small_size = |index: u32| {
            let exponent = (f64::from(index) + 0.5) / f64::from(SMALL_SIZE_COUNT);
            (MIN_SMALL_SIZE_BYTES * (self.max_small_size as f64 / MIN_SMALL_SIZE_BYTES).powf(exponent)) as u64
        };
        let (ledger_count, sizes_bytes) = match is_large {
            true => (self.large_ledgers as usize, self.large_sizes.clone()),
            false => (self.small_ledgers as usize, (0..SMALL_SIZE_COUNT).map(compute_small_size).collect()),
        };
        let list_variants =
            |size_bytes| [KeyKind::Sequential, KeyKind::Random].map(|key_kind| LedgerSpec { size_bytes, key_kind });
        let mut specs: Vec<_> = sizes_bytes.into_iter().flat_map(list_variants).cycle().take(ledger_count).collect();
        if let Some(size_bytes) = self.largest_size.filter(|_| is_large) {
            specs[ledger_count / 2].size_bytes = size_bytes;
        }
        specs
    }
}

/// Returns the small ledgers, then the large ones. Ledgers that an earlier run created with the same options are reused.
pub async fn create_ledgers(
    cluster: &FleetCluster,
    cluster_options: &FleetClusterOptions,
    options: &PopulationOptions,
) -> anyhow::Result<Vec<Ledger>> {
    let create_class = async |class: &str, is_large| {
        let specs = options.list_specs(is_large);
        eprintln!("creating {} {class} ledgers", specs.len());
        let imports = stream::iter(BTreeSet::from_iter(&specs)).map(async |&spec| {
            let file = cluster_options.prepare_ledger_file(spec).await?;
            if !has_session(cluster, &spec.format_name()).await? {
                cluster.import_ledger(&spec.format_name(), &file).await?;
            }
            anyhow::Ok((spec, (file, 0)))
        });
        let mut templates: BTreeMap<LedgerSpec, (LedgerFile, usize)> =
            imports.buffer_unordered(CONCURRENT_TEMPLATE_COUNT).try_collect().await?;
        let mut clones = Vec::new();
        for (index, spec) in specs.iter().enumerate() {
            let (file, clone_count) = templates.get_mut(spec).context("a template is missing")?;
            let ledger = Ledger::new(format!("{class}-{index}"), file.clone(), is_large);
            clones.push(create_clone(cluster, ledger, spec.format_name(), *clone_count));
            *clone_count += usize::from(!options.identical_clones);
        }
        let concurrency = CONCURRENT_LEDGERS_PER_SERVER * cluster.base.urls.len();
        stream::iter(clones).buffered(concurrency).try_collect::<Vec<_>>().await
    };
    let (mut ledgers, large_ledgers) = tokio::try_join!(create_class("small", false), create_class("large", true))?;
    ledgers.extend(large_ledgers);
    Ok(ledgers)
}

/// Fails if one clone's reads let another skip its own. Real ledgers have no pages in common, so a cache that is keyed
/// by content alone would make a fleet of clones faster than a real one.
pub async fn check_clones_share_no_cache(cluster: &FleetCluster, options: &PopulationOptions) -> anyhow::Result<()> {
    let spec = options.list_specs(true).into_iter().min().context("the fleet has no large ledger")?;
    let template = cluster.client.session(spec.format_name());
    let (mut clones, mut read_bytes_by_owner) = (Vec::new(), BTreeMap::new());
    let (first_bytes, second_bytes) = loop {
        let clone = cluster.client.session(format!("cache-check-{}", Uuid::new_v4()));
        template.clone_to(clone.id()).await?;
        let scan = Statement::new("SELECT max(memo) FROM invoice WHERE id <= ?").bind(CACHE_CHECK_INVOICE_COUNT);
        clone.query(&[scan]).await?;
        let status = clone.get_status().await?;
        clones.push(clone);
        let read_bytes = cluster.bulk.get_session_read_bytes(&status.uid).await?;
        if let Some(earlier_bytes) = read_bytes_by_owner.insert(status.owner, read_bytes) {
            break (earlier_bytes, read_bytes);
        }
    };
    for clone in clones {
        clone.delete().await?;
    }
    eprintln!(
        "two clones on one serving process read {first_bytes} and {second_bytes} bytes of bulk storage for the same rows"
    );
    ensure!(
        first_bytes < CACHE_CHECK_MIN_BYTES || second_bytes >= CACHE_CHECK_MIN_BYTES,
        "clones share cache entries, so they cannot stand in for distinct ledgers"
    );
    Ok(())
}

async fn create_clone(
    cluster: &FleetCluster,
    ledger: Ledger,
    template_id: String,
    clone_index: usize,
) -> anyhow::Result<Ledger> {
    let result = async {
        if has_session(cluster, &ledger.session_id).await? {
            return ledger.load_history(&cluster.client).await;
        }
        cluster.client.session(template_id).clone_to(&ledger.session_id).await?;
        let statements: Vec<_> = build_clone_migrations(clone_index).into_iter().map(Statement::new).collect();
        Ok(cluster.client.session(&ledger.session_id).transact(&statements).await.map(drop)?)
    };
    result.await.with_context(|| format!("cannot create {}", ledger.session_id))?;
    Ok(ledger)
}

pub async fn has_session(cluster: &FleetCluster, session_id: &str) -> anyhow::Result<bool> {
    match cluster.client.session(session_id).get_status().await {
        Err(error) if error.code() == Some("not_found") => Ok(false),
        result => Ok(result.map(|_| true)?),
    }
}
