//! The system clock, compared with the store nodes' clocks so that one wrong clock cannot shorten retention or move a timer.
//!
//! The reference time advances with the monotonic clock between two checks, so a step of the system clock shows at once.

use std::future::ready;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
use std::time::{Duration, Instant};

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use quirelog_protocol::control::ClusterMap;
use quirelog_protocol::net::{Identity, Transport, fetch_node_time_ms};
use tokio::sync::watch;

use super::corrected::CorrectedClock;
use super::{Clock, ClockReading, SystemClock};

const CHECK_INTERVAL: Duration = Duration::from_secs(30);
/// A jump of the system clock is checked within this time. After a suspension of the machine, the monotonic clock is the
/// one that is wrong.
const JUMP_POLL_INTERVAL: Duration = Duration::from_millis(100);
const INCOMPLETE_CHECK_INTERVAL: Duration = Duration::from_secs(3);
/// The answers of a slower check may be too old to correct the system clock.
const MAX_CORRECTING_CHECK_DURATION: Duration = Duration::from_secs(2);
const MAX_UNCHECKED_SPREAD_MS: i64 = 100;
const LATE_ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
/// A smaller difference may be the delay of a node's answer.
pub(crate) const TOLERANCE_MS: i64 = 5_000;

pub struct CheckedClock {
    created_at: Instant,
    /// The reference time at `created_at`, as Unix time.
    origin_ms: AtomicI64,
    /// Whether the reference time is that of a timely majority of several store nodes.
    has_majority: AtomicBool,
    /// Whether an answer to the last check agreed with the last timely majority.
    is_majority_confirmed: AtomicBool,
    /// The origin of the system clock at the start of the last check that was complete or confirmed the majority.
    checked_system_origin_ms: AtomicI64,
    /// The origin of the system clock at the start of the last check that was not to be repeated at once.
    attempted_system_origin_ms: AtomicI64,
    corrected: CorrectedClock,
}

struct Check {
    started_at: Instant,
    /// Whether the check was timely, and a majority of the store nodes answered or there is only one.
    is_complete: bool,
}

impl CheckedClock {
    fn new(origin_ms: i64) -> Self {
        let created_at = Instant::now();
        Self {
            created_at,
            origin_ms: origin_ms.into(),
            has_majority: false.into(),
            is_majority_confirmed: false.into(),
            checked_system_origin_ms: origin_ms.into(),
            attempted_system_origin_ms: origin_ms.into(),
            corrected: CorrectedClock::new(created_at),
        }
    }

