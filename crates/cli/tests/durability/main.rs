//! Durability on clusters of real processes: old and damaged disks, the contents of the bucket, membership changes
//! under load, and data written by an earlier release.

mod bucket;
mod compatibility;
mod corruption;
mod descriptors;
mod erasure;
mod exposure;
mod files;
mod forced_recovery;
mod history;
mod identity;
mod ledger;
mod local_copy;
mod location;
mod lost_quorum;
mod membership;
mod nodes;
mod old_disks;
mod overlapping_failures;
mod recovered_settings;
mod recovery;
mod rehearsal;
mod restore;
