//! A copy of the names of the workers' workflows. The control group holds those, and no shard's archive has them.
//!
//! The table only grows until its entries expire, so one object serves every cut.

use object_store::path::Path;
use quirelog_format::{ClusterId, ObjectKey};
use quirelog_protocol::Store;
use quirelog_protocol::control::{ControlCommand, ControlRequest};
use quirelog_protocol::worker_workflows::WorkerWorkflows;

use crate::segment::{decode_checked, encode_checked};
use crate::{Bucket, Error, Result};

const MAX_NAME_COUNT_PER_COMMAND: usize = 200;

fn get_path(cluster: ClusterId) -> Path {
    Path::from(format!("{}/meta/worker-workflows", ObjectKey::format_cluster_prefix(cluster)))
}

impl Bucket {
    pub async fn write_worker_names(&self, cluster: ClusterId, names: &WorkerWorkflows) -> Result<()> {
        self.put_object(&get_path(cluster), encode_checked(names, 0).into()).await.map(drop)
    }

    /// Records in the cluster behind `store` the names of `source` that had not expired at `time_ms`.
    pub(crate) async fn restore_worker_names(&self, source: ClusterId, time_ms: u64, store: &dyn Store) -> Result<()> {
        let names: WorkerWorkflows =
            match self.read_object(&get_path(source), None, 0, |bytes| decode_checked(&bytes, 0)).await {
                Err(Error::Missing(_)) => return Ok(()),
                // Each worker records its names again, so this must not prevent the restore.
                Err(error @ Error::Corrupt(_)) => {
                    tracing::warn!(%error, "cannot restore the names of the workers' workflows");
                    return Ok(());
                }
                result => result?,
            };
        for workflows in names.list_workflows(time_ms).chunks(MAX_NAME_COUNT_PER_COMMAND) {
            let command = ControlCommand::RenewWorkerWorkflows { workflows: workflows.to_vec(), now_ms: time_ms };
            store.call_control(ControlRequest::Change(command)).await?;
        }
        Ok(())
    }
}
