//! Decides which serving processes are *excluded*: they send heartbeats, but get no slots.
//!
//! A process is excluded when its workers have stalled, or when its round trips to the store are far slower than those of
//! its peers. The comparison is with the peers in the same round, so a slow store or network excludes nobody. Slowness
//! from load is left to the load balancer, because the load would follow the slots. journal/unhealthy-servers.md has the
//! options and the measurements. A process is also excluded while it cannot use the bucket and its peers can.

use std::collections::{BTreeMap, VecDeque};

use quirelog_protocol::control::{BucketAccess, ClusterMap, ServerId};
use quirelog_protocol::heartbeat::{FULL_LOAD, HealthState, ServerHealth};

use super::round_trips::{RoundTrips, SampleCounts};

const ROUND_DURATION_MS: u64 = 1_000;
/// A process's round is slow if its longest round trip exceeds this percentage of the peers' median, plus the margin.
const SLOW_PERCENT: u64 = 150;
const SLOW_MARGIN_MS: u64 = 30;
/// A machine is lossy if it retransmits this multiple of the peers' median share, and at least the minimum. TCP repairs
/// most losses within the margin above, so any round trip that exceeds the median by the smaller margin then counts.
const LOSS_MULTIPLE: u64 = 3;
const MIN_LOSS_PERMILLE: u64 = 3;
const LOSSY_MARGIN_MS: u64 = 10;
/// A process is slow after `SLOW_ROUND_COUNT` slow rounds among the last `WINDOW_ROUND_COUNT`.
const SLOW_ROUND_COUNT: u32 = 4;
const WINDOW_ROUND_COUNT: u32 = 6;
/// An import fills its process's network link and cores by itself, would do so again at the next owner, and fails if its slot
/// moves. So this many slow rounds with an import do not count. Each fast round restores one.
const MAX_EXCUSED_ROUND_COUNT: u32 = 60;
/// The consecutive healthy rounds that end an exclusion. The number doubles with each further exclusion.
const RECOVERY_ROUND_COUNT: u64 = 20;
const MAX_RECOVERY_DOUBLING_COUNT: u32 = 4;
/// The consecutive rounds without a slow round trip after which a process that was removed as silent rejoins. A slow or lossy
/// network causes such silences too, often before it has caused an exclusion.
const PROBATION_ROUND_COUNT: u32 = 2;
/// Earlier exclusions, and a process that has stopped reporting, are forgotten after this many rounds.
const MEMORY_ROUND_COUNT: u64 = 600;
/// At most one in this many processes is excluded for being slow, but always one of two.
const MAX_EXCLUDED_DIVISOR: usize = 3;
const SATURATED_LOAD: u64 = FULL_LOAD as u64 * 4 / 5;
/// A slow process is excluded only if its peers could have taken its load in each of this many rounds, so that a gap in an
/// overload excludes nobody.
const CAPACITY_ROUND_COUNT: usize = 15;
/// An exclusion for slowness ends once the peers have been saturated for this many consecutive rounds. The opens of the
/// excluded process's sessions saturate them for fewer.
const OVERLOAD_ROUND_COUNT: usize = 4;
/// A process's access to the bucket, or its lack of it, counts once it has lasted this long.
const STEADY_ACCESS_MS: u64 = 10_000;

#[derive(Default)]
pub struct HealthMonitor {
    round: u64,
    round_ends_at_ms: u64,
    servers: BTreeMap<ServerId, ServerRecord>,
    /// The load of all processes in each of the last `CAPACITY_ROUND_COUNT` rounds, newest first.
    total_loads: VecDeque<u64>,
    /// Of all live processes, in the window.
    common_samples: SampleCounts,
}

#[derive(Default)]
struct ServerRecord {
    /// From the last heartbeat, except that `round_trip_ms` and `is_importing` are the maximums of this round.
    health: ServerHealth,
    is_stalled: bool,
    has_reported: bool,
    last_report_round: u64,
    /// A bit for each round of the window. The lowest is the last.
    slow_rounds: u32,
    round_trips: RoundTrips,
    excused_round_count: u32,
    /// In the last round.
    is_lossy: bool,
    healthy_round_count: u64,
    exclusion_count: u32,
    is_excluded: bool,
    /// Whether the workers have stalled during the current exclusion.
    is_excluded_for_stall: bool,
    /// The rounds that remain.
    probation_round_count: u32,
    bucket_access: Option<BucketAccess>,
}

impl ServerRecord {
    /// Returns whether the round that ends still counts as slow.
    fn excuse_import(&mut self, is_slow: bool) -> bool {
        let was_importing = std::mem::take(&mut self.health.is_importing);
        let is_excused = is_slow && was_importing && self.excused_round_count < MAX_EXCUSED_ROUND_COUNT;
        self.excused_round_count = (self.excused_round_count + u32::from(is_excused)).saturating_sub((!is_slow).into());
        is_slow && !is_excused
    }
}

