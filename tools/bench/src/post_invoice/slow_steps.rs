//! Tells whether the slowest 1% of a run's steps share their ledgers or their moments.

use std::collections::HashMap;
use std::fmt;
use std::time::Duration;

/// Ledgers are numbered by descending rate, so these are the first.
const BUSY_LEDGER_COUNT: usize = 10;
const WINDOW: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug)]
pub struct StepTiming {
    pub ledger_index: usize,
    /// The intended send time, from the start of the run.
    pub send_offset: Duration,
    pub latency: Duration,
}

#[derive(Debug, PartialEq)]
pub struct SlowStepReport {
    pub p90: Duration,
    /// The busiest ledgers' fraction of all steps, and of the slowest 1%.
    pub busy_ledger_fraction: f64,
    pub slow_busy_ledger_fraction: f64,
    /// The smallest fraction of the run's windows that holds half of the slowest 1%.
    pub slow_window_fraction: f64,
}

impl SlowStepReport {
    /// Returns `None` for fewer than 100 steps.
    pub fn compute(mut steps: Vec<StepTiming>) -> Option<Self> {
        steps.sort_unstable_by_key(|step| std::cmp::Reverse(step.latency));
        let slow_steps = Some(&steps[..steps.len() / 100]).filter(|slow_steps| !slow_steps.is_empty())?;
        let compute_busy_fraction = |steps: &[StepTiming]| {
            steps.iter().filter(|step| step.ledger_index < BUSY_LEDGER_COUNT).count() as f64 / steps.len() as f64
        };
        let get_window_index = |step: &StepTiming| step.send_offset.as_micros() / WINDOW.as_micros();
        let mut counts_by_window = HashMap::<_, usize>::new();
        slow_steps.iter().for_each(|step| *counts_by_window.entry(get_window_index(step)).or_default() += 1);
        let mut counts: Vec<_> = counts_by_window.into_values().collect();
        counts.sort_unstable();
        let (mut slow_step_count, mut slow_window_count) = (0, 0.0);
        while 2 * slow_step_count < slow_steps.len() {
            slow_step_count += counts.pop()?;
            slow_window_count += 1.0;
        }
        Some(Self {
            p90: steps[steps.len() / 10].latency,
            busy_ledger_fraction: compute_busy_fraction(&steps),
            slow_busy_ledger_fraction: compute_busy_fraction(slow_steps),
            slow_window_fraction: slow_window_count / (steps.iter().map(get_window_index).max()? + 1) as f64,
        })
    }
}

impl fmt::Display for SlowStepReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "p90 {:.2} ms; the {BUSY_LEDGER_COUNT} busiest ledgers have {:.0}% of the steps and {:.0}% of the slowest \
             1%, half of which lie in {:.1}% of the {WINDOW:?} windows",
            self.p90.as_secs_f64() * 1e3,
            100.0 * self.busy_ledger_fraction,
            100.0 * self.slow_busy_ledger_fraction,
            100.0 * self.slow_window_fraction,
        )
    }
}
