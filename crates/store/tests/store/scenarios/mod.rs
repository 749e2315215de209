//! Short scripts, each named for a hazard, over cores with in-memory disks and a manual clock.

mod cluster;
mod control;
mod damage;
mod disk_faults;
mod membership;
mod old_disks;
mod random_faults;
mod replication;