impl HealthMonitor {
    pub fn record_health(&mut self, server: ServerId, health: ServerHealth, is_stalled: bool) {
        let record = self.servers.entry(server).or_default();
        match Some(health.state).filter(|_| !std::mem::replace(&mut record.has_reported, true)) {
            Some(HealthState::Excluded) => (record.is_excluded, record.exclusion_count) = (true, 1),
            Some(HealthState::OnProbation) => record.probation_round_count = PROBATION_ROUND_COUNT,
            _ => {}
        }
        record.round_trips.add_sample(health.round_trip_ms);
        record.health = ServerHealth {
            round_trip_ms: health.round_trip_ms.max(record.health.round_trip_ms),
            is_importing: health.is_importing || record.health.is_importing,
            ..health
        };
        (record.is_stalled, record.last_report_round) = (is_stalled, self.round);
    }

    pub fn record_bucket_access(&mut self, server: ServerId, access: BucketAccess) {
        self.servers.entry(server).and_modify(|record| record.bucket_access = Some(access));
    }

    /// A suspicion is relative to the median, so it is rare for many processes at once.
    pub fn get_state(&self, server: ServerId) -> HealthState {
        match self.servers.get(&server) {
            Some(record) if record.is_excluded => HealthState::Excluded,
            Some(record) if record.probation_round_count > 0 => HealthState::OnProbation,
            Some(record) if record.slow_rounds != 0 || record.is_lossy => HealthState::Suspected,
            _ => HealthState::Healthy,
        }
    }

    pub fn start_probation(&mut self, server: ServerId) {
        self.servers.entry(server).and_modify(|record| record.probation_round_count = PROBATION_ROUND_COUNT);
    }

    pub fn is_on_probation(&self, server: ServerId) -> bool {
        self.servers.get(&server).is_some_and(|record| record.probation_round_count > 0)
    }

    pub fn is_excluded(&self, server: ServerId) -> bool {
        self.servers.get(&server).is_some_and(|record| record.is_excluded)
    }

    /// `live_servers` are those whose heartbeats arrive.
    pub fn update_exclusions(&mut self, now_ms: u64, map: &ClusterMap, live_servers: impl Iterator<Item = ServerId>) {
        // A removal would end an operator's drain.
        let is_draining = |server: &ServerId| map.servers.get(server).is_some_and(|info| info.is_draining);
        let candidates: Vec<_> = live_servers.filter(|server| !is_draining(server)).collect();
        // A member that a new leader has yet to hear counts as serving, or an excluded process would return in its stead.
        for &server in &candidates {
            self.servers.entry(server).or_insert(ServerRecord { last_report_round: self.round, ..Default::default() });
        }
        if now_ms >= self.round_ends_at_ms {
            self.round_ends_at_ms = now_ms + ROUND_DURATION_MS;
            self.finish_round(&candidates);
        }
        for &server in &candidates {
            let is_excluded = self.should_exclude(server, &candidates);
            self.servers.entry(server).and_modify(|record| {
                if is_excluded && !record.is_excluded {
                    (record.exclusion_count, record.healthy_round_count) = (record.exclusion_count + 1, 0);
                }
                record.is_excluded = is_excluded;
                record.is_excluded_for_stall = is_excluded && (record.is_excluded_for_stall || record.is_stalled);
            });
        }
        // A process of unknown health is better than none.
        if !candidates.iter().any(|server| map.servers.contains_key(server) && !self.is_excluded(*server)) {
            for server in &candidates {
                self.servers.entry(*server).and_modify(|record| record.probation_round_count = 0);
            }
        }
    }

    fn should_exclude(&self, server: ServerId, candidates: &[ServerId]) -> bool {
        let record = &self.servers[&server];
        let is_slow = record.slow_rounds.count_ones() >= SLOW_ROUND_COUNT
            && (record.is_lossy || record.round_trips.has_excess_delays(self.common_samples));
        let doubling_count = record.exclusion_count.saturating_sub(1).min(MAX_RECOVERY_DOUBLING_COUNT);
        let is_recovering = record.is_excluded && record.healthy_round_count < RECOVERY_ROUND_COUNT << doubling_count;
        let lacks_bucket = self.lacks_bucket_of_peers(server, candidates);
        if !record.is_stalled && !is_slow && !is_recovering && !lacks_bucket {
            return false;
        }
        let peers = candidates.iter().filter(|&&peer| peer != server).map(|peer| &self.servers[peer]);
        let (serving, unavailable): (Vec<_>, Vec<_>) = peers.partition(|peer| !peer.is_excluded && !peer.is_stalled);
        if serving.is_empty() {
            return false;
        }
        if record.is_stalled {
            // If most processes stall, the cause is a common one, and the rest could not take their load.
            let excluded_count = unavailable.iter().filter(|peer| peer.is_excluded && peer.is_stalled).count();
            return excluded_count < candidates.len().div_ceil(2);
        }
        // Slow steps are better than an overload of the other processes.
        let total_load: u64 = serving.iter().chain([&record]).map(|record| u64::from(record.health.load)).sum();
        let capacity = SATURATED_LOAD * serving.len() as u64;
        let mut saturated_rounds = self.total_loads.iter().map(|&load| load > capacity);
        let has_capacity = match (record.is_excluded, lacks_bucket || record.is_excluded_for_stall) {
            (false, false) => total_load <= capacity && !saturated_rounds.any(|is_saturated| is_saturated),
            (false, true) => total_load <= capacity,
            (true, false) => saturated_rounds.take_while(|&is_saturated| is_saturated).count() < OVERLOAD_ROUND_COUNT,
            (true, true) => true,
        };
        // One process without the bucket stops the backup of all, so their number has no limit.
        let is_within_limit = lacks_bucket || unavailable.len() < (candidates.len() / MAX_EXCLUDED_DIVISOR).max(1);
        is_within_limit && has_capacity
    }

