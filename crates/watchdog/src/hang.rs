//! Decides when code has hung, from samples of its thread.
//!
//! Only time for which the code is responsible counts: its CPU time, and the time in which it sleeps. Waiting for a CPU
//! or a disk does not. Sleep is counted in the watchdog's ticks, of which a pause of the process takes one.

use std::sync::Arc;
use std::time::Duration;

use rustix::process::Pid;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

pub trait HangListener: Send + Sync {
    /// Called on the watchdog's thread, so it must not block. The code keeps running, and may still return.
    fn report_hang(self: Arc<Self>, timeout: Duration);
}

pub struct HangTimer {
    pub listener: Arc<dyn HangListener>,
    pub timeout: Duration,
    time_since_sample: Duration,
    used_time: Duration,
    previous_cpu_time: Option<Duration>,
}

struct ThreadSample {
    is_sleeping: bool,
    cpu_time: Duration,
}

impl HangTimer {
    pub fn new(listener: Arc<dyn HangListener>, timeout: Duration) -> Self {
        Self {
            listener,
            timeout,
            time_since_sample: Duration::ZERO,
            used_time: Duration::ZERO,
            previous_cpu_time: None,
        }
    }

    /// Returns whether the timeout has expired. While the watchdog has the thread `is_paused`, its sleep does not count.
    pub fn count_tick(&mut self, tick: Duration, thread_id: Pid, is_excluded: bool, is_paused: bool) -> bool {
        self.time_since_sample += tick;
        if self.time_since_sample >= SAMPLE_INTERVAL {
            self.time_since_sample -= SAMPLE_INTERVAL;
            // Without /proc, all time counts.
            let sample =
                sample_thread(thread_id).unwrap_or(ThreadSample { is_sleeping: true, cpu_time: Duration::ZERO });
            self.add_sample(ThreadSample { is_sleeping: sample.is_sleeping && !is_paused, ..sample }, is_excluded);
        }
        self.used_time > self.timeout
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

/// Reads the fields `state`, `utime` and `stime` of proc_pid_stat(5).
fn sample_thread(thread_id: Pid) -> Option<ThreadSample> {
    let text = std::fs::read_to_string(format!("/proc/self/task/{}/stat", thread_id.as_raw_pid())).ok()?;
    let mut fields = text.rsplit_once(") ")?.1.split(' ');
    let is_sleeping = fields.next()? == "S";
    let clock_tick_count: u64 = fields.skip(10).take(2).map(|field| field.parse::<u64>().ok()).sum::<Option<_>>()?;
    let cpu_time = Duration::from_millis(clock_tick_count * 1_000 / rustix::param::clock_ticks_per_second());
    Some(ThreadSample { is_sleeping, cpu_time })
}
