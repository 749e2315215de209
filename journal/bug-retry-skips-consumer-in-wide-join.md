**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry missed a stream's consumer inside a wide join

**Found by** an independent model reviewer of the [refusal of late retries](bug-retry-abandons-next-call.md).

**Symptom.** A branch of a `join_all` of 40 numbered the items of a `select_all` loop, one of which was a wide join. After a retry the step for number 0 got the result for number 1, as in acb5a70.

**Cause.** The [probe](bug-retry-changes-captured-variable.md) skips the steps of stream items that contain no failure. It knew only the innermost item around a failure, and the consumer had the waker of an outer one.

**Fix.** Each probe of a failure notes the wakers of all the steps that are polled with it, which are those of the items around it.

**Test.** `retry_nesting::retry_exchanges_no_results_of_a_counting_consumer_inside_a_wide_join`.

**Cost.** One more poll for each failure in the probing replay.
