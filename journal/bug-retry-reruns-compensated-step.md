# A retry ran a step again after its compensation

**Found by** an independent model tester of workflows.

**Symptom.** Two concurrent transfers each joined a debit and a credit, and reversed the transfer if only one committed. A retry ran the debit of the reversed transfer,
and never reversed the other.

## Cause

A failure counted as handled only if its own delivery started a step. After a `join`, the last sibling's delivery starts it. So the failure was withheld from the dry run,
its branch did not reach `reverse`, and the other branch took that entry by name and occurrence.

## Fix

A set of failures is removed only if a dry run without them is equivalent to the full replay (`DryRun::is_equivalent_to`):

1. Each entry's step is registered after the same entry, and at the same index among the steps registered there.
2. The code still waits for each withheld step. Before, a retry could continue a called workflow whose branch the caller had dropped, and refunded.
3. Delivering the withheld entries last ends the workflow, as they did the first time.

The first version had only 1 and 2. In a `buffered` stream, the next item can start at the very point at which the compensation did, with the same name. The third condition
catches that, because the compensation then waits for an entry that is gone.

If all failures cannot be removed, bisection finds a later subset that can. The old code instead delivered withheld entries out of order within one dry run, which is not how the
stored journal would have replayed.

Rejected: removing a failure only if no step at all was started after it. That is simple, but `join_all` could then hardly ever be retried.

Not detectable: a reaction that passes through a variable and changes only what a later step of the same name does.

## Tests

In `step_identity.rs`: `retry_keeps_a_failure_that_was_compensated_after_a_join`, `retry_keeps_a_failure_that_was_compensated_after_waiting_in_a_buffer` and
`retry_does_not_continue_a_call_whose_branch_was_abandoned`. `random_programs.rs` checks that no step runs after its compensation.

## Cost

A retry makes three dry runs instead of two, and up to log2 of the number of failures more.
