//! Short scripts, each named for a hazard, over cores with in-memory disks and a manual clock.

mod catch_up;
mod cluster;
mod control;
mod damage;
mod direct_budget;
mod direct_collections;
mod direct_commits;
mod direct_load;
mod disk_faults;
mod disk_space;
mod duplicate_nodes;
mod five_replicas;
mod garbage;
mod lost_disks;
mod membership;
mod old_disks;
mod omitted_batches;
mod random_faults;
mod record_references;
mod replication;
mod restarts_beside_absent_voter;
mod restored_cluster;
mod stalled_disks;
mod torn_writes;
mod unequal_replicas;
mod upgrade;
