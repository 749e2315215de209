//! Snapshots of past states. A hold in the shard keeps one from expiring, and any process loads it from the bucket.

mod by_time;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_backup::{Listing, Lookup, PastState, ShardArchive, fetch_retention, fetch_status, get_cutoff_ms};
use quirelog_format::{Lsn, PageSource, PinId, SessionId, SessionUid, ShardId};
use quirelog_pages::{ImageHistory, ImageVerifier, Pages, View};
use quirelog_protocol::StoreError;
use quirelog_protocol::shard::{
    ArchiveCommand, ArchiveQuery, ArchiveStatus, Command, Query, Rejection, Reply, RetentionLease, SessionImage,
    get_first_position, get_position_generation,
};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::clock::format_time;
use crate::engine::Engine;
use crate::error::{Error, ErrorCode, Result};

/// Each search holds indexes and an image in memory, outside the pools of admission.
const MAX_SEARCH_COUNT: usize = 4;
const MAX_CACHED_BYTES: usize = 128 << 20;
const MAX_CACHE_IDLE_TIME: Duration = Duration::from_secs(60);
/// How long a request for a recent state waits for the archiver, in intervals.
const MAX_WAIT_INTERVAL_COUNT: u32 = 4;
const MIN_WAIT_TIME: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, serde::Serialize, serde::Deserialize)]
pub enum PastPoint {
    Lsn(Lsn),
    /// Unix time in milliseconds.
    Time(u64),
}

/// The `committed_at_ms` of the journal entries on either side of the time that selected a state.
#[derive(Clone, Copy, Debug, Default)]
pub struct NeighborTimes {
    /// `None` if the state's journal is empty.
    pub last_ms: Option<u64>,
    /// `None` if the backup has no later entry of that incarnation.
    pub next_ms: Option<u64>,
}

/// The images of recently read snapshots, least recently used first.
pub struct ImageCache {
    entries: Mutex<Vec<(PinId, SessionImage, Instant)>>,
    search_permits: Semaphore,
}

impl Default for ImageCache {
    fn default() -> Self {
        Self { entries: Mutex::default(), search_permits: Semaphore::new(MAX_SEARCH_COUNT) }
    }
}

impl ImageCache {
    fn find_image(&self, pin: PinId) -> Option<SessionImage> {
        let mut entries = self.entries.lock();
        let index = entries.iter().position(|(other, ..)| *other == pin)?;
        let (_, image, _) = entries.remove(index);
        entries.push((pin, image.clone(), Instant::now()));
        Some(image)
    }

    fn insert_image(&self, pin: PinId, image: SessionImage) {
        let get_size_bytes = |(_, image, _): &(_, SessionImage, _)| {
            let blob_sizes = image.blobs.iter().map(|(_, blob)| blob.len());
            blob_sizes.chain(image.tail.iter().map(|record| record.deltas.len())).sum::<usize>()
        };
        let mut entries = self.entries.lock();
        entries.push((pin, image, Instant::now()));
        while entries.iter().map(get_size_bytes).sum::<usize>() > MAX_CACHED_BYTES {
            entries.remove(0);
        }
    }

    pub fn drop_unused_images(&self) {
        self.entries.lock().retain(|(.., used_at)| used_at.elapsed() < MAX_CACHE_IDLE_TIME);
    }
}

/// Releases a hold if the request that created it is cancelled.
struct RetentionLeaseGuard {
    pages: Pages,
    pin: PinId,
    should_release: bool,
}

impl RetentionLeaseGuard {
    fn into_pin(mut self) -> PinId {
        self.should_release = false;
        self.pin
    }

    async fn release_hold(mut self) -> Result<()> {
        let result = self.pages.release_pin(self.pin).await;
        self.should_release = false;
        Ok(result?)
    }
}

impl Drop for RetentionLeaseGuard {
    fn drop(&mut self) {
        if self.should_release
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            let (pages, pin) = (self.pages.clone(), self.pin);
            // If the release fails, the hold expires.
            runtime.spawn(async move { pages.release_pin(pin).await });
        }
    }
}

