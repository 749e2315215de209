//! When a node rewrites the files that may still hold deleted data. Otherwise only new writes would displace it.
//!
//! A file holds the time at which the last complete erasure began, so that restarts do not postpone the next one.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

use super::directory::{describe_io_error, replace_file};
use crate::storage::DiskResult;

pub(super) struct ErasureTimer {
    pub interval: Duration,
    path: PathBuf,
    /// Its start and its length.
    period: Mutex<(Instant, Duration)>,
    /// When the running erasure began.
    started_at: Mutex<Option<SystemTime>>,
}

impl ErasureTimer {
    pub fn open(path: PathBuf, interval: Duration) -> DiskResult<Self> {
        let timer = Self { interval, path, period: Mutex::new(start_period(interval)), started_at: Mutex::default() };
        if timer.path.exists() {
            let unix_ms = fs::read_to_string(&timer.path).ok().and_then(|text| text.parse().ok());
            let erased_at =
                unix_ms.and_then(|unix_ms| SystemTime::UNIX_EPOCH.checked_add(Duration::from_millis(unix_ms)));
            // A damaged time, or one in the future, makes an erasure due.
            let elapsed = erased_at.and_then(|erased_at| erased_at.elapsed().ok()).unwrap_or(interval);
            let mut period = timer.period.lock();
            period.1 = period.1.saturating_sub(elapsed);
        } else {
            timer.store_time(SystemTime::now())?;
        }
        Ok(timer)
    }

    /// True once in every period.
    pub fn take_turn(&self) -> bool {
        let mut period = self.period.lock();
        let is_due = period.0.elapsed() >= period.1;
        if is_due {
            *period = start_period(self.interval);
            *self.started_at.lock() = Some(SystemTime::now());
        }
        is_due
    }

    /// Does nothing unless a turn was taken since the last call.
    pub fn record_completion(&self) -> DiskResult<()> {
        let started_at = self.started_at.lock().take();
        started_at.map_or(Ok(()), |time| self.store_time(time))
    }

    fn store_time(&self, time: SystemTime) -> DiskResult<()> {
        let unix_ms = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis();
        replace_file(&self.path, unix_ms.to_string().as_bytes()).map_err(|error| describe_io_error(&self.path, error))
    }
}

/// A period is random, so that replicas do not load their disks at the same time.
fn start_period(interval: Duration) -> (Instant, Duration) {
    (Instant::now(), interval.mul_f64(rand::random_range(0.5..=1.0)))
}