    /// Returns after the first check, so that no step uses an unchecked clock while a store node answers.
    pub async fn start(transport: Arc<dyn Transport>, map: watch::Receiver<Arc<ClusterMap>>) -> Arc<Self> {
        let clock = Arc::new(Self::new(SystemClock.now_ms() as i64));
        let mut last_check = clock.check_against_stores(&*transport, &map).await;
        let weak_clock = Arc::downgrade(&clock);
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(JUMP_POLL_INTERVAL).await;
                let Some(clock) = weak_clock.upgrade() else { return };
                if clock.is_check_due(&last_check) {
                    last_check = clock.check_against_stores(&*transport, &map).await;
                }
            }
        });
        clock
    }

    fn is_check_due(&self, last_check: &Check) -> bool {
        let interval = if last_check.is_complete { CHECK_INTERVAL } else { INCOMPLETE_CHECK_INTERVAL };
        self.is_check_pending() || last_check.started_at.elapsed() >= interval
    }

    async fn check_against_stores(&self, transport: &dyn Transport, map: &watch::Receiver<Arc<ClusterMap>>) -> Check {
        let map = map.borrow().clone();
        let identity = Identity { cluster_id: Some(map.settings.cluster_id), node: None };
        self.check_against_nodes(transport, &list_reference_addresses(&map), identity).await
    }

    async fn check_against_nodes(&self, transport: &dyn Transport, addresses: &[&str], identity: Identity) -> Check {
        let (started_at, system_origin_ms) = (Instant::now(), self.compute_origin_ms(SystemClock.now_ms()));
        let fetches: FuturesUnordered<_> =
            addresses.iter().map(|address| fetch_node_time_ms(transport, address, identity)).collect();
        // A test's offset stands for time that has passed on every machine.
        let answers = fetches.filter_map(|result| {
            ready(result.ok().map(|time_ms| self.compute_origin_ms(time_ms + quirelog_faults::get_clock_offset_ms())))
        });
        let store_origins_ms = collect_answers(answers, system_origin_ms, addresses.len()).await;
        let is_complete = self.apply_answers(&store_origins_ms, addresses.len(), started_at.elapsed());
        if is_complete || self.is_majority_confirmed.load(Ordering::Relaxed) {
            self.checked_system_origin_ms.store(system_origin_ms, Ordering::Release);
        }
        // `now_ms` may be early by a suspension, so the check must end as soon as a majority is reachable again.
        let should_repeat = store_origins_ms.len() <= addresses.len() / 2 && !is_complete && self.may_be_early();
        if !should_repeat {
            self.attempted_system_origin_ms.store(system_origin_ms, Ordering::Release);
        }
        Check { started_at, is_complete }
    }

    /// Returns `Check::is_complete`.
    fn apply_answers(&self, store_origins_ms: &[i64], node_count: usize, check_duration: Duration) -> bool {
        let is_timely = check_duration <= MAX_CORRECTING_CHECK_DURATION;
        let system_origin_ms = self.compute_origin_ms(SystemClock.now_ms());
        let majority_origin_ms = find_majority_time(store_origins_ms, node_count)
            .or_else(|| {
                is_confirmed_by_half(system_origin_ms, store_origins_ms, node_count).then_some(system_origin_ms)
            })
            .filter(|_| node_count > 1 && is_timely);
        if let Some(origin_ms) =
            majority_origin_ms.or_else(|| choose_reference(system_origin_ms, store_origins_ms, node_count))
        {
            // In this order, a reader of the new `origin_ms` does not get the previous check's `has_majority`.
            self.has_majority.store(majority_origin_ms.is_some(), Ordering::Relaxed);
            self.origin_ms.store(origin_ms, Ordering::Release);
        }
        // A single store node is no more trustworthy than the system clock. An incomplete check keeps the last correction.
        let is_complete = majority_origin_ms.is_some() || (node_count <= 1 && is_timely);
        if is_complete {
            self.corrected.set_origin(majority_origin_ms);
        }
        let is_confirmed = store_origins_ms.iter().any(|&origin_ms| self.corrected.matches_origin(origin_ms));
        self.is_majority_confirmed.store(is_confirmed, Ordering::Relaxed);
        let lead_ms = self.read_system_time().lead_ms;
        metrics::gauge!("quirelog_clock_lead_seconds").set((lead_ms / 1_000) as f64);
        if lead_ms != 0 && !store_origins_ms.is_empty() {
            tracing::warn!(lead_ms, "the system clock differs from the store nodes' clocks");
        }
        is_complete
    }

    /// Until it is checked, a forward jump may be a suspension, during which the majority's time stood still.
    fn may_have_been_suspended(&self, now_ms: u64) -> bool {
        self.compute_origin_ms(now_ms) - self.checked_system_origin_ms.load(Ordering::Acquire) > TOLERANCE_MS
    }

    fn read_system_time(&self) -> ClockReading {
        let now_ms = SystemClock.now_ms();
        ClockReading { now_ms, lead_ms: self.compute_origin_ms(now_ms) - self.origin_ms.load(Ordering::Relaxed) }
            .round_lead()
    }

    fn compute_origin_ms(&self, now_ms: u64) -> i64 {
        now_ms as i64 - self.created_at.elapsed().as_millis() as i64
    }
}

impl ClockReading {
    /// To whole seconds, so that consecutive readings have the same lead.
    fn round_lead(self) -> Self {
        let lead_ms =
            if self.lead_ms.abs() <= TOLERANCE_MS { 0 } else { (self.lead_ms + 500).div_euclid(1_000) * 1_000 };
        Self { lead_ms, ..self }
    }
}

/// All store nodes, since any subset can be in one zone, apart from drained ones, which may be off for good.
fn list_reference_addresses(map: &ClusterMap) -> Vec<&str> {
    let has_replica = |id| map.shard_replicas.iter().flatten().chain(&map.control_replicas).any(|other| other == id);
    let stores = map.stores.iter().filter(|(id, store)| !store.is_draining || has_replica(*id));
    stores.map(|(_, store)| &*store.address).collect()
}

