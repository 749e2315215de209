//! `identity.json`, which binds a data directory to one node of one cluster, and keeps away the releases that do not
//! support its cluster version.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};
use quirelog_format::ClusterId;
use quirelog_protocol::control::NodeId;
use quirelog_protocol::version::{MIN_PROTOCOL_VERSION, VersionRange};
use serde::{Deserialize, Serialize};

use crate::disk::replace_file;

const FILE_NAME: &str = "identity.json";
const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct IdentityFile {
    version: u32,
    cluster_id: ClusterId,
    node_id: NodeId,
    /// Release 0.1.0 did not write it.
    cluster_version: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    founding_options: Option<String>,
}

#[derive(Clone, PartialEq, Eq)]
pub struct KnownCluster {
    pub id: ClusterId,
    /// The highest cluster version that the node has seen.
    pub version: u32,
    /// `None` if the node joined later, or if a release before 0.3.0 formatted it.
    pub founding_options: Option<String>,
}

/// Returns `None` if the directory belongs to no cluster yet, and an error if it belongs to another node or needs
/// another release.
pub fn read_identity(data_directory: &Path, node: NodeId) -> anyhow::Result<Option<KnownCluster>> {
    let path = data_directory.join(FILE_NAME);
    let describe_file = || format!("cannot read {}", path.display());
    let identity: IdentityFile = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        result => serde_json::from_slice(&result.with_context(describe_file)?).with_context(describe_file)?,
    };
    let IdentityFile { version, cluster_id, node_id, cluster_version, founding_options } = identity;
    ensure!(version == FORMAT_VERSION, "{} has version {version}, expected {FORMAT_VERSION}", path.display());
    ensure!(node_id == node, "{} belongs to node {}, but --node-id is {}", data_directory.display(), node_id.0, node.0);
    let cluster = KnownCluster { id: cluster_id, version: cluster_version.unwrap_or_default(), founding_options };
    check_cluster_version(cluster.version)?;
    Ok(Some(cluster))
}

/// A cluster below `MIN_PROTOCOL_VERSION` serves only once it has reached that version.
pub fn check_cluster_version(cluster_version: u32) -> anyhow::Result<()> {
    Ok(VersionRange::get_supported().check_cluster_version(cluster_version.max(MIN_PROTOCOL_VERSION))?)
}

pub fn write_identity(data_directory: &Path, cluster: KnownCluster, node_id: NodeId) -> anyhow::Result<()> {
    let (cluster_id, cluster_version, founding_options) = (cluster.id, Some(cluster.version), cluster.founding_options);
    let contents = serde_json::to_vec(&IdentityFile {
        version: FORMAT_VERSION,
        cluster_id,
        node_id,
        cluster_version,
        founding_options,
    })?;
    let path = data_directory.join(FILE_NAME);
    replace_file(&path, &contents).with_context(|| format!("cannot write {}", path.display()))
}