/// One request's search of a shard's archive.
struct Search<'a> {
    engine: &'a Engine,
    session: &'a SessionId,
    shard: ShardId,
    archive: ShardArchive,
    ttl_ms: u64,
    cutoff_ms: u64,
}

impl Engine {
    /// Holds the state that `session` had at `point`, also if it has been deleted since.
    pub async fn create_past_snapshot(
        &self,
        session: &SessionId,
        point: PastPoint,
        ttl_ms: u64,
    ) -> Result<(PinId, View, NeighborTimes)> {
        let _permit = self.backup.images.search_permits.acquire().await;
        let search = self.start_search(session, ttl_ms).await?;
        match point {
            PastPoint::Lsn(lsn) => search.hold_lsn(lsn).await.map(|(pin, view)| (pin, view, NeighborTimes::default())),
            PastPoint::Time(time_ms) => search.hold_time(time_ms).await,
        }
    }

    /// Whether the state `view` of the hold `pin` is in a history that a shard's restore or a forced recovery has lost. The
    /// session may have used its LSNs and keys again.
    pub async fn is_lost_state(&self, session: &SessionId, pin: PinId, view: &View, ttl_ms: u64) -> Result<bool> {
        let status = fetch_status(&*self.store, pin.shard()).await?;
        if get_position_generation(self.fetch_hold(session, pin).await?.base_position) == status.generation {
            return Ok(false);
        }
        let _permit = self.backup.images.search_permits.acquire().await;
        let search = self.start_search(session, ttl_ms).await?;
        search.wait_for_events(&status).await?;
        let mut history = search.archive.open_history(session, status.generation).await?;
        let Some(state) = history.find_state(view.get_uid(), view.state().lsn).await? else { return Ok(true) };
        let (guard, surviving_view) = search.create_hold(&state).await?;
        guard.release_hold().await?;
        Ok(surviving_view.state() != view.state())
    }

    /// Holds the last state of the deleted incarnation `uid` of `session`, which must be the last one unless `accepts_successor`.
    pub async fn create_deleted_snapshot(
        &self,
        session: &SessionId,
        uid: SessionUid,
        accepts_successor: bool,
        ttl_ms: u64,
    ) -> Result<(PinId, View)> {
        let _permit = self.backup.images.search_permits.acquire().await;
        let search = self.start_search(session, ttl_ms).await?;
        let status = fetch_status(&*self.store, search.shard).await?;
        search.wait_for_events(&status).await?;
        let mut history = search.archive.open_history(session, status.generation).await?;
        if !accepts_successor && history.has_deleted_successor(uid).await? {
            return Err(Error::invalid_request(format!(
                "session {:?} was created and deleted again after that state, and the restore would not list what it received \
                 then; if a restore created it, restore one of its states first, or else pass accept_unlisted=true",
                session.as_str()
            )));
        }
        match history.find_deleted_state(uid).await? {
            Some(state) => search.hold_state(&state).await,
            None => {
                let cause = "Without it, a restore cannot list what it undoes; clone the earlier state instead. ";
                Err(search.describe_absence("its delete", cause).await)
            }
        }
    }

    /// Returns the state of the incarnation `uid` at `lsn`, with those before it that the same image of the backup has. The caller
    /// must hold an earlier state, which keeps them from expiring.
    pub async fn open_past_history(&self, session: &SessionId, uid: SessionUid, lsn: Lsn) -> Result<Arc<ImageHistory>> {
        let _permit = self.backup.images.search_permits.acquire().await;
        let search = self.start_search(session, 0).await?;
        let status = fetch_status(&*self.store, search.shard).await?;
        let (archive, generation) = (&search.archive, status.generation);
        let find_state = || async move { archive.open_history(session, generation).await?.find_state(uid, lsn).await };
        let mut state = find_state().await?;
        if state.is_none() {
            search.wait_for_events(&status).await?;
            state = find_state().await?;
        }
        let Some(state) = state else { return Err(search.describe_absence(&format!("LSN {lsn}"), "").await) };
        let cluster = self.membership.get_routes().map.settings.cluster_id;
        let verifier = ImageVerifier::new(self.backup.bucket.store.clone(), cluster);
        Ok(verifier.open_history(search.archive.load_state(&state).await?)?)
    }

