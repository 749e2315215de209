//! Commits that are too large for one record. The tail is checkpointed, the pages are written as packs in bounded
//! memory, and one edit adds the packs and advances the LSN.

use std::io;
use std::sync::Arc;

use quirelog_format::{DatabaseState, Page, SpilledPages, Tier, WorkflowSummary, WrittenPages};
use quirelog_protocol::shard::EditKind;

use super::{Gate, PageSession};
use crate::maintenance::{
    BuiltPack, Lane, PackBuilder, Removal, WarmSetBuilder, publish_with_removal, run_requested_job, stage_pack,
};
use crate::memory_pool::ChargedReservation;
use crate::{CommitError, Error, Result};

/// Pages read from a spilled write set at a time.
const BATCH_PAGE_COUNT: usize = 256;

impl PageSession {
    pub(super) async fn commit_staged(
        self: &Arc<Self>,
        base: DatabaseState,
        state: DatabaseState,
        pages: WrittenPages,
        summary: WorkflowSummary,
    ) -> Result<Gate, CommitError> {
        let packs = async {
            if self.state.lock().current != base {
                return Err(Error::StaleView);
            }
            // The session's other steps wait for this one.
            let bulk = &self.services.pack_store.0.bulk;
            let _step_wait = bulk.register_step_wait(self.ownership.uid);
            let page_count = match &pages {
                WrittenPages::Spilled(source) => source.page_count(),
                WrittenPages::Memory(writes) => writes.len() as u32,
            };
            if self.needs_bulk_packs(&state, page_count) {
                bulk.admit_step_upload().await?;
            }
            self.checkpoint_before_commit().await?;
            self.write_packs(&state, pages).await.inspect_err(|error| {
                if matches!(error, Error::BulkUnavailable(_)) {
                    bulk.record_failed_step_upload();
                }
            })
        };
        let (packs, _memory) = packs.await.map_err(CommitError::not_committed)?;
        let hot_bytes = packs.iter().map(|pack| pack.info.hot_size_bytes()).sum();
        let gate = self.publish_commit(base, state, summary, Removal::Packs(&[]), packs).await?;
        self.services.job_limits.get_pacer(self.shard()).record_staged_commit(hot_bytes);
        Ok(gate)
    }

    /// An edit that commits needs an empty tail.
    pub(super) async fn checkpoint_before_commit(self: &Arc<Self>) -> Result<()> {
        self.require_quorum().await?;
        run_requested_job(self, Lane::Hot).await
    }

    /// Loses the session after one timeout of the store, as an ordinary commit does. A checkpoint's edit waits for several.
    async fn require_quorum(&self) -> Result<()> {
        let result = self.check_epoch().await;
        if let Err(error @ Error::StoreUnavailable(_)) = &result {
            self.mark_lost(error.clone(), None);
        }
        result
    }

    fn needs_bulk_packs(&self, state: &DatabaseState, page_count: u32) -> bool {
        let (size_bytes, usage) =
            (u64::from(page_count) * u64::from(state.page_size), self.get_account(state).get_usage());
        size_bytes > usage.promotion_threshold_bytes && state.size_bytes() > usage.max_hot_database_bytes
    }

