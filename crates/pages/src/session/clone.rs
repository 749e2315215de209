//! Cloning: every pack of a pinned source is copied under a new id, so the two sessions share none, and the copy
//! appears in one edit. A restore replaces the session's own database with such a copy.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use quirelog_format::{DatabaseState, Lsn, PackInfo, Tier, WorkflowSummary, WriteSet};

use super::PageSession;
use crate::bulk::{Hedging, Priority};
use crate::maintenance::{BuiltPack, PackBuilder, Removal, load_tail_pages, reserve_pack, reserve_rebuilt_pages};
use crate::read::PackError;
use crate::{CommitError, Error, Result, View};

const MAX_CONCURRENT_COPIES: usize = 8;

/// The pages of a view in packs of another session, which no manifest names yet.
pub struct StagedCopy {
    state: DatabaseState,
    packs: Vec<BuiltPack>,
}

impl PageSession {
    pub(super) async fn commit_clone(
        self: &Arc<Self>,
        source: &View,
        write_set: Option<WriteSet>,
        summary: WorkflowSummary,
    ) -> Result<Lsn, CommitError> {
        self.commit_first_state(source, self.copy_packs(source), write_set, summary, Lsn(1)).await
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
        let copy = async { self.add_tail_packs(source, base_packs.await?).await };
        let copy = copy.await.map_err(CommitError::not_committed)?;
        self.commit_copy(base, copy, write_set, summary, lsn, Removal::Packs(&[])).await
    }

    pub(super) async fn stage_copy(self: &Arc<Self>, source: &View) -> Result<StagedCopy> {
        self.add_tail_packs(source, self.copy_packs(source).await?).await
    }

    pub(super) async fn commit_replacement(
        self: &Arc<Self>,
        base: DatabaseState,
        copy: StagedCopy,
        write_set: Option<WriteSet>,
        summary: WorkflowSummary,
        lsn: Lsn,
    ) -> Result<Lsn, CommitError> {
        self.checkpoint_before_commit().await.map_err(CommitError::not_committed)?;
        self.commit_copy(base, copy, write_set, summary, lsn, Removal::WholeDatabase).await
    }

    async fn commit_copy(
        self: &Arc<Self>,
        base: DatabaseState,
        StagedCopy { state, mut packs }: StagedCopy,
        write_set: Option<WriteSet>,
        summary: WorkflowSummary,
        lsn: Lsn,
        removal: Removal<'_>,
    ) -> Result<Lsn, CommitError> {
        let mut state = DatabaseState { lsn, ..state };
        let (written_packs, _memory) = match write_set {
            Some(write_set) => {
                (state.page_count, state.checksum) = (write_set.page_count, write_set.checksum);
                self.write_packs(&state, write_set.pages).await.map_err(CommitError::not_committed)?
            }
            None => Default::default(),
        };
        packs.extend(written_packs);
        Ok(self.publish_commit(base, state, summary, removal, packs).await?.lsn())
    }

    /// `packs` hold the pages of the manifest of `source`.
    async fn add_tail_packs(self: &Arc<Self>, source: &View, mut packs: Vec<BuiltPack>) -> Result<StagedCopy> {
        let state = source.0.state;
        let _rebuilt_page_memory = reserve_rebuilt_pages(self, source).await?;
        let tail_pages = load_tail_pages(source).await?;
        packs.extend(PackBuilder::new(self, Tier::Hot, state.page_size).pack_pages(tail_pages).await?);
        Ok(StagedCopy { state, packs })
    }

    async fn copy_packs(&self, source: &View) -> Result<Vec<BuiltPack>> {
        let infos = source.0.packs.manifest().packs.clone();
        let copies = stream::iter(infos).map(|info| self.copy_pack(source, info));
        copies.buffered(MAX_CONCURRENT_COPIES).try_collect().await
    }

    async fn copy_pack(&self, source: &View, info: PackInfo) -> Result<BuiltPack> {
        let pack_store = source.0.packs.pack_store();
        let hold = reserve_pack(self).await?;
        let blob = match pack_store.read_hot_blob(&info).await {
            Err(PackError::Corrupt(_)) if info.tier == Tier::Bulk => pack_store
                .read_bulk_index(source.0.uid, &info, Priority::Maintenance, Hedging::Late)
                .await
                .map(|(_, blob)| blob),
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
