//! The step path: admission before a step runs, and turning its write set into the next commit record.
//!
//! In the common case neither yields. Slow paths are boxed, which keeps the futures of the common case small.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use quirelog_format::{
    CommitRecord, DatabaseState, Page, PageWrite, WorkflowSummary, WriteSet, WrittenPages, encode_deltas,
};
use quirelog_protocol::shard::get_record_charge;

use super::{Gate, PageSession, State};
use crate::credit::{Account, Debit};
use crate::maintenance::{dispatch_after_commit, request_checkpoint};
use crate::{CommitError, Error, Result, View};

/// A tail below this fraction of `max_checkpoint_page_bytes` never waits for the memory budget.
const LONG_TAIL_DIVISOR: u64 = 32;
const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(50);

static COMMIT_COUNT: LazyLock<metrics::Counter> = LazyLock::new(|| metrics::counter!("quirelog_commits_total"));
static COMMIT_BYTES: LazyLock<metrics::Counter> = LazyLock::new(|| metrics::counter!("quirelog_commit_bytes_total"));

impl PageSession {
    pub(super) async fn admit_step(self: &Arc<Self>) -> Result<()> {
        let config = &self.services.config;
        loop {
            let (is_window_full, is_tail_full, durable_lsn, current, unpromoted_bytes) = {
                let state = self.state.lock();
                state.check_not_lost()?;
                let is_tail_full = state.is_tail_full(config) || self.is_tail_memory_exhausted(&state);
                let unpromoted_bytes = state.tail_bytes + state.get_hot_pack_bytes();
                let pipeline = &state.pipeline;
                (pipeline.is_full(config), is_tail_full, pipeline.durable_lsn, state.current, unpromoted_bytes)
            };
            if is_window_full {
                self.wait_until_durable(durable_lsn.next()).await.map_err(|error| error.cause)?;
            } else if is_tail_full {
                Box::pin(self.wait_for_shorter_tail()).await?;
            } else {
                let is_congested = || self.get_backlog().is_congested();
                let admission = self
                    .get_account(&current)
                    .admit_step(unpromoted_bytes, config.admission_timeout, is_congested)
                    .await;
                return admission.map_err(|error| self.get_backlog().convert_credit_error(error));
            }
        }
    }

    /// The memory sweep can neither checkpoint nor evict a session while a job replaces its tail, which takes long if
    /// bulk storage is slow. Such a tail must stop growing instead.
    fn is_tail_memory_exhausted(&self, state: &State) -> bool {
        let min_bytes = self.services.config.max_checkpoint_page_bytes / LONG_TAIL_DIVISOR;
        self.services.memory.is_exhausted()
            && state.maintenance.is_replacing_tail()
            && state.snapshot.as_ref().is_some_and(|snapshot| snapshot.tail.memory_bytes() > min_bytes)
    }

    async fn wait_for_shorter_tail(self: &Arc<Self>) -> Result<()> {
        let config = &self.services.config;
        let deadline = tokio::time::Instant::now() + config.admission_timeout;
        metrics::counter!("quirelog_tail_stalls_total").increment(1);
        loop {
            let changed = self.changed.notified();
            {
                let mut state = self.state.lock();
                state.check_not_lost()?;
                if self.is_tail_memory_exhausted(&state) {
                    // This also ends a slow upload of the tail.
                    if !state.maintenance.is_checkpoint_pending() && state.maintenance.can_checkpoint() {
                        request_checkpoint(self, &mut state);
                        continue;
                    }
                } else if !state.is_tail_full(config) {
                    return Ok(());
                }
                // A tail that was loaded at this size has no job yet.
                dispatch_after_commit(self, &mut state);
                if tokio::time::Instant::now() >= deadline {
                    if !state.is_tail_full(config) {
                        return Err(Error::MemoryExhausted("changes that await a checkpoint (--tail-memory)"));
                    }
                    let cause = state.maintenance.get_checkpoint_error();
                    return Err(cause.unwrap_or(Error::StoreUnavailable("checkpoints are behind the commits".into())));
                }
            }
            // Memory that other sessions free notifies no one.
            let poll_at = deadline.min(tokio::time::Instant::now() + MEMORY_POLL_INTERVAL);
            tokio::time::timeout_at(poll_at, changed).await.ok();
        }
    }

