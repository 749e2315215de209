//! The kinds of simulation. Each has its own seeds.

use std::sync::Arc;

use crate::cluster::Cluster;
use crate::environment::World;
use crate::{Report, panics};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Suite {
    /// Servers without SQL take sessions from each other, and every page that they read is checked.
    Pages,
    /// Clients use the whole engine through HTTP. Its processes also stop gracefully and pause for a long time.
    Engine,
    /// As `engine`, and clients delete sessions that have requests, workflows and messages in progress.
    Deletes,
    /// The engine, while most disks lose data and the others lag. The cluster may refuse requests from then on.
    LostDisks,
    /// The engine, while all disks are restored from backups. The cluster may refuse requests from then on.
    RestoredCluster,
    /// As `engine`, with the backup on. Clients read past states, and an auditor restores copies of the bucket.
    Backup,
    /// As `engine`, on five or six store nodes. Either each shard has five replicas and two nodes lose their disks, or an operator
    /// changes the replica count.
    Replicas,
}

impl Suite {
    /// Runs one simulation on this thread, with the defect that `quirelog_faults` has enabled for it, if any.
    pub fn run_seed(self, seed: u64) -> Report {
        let world = Arc::new(World::new(seed));
        quirelog_random::set_thread_seed(Some(seed));
        panics::record_panics(&world, || Cluster::new(world.clone(), self).run());
        quirelog_random::set_thread_seed(None);
        world.finish()
    }

    /// Whether the faults can destroy every copy of a commit, so that a refusal is a correct outcome.
    pub(crate) fn can_lose_data(self) -> bool {
        matches!(self, Self::LostDisks | Self::RestoredCluster)
    }
}
