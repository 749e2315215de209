//! `quirelog recover-store`.

use anyhow::Context;
use quirelog_engine::RecoveryBucket;
use quirelog_format::ClusterId;
use quirelog_pages::bulk::BulkOptions;
use quirelog_store::{RecoverOptions, RecoveryInput, Survivor};

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("intent").required(true).args(["replace_original", "rehearsal_prefix"])))]
pub struct RecoverCommand {
    /// The recovered cluster takes over the bucket and prefix. Whatever still runs of the original refuses to serve from then on
    #[arg(long)]
    replace_original: bool,
    /// The recovered cluster is a rehearsal on a fresh copy of the objects, at this prefix of --bulk-bucket. It cannot use the
    /// original's
    #[arg(long, value_name = "PREFIX")]
    rehearsal_prefix: Option<String>,
    #[command(flatten)]
    survivor: RecoverOptions,
    #[command(flatten)]
    bulk: BulkOptions,
}

pub async fn open_bucket(options: &BulkOptions, cluster: ClusterId) -> anyhow::Result<RecoveryBucket> {
    let bulk = options.build_store().context("invalid bulk storage options")?;
    RecoveryBucket::open(bulk, cluster)
        .await
        .context("the marker is required; repeat the command once the bucket answers")
}

impl RecoverCommand {
    pub async fn recover_store(self) -> anyhow::Result<()> {
        let survivor = Survivor::open(self.survivor)?;
        let is_rehearsal = self.rehearsal_prefix.is_some();
        let bulk = BulkOptions { bulk_prefix: self.rehearsal_prefix.or(self.bulk.bulk_prefix), ..self.bulk };
        let bucket = open_bucket(&bulk, survivor.cluster_id).await?;
        let generations = survivor.list_shard_generations();
        bucket.check_generations(&generations).await?;
        let identity = survivor.get_identity();
        let rehearsal_identity = if is_rehearsal {
            Some(bucket.claim_for_rehearsal(&bulk.get_location()?.path, identity, survivor.get_location_path()).await?)
        } else {
            if let Some(identity) = identity {
                bucket.check_identity(identity).await?;
            }
            None
        };
        bucket.reserve_generations(&generations).await?;
        survivor
            .request_recovery(RecoveryInput { used_generations: bucket.list_used_generations(), rehearsal_identity })
    }
}
