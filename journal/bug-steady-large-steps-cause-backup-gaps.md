# Steady large steps caused gaps in the backup, with no fault

**Found by** an independent model tester of the tiers.

**How it showed.** On a shard with 46 MiB free, three ledgers rewrote 6 MiB each per second. The backup had gaps back to back, and up to 50 of 60 steps of a fourth ledger had no past state.
The release before refused steps instead.

**Cause.** The archiver chose its interval from the last segment alone. After an idle period, a small segment or a gap it slept for 3 s, in which that load filled the free room.

**Fix.** While it waits, the archiver polls the shard's free room, and uploads as soon as an eighth of it is gone (`pacing.rs`).

**Rejected.** Letting the interval grow slowly: the first burst after an idle period would still cause a gap.

**What remains.** See [bursts of large steps](bug-large-step-burst-causes-backup-gap.md).

**Test.** `archiver_ends_its_interval_when_steps_start_to_fill_the_shard` in `crates/quirelog/tests/http/hot_budget.rs`.

**Cost.** Two queries per poll: one poll per interval for a shard with 768 MiB free, and up to ten per second for a full one. Not measured.
