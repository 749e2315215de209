# A pause of one second moved the cluster to a copy of its objects

**Found by** a run of the whole test suite at a load average of 80, in which two tests of [stale copies](bug-stale-copy-of-the-prefix.md) failed. That fix caused it, and it was never released.

**Symptom.** A process that had been started on a copy by mistake waited beside the only user of the original. That one stalled for a second, and then refused its own bucket for good.

**Cause.** The control group removes a silent process, which rejoins at once. A move needed only one map without another user.

**Fix.** A move needs six such maps in a row, a second apart. A longer pause still allows it, since it cannot be told from a crash. The copy must be complete in either case.

**Test.** `location::short_pause_of_the_only_user_of_the_original_causes_no_move`.

**Cost.** The first start on a new bucket, prefix or endpoint takes 5 s longer.
