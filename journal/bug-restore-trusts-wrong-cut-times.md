**Status.** Ended by [the confirmation of cuts](cut-confirmations.md#wrong-clocks). What remains is a stated assumption.

# Cuts with wrong times misled a restore to a time

**Found by** an independent model tester of the restore.

**Symptom.** After a fast clock had started two bases, `--at` refused every later time. After a suspended process had created one cut with an early time, `--at` restored a DELETE from 8 s after its time.

**Cause.** The planner searched only [one period](bug-late-base-hides-its-period.md) after the last base with an earlier time, and took the last cut with an earlier time, whatever preceded it.

**Fix.** It searches later periods until it has a cut within 2 s, and always those whose catalog the bucket dates before the time. It takes a cut that follows one with a later time only if the later ones were late:
they began with a jump, their duration fits between the cuts around them, and a second cut confirms the step back (`cut_times.rs`).

**Regression.** An independent model reviewer ran a clock 15 s fast for 35 s. The right cuts after its correction passed for early ones, so a restore silently lacked 15 s of steps.
A time that two runs of cuts enclose is now refused, unless the first run is known to be late. The error names the distance to the nearest other times.

**Limits.** Times alone cannot prove which clock was wrong. Several early cuts in a row pass for right ones if the shard's last interval without cuts was at least as long as their error. A late cut is taken for the
time that it claims if no right cut has that time, or if the right one is in a later period and the catalogs were copied since.

**Tests.** `cuts_after_several_late_bases_are_restorable`, `late_cut_does_not_stand_for_the_time_that_it_claims`, `time_that_two_runs_of_cuts_claim_is_refused` and `cuts_with_early_times_do_not_hide_the_cuts_before_them`.

**Cost.** A restore or verification with `--at` reads the indexes of one more period. For a time without a cut it reads those of all later periods before it refuses.