    /// Only peers that had access well before the last failed check count, so the end of an outage excludes nobody. They
    /// must outnumber those whose result has just changed, so random errors of the bucket exclude nobody either.
    fn lacks_bucket_of_peers(&self, server: ServerId, candidates: &[ServerId]) -> bool {
        let is_failing = |access: &BucketAccess| !access.has_access && access.first_check_age_ms >= STEADY_ACCESS_MS;
        let Some(own) = self.servers[&server].bucket_access.filter(is_failing) else { return false };
        let records = candidates.iter().map(|peer| &self.servers[peer]);
        let serving = records.filter(|peer| !peer.is_excluded && !peer.is_stalled);
        let peers = serving.filter_map(|peer| peer.bucket_access).filter(|access| !is_failing(access));
        let min_age_ms = own.last_check_age_ms.saturating_add(STEADY_ACCESS_MS);
        let (steady, unsteady): (Vec<_>, Vec<_>) = peers.partition(|access| access.first_check_age_ms >= min_age_ms);
        // A peer that restarts does not bring an excluded process back.
        steady.len() > unsteady.len() || (self.servers[&server].is_excluded && !steady.is_empty())
    }

    /// For a process above it, this is the median of the others, or the higher of the two middle values.
    fn compute_median(&self, candidates: &[ServerId], get_value: fn(&ServerHealth) -> u32) -> u64 {
        let mut values: Vec<_> = candidates.iter().map(|server| get_value(&self.servers[server].health)).collect();
        values.sort_unstable();
        values.get(candidates.len().saturating_sub(1) / 2).copied().unwrap_or(0).into()
    }

    fn finish_round(&mut self, candidates: &[ServerId]) {
        let median_ms = self.compute_median(candidates, |health| health.round_trip_ms);
        let median_loss_permille = self.compute_median(candidates, |health| health.loss_permille);
        self.total_loads.push_front(candidates.iter().map(|server| u64::from(self.servers[server].health.load)).sum());
        self.total_loads.truncate(CAPACITY_ROUND_COUNT);
        let round = self.round;
        self.round += 1;
        self.servers.retain(|_, record| {
            let round_trip_ms = u64::from(std::mem::take(&mut record.health.round_trip_ms));
            record.is_lossy =
                u64::from(record.health.loss_permille) >= MIN_LOSS_PERMILLE.max(LOSS_MULTIPLE * median_loss_permille);
            let max_round_trip_ms = match record.is_lossy {
                true => median_ms + LOSSY_MARGIN_MS,
                false => median_ms * SLOW_PERCENT / 100 + SLOW_MARGIN_MS,
            };
            record.round_trips.finish_round(max_round_trip_ms, WINDOW_ROUND_COUNT as usize);
            let is_slow = round_trip_ms > max_round_trip_ms && u64::from(record.health.load) < SATURATED_LOAD;
            let is_slow = record.excuse_import(is_slow);
            let is_responsive = record.last_report_round == round && !record.is_stalled;
            // One slow round alone is noise, which must not keep a process excluded.
            let is_healthy = is_responsive && !(is_slow && record.slow_rounds != 0);
            record.slow_rounds = (record.slow_rounds << 1 | u32::from(is_slow)) % (1 << WINDOW_ROUND_COUNT);
            record.healthy_round_count = if is_healthy { record.healthy_round_count + 1 } else { 0 };
            if record.probation_round_count > 0 {
                // A process that is slow this often and not excluded is needed by its peers.
                let is_needed = record.slow_rounds.count_ones() > SLOW_ROUND_COUNT && !record.is_excluded;
                let has_passed = is_responsive && (!is_slow || is_needed);
                record.probation_round_count =
                    if has_passed { record.probation_round_count - 1 } else { PROBATION_ROUND_COUNT };
            }
            if record.healthy_round_count >= MEMORY_ROUND_COUNT {
                record.exclusion_count = 0;
            }
            round < record.last_report_round + MEMORY_ROUND_COUNT
        });
        let records = candidates.iter().filter_map(|server| self.servers.get(server));
        self.common_samples = records.map(|record| record.round_trips.count_common_samples()).sum();
    }
}