    async fn start_search<'a>(&'a self, session: &'a SessionId, ttl_ms: u64) -> Result<Search<'a>> {
        let shard = self.find_shard(session);
        let status = fetch_status(&*self.store, shard).await?;
        let archive = self.get_shard_archive(shard).skip_to(status.expired_position);
        let cutoff_ms = get_cutoff_ms(&status, self.clock.read_time().earliest_ms());
        if status.retention_ms == 0 {
            let advice = "turn it on with `quirelog backup retention`";
            return Err(Error::invalid_request(format!("no history is retained, because the backup is off; {advice}")));
        }
        Ok(Search { engine: self, session, shard, archive, ttl_ms, cutoff_ms })
    }

    /// Renews the hold `pin` and returns its state. `SnapshotExpired` if it is gone or belongs to another session.
    pub async fn open_past_snapshot(&self, session: &SessionId, pin: PinId) -> Result<View> {
        let hold = self.fetch_hold(session, pin).await?;
        let load_image = || async {
            if let Some(image) = self.backup.images.find_image(pin) {
                return Ok(image);
            }
            let _permit = self.backup.images.search_permits.acquire().await;
            let image =
                self.check_load(session, pin, self.get_shard_archive(pin.shard()).load_held_state(pin, &hold).await);
            let image = image.await?;
            self.backup.images.insert_image(pin, image.clone());
            Ok(image)
        };
        self.pages.open_hold(session, pin, load_image).await
    }

    /// A purge ends the hold `pin` and then rewrites its segments. A load that fails in between has found no damage.
    async fn check_load(
        &self,
        session: &SessionId,
        pin: PinId,
        load: quirelog_backup::Result<SessionImage>,
    ) -> Result<SessionImage> {
        if load.is_err() {
            self.fetch_hold(session, pin).await?;
        }
        Ok(load?)
    }

    pub async fn fetch_hold(&self, session: &SessionId, pin: PinId) -> Result<RetentionLease> {
        match self.store.query(pin.shard(), Query::Archive(ArchiveQuery::GetHold(pin))).await? {
            Reply::RetentionLease(hold) if hold.session == *session => Ok(hold),
            Reply::RetentionLease(_) => Err(quirelog_pages::Error::PinExpired.into()),
            _ => Err(Error::from_unexpected_reply("GetHold")),
        }
    }
}

