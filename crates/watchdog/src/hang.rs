//! Decides when code has hung, from samples of its thread.
//!
//! Only time for which the code is responsible counts: its CPU time, and the time in which it sleeps. Waiting for a CPU
//! or a disk does not. Sleep is counted in the watchdog's ticks, of which a pause of the process takes one.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::Pid;

use crate::SectionCrashListener;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Far more than a step needs, and less than the free memory of a healthy process.
const MEMORY_GROWTH_BYTES: u64 = 64 << 20;

pub trait HangListener: Send + Sync {
    /// Called on the watchdog's thread, so it must not block. The code keeps running, and may still return.
    fn report_hang(self: Arc<Self>, timeout: Duration);

    /// Returns what to tell if the code ends the process.
    fn create_crash_listener(&self) -> Option<Arc<dyn SectionCrashListener>>;
}

pub struct HangTimer {
    pub listener: Arc<dyn HangListener>,
    pub timeout: Duration,
    time_since_sample: Duration,
    used_time: Duration,
    previous_cpu_time: Option<Duration>,
    first_resident_bytes: Option<u64>,
    memory_growth_guard: Option<Box<dyn Send>>,
}

struct ThreadSample {
    is_sleeping: bool,
    cpu_time: Duration,
    /// Of the whole process.
    resident_bytes: u64,
}

impl HangTimer {
    pub fn new(listener: Arc<dyn HangListener>, timeout: Duration) -> Self {
        Self {
            listener,
            timeout,
            time_since_sample: Duration::ZERO,
            used_time: Duration::ZERO,
            previous_cpu_time: None,
            first_resident_bytes: None,
            memory_growth_guard: None,
        }
    }

    /// Returns whether the timeout has expired. While the watchdog has the thread `is_paused`, its sleep does not count.
    pub fn count_tick(&mut self, tick: Duration, thread_id: Pid, is_excluded: bool, is_paused: bool) -> bool {
        self.time_since_sample += tick;
        if self.time_since_sample >= SAMPLE_INTERVAL {
            self.time_since_sample -= SAMPLE_INTERVAL;
            // Without /proc, all time counts.
            let sample = sample_thread(thread_id).unwrap_or(ThreadSample {
                is_sleeping: true,
                cpu_time: Duration::ZERO,
                resident_bytes: 0,
            });
            if !is_excluded {
                self.check_memory_growth(sample.resident_bytes);
            }
            self.add_sample(ThreadSample { is_sleeping: sample.is_sleeping && !is_paused, ..sample }, is_excluded);
        }
        self.used_time > self.timeout
    }

    fn check_memory_growth(&mut self, resident_bytes: u64) {
        let growth_bytes = resident_bytes.saturating_sub(*self.first_resident_bytes.get_or_insert(resident_bytes));
        if growth_bytes >= MEMORY_GROWTH_BYTES && self.memory_growth_guard.is_none() {
            self.memory_growth_guard =
                self.listener.create_crash_listener().map(|listener| listener.report_memory_growth());
        }
    }

    fn add_sample(&mut self, sample: ThreadSample, is_excluded: bool) {
        let previous_cpu_time = self.previous_cpu_time.replace(sample.cpu_time).unwrap_or(sample.cpu_time);
        self.used_time += match sample.is_sleeping {
            _ if is_excluded => Duration::ZERO,
            true => SAMPLE_INTERVAL,
            false => sample.cpu_time.saturating_sub(previous_cpu_time),
        };
    }
}

/// Whether the thread runs or waits for a CPU. It is false without /proc.
pub fn is_thread_runnable(thread_id: Pid) -> bool {
    read_stat_fields(thread_id).is_some_and(|fields| fields.starts_with('R'))
}

/// Returns proc_pid_stat(5) from the field `state` on.
fn read_stat_fields(thread_id: Pid) -> Option<String> {
    let text = std::fs::read_to_string(format!("/proc/self/task/{}/stat", thread_id.as_raw_pid())).ok()?;
    Some(text.rsplit_once(") ")?.1.to_owned())
}

/// Reads the fields `state`, `utime`, `stime` and `rss` of proc_pid_stat(5).
fn sample_thread(thread_id: Pid) -> Option<ThreadSample> {
    let text = read_stat_fields(thread_id)?;
    let mut fields = text.split(' ');
    let is_sleeping = fields.next()? == "S";
    let clock_tick_count: u64 =
        fields.by_ref().skip(10).take(2).map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    let cpu_time = Duration::from_millis(clock_tick_count * 1_000 / rustix::param::clock_ticks_per_second());
    let resident_bytes = fields.nth(8)?.parse::<u64>().ok()? * rustix::param::page_size() as u64;
    Some(ThreadSample { is_sleeping, cpu_time, resident_bytes })
}
