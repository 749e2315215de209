//! `quirelog backup discard-lost-history`.

use quirelog_format::ClusterId;
use quirelog_pages::bulk::BulkOptions;

use super::bucket::parse_cluster_id;
use crate::recovery::open_bucket;

#[derive(clap::Args)]
pub struct DiscardCommand {
    /// The cluster's id, as `cluster status` shows it
    #[arg(long, value_parser = parse_cluster_id)]
    cluster_id: ClusterId,
    #[command(flatten)]
    bulk: BulkOptions,
}

impl DiscardCommand {
    pub async fn discard_lost_history(self) -> anyhow::Result<()> {
        match open_bucket(&self.bulk, self.cluster_id).await?.discard_lost_history().await? {
            0 => println!("no shard has a lost history"),
            shard_count => println!(
                "discarded the lost history of {shard_count} shards; its objects are deleted once it has expired from the backup"
            ),
        }
        Ok(())
    }
}
