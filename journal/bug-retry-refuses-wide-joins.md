**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry of joins with wide phases was refused

**Found by** an independent model reviewer of the [refusal of late retries](bug-retry-abandons-next-call.md).

**Symptom.** Three ledgers in a `join_all` each ran two joins of 40 steps, one after the other. The retry of a step of the first was refused. Release acb5a70 completed it.

**Cause.** `join_all` uses a stream above 30 futures, and [every yield of a stream counted as a shared step](bug-retry-misses-shared-step.md). `random_programs.rs` passed on any refusal.

**Fix.** A `Shared` wakes its branches by value, and before they resume. So a wake-up is a yield if it [precedes no registration](bug-retry-misses-channel.md), and is by reference or follows that of over 30 steps.
That holds only if no combinator defers wake-ups, as `flatten_unordered` does. The probing replay checks this: the step wakes its branch as it takes its result, and that must reach the function at once.

**Failed attempt.** Exempting every yield reopens that bug.

**Tests.** In `retry_nesting.rs`: `retry_is_accepted_for_joined_branches_with_phases_of_wide_joins`, and `retry_exchanges_no_results_of_wide_joins_after_a_shared_stream` for the shapes that must stay refused.
`retries_of_sequences_and_joins_of_any_width_are_accepted` fails on any refusal of 50 random programs.

**Cost.** No further replay. A `Shared` would be missed if it started over 30 steps of other `Shared` futures as it ends, and no branch then started a step.