/// Returns the answers up to a majority that agrees. If they differ noticeably, it waits briefly for the others, which
/// outvote a clock that is wrong by less than the tolerance.
async fn collect_answers(mut answers: impl Stream<Item = i64> + Unpin, local_ms: i64, node_count: usize) -> Vec<i64> {
    let mut times_ms = Vec::new();
    loop {
        let answer = match find_majority_time(&times_ms, node_count) {
            Some(_) => break,
            None if is_confirmed_by_half(local_ms, &times_ms, node_count) => {
                tokio::time::timeout(LATE_ANSWER_TIMEOUT, answers.next()).await.unwrap_or_default()
            }
            None => answers.next().await,
        };
        let Some(time_ms) = answer else { break };
        times_ms.push(time_ms);
    }
    if times_ms.iter().any(|time_ms| times_ms.iter().any(|other_ms| time_ms - other_ms > MAX_UNCHECKED_SPREAD_MS)) {
        times_ms.extend(answers.take_until(tokio::time::sleep(LATE_ANSWER_TIMEOUT)).collect::<Vec<_>>().await);
    }
    times_ms
}

/// The local clock has no vote, because a store node may share its machine. Without a majority, the answer that differs
/// most from it leaves the right time within the bounds of a reading, whichever machine is wrong.
fn choose_reference(local_ms: i64, store_times_ms: &[i64], node_count: usize) -> Option<i64> {
    find_majority_time(store_times_ms, node_count)
        .or_else(|| store_times_ms.iter().copied().max_by_key(|time_ms| time_ms.abs_diff(local_ms)))
}

/// The median of the answers of a majority of `node_count` nodes that agree within `TOLERANCE_MS`.
fn find_majority_time(store_times_ms: &[i64], node_count: usize) -> Option<i64> {
    let mut times_ms = store_times_ms.to_vec();
    times_ms.sort_unstable();
    let majority =
        times_ms.windows(node_count / 2 + 1).find(|window| window[window.len() - 1] - window[0] <= TOLERANCE_MS)?;
    Some(majority[majority.len() / 2])
}

/// Whether exactly half of four or more nodes have answered, and all agree with `local_ms`. Most clocks are right, so one of
/// theirs is. Half never corrects the local clock, since it is unknown which one that is.
fn is_confirmed_by_half(local_ms: i64, store_times_ms: &[i64], node_count: usize) -> bool {
    node_count >= 4
        && 2 * store_times_ms.len() == node_count
        && store_times_ms.iter().all(|time_ms| (time_ms - local_ms).abs() <= TOLERANCE_MS)
}

impl Clock for CheckedClock {
    fn now_ms(&self) -> u64 {
        self.corrected.now_ms()
    }

    /// After an unchecked jump, a timer starts from the later clock, whereas `now_ms` expires it by the earlier one.
    fn now_ceiling_ms(&self) -> u64 {
        let system_ms = SystemClock.now_ms();
        let min_time_ms = if self.may_have_been_suspended(system_ms) { system_ms } else { 0 };
        self.now_ms().max(min_time_ms) + 1
    }

    /// The bounds of a reading include both the system time and the store nodes' time, whichever `now_ms` is.
    fn read_time(&self) -> ClockReading {
        self.corrected.read_correction().map_or_else(|| self.read_system_time(), ClockReading::round_lead)
    }

    /// A delayed answer makes the reference time early, so it replaces a later system time only beyond the tolerance.
    fn read_checked_ms(&self) -> u64 {
        let now_ms = SystemClock.now_ms();
        let may_have_been_suspended = self.may_have_been_suspended(now_ms);
        let lead_ms = self.compute_origin_ms(now_ms) - self.origin_ms.load(Ordering::Acquire);
        let has_majority = !may_have_been_suspended && self.has_majority.load(Ordering::Relaxed);
        let is_wrong = lead_ms < 0 || (lead_ms > TOLERANCE_MS && has_majority);
        if is_wrong { now_ms.saturating_add_signed(-lead_ms) } else { now_ms }
    }

