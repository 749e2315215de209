//! The serving process's side of the hot tier budget.
//!
//! A record's charge is debited before the record is sent, so the shard never has to refuse one. Credit is requested
//! in the background before it runs out or expires. Each shard and class has its own account and lock.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use quirelog_format::ShardId;
use quirelog_protocol::Store;
use quirelog_protocol::control::{ClusterSettings, ServerId};
use quirelog_protocol::shard::{CREDIT_VALIDITY_MS, Command, CreditClass, CreditGrant, Reply, ShardUsage};
use quirelog_random::Backoff;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::upload_pacer::UploadPacer;
use crate::{Error, Result};

const VALIDITY: Duration = Duration::from_millis(CREDIT_VALIDITY_MS);
/// How long a step waits for a shard that is slow but has denied nothing. A commit waits as long for its reply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// Room that the account or its shard must have before a step runs, which covers a typical record. It is not reserved:
/// in a tiny share, the reservations of all servers would leave none.
const ADMISSION_BYTES: u64 = 4 << 10;
const MIN_TARGET_BYTES: u64 = 64 << 10;
const MAX_TARGET_BYTES: u64 = 16 << 20;
/// The target doubles if credit runs low sooner than this after a reply, and halves if that takes ten times longer.
/// Measured from the request, it would never grow on a slow shard, and would cap the commits per round trip. The half
/// that is left then lasts through an election, in which commits go on but no credit is granted. Finding a silent leader's
/// successor takes over a second.
const TARGET_REQUEST_INTERVAL: Duration = Duration::from_secs(2);
/// Delays after requests that a full shard could not satisfy. Each request is a logged command, and every process asks.
const DENIAL_BACKOFF: Backoff = Backoff::new(Duration::from_millis(20), Duration::from_millis(640));
/// The shortest time over which a shard's use counts as falling.
const TREND_INTERVAL: Duration = Duration::from_secs(1);
/// Throttling grows from nothing to its full strength between these fractions of the budget.
const THROTTLE_START: f64 = 0.66;
const THROTTLE_END: f64 = 0.78;
/// Delay of a step at full strength, for each promotion threshold's worth of unpromoted bytes.
const THROTTLE_DELAY: Duration = Duration::from_millis(50);

pub(crate) struct Credit {
    /// By shard, then by class.
    accounts: Vec<[Arc<Account>; 2]>,
}

pub(crate) struct Account {
    store: Arc<dyn Store>,
    server: ServerId,
    shard: ShardId,
    class: CreditClass,
    balance: Mutex<Balance>,
    /// Debited for records that are not submitted yet, which a request that is sent now would overtake.
    unsent_bytes: AtomicU64,
    replied: Notify,
    /// Shared by the accounts of a shard.
    pub upload_pacer: Arc<UploadPacer>,
}

struct Balance {
    available_bytes: u64,
    /// When the request that granted `available_bytes` was sent.
    granted_at: Instant,
    replied_at: Instant,
    /// The charges that the reply to the last request does not reflect.
    unreported_bytes: u64,
    /// The largest charge that a waiting step needs.
    minimum_bytes: u64,
    target_bytes: u64,
    /// The total of the credit given up so far.
    returned_bytes: u64,
    /// Falling below this triggers the next request.
    low_water_bytes: u64,
    is_requesting: bool,
    /// Why the last request did not yield enough.
    denial: Option<Error>,
    denial_backoff: Backoff,
    /// The last reply.
    grant: CreditGrant,
    /// The time and the shard's hot bytes at the start of the present `TREND_INTERVAL`.
    trend_start: (Instant, u64),
    /// Whether the shard's use fell over the previous one.
    is_draining: bool,
}

impl Balance {
    fn has_capacity_for_step(&self) -> bool {
        self.granted_at.elapsed() < VALIDITY && self.available_bytes + self.grant.free_bytes >= ADMISSION_BYTES
    }

    fn update_trend(&mut self) {
        let (started_at, earlier_bytes) = self.trend_start;
        if started_at.elapsed() >= TREND_INTERVAL {
            self.is_draining = self.grant.usage.hot_bytes < earlier_bytes;
            self.trend_start = (Instant::now(), self.grant.usage.hot_bytes);
        }
    }

    /// Gives up what was granted for a record that was abandoned, or under a larger budget. Each request renews the
    /// whole balance, so it would otherwise keep other servers from the room.
    fn return_excess_credit(&mut self) {
        let excess_bytes = self.available_bytes.saturating_sub(self.grant.spare_limit_bytes.max(self.minimum_bytes));
        self.available_bytes -= excess_bytes;
        self.returned_bytes += excess_bytes;
    }
}

/// Credit taken for one record. Drop it after submitting the record.
pub(crate) struct Debit<'a> {
    account: &'a Account,
    size_bytes: u64,
}

