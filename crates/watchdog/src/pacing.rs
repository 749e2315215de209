//! Limits long sections to the CPU time that the rest of the process leaves.
//!
//! The kernel would give each of their threads as much time as a worker, and an unprivileged process cannot lower a
//! thread's priority and raise it again. So such a thread runs in short *slices* with pauses between them. Each slice
//! reserves its time on one schedule, which advances at the rate of the spare CPUs. See journal/isolation-latency.md.

use std::num::NonZero;
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// The rest of the process gets this multiple of the CPUs that it used lately, since its load comes in bursts.
const HEADROOM_FACTOR: f64 = 1.3;
/// Long sections together always get this share of the CPUs.
const MIN_CPU_SHARE: f64 = 0.1;
/// The CPU times at which a section moves to the next level. It waits only for the slices of its own and earlier levels,
/// so a short one passes many long ones.
const LEVEL_LIMITS_MS: [u128; 4] = [4, 16, 64, 256];
/// A section of a late level still advances, and one that is paused with a lock releases it.
const MAX_PAUSE: Duration = Duration::from_millis(250);

static SCHEDULE: LazyLock<Mutex<Schedule>> = LazyLock::new(|| {
    // It follows a cgroup's CPU quota.
    let cpu_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    Mutex::new(Schedule::new(cpu_count as f64, read_process_cpu_time(), Instant::now()))
});

struct Schedule {
    cpu_count: f64,
    /// A moving average of the CPUs that the process uses outside slices.
    busy_cpu_count: f64,
    sampled_at: Instant,
    /// The process's CPU time at `sampled_at`, plus that of the slices since then.
    accounted_cpu_time: Duration,
    /// By level: when its slices so far, and those of the earlier levels, would end on the spare CPUs.
    end_times: [Instant; LEVEL_LIMITS_MS.len() + 1],
}

/// The slices of one section. All CPU times are readings of its thread's clock.
pub struct Pacing {
    initial_cpu_time: Duration,
    slice_cpu_time: Duration,
    /// In the future during a pause.
    pub slice_started_at: Instant,
}

impl Pacing {
    pub fn new(cpu_time: Duration, now: Instant) -> Self {
        Self { initial_cpu_time: cpu_time, slice_cpu_time: cpu_time, slice_started_at: now }
    }

    pub fn get_slice_time(&self, cpu_time: Duration) -> Duration {
        cpu_time.saturating_sub(self.slice_cpu_time)
    }

    /// Returns the pause before the next slice.
    pub fn end_slice(&mut self, cpu_time: Duration, now: Instant) -> Duration {
        let mut schedule = SCHEDULE.lock();
        if now >= schedule.sampled_at + SAMPLE_INTERVAL {
            schedule.add_sample(read_process_cpu_time(), now);
        }
        self.reserve_slice(&mut schedule, cpu_time, now)
    }

    fn reserve_slice(&mut self, schedule: &mut Schedule, cpu_time: Duration, now: Instant) -> Duration {
        let slice_time = self.get_slice_time(cpu_time);
        let used_ms = cpu_time.saturating_sub(self.initial_cpu_time).as_millis();
        let level = LEVEL_LIMITS_MS.partition_point(|limit_ms| *limit_ms <= used_ms);
        let pause = schedule.reserve_time(level, self.slice_started_at, slice_time, now).saturating_duration_since(now);
        (self.slice_cpu_time, self.slice_started_at) = (cpu_time, now + pause);
        pause
    }
}

impl Schedule {
    fn new(cpu_count: f64, process_cpu_time: Duration, now: Instant) -> Self {
        Self {
            cpu_count,
            busy_cpu_count: 0.0,
            sampled_at: now,
            accounted_cpu_time: process_cpu_time,
            end_times: [now; _],
        }
    }

    fn add_sample(&mut self, process_cpu_time: Duration, now: Instant) {
        let busy_time = process_cpu_time.saturating_sub(self.accounted_cpu_time);
        self.busy_cpu_count = self.busy_cpu_count.midpoint(busy_time.div_duration_f64(now - self.sampled_at));
        (self.accounted_cpu_time, self.sampled_at) = (process_cpu_time, now);
    }

    fn reserve_time(&mut self, level: usize, started_at: Instant, slice_time: Duration, now: Instant) -> Instant {
        let spare_cpu_count = self.cpu_count - HEADROOM_FACTOR * self.busy_cpu_count;
        let duration = slice_time.div_f64(spare_cpu_count.max(MIN_CPU_SHARE * self.cpu_count));
        self.accounted_cpu_time += slice_time;
        for end_time in &mut self.end_times[level..] {
            *end_time = (started_at.max(*end_time) + duration).min(now + MAX_PAUSE);
        }
        self.end_times[level]
    }
}

pub fn read_process_cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).expect("a process's CPU time is not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    const SLICE_TIME: Duration = Duration::from_millis(1);
    const DURATION: Duration = Duration::from_secs(20);

    /// Runs endless sections on 8 CPUs, of which others use `busy_cpu_count`. Returns the CPUs that each section got.
    fn simulate_sections(section_count: usize, busy_cpu_count: f64) -> (Vec<f64>, Schedule) {
        let start = Instant::now();
        let mut schedule = Schedule { busy_cpu_count, ..Schedule::new(8.0, Duration::ZERO, start) };
        let mut sections: Vec<_> = (0..section_count).map(|_| Pacing::new(Duration::ZERO, start)).collect();
        while let Some(next) = sections.iter_mut().min_by_key(|section| section.slice_started_at)
            && next.slice_started_at < start + DURATION
        {
            next.reserve_slice(&mut schedule, next.slice_cpu_time + SLICE_TIME, next.slice_started_at + SLICE_TIME);
        }
        (sections.iter().map(|section| section.slice_cpu_time.div_duration_f64(DURATION)).collect(), schedule)
    }

    #[test]
    fn sections_share_the_spare_cpus_equally_and_never_starve() {
        for (section_count, busy_cpu_count, expected) in
            [(8, 0.0, 1.0), (2, 4.0, 1.0), (20, 4.0, 0.14), (10, 8.0, 0.08)]
        {
            let (cpu_counts, _) = simulate_sections(section_count, busy_cpu_count);
            assert!(cpu_counts.iter().all(|count| (count / expected - 1.0).abs() < 0.05), "{cpu_counts:?}");
        }
    }

    #[test]
    fn short_section_passes_many_long_ones() {
        let (_, mut schedule) = simulate_sections(100, 8.0);
        let start = schedule.end_times[LEVEL_LIMITS_MS.len()] - MAX_PAUSE;
        let mut section = Pacing::new(Duration::ZERO, start);
        for index in 1..=5 {
            section.reserve_slice(&mut schedule, index * SLICE_TIME, section.slice_started_at + SLICE_TIME);
        }
        assert_eq!((section.slice_started_at - start).as_millis(), 6);
    }

    #[test]
    fn slices_do_not_count_as_load() {
        let start = Instant::now();
        let mut schedule = Schedule::new(8.0, Duration::ZERO, start);
        schedule.reserve_time(0, start, 3 * DURATION, start);
        schedule.add_sample(5 * DURATION, start + DURATION);
        assert_eq!(schedule.busy_cpu_count, 0.0_f64.midpoint(2.0));
    }
}
