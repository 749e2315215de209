//! CPU time by role and CPU affinity, read from Linux's `/proc`.

use std::collections::BTreeMap;
use std::process::Command;

use anyhow::{Context, ensure};

/// A process and the role that its CPU time is reported under.
pub type RoleProcess = (&'static str, u32);

/// User plus system time of some processes at one instant.
pub struct CpuSample(BTreeMap<RoleProcess, f64>);

impl CpuSample {
    /// Processes that have exited are left out.
    pub fn take(processes: Vec<RoleProcess>) -> Self {
        let read_seconds = |process: RoleProcess| {
            let [user_ticks, system_ticks] = read_stat_fields(process.1, [14, 15])?;
            Some((process, (user_ticks + system_ticks) as f64 / rustix::param::clock_ticks_per_second() as f64))
        };
        Self(processes.into_iter().filter_map(read_seconds).collect())
    }

    pub fn compute_seconds_since(&self, earlier: &Self) -> BTreeMap<&'static str, f64> {
        let mut seconds_by_role = BTreeMap::new();
        for (process, seconds) in &self.0 {
            *seconds_by_role.entry(process.0).or_default() += seconds - earlier.0.get(process).unwrap_or(&0.0);
        }
        seconds_by_role
    }
}

/// The core-seconds since boot in which the hypervisor ran something else while this machine had work.
pub fn read_stolen_seconds() -> anyhow::Result<f64> {
    let stat = std::fs::read_to_string("/proc/stat")?;
    let ticks: f64 = stat.split_whitespace().nth(8).context("/proc/stat has no steal field")?.parse()?;
    Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
}

pub fn read_allowed_cores(pid: u32) -> anyhow::Result<Vec<u32>> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
    let mut cores = Vec::new();
    for range in list.with_context(|| format!("process {pid} has no Cpus_allowed_list"))?.trim().split(',') {
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        cores.extend(first.parse::<u32>()?..=last.parse()?);
    }
    Ok(cores)
}

/// Applies to every thread of the process.
pub fn set_allowed_cores(pid: u32, cores: &[u32]) -> anyhow::Result<()> {
    let list = cores.iter().map(u32::to_string).collect::<Vec<_>>().join(",");
    let output =
        Command::new("taskset").args(["-apc", &list, &pid.to_string()]).output().context("cannot run taskset")?;
    ensure!(output.status.success(), "taskset failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

pub fn list_child_pids(parent_pid: u32) -> Vec<u32> {
    let entries = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let pids = entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter(|&pid| read_stat_fields(pid, [4]) == Some([parent_pid.into()])).collect()
}

/// `field_numbers` are those of proc_pid_stat(5).
fn read_stat_fields<const COUNT: usize>(pid: u32, field_numbers: [usize; COUNT]) -> Option<[u64; COUNT]> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // Field 2, the command name, is in parentheses and may contain spaces.
    let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    let values = field_numbers.iter().map(|number| fields.get(number - 3)?.parse().ok());
    values.collect::<Option<Vec<_>>>()?.try_into().ok()
}