    /// Unlike `read_checked_ms`, it follows neither a slow check nor a difference within the tolerance.
    fn read_commit_time(&self) -> ClockReading {
        if self.may_have_been_suspended(SystemClock.now_ms()) {
            return self.read_system_time();
        }
        if self.is_majority_confirmed.load(Ordering::Relaxed) {
            return ClockReading { now_ms: self.corrected.now_ms(), lead_ms: 0 };
        }
        let correction = self.corrected.read_correction();
        correction.map_or_else(|| self.read_system_time(), |reading| ClockReading { lead_ms: 0, ..reading })
    }

    fn is_check_pending(&self) -> bool {
        let attempted_origin_ms = self.attempted_system_origin_ms.load(Ordering::Acquire);
        (self.compute_origin_ms(SystemClock.now_ms()) - attempted_origin_ms).abs() > TOLERANCE_MS
    }

    fn may_be_early(&self) -> bool {
        self.may_have_been_suspended(SystemClock.now_ms()) && self.corrected.read_correction().is_some()
    }

    fn sleep_until(&self, time_ms: u64) -> BoxFuture<'static, ()> {
        self.corrected.sleep_until(time_ms)
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use futures::FutureExt;
    use quirelog_format::ClusterId;
    use quirelog_protocol::control::{ClusterSettings, NodeId, StoreInfo};
    use quirelog_protocol::envelope::RequestBody;
    use quirelog_protocol::net::{Connection, ConnectionHandler, ConnectionId, Listener, Responder, TcpTransport};

    use super::*;
    use crate::clock::{require_reliable_time, wait_for_clock_check};
    use crate::error::ErrorCode;

    /// The listener answers a ping by itself.
    struct IdleNode;

    impl ConnectionHandler for IdleNode {
        fn get_identity(&self) -> Identity {
            Identity::default()
        }

        async fn handle_request(&self, _: RequestBody, _: Responder) {}

        async fn handle_peer_message(&self, _: NodeId, _: bytes::Bytes) {}

        async fn connect_relay_target(&self, _: NodeId) -> io::Result<Connection> {
            Err(io::ErrorKind::Unsupported.into())
        }

        async fn handle_close(&self, _: ConnectionId, _: Option<NodeId>) {}
    }

    #[tokio::test(start_paused = true)]
    async fn store_node_that_is_wrong_within_the_tolerance_is_outvoted() {
        for error_ms in [4_000, -4_000] {
            let times_ms = collect_answers(futures::stream::iter([error_ms, 0, 0]), 0, 3).await;
            assert_eq!(find_majority_time(&times_ms, 3), Some(0));
        }
        for (spread_ms, expected_wait) in [(10, Duration::ZERO), (4_000, LATE_ANSWER_TIMEOUT)] {
            let answers = futures::stream::iter([spread_ms, 0]).chain(futures::stream::pending());
            let started_at = tokio::time::Instant::now();
            assert_eq!(collect_answers(answers, 0, 3).await, [spread_ms, 0]);
            assert_eq!(started_at.elapsed(), expected_wait);
        }
    }