impl Search<'_> {
    /// An id can have had several incarnations at `lsn`. The newest one counts.
    async fn hold_lsn(&self, lsn: Lsn) -> Result<(PinId, View)> {
        let live = self.fetch_listing().await?;
        let status = fetch_status(&*self.engine.store, self.shard).await?;
        let open_history = || self.archive.open_history(self.session, status.generation);
        if lsn <= live.lsn
            && let Lookup::Found(state) = open_history().await?.find_lsn(lsn, live, self.cutoff_ms).await?
            && Some(state.get_uid()) == live.uid
        {
            return self.hold_state(&state).await;
        }
        self.wait_for_events(&status).await?;
        let mut history = open_history().await?;
        let create_lag_error =
            || Error::new(ErrorCode::BulkUnavailable, "the bucket does not list the latest changes of the shard");
        match history.find_lsn(lsn, live, self.cutoff_ms).await? {
            Lookup::FoundBeforeGap { deleted_uid, .. } if !self.is_delete_recorded(deleted_uid).await? => {
                if history.read_end_position().await? < status.end_position {
                    return Err(create_lag_error());
                }
                let cause = "The session was deleted during a gap, in which a later session of that id may have reached \
                             the LSN; select the state by its time. ";
                Err(self.describe_absence(&format!("LSN {lsn}"), cause).await)
            }
            Lookup::Found(state) | Lookup::FoundBeforeGap { state, .. }
                if self.has_successor_in_gap(&state).await? =>
            {
                let cause = "A later session of that id reached it during a gap; select an earlier one by its time. ";
                Err(self.describe_absence(&format!("LSN {lsn}"), cause).await)
            }
            Lookup::Found(state) | Lookup::FoundBeforeGap { state, .. } => self.hold_state(&state).await,
            Lookup::Absent(_) if history.read_end_position().await? < status.end_position => Err(create_lag_error()),
            Lookup::Absent(lsns) => {
                let range =
                    lsns.map(|lsns| format!("It has LSNs from {} to {} of the session. ", lsns.start(), lsns.end()));
                Err(self.describe_absence(&format!("LSN {lsn}"), &range.unwrap_or_default()).await)
            }
        }
    }

    /// Whether the shard knows of every successor of `uid` that the bucket lacks.
    async fn is_delete_recorded(&self, uid: SessionUid) -> Result<bool> {
        let query = ArchiveQuery::CheckDeleteRecord { session: self.session.clone(), uid };
        match self.engine.store.query(self.shard, Query::Archive(query)).await {
            Ok(_) => Ok(true),
            Err(StoreError::Rejected(Rejection::NotFound)) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }

    /// Whether a later incarnation, of which the bucket may have no trace, reached the LSN of `state`.
    async fn has_successor_in_gap(&self, state: &PastState) -> Result<bool> {
        let deletes = fetch_retention(&*self.engine.store, self.shard).await?.unarchived_deletes;
        Ok(deletes.iter().any(|(session, delete)| {
            session == self.session && delete.last_uid > state.get_uid() && delete.max_lsn >= state.get_lsn()
        }))
    }

    async fn fetch_listing(&self) -> Result<Listing> {
        let query = |query| self.engine.store.query(self.shard, query);
        let (uid, lsn) = match query(Query::GetSession(self.session.clone())).await {
            Ok(Reply::Status(status)) => (Some(status.uid), status.state.lsn),
            Ok(_) | Err(StoreError::Rejected(Rejection::NotFound)) => (None, Lsn(0)),
            Err(error) => return Err(error.into()),
        };
        let Reply::Tombstone(tombstone) = query(Query::GetTombstone(self.session.clone())).await? else {
            return Err(Error::from_unexpected_reply("GetTombstone"));
        };
        Ok(Listing { uid, lsn, tombstone: tombstone.map(|tombstone| tombstone.sequence) })
    }

    /// Returns once the bucket has the events that `status` lists, and the start of its generation.
    async fn wait_for_events(&self, status: &ArchiveStatus) -> Result<()> {
        let position = status.end_position.max(get_first_position(status.generation) + 1);
        self.wait_for_archiver(|status| status.start_position >= position).await
    }

    async fn hold_state(&self, state: &PastState) -> Result<(PinId, View)> {
        self.create_hold(state).await.map(|(guard, view)| (guard.into_pin(), view))
    }

    async fn create_hold(&self, state: &PastState) -> Result<(RetentionLeaseGuard, View)> {
        let (engine, session, lsn) = (self.engine, self.session.clone(), state.get_lsn());
        let hold = RetentionLease {
            session,
            uid: state.get_uid(),
            lsn,
            base_position: state.base_position,
            ttl_ms: self.ttl_ms,
        };
        let (reply, pages) =
            (engine.store.submit(self.shard, Command::Archive(ArchiveCommand::Hold(hold))), engine.pages.clone());
        // Only the reply names the hold, so it is awaited even after a cancellation.
        let creation = tokio::spawn(async move {
            reply.await.map(|reply| match reply {
                Reply::ArchiveHeld(pin) => Some(RetentionLeaseGuard { pages, pin, should_release: true }),
                _ => None,
            })
        });
        let guard = match creation.await.map_err(|_| Error::unavailable("this process has stopped"))? {
            Ok(Some(guard)) => guard,
            Ok(None) => return Err(Error::from_unexpected_reply("Hold")),
            Err(StoreError::Rejected(Rejection::PinExpired)) => {
                return Err(self.describe_absence(&format!("LSN {lsn}"), "").await);
            }
            Err(error) => return Err(error.into()),
        };
        let pin = guard.pin;
        let open = async {
            // The lease renews the hold, so it precedes every request to the bucket.
            let lease = engine.pages.lease_hold(pin).await?;
            // A purge ends the holds that exist, and the shard refuses new ones until the bucket has its record.
            if self.archive.is_purged(self.session, state.get_uid(), state.base_position).await? {
                return Err(self.describe_absence(&format!("LSN {lsn}"), "").await);
            }
            let image = engine.check_load(self.session, pin, self.archive.load_state(state).await).await?;
            engine.backup.images.insert_image(pin, image.clone());
            Ok(engine.pages.open_archived_image(image, lease)?)
        };
        match open.await {
            Ok(view) => Ok((guard, view)),
            Err(error) => {
                // If this fails too, the hold expires.
                let _ = guard.release_hold().await;
                Err(self.explain_expiry(state, error).await)
            }
        }
    }

    /// Replaces `SnapshotExpired` from a hold of `state` that this search created. Unless a purge has ended the hold, its
    /// renewals were late.
    async fn explain_expiry(&self, state: &PastState, error: Error) -> Error {
        if error.code != ErrorCode::SnapshotExpired {
            return error;
        }
        let (uid, lsn) = (state.get_uid(), state.get_lsn());
        // A purge is pending until the bucket has its record.
        let is_purged = async {
            let purges = fetch_status(&*self.engine.store, self.shard).await?.purges;
            Ok::<_, Error>(
                purges.iter().any(|purge| purge.covers_incarnation(self.session, uid))
                    || self.archive.is_purged(self.session, uid, state.base_position).await?,
            )
        };
        match is_purged.await {
            Ok(true) => self.describe_absence(&format!("LSN {lsn}"), "").await,
            Ok(false) => Error::unavailable(format!(
                "the shard received no renewal of the snapshot of LSN {lsn} within its ttl_ms of {}; repeat the request",
                self.ttl_ms
            )),
            Err(error) => error,
        }
    }

    async fn wait_for_archiver(&self, is_archived: impl Fn(&ArchiveStatus) -> bool) -> Result<()> {
        let timeout = (self.engine.config.backup_interval * MAX_WAIT_INTERVAL_COUNT).max(MIN_WAIT_TIME);
        let started_at = Instant::now();
        while !is_archived(&fetch_status(&*self.engine.store, self.shard).await?) {
            if started_at.elapsed() >= timeout {
                return Err(Error::new(
                    ErrorCode::BulkUnavailable,
                    format!("the backup has not caught up within {timeout:?}"),
                ));
            }
            sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn describe_absence(&self, point: &str, lsn_range: &str) -> Error {
        let ranges = match fetch_status(&*self.engine.store, self.shard).await {
            Ok(status) => status.ranges_ms,
            Err(error) => return error.into(),
        };
        let ranges = ranges.into_iter().filter(|range| range.1 >= self.cutoff_ms);
        let ranges: Vec<_> = ranges
            .map(|(first, last)| format!("{} to {}", format_time(first.max(self.cutoff_ms)), format_time(last)))
            .collect();
        let ranges = if ranges.is_empty() { "no time yet".to_owned() } else { ranges.join(", and ") };
        let session = self.session.as_str();
        Error::not_found(format!(
            "the backup has no state of session {session:?} at {point}. {lsn_range}The retained history covers {ranges}"
        ))
    }
}
