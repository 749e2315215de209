# The retry's check for past deadlines refused unrelated timers, and misses `select`

**Found by** an independent model tester who reviewed the fixes of the retry.

**Symptom.** A retry was refused for good if the failed call and a past timer were on the same side of a `race`. Conversely, a call that
`futures::future::select` raced with a timer and a further step was retried after the deadline, so the callee credited and the caller refunded.

**Cause.** An operation recorded only whether it was inside any `race`. Other combinators record nothing.

**Fix.** An operation records the races around it and its side in each, and only opposite sides of one race compete. No format changes.
The test is `retry::retry_ignores_a_past_deadline_on_the_same_side_of_a_race`.

**Still open:** `select`, if the timer's side takes another step before it wins. A dry run cannot pass that step, since it has no result, so it cannot tell `select`
from `try_join`, whose retry must work. Holding past timers until the retried steps end was considered and not tried: it would block a step that waits for the timer's branch.
`retry::retry_does_not_abandon_a_call_that_select_races_with_a_past_deadline` is expected to fail.
