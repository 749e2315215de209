**Status.** Ended by [the operator's intent as an input](forced-recovery-intent.md).

# A rehearsal took a fault of the bucket for a stop of the original

**Found by** an independent model tester of the fix for [rehearsals on the live prefix](bug-rehearsal-on-the-live-prefix.md).

**How it showed.** With the bucket down for 8 s, or at a latency of 2.5 s, a rehearsal on the live prefix recorded its generation, and the live shards reported a rollback.

**Cause.** Five seconds without a change of the marker counted as proof that the original had stopped, even if it could not have written in that time.

**Fix.** Only the time between consecutive successful reads counts, and the period grows by eight times the slowest read, up to 30 s.

**Rejected.** Starting the period again after each failure: a real recovery would hardly ever finish while the bucket fails 30% of requests.

**Tests.** `rehearsal_does_not_take_an_outage_of_the_bucket_for_a_stop_of_the_original`, and the unit tests in `history/quiet_period.rs`.

**Cost.** Sessions reopen later after a forced recovery if the bucket is slow or fails requests.