    pub(super) async fn commit(
        self: &Arc<Self>,
        view: View,
        write_set: WriteSet,
        summary: WorkflowSummary,
    ) -> Result<Gate, CommitError> {
        let base = view.0.state;
        if view.0.uid != self.ownership.uid {
            return Err(CommitError::not_committed(Error::StaleView));
        }
        // Without other references, the commit updates the snapshot in place.
        drop(view);
        let WriteSet { page_size, page_count, checksum, pages, upper_pages } = write_set;
        let state = DatabaseState { lsn: base.lsn.next(), page_size, page_count, checksum };
        match pages {
            WrittenPages::Memory(writes) => {
                let deltas = encode_deltas(&writes);
                if deltas.len() > self.services.config.max_blob_bytes {
                    return Box::pin(self.commit_staged(base, state, WrittenPages::Memory(writes), summary)).await;
                }
                let (uid, epoch) = (self.ownership.uid, self.ownership.epoch);
                let record = CommitRecord { uid, epoch, previous_checksum: base.checksum, state, summary, deltas };
                self.commit_record(base, record, writes, upper_pages).await.map_err(CommitError::not_committed)?;
                Ok(self.wait_until_durable(state.lsn))
            }
            pages => Box::pin(self.commit_staged(base, state, pages, summary)).await,
        }
    }

    /// The session's other steps wait too. So after a refusal, those that do not fit either fail without a wait.
    async fn wait_for_debit<'a>(&self, account: &'a Arc<Account>, charge_bytes: u64) -> Result<Debit<'a>> {
        let timeout = self.services.config.admission_timeout;
        let was_refused = self.state.lock().credit_refused_at.is_some_and(|time| time.elapsed() < timeout);
        if was_refused && account.lacks_room_for(charge_bytes) {
            account.count_refused_step();
            return Err(self.get_backlog().convert_credit_error(Error::HotTierFull));
        }
        let _reservation = self.get_backlog().create_reservation();
        let debit = account.wait_for_debit(charge_bytes, timeout, || self.get_backlog().is_congested()).await;
        if matches!(debit, Err(Error::HotTierFull)) {
            self.state.lock().credit_refused_at = Some(tokio::time::Instant::now());
        }
        debit.map_err(|error| self.get_backlog().convert_credit_error(error))
    }

    async fn commit_record(
        self: &Arc<Self>,
        base: DatabaseState,
        record: CommitRecord,
        writes: Vec<PageWrite>,
        upper_pages: Vec<Page>,
    ) -> Result<()> {
        let charge_bytes = get_record_charge(&record);
        let account = self.get_account(&record.state);
        let room = match account.upload_pacer.needs_pacing(charge_bytes) {
            true => Box::pin(account.upload_pacer.pace_record(charge_bytes)).await,
            false => None,
        };
        let lsn = record.state.lsn;
        let debit = match account.try_debit(charge_bytes) {
            Some(debit) => debit,
            None => Box::pin(self.wait_for_debit(account, charge_bytes)).await?,
        };
        quirelog_faults::reach("commit.prepared");
        loop {
            {
                let state = &mut *self.state.lock();
                state.check_not_lost()?;
                if state.current != base || state.is_publishing_commit {
                    return Err(Error::StaleView);
                }
                if let Some(snapshot) = &mut state.snapshot {
                    let snapshot = Arc::make_mut(snapshot);
                    snapshot.state = record.state;
                    snapshot.tail.add_upper_pages(upper_pages, base.lsn);
                    snapshot.tail.apply_commit(&record.state, writes.into_iter().map(|write| write.after));
                    state.current = record.state;
                    state.summary = record.summary;
                    state.tail_bytes += charge_bytes;
                    self.append_record(&mut state.pipeline, record);
                    self.update_memory_charge(state);
                    dispatch_after_commit(self, state);
                    break;
                }
            }
            // The session was evicted while the step ran.
            self.get_view().await?;
        }
        drop(debit);
        if let Some(room) = room {
            let gate = self.wait_until_durable(lsn);
            tokio::spawn(async move { (gate.await.is_ok(), drop(room)) });
        }
        quirelog_faults::reach("commit.sent");
        COMMIT_COUNT.increment(1);
        COMMIT_BYTES.increment(charge_bytes);
        Ok(())
    }
}