    /// Writes `pages` to the hot tier if they are under the promotion threshold, and otherwise to bulk storage. The caller
    /// keeps the reservation until it has published the packs.
    pub(super) async fn write_packs(
        &self,
        state: &DatabaseState,
        pages: WrittenPages,
    ) -> Result<(Vec<BuiltPack>, Option<ChargedReservation>)> {
        let is_spilled = matches!(pages, WrittenPages::Spilled(_));
        let mut source = match pages {
            WrittenPages::Spilled(source) => source,
            WrittenPages::Memory(writes) => {
                Box::new(MemoryPages(writes.into_iter().map(|write| write.after).collect::<Vec<_>>().into_iter()))
            }
        };
        let size_bytes = u64::from(source.page_count()) * u64::from(state.page_size);
        let is_bulk = self.needs_bulk_packs(state, source.page_count());
        let _reservation =
            if is_bulk { Some(self.services.memory_pools.staged_uploads.reserve(1).await?) } else { None };
        // Hot packs hold each page twice until their edit: compressed, and for the cache.
        let memory = match is_spilled && !is_bulk {
            true => Some(
                self.services
                    .memory_pools
                    .staged_hot_packs
                    .reserve_and_charge(&self.services.memory, 2 * size_bytes)
                    .await?,
            ),
            false => None,
        };
        let mut builder = PackBuilder::new(self, if is_bulk { Tier::Bulk } else { Tier::Hot }, state.page_size);
        let mut warm_set = WarmSetBuilder::new(self, state.page_size);
        loop {
            let batch;
            (source, batch) = self.read_batch(source).await.map_err(|error| Error::Input(error.to_string()))?;
            if batch.is_empty() {
                break;
            }
            for page in batch {
                if is_bulk {
                    warm_set.offer_page(&page, false);
                }
                builder.add_page(page, !is_bulk).await?;
            }
        }
        let mut packs = builder.finish().await?;
        packs.extend(warm_set.build_packs().await?);
        Ok((packs, memory))
    }

    async fn read_batch(&self, mut source: Box<dyn SpilledPages>) -> io::Result<(Box<dyn SpilledPages>, Vec<Page>)> {
        let read = move || {
            let pages = std::iter::from_fn(|| source.read_next_page().transpose());
            let batch = pages.take(BATCH_PAGE_COUNT).collect::<io::Result<_>>()?;
            Ok((source, batch))
        };
        if self.services.config.read.use_blocking_threads { tokio::task::spawn_blocking(read).await? } else { read() }
    }

    /// Returns an open gate if the commit is durable.
    pub(super) async fn publish_commit(
        self: &Arc<Self>,
        base: DatabaseState,
        state: DatabaseState,
        summary: WorkflowSummary,
        removal: Removal<'_>,
        packs: Vec<BuiltPack>,
    ) -> Result<Gate, CommitError> {
        // The backup takes an image, with every hot blob of the session.
        let added_bytes: u64 = packs.iter().map(|pack| pack.blob.len() as u64).sum();
        let kept_bytes: u64 = self.state.lock().manifest.packs.iter().map(|info| info.hot_size_bytes()).sum();
        let pacer = &self.get_account(&state).upload_pacer;
        let _room = pacer.pace_image(self.ownership.uid, added_bytes, added_bytes + kept_bytes).await;
        // With every blob staged the edit needs no room, so a full hot tier is a clean refusal and costs no epoch.
        let mut staged_packs = Vec::with_capacity(packs.len());
        for mut pack in packs {
            match stage_pack(self, &mut pack).await {
                Ok(()) => staged_packs.push(pack),
                Err(Error::HotTierFull) if pack.info.is_warm_set => {}
                Err(error) => return Err(CommitError::not_committed(error)),
            }
        }
        quirelog_faults::reach("staged_commit.uploaded");
        let result =
            publish_with_removal(self, EditKind::Commit { base, state, summary }, removal, &mut staged_packs).await;
        quirelog_faults::reach("staged_commit.published");
        // A failure either came before the edit was sent, or lost the session, in which case the gate has the outcome.
        match result {
            Err(error) if error.outcome == crate::Outcome::NotCommitted => return Err(error),
            _ => self.wait_until_durable(state.lsn).await?,
        }
        metrics::counter!("quirelog_staged_commits_total").increment(1);
        Ok(self.wait_until_durable(state.lsn))
    }
}

struct MemoryPages(std::vec::IntoIter<Page>);

impl SpilledPages for MemoryPages {
    fn page_count(&self) -> u32 {
        self.0.len() as u32
    }

    fn read_next_page(&mut self) -> io::Result<Option<Page>> {
        Ok(self.0.next())
    }
}
