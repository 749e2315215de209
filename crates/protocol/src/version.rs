//! The versions that let nodes of adjacent releases run together. See docs/upgrades.md.
//!
//! A release supports its own protocol version and the previous one, down to `MIN_PROTOCOL_VERSION`. A connection's frames
//! use the highest version that both ends support. Everything that a third node may read, such as a logged command, a
//! relayed message or a stored value, waits for the cluster version, which an operator raises once every member supports
//! the new one.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use quirelog_format::ShardId;
use serde::{Deserialize, Serialize};

use crate::Store;
use crate::control::ClusterMap;
use crate::shard::Command;

/// The newest version of this release.
pub const PROTOCOL_VERSION: u32 = 6;
/// No process runs beside one of a lower version, and no group serves at one. Stored data is upgraded to this one.
pub const MIN_PROTOCOL_VERSION: u32 = 5;
/// The first version with negotiation. It is that of every handshake frame, and of a cluster that has stored none.
pub const BASE_VERSION: u32 = 3;

const NEXT_RELEASE_COMMAND_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VersionError {
    #[error(
        "the remote node is too old: it supports protocol versions {remote}, and this one {local}; \
         upgrade it, one release at a time"
    )]
    RemoteTooOld { local: VersionRange, remote: VersionRange },
    #[error(
        "the remote node is too new: it supports protocol versions {remote}, and this one {local}; \
         only adjacent releases run together"
    )]
    RemoteTooNew { local: VersionRange, remote: VersionRange },
    #[error(
        "this release is too old: it supports protocol versions {local}, but the cluster version is {cluster_version}; \
         a rollback is impossible after `quirelog cluster set-version`"
    )]
    ReleaseTooOld { local: VersionRange, cluster_version: u32 },
    #[error(
        "this release is too new: it supports protocol versions {local}, but the cluster version is {cluster_version}; \
         upgrade one release at a time, and run `quirelog cluster set-version` after each"
    )]
    ReleaseTooNew { local: VersionRange, cluster_version: u32 },
}

/// The protocol versions that a node supports, both inclusive. Its text form is `5-6`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub min: u32,
    pub max: u32,
}

impl VersionRange {
    /// Those of this process.
    #[inline]
    pub fn get_supported() -> Self {
        let max = PROTOCOL_VERSION + quirelog_faults::get_release_offset();
        Self { min: MIN_PROTOCOL_VERSION.max(max - 1), max }
    }

    /// Returns the highest version in both ranges.
    pub fn negotiate_version(self, remote: Self) -> Result<u32, VersionError> {
        if remote.max < self.min {
            Err(VersionError::RemoteTooOld { local: self, remote })
        } else if remote.min > self.max {
            Err(VersionError::RemoteTooNew { local: self, remote })
        } else {
            Ok(self.max.min(remote.max))
        }
    }

    pub fn check_cluster_version(self, cluster_version: u32) -> Result<(), VersionError> {
        if cluster_version > self.max {
            Err(VersionError::ReleaseTooOld { local: self, cluster_version })
        } else if cluster_version < self.min {
            Err(VersionError::ReleaseTooNew { local: self, cluster_version })
        } else {
            Ok(())
        }
    }
}

impl ClusterMap {
    /// Whether the control group has yet to upgrade the state of an earlier release. No client receives such a map.
    pub fn needs_upgrade(&self) -> bool {
        self.cluster_version < MIN_PROTOCOL_VERSION
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.min, self.max)
    }
}

impl FromStr for VersionRange {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let range = text.split_once('-').and_then(|(min, max)| min.parse().ok().zip(max.parse().ok()));
        let range = range.filter(|(min, max)| min <= max).map(|(min, max)| Self { min, max });
        range.ok_or_else(|| format!("{text:?} is not a range of protocol versions such as 5-6"))
    }
}

/// What a serving process of the test builds' next release adds: it keeps submitting its new command, without regard to
/// the cluster version, so that only the store client's check protects the older nodes.
pub(crate) async fn submit_next_release_commands(store: impl Store, shard_count: u16) {
    for shard in (0..shard_count).map(ShardId).cycle() {
        match store.submit(shard, Command::NextRelease).await {
            Ok(_) => tracing::info!(%shard, "the next release's command was applied"),
            Err(error) => tracing::info!(%shard, %error, "the next release's command failed"),
        }
        tokio::time::sleep(NEXT_RELEASE_COMMAND_INTERVAL).await;
    }
}
