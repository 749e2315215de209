# A workflow of 0.2.0 that uses a `Semaphore` pauses needlessly (open)

**Found by** an independent model tester who replayed journals of 0.2.0 after [shared steps were detected by their wake-ups](bug-retry-misses-shared-step.md).

**Symptom.** Items of a 32-wide `join_all` took a permit of a tokio `Semaphore` and then ran `tokio::join!` over steps of one name. The next replay [paused](bug-poll-count-swaps-steps.md), although its order was right.
The tester also counted 10 new pauses in 1,305 random programs. `resume` continues such a workflow.

**Cause.** The release of a permit wakes another item, as the end of a `Shared` future does. The probe then finds that the woken `tokio::join!` rotates. It cannot see that this join was created by the wake-up, so that no
earlier poll has rotated it.

**Failed attempt.** Counting an entry only if its step is polled twice or wakes the function twice, as before. A `Shared` around a stream, awaited by `tokio::join!` in another item, has neither, and its steps then
exchange their results without a pause. Up to the delivery, the engine sees the same polls and wake-ups in both programs.

**Tests.** In `http/restore.rs`: `known_issue_join_after_a_semaphore_that_ran_before_version_4_replays_without_a_pause` is expected to fail.
`rotating_join_of_a_shared_stream_that_ran_before_version_4_pauses_until_resumed` has the program that needs the pause.
