//! The background tasks: one polls each shard, one reads the marker and keeps it current, and one removes the
//! published tokens that the marker implies.

use std::pin::pin;
use std::time::Duration;

use futures::future::join_all;
use quirelog_format::{ShardId, get_generation};
use quirelog_protocol::StoreError;
use quirelog_protocol::control::{ClusterMap, NodeId};
use quirelog_protocol::heartbeat::ShardNotice;
use quirelog_protocol::shard::{Command, KnownHistory, Query, Receipt, Rejection, Reply, WriterId};
use tokio::time::{Instant, sleep, timeout};

use super::poll_schedule::{Observation, POLL_INTERVAL, PollSchedule};
use super::{RollbackDetector, ShardStatus, Status};
use crate::clock::Clock;
use crate::cluster_metadata::{BucketError, Marker, ShardRecord};
use crate::engine::Membership;

const POLL_RETRY_DELAY: Duration = Duration::from_millis(100);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(10);
/// Large sessions wait for the first successful check of the bucket, and all sessions for a new generation.
const FIRST_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// After this time a shard counts as silent. It must not keep the receipts of the others out of the marker.
pub(super) const SHARD_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the marker names a new generation before its sessions open. In this time every serving process that
/// reaches the bucket reads it, and stops acknowledging steps on the nodes that the recovery declared lost.
const FENCE_DELAY: Duration = Duration::from_secs(2 * POLL_INTERVAL.as_secs());

/// What a process remembers between its updates of the marker.
#[derive(Default)]
struct MarkerWriter {
    /// The placement at the last update that reached every shard.
    shard_replicas: Vec<Vec<NodeId>>,
    /// The generations in the marker, and since when this process has seen them there.
    generations: Option<(Vec<u64>, Instant)>,
}

impl MarkerWriter {
    fn open_fenced_generations(&mut self, marker: &mut Marker, now: Instant, clock: &dyn Clock) {
        let generations: Vec<_> = marker.shards.iter().map(|record| record.receipt.generation).collect();
        self.generations.take_if(|(known_generations, _)| *known_generations != generations);
        let (_, first_seen_at) = self.generations.get_or_insert((generations, now));
        if now - *first_seen_at >= FENCE_DELAY {
            for record in marker.shards.iter_mut().filter(|record| record.open_generation != record.receipt.generation)
            {
                record.open_generation = record.receipt.generation;
                record.opened_at_ms = Some(clock.read_time().latest_ms());
            }
        }
    }
}

impl RollbackDetector {
    pub async fn watch_shard(&self, shard: ShardId, find_notice: impl Fn() -> Option<ShardNotice>) {
        let mut schedule = PollSchedule::new(Instant::now());
        loop {
            let known = self.store.get_known_history(shard);
            let mut poll = pin!(self.wait_for_shard(shard));
            if timeout(SHARD_TIMEOUT, &mut poll).await.is_err() {
                self.silent_shards.send_modify(|shards| _ = shards.insert(shard));
                poll.await;
                self.silent_shards.send_modify(|shards| _ = shards.remove(&shard));
                self.shard_returned.notify_one();
            }
            schedule.record_poll(Instant::now(), known, self.status.borrow().shards[usize::from(shard.0)].receipt);
            while !schedule.is_poll_due(Instant::now(), self.observe_shard(shard, find_notice())) {
                sleep(POLL_INTERVAL / 2).await;
            }
        }
    }

    fn observe_shard(&self, shard: ShardId, notice: Option<ShardNotice>) -> Observation {
        let (known, index) = (self.store.get_known_history(shard), usize::from(shard.0));
        let status = self.status.borrow();
        let ShardStatus { generation, recorded_generation, is_rolled_back, .. } = status.shards[index];
        let is_expected = |notice: ShardNotice| get_generation(notice.sequence.0) == generation;
        Observation {
            known,
            marker_receipt: status.marker.as_ref().ok().map(|marker| marker.shards[index].receipt),
            has_notice: notice.is_some_and(is_expected) && generation >= recorded_generation && !is_rolled_back,
        }
    }

    /// Returns whether `shard` has answered, or is known to be rolled back.
    pub(super) async fn poll_shard(&self, shard: ShardId) -> bool {
        self.record_poll_start(shard);
        self.probe_shard(shard).await
    }

    /// As `poll_shard`, for a caller that may not await the answer. It never makes `shard` count as unavailable.
    pub(super) async fn probe_shard(&self, shard: ShardId) -> bool {
        self.fetch_receipt(shard, Receipt::default(), false).await.is_some() || self.check_shard(shard).is_err()
    }

    async fn wait_for_shard(&self, shard: ShardId) {
        while !self.poll_shard(shard).await {
            sleep(POLL_RETRY_DELAY).await;
        }
    }

    /// That presents them too, so it also follows the return of a silent shard, which may have been restored without a hold.
    pub async fn remove_tokens(&self, membership: &Membership) {
        loop {
            let _ = timeout(CLEANUP_INTERVAL, self.shard_returned.notified()).await;
            if self.is_designated_writer(&membership.get_routes().map)
                && let Err(error) = self.remove_implied_tokens().await
            {
                tracing::debug!(%error, "cannot remove the published receipts");
            }
        }
    }

