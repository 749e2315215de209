# Requests that queue for a session's lock fail one after another

**Status.** Fixed.

**Found by** an independent model tester of recorded histories.

**Symptom.** Each of these requests waits for its own timeout while it holds a lock of the session, so the wait grows with the queue:

| Fault | Requests to one session | Result |
| --- | --- | --- |
| A full hot tier | 30 steps of 100 kB, which exceed the remaining room | Refused after 2, 4, ... 59 s. A step of one row, which fits, took 58 s |
| The same | 60 workflows with such a step | A delete and a cancellation each took 30 to 32 s |
| No quorum | 40 begins of interactive transactions | Failed after 10, 12, 14 ... s. 27 had no reply after 35 s |
| No quorum | 12 retries of different workflows | None had a reply after 70 s |

**Cause.** By reading, and the periods agree:

- `commit_record` (`crates/pages/src/session/commit.rs`) waits 2 s for credit under the write lock. The throttle that makes a queue fail together counts only the waits of `admit_step`, which passes with 4 KiB of room.
- `TransactionLock::acquire` (`crates/engine/src/session/interactive/lock.rs`) holds `transaction_turn` while `admit_step` waits 2 s. That queue has no timeout.
- `retry_workflow` (`crates/workflow/src/requests.rs`) holds `retry_lock` through an epoch check of 10 s. Its failure does not end the epoch, so the router queues the request once more.

**Fix.** The waiters share a failure, as those of [a wake](bug-waiters-of-a-wake-fail-in-turn.md) do.

- For 2 s after a session's step was refused for lack of room, a step that exceeds the room of the shard's last reply is refused without a wait. One that fits still runs. Counting the wait toward the throttle's 10 s was rejected, because that would refuse deletes too.
- `QueueFailure` keeps the last retryable error of the holder of `transaction_turn` or `retry_lock`. A request that was queued before it gets that error, as not committed. The error of a retry's own plan is not shared.

**Tests.** `steps_that_exceed_the_remaining_room_fail_together`, `locking_transactions_that_get_no_credit_fail_together` and `workflow_retries_that_get_no_credit_fail_together` in `crates/quirelog/tests/http/hot_budget.rs`. All use a full hot tier; the loss of a quorum takes the same paths.

**Cost.** A request that queued just before the failure fails too, with a retryable error.
