//! Cloning: every pack of a pinned source is copied under a new id, so the two sessions share none, and the copy
//! appears in one edit.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{DatabaseState, Lsn, PackInfo, Tier, WorkflowSummary, WriteSet};

use super::PageSession;
use crate::bulk::Priority;
use crate::maintenance::{BuiltPack, PackBuilder, load_tail_pages, reserve_pack, reserve_rebuilt_pages};
use crate::read::PackError;
use crate::{CommitError, Error, Result, View};

const MAX_CONCURRENT_COPIES: usize = 8;

impl PageSession {
    pub(super) async fn commit_clone(
        self: &Arc<Self>,
        source: &View,
        write_set: Option<WriteSet>,
        summary: WorkflowSummary,
    ) -> Result<Lsn, CommitError> {
        let infos = source.0.packs.manifest().packs.clone();
        let copies = stream::iter(infos).map(|info| self.copy_pack(source, info));
        let base_packs = copies.buffered(MAX_CONCURRENT_COPIES).try_collect();
        self.commit_first_state(source, base_packs, write_set, summary, Lsn(1)).await
    }

    /// Commits `source` with `write_set` on top at `lsn`. `base_packs` hold the pages of its manifest.
    pub(super) async fn commit_first_state(
        self: &Arc<Self>,
        source: &View,
        base_packs: impl Future<Output = Result<Vec<BuiltPack>>>,
        write_set: Option<WriteSet>,
        summary: WorkflowSummary,
        lsn: Lsn,
    ) -> Result<Lsn, CommitError> {
        let base = DatabaseState::default();
        if self.state.lock().current != base {
            return Err(CommitError::not_committed(Error::AlreadyExists));
        }
        let mut state = DatabaseState { lsn, ..source.0.state };
        if let Some(write_set) = &write_set {
            (state.page_count, state.checksum) = (write_set.page_count, write_set.checksum);
        }
        let packs = async {
            let mut packs = base_packs.await?;
            let _rebuilt_page_memory = reserve_rebuilt_pages(self, source).await?;
            let tail_pages = load_tail_pages(source).await?;
            packs.extend(PackBuilder::new(self, Tier::Hot, state.page_size).pack_pages(tail_pages).await?);
            let (written_packs, memory) = match write_set {
                Some(write_set) => self.write_packs(&state, write_set.pages).await?,
                None => Default::default(),
            };
            packs.extend(written_packs);
            Ok((packs, memory))
        };
        let (packs, _memory) = packs.await.map_err(CommitError::not_committed)?;
        Ok(self.publish_commit(base, state, summary, packs).await?.lsn())
    }

    async fn copy_pack(&self, source: &View, info: PackInfo) -> Result<BuiltPack> {
        let pack_store = source.0.packs.pack_store();
        let hold = reserve_pack(self).await?;
        let blob = match pack_store.read_hot_blob(&info).await {
            Err(PackError::Corrupt(_)) if info.tier == Tier::Bulk => {
                pack_store.read_bulk_index(source.0.uid, &info, Priority::Maintenance).await.map(|(_, blob)| blob)
            }
            result => result,
        };
        let blob = source.check_read(blob).await?;
        if info.tier.has_object() {
            let result = pack_store.copy_bulk_pack((source.0.uid, info.id), (self.ownership.uid, hold.id)).await;
            source.check_read(result).await?;
        }
        Ok(BuiltPack::new(info, blob, Some(hold)))
    }
}
