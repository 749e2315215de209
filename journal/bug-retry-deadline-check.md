# The retry's check for past deadlines refused unrelated timers, and missed `select`

**Found by** an independent model tester who reviewed the fixes of the retry.

**Symptom.** A retry was refused for good if the failed call and a past timer were on the same side of a `race`. Conversely, a call that
`futures::future::select` raced with a timer and a further step was retried after the deadline, so the callee credited and the caller refunded.

**Cause.** An operation recorded only whether it was inside any `race`. Other combinators record nothing.

**Fix.** An operation records the races around it and its side in each, and only opposite sides of one race compete. No format changes.
The test is `retry::retry_ignores_a_past_deadline_on_the_same_side_of_a_race`.

**`select`.** Up to the first result on the timer's side, `select` and `try_join` poll alike, so no check without results can tell them apart. The dry run now continues
past the due timers, and gives each further step a placeholder of its result type (`placeholder.rs`). The retry is accepted only if those branches end and the code still waits for every
retried step. Under `select` every end of the branch drops the step, whatever the values. The tests are `retry_does_not_abandon_a_call_that_select_races_with_a_past_deadline`
and `retry_tells_select_from_try_join_whatever_steps_follow_the_past_deadline`.

Rejected:

- Refusing whenever a due timer leads to a step. `try_join_all` over branches that sleep could then never be retried.
- Holding the due timers until the retried steps end. That blocks a step that waits for the timer's branch, and either reorders the timers or delays later timeouts.

**Cost.** A retry is also refused if a joined branch with a due timer takes over 20,000 steps, or fails or panics on placeholders. That includes a result that is parsed from a string, such as a date.
A joined branch that fails only on its real results still ends a `try_join`, as it would without a retry.
