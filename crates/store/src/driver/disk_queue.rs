//! Turns the core's log writes and jobs into blocking tasks, and their results into inputs.
//!
//! Log writes that arrive during an fsync, from any group and partition, share the next one.

use std::collections::{BTreeMap, VecDeque};
use std::convert::Infallible;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use metrics::{Counter, Histogram, counter, histogram};
use parking_lot::Mutex;
use quirelog_process::{Stage, StageTimer};
use tokio::sync::{mpsc, oneshot};

use crate::node::{Input, Job, JobKind, LogWriter, NodeConfig, NodeStatus, ReplicaStatus};
use crate::storage::{DiskError, DiskResult, Disks, GroupId, LogWrite};

const RECLAIM_INTERVAL: Duration = Duration::from_secs(1);
const SCRUB_INTERVAL: Duration = Duration::from_millis(250);
/// A batch of this size takes no more writes. The log refuses one above 2 GiB, which a long stall could otherwise collect.
const FULL_BATCH_BYTES: usize = 128 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskQueue {
    /// Tasks run one at a time, in order.
    Log,
    /// The tasks of one group run one at a time, in order.
    Write(GroupId),
    /// Tasks run in any order.
    Read,
}

pub type DiskTask = Box<dyn FnOnce() + Send>;

/// Runs tasks that block on the disks, after `schedule` has returned.
pub trait DiskScheduler: Send + Sync {
    fn schedule(&self, queue: DiskQueue, task: DiskTask);
}

pub struct DiskQueues {
    disks: Disks,
    scheduler: Arc<dyn DiskScheduler>,
    /// `None` after a failed write: a later fsync could succeed without having saved the earlier data.
    writer: Mutex<Option<LogWriter>>,
    /// Each has a scheduled task.
    queued_batches: Mutex<VecDeque<LogBatch>>,
    events: Vec<mpsc::UnboundedSender<DiskResult<Input>>>,
    /// For metrics only: the latest log write of each partition.
    write_intervals: Mutex<BTreeMap<usize, Range<Instant>>>,
    write_duration: Histogram,
    log_bytes: Counter,
    buffer_bytes: Counter,
}

#[derive(Default)]
struct LogBatch {
    writes: Vec<LogWrite>,
    size_bytes: usize,
    /// The last sequence number of each partition that has writes.
    sequences: BTreeMap<usize, u64>,
}

impl DiskQueues {
    pub fn new(
        disks: Disks,
        writer: LogWriter,
        scheduler: Arc<dyn DiskScheduler>,
        events: Vec<mpsc::UnboundedSender<DiskResult<Input>>>,
    ) -> Self {
        Self {
            disks,
            scheduler,
            writer: Mutex::new(Some(writer)),
            queued_batches: Mutex::default(),
            events,
            write_intervals: Mutex::default(),
            write_duration: histogram!("quirelog_store_log_write_seconds"),
            log_bytes: counter!("quirelog_store_log_written_bytes_total"),
            buffer_bytes: counter!("quirelog_store_buffer_written_bytes_total"),
        }
    }

    /// An event for a stopped node is dropped.
    pub fn send_event(&self, partition: usize, event: DiskResult<Input>) {
        let _ = self.events[partition].send(event);
    }

    /// An error or a panic in `task` stops the node.
    fn schedule_task(self: &Arc<Self>, queue: DiskQueue, task: impl FnOnce(&Self) -> DiskResult<()> + Send + 'static) {
        let queues = self.clone();
        let checked_task = move || {
            let result = catch_unwind(AssertUnwindSafe(|| task(&queues)));
            if let Err(error) = result.unwrap_or_else(|_| Err(DiskError::Io(format!("a {queue:?} task panicked")))) {
                queues.send_event(0, Err(error));
            }
        };
        self.scheduler.schedule(queue, Box::new(checked_task));
    }

    pub fn write_log(self: &Arc<Self>, partition: usize, writes: Vec<LogWrite>, sequence: u64) {
        if writes.is_empty() {
            return;
        }
        let mut batches = self.queued_batches.lock();
        let open_batch = batches.pop_back_if(|batch| batch.size_bytes < FULL_BATCH_BYTES);
        let is_scheduled = open_batch.is_some();
        let mut batch = open_batch.unwrap_or_default();
        batch.size_bytes += writes.iter().flat_map(|write| &write.entries).map(|entry| entry.data.len()).sum::<usize>();
        batch.writes.extend(writes);
        batch.sequences.insert(partition, sequence);
        batches.push_back(batch);
        drop(batches);
        if !is_scheduled {
            self.schedule_task(DiskQueue::Log, Self::write_next_batch);
        }
    }

    fn write_next_batch(&self) -> DiskResult<()> {
        let Some(batch) = self.queued_batches.lock().pop_front() else { return Ok(()) };
        let mut writer_slot = self.writer.lock();
        let Some(mut writer) = writer_slot.take() else { return Ok(()) };
        let start = Instant::now();
        writer.write(&batch.writes)?;
        *writer_slot = Some(writer);
        let end = Instant::now();
        for (partition, sequence) in batch.sequences {
            self.write_intervals.lock().insert(partition, start..end);
            self.send_event(partition, Ok(Input::Persisted(sequence)));
        }
        self.write_duration.record(end - start);
        for write in &batch.writes {
            let counter = if write.group.is_buffer_log() { &self.buffer_bytes } else { &self.log_bytes };
            counter.increment(write.entries.iter().map(|entry| entry.data.len() as u64).sum());
        }
        Ok(())
    }

