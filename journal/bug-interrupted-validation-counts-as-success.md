# An interrupted validation reset a session's count of conflicts

**Status.** Fixed.

**Found by** one failure of `first_runs_take_the_lock_after_conflicts_in_a_row_until_an_overtaken_one_has_none`, at a load average near 400.

**Symptom.** After two conflicts in a row, a function's first run did not take the lock, and conflicted too. No result was wrong.

**Cause.** Each run of a commit's validation recorded its result, also one that the inline budget or a page miss had interrupted. That run then counted as a success, which resets the count, or as a further conflict.
A thread that is descheduled exceeds the budget. With budgets of 10 to 320 us, that test failed in the same way in 7 of 24 runs, and with the fix in none.

**Fix.** Only a run that is not repeated records a result.

**Test.** `validation_that_exceeds_the_inline_budget_counts_as_one_conflict` has a query that is slow only in its validation.
