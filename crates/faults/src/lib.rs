//! Named fault points and deliberate defects for tests. Without `debug_assertions`, as in a release build, `reach`
//! is empty, `has_defect` is the constant `false`, and the clock has no offset.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, Ordering};

use nix::sys::signal::{Signal, raise};
use parking_lot::Mutex;
use serde::de::IntoDeserializer;
use serde::de::value::{Error, StringDeserializer};
use serde::{Deserialize, Serialize};

/// Whether this build contains fault points and defects.
pub const IS_ENABLED: bool = cfg!(debug_assertions);

/// What a process does to itself at an armed fault point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    /// SIGSTOP. The test resumes the process with SIGCONT.
    Pause,
    /// SIGKILL.
    Crash,
    /// Blocks every thread that reaches the point, for ever.
    Hang,
}

static IS_ANY_POINT_ARMED: AtomicBool = AtomicBool::new(false);
static ARMED_POINTS: Mutex<BTreeMap<String, Action>> = Mutex::new(BTreeMap::new());

/// Replaces the armed fault points. Each one fires once, except with `Action::Hang`.
pub fn arm_points(points: BTreeMap<String, Action>) {
    let mut armed_points = ARMED_POINTS.lock();
    IS_ANY_POINT_ARMED.store(!points.is_empty(), Ordering::Relaxed);
    *armed_points = points;
}

/// Marks the boundary between two protocol stages. `point` is `operation.stage`, such as `promotion.uploaded`.
#[inline]
pub fn reach(point: &str) {
    if !IS_ENABLED || !IS_ANY_POINT_ARMED.load(Ordering::Relaxed) {
        return;
    }
    let mut armed_points = ARMED_POINTS.lock();
    let Some(&action) = armed_points.get(point) else { return };
    armed_points.retain(|name, _| name != point || action == Action::Hang);
    drop(armed_points);
    let signal = match action {
        Action::Pause => Signal::SIGSTOP,
        Action::Crash => Signal::SIGKILL,
        Action::Hang => loop {
            std::thread::park();
        },
    };
    // `kill` may deliver the signal to another thread, and this one would run past the point meanwhile.
    raise(signal).expect("a thread can signal itself");
}

static CLOCK_OFFSET_MS: LazyLock<u64> = LazyLock::new(|| {
    let text = std::env::var("QUIRELOG_CLOCK_OFFSET_MS");
    text.map_or(0, |text| text.parse().expect("QUIRELOG_CLOCK_OFFSET_MS is a number of milliseconds"))
});

/// How far `QUIRELOG_CLOCK_OFFSET_MS` sets this process's wall clock ahead, so that a test can let weeks pass.
#[inline]
pub fn get_clock_offset_ms() -> u64 {
    if IS_ENABLED { *CLOCK_OFFSET_MS } else { 0 }
}

static RELEASE_OFFSET: LazyLock<u32> = LazyLock::new(|| {
    let text = std::env::var("QUIRELOG_RELEASE_OFFSET");
    text.map_or(0, |text| text.parse().expect("QUIRELOG_RELEASE_OFFSET is a number of releases"))
});

/// How many releases `QUIRELOG_RELEASE_OFFSET` sets this process ahead, so that a test can upgrade a cluster.
#[inline]
pub fn get_release_offset() -> u32 {
    if IS_ENABLED { *RELEASE_OFFSET } else { 0 }
}

