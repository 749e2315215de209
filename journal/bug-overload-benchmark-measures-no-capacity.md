# The overload benchmark panicked on a stalled machine

**Found by** a run of the whole test suite at a load average of 80.

**Symptom.** `overload_checks_every_ledger_of_a_real_cluster` failed with "cannot convert float seconds to Duration".

**Cause.** The test measures the capacity for 25 ms. If the thread was not scheduled for that long, no client sent a step, and a rate of 0 gave an infinite gap between arrivals.

**Fix.** Each client sends at least one step. The product is not affected, and the test is unchanged.

**Test.** `overload_measures_a_capacity_in_a_period_without_a_step` makes the period 1 ns.

**Cost.** None.
