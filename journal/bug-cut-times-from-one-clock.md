# One wrong clock changed past states, restores and the retention

**Found by** an independent model tester of the backup, with libfaketime on the process that creates cuts.

**How it showed.** After 3 s of a clock that was an hour fast, every time in the next hour selected the state from before the fault. After 4 s of a clock that was 15 s slow,
`backup restore --at` restored a DELETE from 8 s after its time. With a clock that was 8 days slow, history of 17 s was deleted under a retention of 7 days. A tester of
client histories found that a process with a slow clock also took a retained time for the future, and answered `not_found`.

**Cause.** A cut was labelled with the system clock of one process. Expiry compared the checked clock with these labels, a restore took the last cut with an earlier label,
and a lookup the first with a later one.

**Fix.** `Clock::read_checked_ms` labels the cuts. It is the median of three clocks if this one is wrong. Within the tolerance, or with a single store node, it is the later of the
two readings. So a label can be late but not early, which is the safe side for expiry and for a restore. A lookup now starts from the last cut up to its time, and then follows the
journal forwards and backwards ([the next bug](bug-past-time-omits-slow-commit.md)), so late labels, including those in an existing backup, do not change its answer.

**Rejected.** Making labels monotonic in the shard: one label that is a year ahead would then freeze all later ones for a year, and with them the bases and every restore by time.
Creating no cut while the clocks disagree: the backup would stop for as long as a clock is wrong.

**Tests.** In `crates/quirelog/tests/http/past_states.rs`: `times_after_a_fast_clock_select_the_right_step`, `cuts_with_late_times_do_not_hide_later_steps`,
`process_with_a_slow_clock_finds_a_recent_time`, `restore_to_a_time_takes_no_cut_of_a_later_slow_clock` and `slow_clock_expires_no_history`.

**Cost.** None in format or protocol. With a single store node, a fast clock delays expiry by its error. Labels that an earlier release wrote stay as they are.
