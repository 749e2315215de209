//! The order of steps and reads agrees with real time and with LSNs.

use std::fmt;

use super::Checker;
use crate::history::Interval;
use crate::report::Rule;

struct Operation<'a> {
    name: &'a str,
    sequence: u64,
    /// A read of a sequence follows the step that created it.
    is_read: bool,
    interval: Interval,
    lsn: Option<u64>,
}

impl fmt::Display for Operation<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { name, sequence, lsn, interval: Interval { start_us, end_us }, .. } = self;
        write!(formatter, "{name} (sequence {sequence}, LSN {lsn:?}, {start_us}..{end_us} us)")
    }
}

impl<'a> Checker<'a> {
    pub(super) fn check_order(&mut self) {
        let mut operations = self.list_operations();
        // Reads of one sequence have no order among themselves. Sorting them by start never violates real time.
        operations.sort_by_key(|operation| (operation.sequence, operation.is_read, operation.interval.start_us));
        let mut latest_start: Option<&Operation> = None;
        for operation in &operations {
            match latest_start {
                Some(earlier) if operation.interval.end_us < earlier.interval.start_us => {
                    let detail = format!("{earlier} started after the end of {operation}, but precedes it");
                    self.add_violation(Rule::Linearizability, detail);
                }
                Some(earlier) if operation.interval.start_us < earlier.interval.start_us => {}
                _ => latest_start = Some(operation),
            }
        }

        operations.retain(|operation| operation.lsn.is_some());
        operations.sort_by_key(|operation| (operation.sequence, operation.is_read, operation.lsn));
        for pair in operations.windows(2) {
            if pair[0].lsn > pair[1].lsn || (pair[0].lsn == pair[1].lsn && pair[0].sequence != pair[1].sequence) {
                self.add_violation(Rule::LsnOrder, format!("{} precedes {}", pair[0], pair[1]));
            }
        }
    }

    fn list_operations(&mut self) -> Vec<Operation<'a>> {
        let mut operations = Vec::new();
        let mut add_step = |name: &'a str, start_us, end_us: Option<u64>, lsn| {
            if let Some(entry) = self.entries_by_step_id.get(name) {
                let interval = Interval { start_us, end_us: end_us.unwrap_or(u64::MAX) };
                operations.push(Operation { name, sequence: entry.sequence, is_read: false, interval, lsn });
            }
        };
        for write in &self.history.writes {
            let Some(start_us) = write.find_earliest_start_us() else { continue };
            let (end_us, lsn) =
                write.list_replies().next().map(|(interval, reply)| (interval.end_us, reply.lsn)).unzip();
            add_step(&write.step.id, start_us, end_us, lsn);
        }
        for run in &self.history.workflows {
            let end_us = run.completion.as_ref().map(|completion| completion.observed_at_us);
            run.steps.iter().for_each(|step| add_step(&step.step.id, step.enabled_at_us, end_us, None));
        }
        for read in &self.history.reads {
            let sequences: Vec<_> =
                read.observations.iter().filter_map(|observation| observation.get_sequence()).collect();
            let Some(&sequence) = sequences.first() else { continue };
            if sequences.iter().any(|&other| other != sequence) {
                self.add_violation(
                    Rule::SnapshotIsolation,
                    format!("one {} showed sequences {sequences:?}", read.kind),
                );
            }
            operations.push(Operation {
                name: read.kind,
                sequence,
                is_read: true,
                interval: read.interval,
                lsn: read.lsn,
            });
        }
        operations
    }
}