    /// An object is deleted only after a marker with later receipts of all shards has been written.
    async fn remove_implied_tokens(&self) -> Result<(), BucketError> {
        let paths = self.find_included_tokens().await?;
        if paths.is_empty() {
            return Ok(());
        }
        let receipts =
            join_all(self.list_shards().map(|shard| self.fetch_receipt(shard, Receipt::default(), false))).await;
        let is_implied = |status: &Status| {
            status.marker.as_ref().is_ok_and(|marker| {
                let mut pairs = marker.shards.iter().zip(&receipts);
                pairs.all(|(record, receipt)| receipt.is_some_and(|receipt| record.receipt >= receipt))
            })
        };
        let mut status = self.status.subscribe();
        if timeout(CLEANUP_INTERVAL, status.wait_for(is_implied)).await.is_err() {
            return Ok(());
        }
        self.metadata.delete_objects(paths).await
    }

    fn is_designated_writer(&self, map: &ClusterMap) -> bool {
        map.slots[0].server == Some(self.verifier.server)
    }

    pub async fn watch_bucket(&self, membership: &Membership, clock: &dyn Clock) {
        let mut writer = MarkerWriter::default();
        let mut is_verified = self.verifier.gate.check().is_ok();
        loop {
            let map = membership.get_routes().map.clone();
            let started_at = Instant::now();
            let marker = self.read_current_marker().await;
            self.verifier.record_access(marker.is_ok(), started_at);
            is_verified |= marker.is_ok();
            if (!is_verified || self.verifier.check_mismatch().is_err())
                && matches!(marker, Err(BucketError::Mismatch(_)))
            {
                // The options of this process are wrong, so the others can serve its sessions.
                membership.start_draining();
            }
            let marker = match marker {
                Ok(marker) if self.is_designated_writer(&map) || self.has_unopened_generation(&marker) => {
                    self.update_marker(marker, &mut writer, &map.shard_replicas, clock).await
                }
                marker => marker,
            };
            let is_waiting = !is_verified || marker.as_ref().is_ok_and(|marker| self.has_unopened_generation(marker));
            self.publish_marker(marker);
            let placement_change = membership.wait_for_routes(|routes| routes.map.shard_replicas != map.shard_replicas);
            let _ = timeout(if is_waiting { FIRST_CHECK_INTERVAL } else { POLL_INTERVAL }, placement_change).await;
        }
    }

    /// Reports each marker that this process has written to the verifier.
    pub async fn report_marker_progress(&self, membership: &Membership) {
        let mut status = self.status.subscribe();
        loop {
            status.changed().await.expect("self holds the sender");
            if !self.is_designated_writer(&membership.get_routes().map) {
                continue;
            }
            let marker = status.borrow_and_update().marker.clone();
            if let Ok(marker) = marker {
                self.verifier.record_marker_progress(&marker).await;
            }
        }
    }

    fn has_unopened_generation(&self, marker: &Marker) -> bool {
        let status = self.status.borrow();
        status.shards.iter().zip(&marker.shards).any(|(shard, record)| shard.generation > record.open_generation)
    }

    async fn update_marker(
        &self,
        stored_marker: Marker,
        writer: &mut MarkerWriter,
        shard_replicas: &[Vec<NodeId>],
        clock: &dyn Clock,
    ) -> Result<Marker, BucketError> {
        // A backup from before a change of replicas names the wrong voters, so even an idle shard gets a new receipt.
        let should_extend = writer.shard_replicas != shard_replicas;
        let mut marker = stored_marker.clone();
        marker.new_endpoints.clear();
        marker.path = self.verifier.location.as_ref().map(|location| location.path.clone());
        writer.open_fenced_generations(&mut marker, Instant::now(), clock);
        let update_record = async |(shard, record): (ShardId, &mut ShardRecord)| {
            let receipt = timeout(SHARD_TIMEOUT, self.fetch_receipt(shard, record.receipt, should_extend)).await;
            let Some(receipt) = receipt.ok().flatten() else {
                // A marker that was deleted must regain the generation of a silent shard too, or the gate stays closed.
                let last_receipt = self.get_receipt_of_recorded_generation(shard)?;
                if last_receipt.generation > record.receipt.generation {
                    record.receipt = last_receipt;
                }
                return None;
            };
            record.receipt = receipt;
            Some(())
        };
        let updates = join_all(self.list_shards().zip(&mut marker.shards).map(update_record)).await;
        let marker = self.metadata.update_marker(&stored_marker, marker).await?;
        if updates.iter().all(Option::is_some) {
            writer.shard_replicas = shard_replicas.to_vec();
        }
        Ok(marker)
    }

    /// Returns the shard's last receipt, if it answers and its history includes `recorded`.
    async fn fetch_receipt(&self, shard: ShardId, recorded: Receipt, should_extend: bool) -> Option<Receipt> {
        let known = KnownHistory { recorded, ..KnownHistory::default() };
        let command = Command::ExtendHistory { writer: WriterId::from_random(self.verifier.server.0), known };
        let reply = if should_extend {
            self.store.submit(shard, command.clone())
        } else {
            self.store.query(shard, Query::CheckHistory(known))
        };
        match reply.await {
            Ok(Reply::Receipt(receipt)) => {
                self.publish_shard(shard, Some(receipt));
                return Some(receipt);
            }
            Err(StoreError::Rejected(Rejection::RolledBack)) => {
                self.publish_shard(shard, None);
                // A query cannot change the shard. The command makes it refuse the processes without a token too.
                let _ = self.store.submit(shard, command).await;
            }
            Ok(_) | Err(_) => {}
        }
        None
    }
}
