//! The result of a run: what was exercised, and which rules were broken.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;

use parking_lot::Mutex;
use tempfile::TempDir;

const MAX_PRINTED_VIOLATION_COUNT: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// An acknowledged step is in the final database.
    Durability,
    /// No step is there twice, and none that nobody sent.
    ExactlyOnce,
    /// A step whose attempts all reported `not_committed` is absent.
    NotCommitted,
    /// A repeated key returns the first reply.
    FirstReply,
    /// The order of steps and reads agrees with real time.
    Linearizability,
    /// LSNs rise with the order of steps.
    LsnOrder,
    /// The journal lists exactly the keyed transactions in the database, at their acknowledged LSNs.
    Journal,
    /// A snapshot or copy shows one state for as long as it lives.
    SnapshotIsolation,
    /// Replies equal those of a local SQLite database that runs the same steps.
    Replies,
    /// The exported file equals that database and passes `integrity_check`.
    FinalContents,
    /// A workflow completes once its signals are acknowledged, and takes its steps in order.
    WorkflowCompletion,
    /// No timer expires early.
    Timer,
    /// `/verify` finds no problem.
    Verify,
    /// Every error is retryable, unless the request was meant to fail.
    UnexpectedError,
    /// Every retried request succeeds within the retry timeout, and no process exits by itself.
    Liveness,
    /// No object key is written twice, and deleting every session empties the bucket.
    BulkObjects,
}

#[derive(Clone, Debug)]
pub struct Violation {
    pub rule: Rule,
    pub detail: String,
}

#[derive(Default)]
pub struct Report {
    counts: Mutex<BTreeMap<String, u64>>,
    violations: Mutex<Vec<Violation>>,
    history_directories: Mutex<Vec<TempDir>>,
}

impl Report {
    pub fn add_count(&self, name: &str, amount: u64) {
        *self.counts.lock().entry(name.into()).or_default() += amount;
    }

    pub fn raise_maximum(&self, name: &str, value: u64) {
        let mut counts = self.counts.lock();
        let maximum = counts.entry(name.into()).or_default();
        *maximum = value.max(*maximum);
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.counts.lock().get(name).copied().unwrap_or_default()
    }

    pub fn add_violation(&self, rule: Rule, detail: String) {
        self.violations.lock().push(Violation { rule, detail });
    }

    /// `directory` holds a failing history. It is removed with the report, unless that keeps it.
    pub fn add_history_directory(&self, directory: TempDir) {
        self.history_directories.lock().push(directory);
    }

    pub fn keep_history_directories(&self) -> Vec<PathBuf> {
        self.history_directories.lock().drain(..).map(TempDir::keep).collect()
    }

    pub fn list_broken_rules(&self) -> Vec<Rule> {
        self.violations.lock().iter().map(|violation| violation.rule).collect()
    }

    pub fn has_passed(&self) -> bool {
        self.violations.lock().is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (name, count) in self.counts.lock().iter() {
            writeln!(formatter, "{count:>9} {name}")?;
        }
        let violations = self.violations.lock();
        for Violation { rule, detail } in violations.iter().take(MAX_PRINTED_VIOLATION_COUNT) {
            writeln!(formatter, "{rule:?}: {detail:.600}")?;
        }
        match violations.len() {
            0 => write!(formatter, "PASS"),
            count => write!(formatter, "FAIL: {count} violations"),
        }
    }
}
