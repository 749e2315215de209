//! The time that threads run and wait for a core, read from Linux's `/proc/PID/task/TID/schedstat`.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::Instant;

use crate::cpu::{CpuSample, RoleProcess};

/// A group of threads that uses fewer cores than this is left out of a report.
const MIN_REPORTED_CORE_COUNT: f64 = 0.05;

/// A role, and a thread name without its digits.
type ThreadGroup = (&'static str, String);

pub struct ThreadSample {
    time: Instant,
    process_totals: CpuSample,
    /// Nanoseconds on a core, nanoseconds in a run queue, and time slices, by thread id.
    counters: BTreeMap<(ThreadGroup, u32), [u64; 3]>,
}

#[derive(Default)]
struct GroupUsage {
    running_core_count: f64,
    runnable_thread_count: f64,
    time_slices_per_s: f64,
    max_thread_utilization: f64,
}

pub struct ThreadReport(BTreeMap<ThreadGroup, GroupUsage>);

impl ThreadSample {
    pub fn take(processes: &[RoleProcess]) -> Self {
        let mut counters = BTreeMap::new();
        for &(role, pid) in processes {
            let entries = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            for (name, thread_id, values) in entries.filter_map(|entry| read_thread(&entry.path())) {
                counters.insert(((role, name), thread_id), values);
            }
        }
        Self { time: Instant::now(), process_totals: CpuSample::take(processes.to_vec()), counters }
    }

    pub fn subtract(&self, earlier: &Self) -> ThreadReport {
        let elapsed_s = (self.time - earlier.time).as_secs_f64();
        let mut groups = BTreeMap::<_, GroupUsage>::new();
        for (key, values) in &self.counters {
            let earlier_values = earlier.counters.get(key).copied().unwrap_or_default();
            let [running_ns_per_s, runnable_ns_per_s, time_slices_per_s] =
                std::array::from_fn(|index| values[index].saturating_sub(earlier_values[index]) as f64 / elapsed_s);
            let usage = groups.entry(key.0.clone()).or_default();
            usage.running_core_count += running_ns_per_s / 1e9;
            usage.runnable_thread_count += runnable_ns_per_s / 1e9;
            usage.time_slices_per_s += time_slices_per_s;
            usage.max_thread_utilization = usage.max_thread_utilization.max(running_ns_per_s / 1e9);
        }
        for (role, seconds) in self.process_totals.compute_seconds_since(&earlier.process_totals) {
            let role_groups = groups.iter().filter(|(group, _)| group.0 == role);
            let running_core_count =
                seconds / elapsed_s - role_groups.map(|(_, usage)| usage.running_core_count).sum::<f64>();
            groups.insert((role, "(exited)".to_owned()), GroupUsage { running_core_count, ..GroupUsage::default() });
        }
        groups.retain(|_, usage| usage.running_core_count >= MIN_REPORTED_CORE_COUNT);
        ThreadReport(groups)
    }
}

fn read_thread(directory: &Path) -> Option<(String, u32, [u64; 3])> {
    let thread_id = directory.file_name()?.to_str()?.parse().ok()?;
    let name = std::fs::read_to_string(directory.join("comm")).ok()?;
    let schedstat = std::fs::read_to_string(directory.join("schedstat")).ok()?;
    let values: Vec<u64> = schedstat.split_whitespace().map(|field| field.parse().ok()).collect::<Option<_>>()?;
    let name = name.trim_end_matches(|character: char| !character.is_alphabetic());
    Some((name.to_owned(), thread_id, values.try_into().ok()?))
}

/// Each line starts with a newline.
impl fmt::Display for ThreadReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|((role, name), usage)| {
            write!(
                formatter,
                "\n  threads {role} {name}: {:.2} running, {:.2} runnable, busiest {:.0}%, {:.0} time slices/s",
                usage.running_core_count,
                usage.runnable_thread_count,
                100.0 * usage.max_thread_utilization,
                usage.time_slices_per_s,
            )
        })
    }
}