    /// For a request that `partition` has just answered. `timer` started at its arrival.
    pub fn record_stages(&self, partition: usize, mut timer: StageTimer) {
        let Some(interval) = self.write_intervals.lock().get(&partition).cloned() else { return };
        timer.end_stage_at(Stage::StoreQueue, interval.start);
        timer.end_stage_at(Stage::StoreFsync, interval.end);
        timer.end_stage(Stage::StoreReply);
    }

    pub fn execute_job(self: &Arc<Self>, partition: usize, job: Job) {
        let queue = if job.kind == JobKind::Read { DiskQueue::Read } else { DiskQueue::Write(job.group) };
        self.schedule_task(queue, move |queues| {
            queues.send_event(partition, Ok(Input::Completed(job.execute(&queues.disks))));
            Ok(())
        });
    }

    /// `None` if the task failed, which stops the node.
    async fn run_read_task<T: Send + 'static>(
        self: &Arc<Self>,
        task: impl FnOnce(&Disks) -> DiskResult<T> + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.schedule_task(DiskQueue::Read, move |queues| task(&queues.disks).map(|output| drop(sender.send(output))));
        receiver.await.ok()
    }

    pub async fn reclaim_applied_space(self: &Arc<Self>) -> Infallible {
        loop {
            tokio::time::sleep(RECLAIM_INTERVAL).await;
            self.run_read_task(|disks| disks.applied.check_unreadable_maps().and(disks.applied.erase_dead_values()))
                .await;
        }
    }

    /// A copy may hold the only remains of a lost value, so `get_status` must show none.
    pub async fn erase_quarantined_copies(self: &Arc<Self>, get_status: impl Fn() -> NodeStatus) -> Infallible {
        loop {
            tokio::time::sleep(RECLAIM_INTERVAL).await;
            let NodeStatus { is_ready, replicas, .. } = get_status();
            let is_intact =
                |replica: &ReplicaStatus| replica.load_error.is_none() && replica.repair.lost_value_count == 0;
            if is_ready && replicas.iter().all(is_intact) {
                let erase_copies = |disks: &Disks| {
                    disks.applied.erase_quarantined_copies();
                    Ok(())
                };
                self.run_read_task(erase_copies).await;
            }
        }
    }

    pub async fn reclaim_log_space(self: &Arc<Self>, config: &NodeConfig) -> Infallible {
        loop {
            tokio::time::sleep(RECLAIM_INTERVAL).await;
            let groups = self.run_read_task(|disks| match disks.log.reclaim_space() {
                // An entry that cannot be moved to a newer file stops mattering once it is truncated.
                Err(DiskError::Corrupt(error)) => {
                    tracing::error!(error, "truncating every group's log to drop a corrupt entry");
                    Ok(disks.log.read_records()?.into_iter().map(|(group, _)| group).collect())
                }
                result => result,
            });
            for group in groups.await.unwrap_or_default().into_iter().map(GroupId::get_raft_group) {
                self.send_event(config.partitions.get_partition(group), Ok(Input::Truncate(group)));
            }
        }
    }

    pub async fn scrub_applied_state(self: &Arc<Self>, config: &NodeConfig) -> Infallible {
        loop {
            tokio::time::sleep(SCRUB_INTERVAL).await;
            if let Some((group, error)) =
                self.run_read_task(|disks| Ok(disks.applied.scrub_next_range())).await.flatten()
            {
                self.send_event(config.partitions.get_partition(group), Ok(Input::Damaged(group, error)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::memory::MemoryDisk;
    use crate::storage::Entry;

    impl DiskScheduler for Mutex<Vec<DiskTask>> {
        fn schedule(&self, _queue: DiskQueue, task: DiskTask) {
            self.lock().push(task);
        }
    }

    #[test]
    fn writes_that_wait_for_a_stalled_disk_form_batches_of_bounded_size() {
        let (disks, tasks) = (Arc::new(MemoryDisk::default()).to_disks(), Arc::new(Mutex::new(Vec::<DiskTask>::new())));
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let writer = LogWriter::open(disks.clone(), 1).unwrap();
        let queues = Arc::new(DiskQueues::new(disks, writer, tasks.clone(), vec![sender]));
        let data = Bytes::from(vec![0; FULL_BATCH_BYTES / 2]);
        for index in 1..=5 {
            let entries = vec![Entry { index, data: data.clone(), ..Entry::default() }];
            let write =
                LogWrite { group: GroupId(1), clear: false, entries, truncate_before: None, record: Bytes::new() };
            queues.write_log(0, vec![write], index);
        }
        tasks.lock().drain(..).for_each(|task| task());
        for expected_sequence in [2, 4, 5] {
            assert!(matches!(receiver.try_recv(), Ok(Ok(Input::Persisted(sequence))) if sequence == expected_sequence));
        }
    }
}