impl Drop for Debit<'_> {
    fn drop(&mut self) {
        self.account.unsent_bytes.fetch_sub(self.size_bytes, Ordering::Release);
    }
}

impl Credit {
    pub fn new(store: &Arc<dyn Store>, server: ServerId, settings: &ClusterSettings) -> Self {
        let create_account = |shard, class, upload_pacer| {
            let balance = Mutex::new(Balance {
                available_bytes: 0,
                granted_at: Instant::now(),
                replied_at: Instant::now(),
                unreported_bytes: 0,
                minimum_bytes: 0,
                target_bytes: MIN_TARGET_BYTES,
                returned_bytes: 0,
                low_water_bytes: 1,
                is_requesting: false,
                denial: None,
                denial_backoff: DENIAL_BACKOFF,
                trend_start: (Instant::now(), 0),
                is_draining: false,
                grant: CreditGrant {
                    usage: ShardUsage {
                        promotion_threshold_bytes: settings.promotion_threshold_bytes,
                        max_hot_database_bytes: settings.promotion_threshold_bytes,
                        ..ShardUsage::default()
                    },
                    ..CreditGrant::default()
                },
            });
            let (store, unsent_bytes, replied) = (store.clone(), AtomicU64::new(0), Notify::new());
            Arc::new(Account { store, server, shard, class, balance, unsent_bytes, replied, upload_pacer })
        };
        let classes = [CreditClass::Small, CreditClass::Large];
        let shards = (0..settings.shard_count).map(ShardId);
        let create_accounts = |shard| {
            let upload_pacer = Arc::new(UploadPacer::new(store.clone(), shard));
            classes.map(|class| create_account(shard, class, upload_pacer.clone()))
        };
        Self { accounts: shards.map(create_accounts).collect() }
    }

    pub fn get_account(&self, shard: ShardId, class: CreditClass) -> &Arc<Account> {
        &self.accounts[usize::from(shard.0)][class as usize]
    }

    /// Overlaps the first request for credit with the open of a session.
    pub fn prefetch(&self, shard: ShardId) {
        for account in &self.accounts[usize::from(shard.0)] {
            account.check_capacity(&mut account.balance.lock());
        }
    }
}

impl Account {
    /// The shard's use and thresholds as of the last reply.
    pub fn get_usage(&self) -> ShardUsage {
        self.balance.lock().grant.usage
    }

    /// Delays a step of a large session in proportion to its unpromoted bytes and to the shard's use, unless that is
    /// falling anyway. Then waits for room.
    pub async fn admit_step(
        self: &Arc<Self>,
        unpromoted_bytes: u64,
        timeout: Duration,
        is_congested: impl Fn() -> bool,
    ) -> Result<()> {
        let (has_capacity, usage, is_draining) = {
            let mut balance = self.balance.lock();
            (self.check_capacity(&mut balance), balance.grant.usage, balance.is_draining)
        };
        let fraction = usage.hot_bytes as f64 / usage.share_bytes.max(1) as f64;
        if self.class == CreditClass::Large && fraction > THROTTLE_START && !is_draining {
            let strength = ((fraction - THROTTLE_START) / (THROTTLE_END - THROTTLE_START)).min(1.0);
            let backlog = unpromoted_bytes as f64 / usage.promotion_threshold_bytes.max(1) as f64;
            metrics::counter!("quirelog_throttled_steps_total").increment(1);
            tokio::time::sleep(THROTTLE_DELAY.mul_f64(strength * backlog).min(timeout)).await;
        }
        if !has_capacity {
            let check_capacity = || self.check_capacity(&mut self.balance.lock()).then_some(());
            Box::pin(self.wait_for_credit(check_capacity, timeout, is_congested)).await?;
        }
        Ok(())
    }