    #[tokio::test]
    async fn check_takes_the_reference_from_a_store_node() {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &Default::default()).await.unwrap();
        let address = listener.get_local_address().unwrap().to_string();
        tokio::spawn(listener.serve(Arc::new(IdleNode)));
        let clock = CheckedClock::new(0);
        assert_ne!(clock.read_time().lead_ms, 0);
        let transport = TcpTransport::new(&Default::default()).unwrap();
        clock.check_against_nodes(&transport, &[&address], Identity::default()).await;
        assert_eq!(clock.read_time().lead_ms, 0);
    }

    #[tokio::test]
    async fn timers_follow_only_a_timely_majority_of_store_nodes() {
        const HOUR_MS: i64 = 3_600_000;
        let (fast, slow) = (Duration::ZERO, Duration::from_secs(60));
        // The store nodes' leads in hours, the number of nodes, the duration of the check, and the expected correction.
        let cases: [(&[i64], _, _, _); 6] = [
            (&[-2, -2], 3, fast, -2),
            (&[0, 2, 2], 3, fast, 2),
            (&[2, 0, 0], 3, fast, 0),
            (&[2], 3, fast, 0),
            (&[2], 1, fast, 0),
            (&[-2, -2], 3, slow, 0),
        ];
        for (leads_hours, node_count, check_duration, expected_hours) in cases {
            let system_ms = SystemClock.now_ms() as i64;
            let clock = CheckedClock::new(system_ms);
            let origins_ms: Vec<_> = leads_hours.iter().map(|hours| system_ms + hours * HOUR_MS).collect();
            clock.apply_answers(&origins_ms, node_count, check_duration);
            let round_hours = |time_ms: u64| (time_ms as i64 - system_ms + HOUR_MS / 2).div_euclid(HOUR_MS);
            assert_eq!(round_hours(clock.now_ms()), expected_hours, "{leads_hours:?} of {node_count}");
            let reading = clock.read_time();
            assert!(round_hours(reading.earliest_ms()) <= expected_hours.min(0));
            assert!(round_hours(reading.latest_ms()) >= expected_hours.max(0));
            let is_due = |time_ms| clock.sleep_until(time_ms).now_or_never().is_some();
            assert!(is_due(clock.now_ms()) && !is_due(clock.now_ms() + HOUR_MS as u64));
        }
    }

    #[test]
    fn commit_time_follows_a_timely_majority_or_else_the_later_clock() {
        let (fast, slow) = (Duration::ZERO, Duration::from_secs(60));
        // The store nodes' leads, the number of nodes, the duration of the check, and the expected correction, in hours.
        let cases: [(&[i64], _, _, _); 5] = [
            (&[-2, -2], 3, fast, -2),
            (&[2, 2], 3, fast, 2),
            (&[-2, -2], 3, slow, 0),
            (&[-2], 1, fast, 0),
            (&[2], 1, fast, 2),
        ];
        for (leads_hours, node_count, check_duration, expected_hours) in cases {
            const HOUR_MS: i64 = 3_600_000;
            let system_ms = SystemClock.now_ms() as i64;
            let clock = CheckedClock::new(system_ms);
            let origins_ms: Vec<_> = leads_hours.iter().map(|hours| system_ms + hours * HOUR_MS).collect();
            clock.apply_answers(&origins_ms, node_count, check_duration);
            let hours = (clock.read_commit_time_ms() as i64 - system_ms + HOUR_MS / 2).div_euclid(HOUR_MS);
            assert_eq!(hours, expected_hours, "{leads_hours:?} of {node_count}");
        }
    }

    /// Since the last check, the system clock has advanced 2 h more than the monotonic clock.
    fn create_clock_after_jump() -> CheckedClock {
        let origin_ms = SystemClock.now_ms() as i64 - 7_200_000;
        let clock = CheckedClock::new(origin_ms);
        clock.apply_answers(&[origin_ms; 2], 3, Duration::ZERO);
        clock
    }

    #[test]
    fn commit_time_is_not_early_after_a_suspension() {
        let resumed_at_ms = SystemClock.now_ms();
        assert!(create_clock_after_jump().read_commit_time_ms() >= resumed_at_ms);
    }

    #[test]
    fn checked_time_is_not_early_after_a_suspension() {
        let resumed_at_ms = SystemClock.now_ms();
        assert!(create_clock_after_jump().read_checked_ms() >= resumed_at_ms);
    }

    #[test]
    fn commit_time_after_an_unchecked_jump_includes_the_time_without_the_jump() {
        let time = create_clock_after_jump().read_commit_time();
        assert!(time.earliest_ms() < SystemClock.now_ms() - 7_000_000, "{time:?} follows the jump");
    }

    #[tokio::test]
    async fn check_is_pending_from_a_jump_until_its_end_even_if_no_node_answers() {
        // The kernel accepts connections for this listener, but nothing answers them.
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let (addresses, transport) = ([&*address], TcpTransport::new(&Default::default()).unwrap());
        let clock = CheckedClock::new(SystemClock.now_ms() as i64 - 7_200_000);
        assert!(clock.is_check_pending(), "the jump started no check");

        let mut check = Box::pin(clock.check_against_nodes(&transport, &addresses, Identity::default()));
        assert!((&mut check).now_or_never().is_none());
        assert!(clock.is_check_pending(), "the check stopped being pending before its end");
        drop(listener);
        check.await;
        assert_eq!(clock.read_time().lead_ms, 7_200_000, "a node answered");
        assert!(
            !clock.is_check_pending(),
            "the check is pending after its end, although no majority corrects the clock"
        );
    }

    #[tokio::test]
    async fn check_stays_pending_after_a_jump_until_a_majority_answers() {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &Default::default()).await.unwrap();
        let address = listener.get_local_address().unwrap().to_string();
        tokio::spawn(listener.serve(Arc::new(IdleNode)));
        let (clock, transport) = (create_clock_after_jump(), TcpTransport::new(&Default::default()).unwrap());
        let closed_address = "127.0.0.1:0";
        clock.check_against_nodes(&transport, &[closed_address; 3], Identity::default()).await;
        assert!(clock.is_check_pending());
        clock.check_against_nodes(&transport, &[&address, closed_address, closed_address], Identity::default()).await;
        assert!(clock.is_check_pending());
        clock.check_against_nodes(&transport, &[&address, &address, closed_address], Identity::default()).await;
        assert!(!clock.is_check_pending());
    }

    /// Checks the clock after a jump against store nodes of these `states`, of which the last three have the replicas.
    /// Returns `may_be_early`.
    async fn check_after_jump(states: &[NodeState]) -> bool {
        let listener = Listener::bind(([127, 0, 0, 1], 0).into(), &Default::default()).await.unwrap();
        let address = listener.get_local_address().unwrap().to_string();
        tokio::spawn(listener.serve(Arc::new(IdleNode)));
        let build_store = |state: &NodeState| StoreInfo {
            name: String::new(),
            address: if *state == NodeState::Up { address.clone() } else { "127.0.0.1:0".to_owned() },
            zone: String::new(),
            is_draining: *state == NodeState::Drained,
        };
        let ids: Vec<_> = (1..).map(NodeId).take(states.len()).collect();
        let replicas = ids[ids.len() - 3..].to_vec();
        let map = ClusterMap {
            version: 1,
            settings: ClusterSettings {
                cluster_id: ClusterId(1),
                shard_count: 1,
                hot_budget_bytes: 0,
                promotion_threshold_bytes: 0,
            },
            stores: ids.into_iter().zip(states.iter().map(build_store)).collect(),
            control_replicas: replicas.clone(),
            shard_replicas: vec![replicas],
            replica_count: Default::default(),
            servers: Default::default(),
            slots: Vec::new(),
            migrations: Default::default(),
            server_profiles: Default::default(),
            worker_workflows: Default::default(),
            cluster_version: 4,
        };
        let (clock, transport) = (create_clock_after_jump(), TcpTransport::new(&Default::default()).unwrap());
        assert!(clock.may_be_early());
        clock.check_against_stores(&transport, &watch::channel(Arc::new(map)).1).await;
        clock.may_be_early()
    }

    #[derive(Clone, Copy, PartialEq)]
    enum NodeState {
        Up,
        Down,
        /// It is also down.
        Drained,
    }

    #[tokio::test]
    async fn jump_is_checked_while_the_first_zone_is_down_or_drained_nodes_are_off() {
        use NodeState::{Down, Drained, Up};
        assert!(!check_after_jump(&[Down, Down, Down, Up, Up, Up, Up, Up, Up]).await, "3 of 9 nodes are down");
        assert!(!check_after_jump(&[Drained, Drained, Drained, Down, Up, Up]).await, "3 of 6 nodes are drained");
    }

    #[tokio::test]
    async fn jump_is_checked_while_half_of_the_store_nodes_are_down() {
        use NodeState::{Down, Up};
        assert!(!check_after_jump(&[Down, Down, Up, Up]).await, "workflows wait although every group has a quorum");
    }

    #[tokio::test(start_paused = true)]
    async fn half_of_the_store_nodes_decide_only_if_no_other_answers_in_time() {
        let cases: [(&[i64], usize, Option<i64>); 5] = [
            (&[0, 0], 4, Some(0)),
            (&[0, 0, 9_000], 4, None),
            (&[9_000, 9_000, 0, 0], 4, None),
            (&[0, 0], 5, None),
            (&[0], 2, None),
        ];
        for (answers_ms, node_count, expected_ms) in cases {
            let times_ms = collect_answers(futures::stream::iter(answers_ms.to_vec()), 0, node_count).await;
            let confirmed_ms = is_confirmed_by_half(0, &times_ms, node_count).then_some(0);
            let time_ms = find_majority_time(&times_ms, node_count).or(confirmed_ms);
            assert_eq!(time_ms, expected_ms, "{answers_ms:?} of {node_count}");
        }
        let answers = futures::stream::iter([0, 0]).chain(futures::stream::pending());
        assert!(tokio::time::timeout(MAX_CORRECTING_CHECK_DURATION, collect_answers(answers, 0, 4)).await.is_ok());
    }

    #[test]
    fn half_of_the_store_nodes_never_correct_the_system_clock() {
        for leads_ms in [[7_200_000, 7_200_000], [4_000, 8_000]] {
            let system_ms = SystemClock.now_ms() as i64;
            let clock = CheckedClock::new(system_ms);
            clock.apply_answers(&leads_ms.map(|lead_ms| system_ms + lead_ms), 4, Duration::ZERO);
            assert!(clock.now_ms() <= SystemClock.now_ms(), "the clock follows {leads_ms:?}");
        }
    }

    #[test]
    fn timer_neither_starts_nor_expires_early_after_an_unchecked_jump() {
        let (jumped_at_ms, clock) = (SystemClock.now_ms(), create_clock_after_jump());
        assert!(clock.now_ceiling_ms() > jumped_at_ms, "the start is early if the jump was a suspension");
        assert!(clock.now_ms() < jumped_at_ms - 7_000_000, "the expiry is early if the system clock is fast");

        clock.checked_system_origin_ms.store(jumped_at_ms as i64, Ordering::Release);
        assert!(
            clock.now_ceiling_ms() < jumped_at_ms - 7_000_000,
            "the start follows a clock that is known to be fast"
        );
    }

    #[tokio::test(start_paused = true)]
    async fn workflow_time_is_not_early_after_an_unchecked_suspension() {
        let (resumed_at_ms, clock) = (SystemClock.now_ms(), create_clock_after_jump());
        let confirm_suspension = async {
            assert_eq!(require_reliable_time(&clock).await.unwrap_err().code, ErrorCode::Unavailable);
            tokio::time::sleep(Duration::from_secs(60)).await;
            clock.apply_answers(&[clock.compute_origin_ms(SystemClock.now_ms()); 2], 3, Duration::ZERO);
        };
        let read_time_ms = async {
            wait_for_clock_check(&clock).await;
            clock.now_ms()
        };
        let ((), now_ms) = tokio::join!(confirm_suspension, read_time_ms);
        assert!(now_ms >= resumed_at_ms, "now_ms is early by the suspension");
    }

    #[test]
    fn time_is_reliable_without_a_jump_or_without_a_correction() {
        let system_ms = SystemClock.now_ms() as i64;
        // The jump since the last check, the store nodes' lead at that check, and the number of nodes.
        for (jump_ms, lead_ms, node_count) in [(0, 0, 3), (0, -60_000, 3), (-60_000, 0, 3), (60_000, 0, 1)] {
            let clock = CheckedClock::new(system_ms - jump_ms);
            clock.apply_answers(&vec![system_ms - jump_ms + lead_ms; node_count], node_count, Duration::ZERO);
            clock.apply_answers(&[], node_count, Duration::from_secs(60));
            assert!(!clock.may_be_early(), "jump_ms is {jump_ms}, lead_ms is {lead_ms}");
        }
    }

    /// Tests a stated limit: see docs/guarantees.md.
    #[test]
    fn checked_time_follows_a_store_node_that_is_fast_within_the_tolerance_while_another_is_down() {
        let system_ms = SystemClock.now_ms() as i64;
        let clock = CheckedClock::new(system_ms);
        clock.apply_answers(&[system_ms, system_ms + 4_900], 3, Duration::ZERO);
        let checked_ms = clock.read_checked_ms();
        assert!((system_ms as u64 + 4_800..=SystemClock.now_ms() + 5_000).contains(&checked_ms), "{checked_ms}");
    }

    #[test]
    fn checked_time_is_not_early_after_a_pause_during_a_check() {
        for node_count in [3, 1] {
            let resumed_at_ms = SystemClock.now_ms();
            let clock = CheckedClock::new(resumed_at_ms as i64);
            clock.apply_answers(&vec![resumed_at_ms as i64; node_count], node_count, Duration::ZERO);
            let stale_origins_ms = vec![resumed_at_ms as i64 - 60_000; node_count];
            let is_complete = clock.apply_answers(&stale_origins_ms, node_count, Duration::from_secs(60));
            assert!(clock.read_checked_ms() >= resumed_at_ms, "node_count is {node_count}");
            assert!(!is_complete, "node_count is {node_count}");
        }
    }

    /// Of three store nodes, one is down and one is 2 h fast.
    fn read_commit_time_without_a_majority(has_earlier_majority: bool) -> ClockReading {
        let system_ms = SystemClock.now_ms() as i64;
        let clock = CheckedClock::new(system_ms);
        if has_earlier_majority {
            clock.apply_answers(&[system_ms; 2], 3, Duration::ZERO);
        }
        clock.apply_answers(&[system_ms, system_ms + 7_200_000], 3, Duration::ZERO);
        clock.read_commit_time()
    }

    #[test]
    fn commit_time_ignores_a_fast_store_node_while_another_is_down() {
        let lead_ms = read_commit_time_without_a_majority(true).latest_ms() as i64 - SystemClock.now_ms() as i64;
        assert!(lead_ms <= TOLERANCE_MS, "the commit time is fast by {lead_ms} ms");
    }

    #[test]
    fn commit_time_includes_both_clocks_before_the_first_majority() {
        let time = read_commit_time_without_a_majority(false);
        assert!(time.earliest_ms() <= SystemClock.now_ms(), "{time:?} excludes the system clock");
        assert!(time.latest_ms() > SystemClock.now_ms() + 7_000_000, "{time:?} excludes the store node's clock");
    }

    #[test]
    fn one_wrong_clock_of_three_does_not_move_the_reference() {
        for wrong_ms in [-9_000, 0, 9_000] {
            assert_eq!(choose_reference(wrong_ms, &[100, 100], 3), Some(100));
            assert_eq!(choose_reference(100, &[wrong_ms, 100, 100], 3), Some(100));
            assert_eq!(choose_reference(100, &[100, wrong_ms, 100], 3), Some(100));
        }
    }

    #[test]
    fn store_node_on_the_same_wrong_machine_does_not_confirm_the_local_clock() {
        for wrong_ms in [-9_000, 9_000] {
            assert_eq!(find_majority_time(&[wrong_ms, 100], 3), None);
            assert_eq!(choose_reference(wrong_ms, &[wrong_ms, 100, 100], 3), Some(100));
            assert_eq!(choose_reference(wrong_ms, &[wrong_ms, 100], 3), Some(100));
        }
    }

    #[test]
    fn checked_time_is_never_early_and_follows_a_majority() {
        const HOUR_MS: i64 = 3_600_000;
        for (lead_hours, has_majority, expected_hours) in [(-1, false, 1), (-1, true, 1), (1, false, 0), (1, true, -1)]
        {
            let now_ms = SystemClock.now_ms() as i64;
            let clock = CheckedClock::new(now_ms);
            clock.origin_ms.store(now_ms - lead_hours * HOUR_MS, Ordering::Relaxed);
            clock.has_majority.store(has_majority, Ordering::Relaxed);
            assert_eq!((clock.read_checked_ms() as i64 - now_ms + HOUR_MS / 2).div_euclid(HOUR_MS), expected_hours);
        }
    }

    #[test]
    fn difference_from_the_reference_widens_the_bounds_of_a_reading() {
        const DAY_MS: i64 = 86_400_000;
        for lead_ms in [-46 * DAY_MS, 46 * DAY_MS] {
            let origin_ms = SystemClock.now_ms() as i64 - lead_ms;
            let reading = CheckedClock::new(origin_ms).read_time();
            let get_days_from_now = |time_ms: u64| (time_ms as i64 - reading.now_ms as i64) as f64 / DAY_MS as f64;
            let bounds = [reading.earliest_ms(), reading.latest_ms()].map(|time_ms| get_days_from_now(time_ms).round());
            assert_eq!(bounds, if lead_ms < 0 { [0.0, 46.0] } else { [-46.0, 0.0] });
        }
    }
}