/// A safety rule that a test disables, to show that the checkers notice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    NoEpochCheckOnCommit,
    NoEpochCheckOnPublish,
    AcknowledgeBeforeFsync,
    CleanupIgnoresPins,
    NoEpochCheckOnRead,
    VoteFromOldDisk,
    NoErrorCorrection,
    /// An open ends the previous epoch while its owner can still commit directly.
    EndEpochWithoutSeal,
    VoteOnSealedEpoch,
    VoteBeforeFsync,
    /// A restarted replica votes before it has applied its log again.
    VoteDuringReplay,
    /// A commit buffer on an old disk counts as intact.
    KeepBufferId,
    CollectFromLeaderOnly,
    /// A follower takes any batch that starts with the same record for the one that an append has omitted.
    IdentifyBatchByFirstRecord,
    /// The leader pins, edits and reports a session without its buffered records.
    SkipCollection,
    /// A shard answers although it lacks a batch that it acknowledged.
    NoHistoryCheck,
    IgnoreEvidenceOfLoss,
    DeleteBeforeAllReplicas,
    NoIncarnationCheck,
    IgnoreQuorumRestriction,
    /// One disk without a witness stands for a quorum whose other members are absent.
    TrustRebootedDisk,
    /// A leader or a candidate keeps counting a voter whose restart it has heard of only through another.
    CountEarlierIncarnation,
    /// An ensemble without two of five voters commits with a majority of the other three.
    MajorityOfEnsemble,
    /// A step's timeout counts the time in which its process was paused.
    WallClockStepTimeout,
    /// A scan takes the loss of its read-ahead task for the end of the pages.
    LostReadAheadEndsScan,
    /// A retry or a message reaches whichever incarnation its session has, and recreates a deleted one.
    NoSessionIncarnationCheck,
    /// A flush drops the last epochs of deleted sessions from memory, so replicas diverge with equal usage.
    FlushForgetsRemovedEpochs,
    /// A dead bulk pack is deleted although an archived state names it.
    CleanupIgnoresArchive,
    /// A base names the image of a session that has changed since.
    ReuseOutdatedImage,
    /// A message crosses shards without ordering their cuts.
    NoCutOrder,
    /// The loser of a race takes its signal although the code only holds it.
    HeldStepStaysActive,
    /// The timer that has lost a race expires although the code only holds it.
    HeldTimerStaysActive,
    /// The attempt that has lost a race is not suspended although the code only holds it.
    HeldAttemptStaysActive,
    /// Steps of one name in two branches get the same idempotency key.
    KeyIgnoresBranch,
    /// A version marker that a workflow has already passed returns its current version.
    MarkerIgnoresReplay,
    /// A message is recorded although an awaited timer or signal is due.
    MessagePrecedesDueWait,
    /// The branches of a combinator begin in another order in each replay.
    RandomBranchOrder,
    /// An offloaded session's indexes leave the shard although a pin names their packs as bulk packs.
    OffloadDropsPinnedIndex,
    /// An offloaded session's indexes leave the shard while its epoch may still read them.
    OffloadDropsIndexInUse,
    /// An offload writes the pages of the packs, and drops the tail without writing its pages.
    OffloadOmitsTail,
    /// A session's record is stored without the sequence number of its last write.
    FlushForgetsColdness,
    /// A shard that is founded again numbers its members' incarnations from 1, like the lost history.
    FoundingReusesIncarnations,
}

static PROCESS_DEFECT: LazyLock<Option<Defect>> = LazyLock::new(|| {
    let name: StringDeserializer<Error> = std::env::var("QUIRELOG_DEFECT").ok()?.into_deserializer();
    Some(Defect::deserialize(name).expect("QUIRELOG_DEFECT names a defect"))
});

thread_local! {
    static THREAD_DEFECT: Cell<Option<Defect>> = const { Cell::new(None) };
}

/// Enables `defect` on this thread, for a single-threaded simulation. `QUIRELOG_DEFECT` enables one for a process.
pub fn set_thread_defect(defect: Option<Defect>) {
    THREAD_DEFECT.set(defect);
}

#[inline]
pub fn has_defect(defect: Defect) -> bool {
    IS_ENABLED && THREAD_DEFECT.get().or(*PROCESS_DEFECT) == Some(defect)
}

/// A correct behaviour that only tests can select.
#[derive(Clone, Copy)]
pub enum Switch {
    /// New runs of workflows get journal version 1, as if an earlier release had begun them.
    Version1Runs,
    /// Each entry of a workflow's journal is committed by itself, so that a crash can follow any of them.
    UnbufferedJournal,
    /// Each reading moves the clock of a new `TestEngine` by 1 ms. `QUIRELOG_TICKING_TEST_CLOCK` selects that for a process.
    TickingTestClock,
    /// A step records neither its generation nor a transaction's signals, as in release 0.4.0.
    NoRestoreRecords,
    /// A message does not name the workflow that has sent it, as in release 0.3.0.
    NoMessageParents,
}

thread_local! {
    /// One bit for each `Switch`.
    static THREAD_SWITCHES: Cell<u8> = const { Cell::new(0) };
}

/// For a single-threaded test.
pub fn set_thread_switch(switch: Switch, is_on: bool) {
    THREAD_SWITCHES.set(THREAD_SWITCHES.get() & !(1 << switch as u8) | u8::from(is_on) << switch as u8);
}

#[inline]
pub fn has_switch(switch: Switch) -> bool {
    IS_ENABLED && THREAD_SWITCHES.get() & (1 << switch as u8) != 0
}

pub fn is_test_clock_ticking() -> bool {
    has_switch(Switch::TickingTestClock) || (IS_ENABLED && std::env::var_os("QUIRELOG_TICKING_TEST_CLOCK").is_some())
}