    pub async fn wait_for_debit(
        self: &Arc<Self>,
        size_bytes: u64,
        timeout: Duration,
        is_congested: impl Fn() -> bool,
    ) -> Result<Debit<'_>> {
        self.wait_for_credit(|| self.try_debit(size_bytes), timeout, is_congested).await
    }

    /// Repeats `attempt` after each reply from the shard. After each `timeout` it fails if the last request was denied or
    /// `is_congested` is true, and after `REPLY_TIMEOUT` in any case.
    async fn wait_for_credit<T>(
        &self,
        attempt: impl Fn() -> Option<T>,
        timeout: Duration,
        is_congested: impl Fn() -> bool,
    ) -> Result<T> {
        let started_at = Instant::now();
        let mut deadline = started_at + timeout;
        loop {
            let replied = self.replied.notified();
            if let Some(value) = attempt() {
                return Ok(value);
            }
            if tokio::time::timeout_at(deadline, replied).await.is_err() {
                let (denial, duration) = (self.balance.lock().denial.clone(), deadline - started_at);
                if denial.is_none() && !is_congested() && duration < REPLY_TIMEOUT {
                    deadline += timeout.max(Duration::from_millis(1));
                    continue;
                }
                metrics::counter!("quirelog_credit_timeouts_total").increment(1);
                if denial == Some(Error::HotTierFull) {
                    self.count_refused_step();
                }
                return Err(denial.unwrap_or(Error::StoreUnavailable(format!("no credit within {duration:?}"))));
            }
        }
    }

    pub fn count_refused_step(&self) {
        metrics::counter!("quirelog_refused_steps_total", "shard" => self.shard.to_string()).increment(1);
    }

    /// By the shard's last reply.
    pub fn lacks_room_for(&self, size_bytes: u64) -> bool {
        let balance = self.balance.lock();
        balance.available_bytes + balance.grant.free_bytes < size_bytes
    }

    pub fn try_debit(self: &Arc<Self>, size_bytes: u64) -> Option<Debit<'_>> {
        let mut balance = self.balance.lock();
        if !self.check_balance(&mut balance, size_bytes) {
            return None;
        }
        balance.available_bytes -= size_bytes;
        balance.unreported_bytes += size_bytes;
        self.unsent_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        Some(Debit { account: self, size_bytes })
    }

    /// Returns whether a step may run, and starts a request if it may not or the last reply is half expired.
    fn check_capacity(self: &Arc<Self>, balance: &mut Balance) -> bool {
        let has_capacity = balance.has_capacity_for_step();
        if !has_capacity || balance.granted_at.elapsed() > VALIDITY / 2 {
            self.start_request(balance);
        }
        has_capacity
    }

    /// Returns whether `size_bytes` can be spent, and starts a request if credit is low or half expired.
    fn check_balance(self: &Arc<Self>, balance: &mut Balance, size_bytes: u64) -> bool {
        let age = balance.granted_at.elapsed();
        let is_enough = age < VALIDITY && balance.available_bytes >= size_bytes;
        if !is_enough {
            balance.minimum_bytes = balance.minimum_bytes.max(size_bytes);
        }
        if balance.available_bytes < balance.low_water_bytes + size_bytes || age > VALIDITY / 2 {
            self.start_request(balance);
        }
        is_enough
    }

    fn start_request(self: &Arc<Self>, balance: &mut Balance) {
        if std::mem::replace(&mut balance.is_requesting, true) {
            return;
        }
        let age = balance.replied_at.elapsed();
        if age < TARGET_REQUEST_INTERVAL {
            balance.target_bytes = (balance.target_bytes * 2).min(MAX_TARGET_BYTES);
        } else if age > 10 * TARGET_REQUEST_INTERVAL {
            balance.target_bytes = (balance.target_bytes / 2).max(MIN_TARGET_BYTES);
        }
        tokio::spawn(self.clone().request_credit());
    }

    async fn request_credit(self: Arc<Self>) {
        let (minimum_bytes, target_bytes, returned_bytes) = {
            let mut balance = self.balance.lock();
            balance.return_excess_credit();
            balance.unreported_bytes = self.unsent_bytes.load(Ordering::Acquire);
            let minimum_bytes = std::mem::take(&mut balance.minimum_bytes) + balance.unreported_bytes;
            (minimum_bytes, balance.target_bytes, balance.returned_bytes)
        };
        let sent_at = Instant::now();
        let command = Command::RequestCredit {
            server: self.server,
            class: self.class,
            minimum_bytes,
            target_bytes,
            returned_bytes,
        };
        let reply = self.store.submit(self.shard, command).await;
        let retry_delay = {
            let mut balance = self.balance.lock();
            balance.denial = match reply {
                Ok(Reply::Credit(grant)) => {
                    balance.available_bytes = grant.granted_bytes.saturating_sub(balance.unreported_bytes);
                    balance.low_water_bytes = (grant.granted_bytes / 2).max(1);
                    (balance.granted_at, balance.replied_at) = (sent_at, Instant::now());
                    balance.grant = grant;
                    balance.update_trend();
                    self.upload_pacer.observe_grant(&grant);
                    let is_full = balance.available_bytes + grant.free_bytes < ADMISSION_BYTES;
                    (is_full || grant.granted_bytes < minimum_bytes).then_some(Error::HotTierFull)
                }
                Ok(_) => Some(Error::Internal("shard did not reply with Reply::Credit".into())),
                Err(error) => Some(error.into()),
            };
            if balance.denial != Some(Error::HotTierFull) {
                balance.denial_backoff = DENIAL_BACKOFF;
            }
            balance.denial.is_some().then(|| balance.denial_backoff.draw_delay())
        };
        if let Some(retry_delay) = retry_delay {
            // A step that needs less than the minimum may be able to run.
            self.replied.notify_waiters();
            tokio::time::sleep(retry_delay).await;
        }
        self.balance.lock().is_requesting = false;
        self.replied.notify_waiters();
    }
}
