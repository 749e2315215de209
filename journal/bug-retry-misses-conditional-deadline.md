# A retry misses a past deadline that applies under a condition (open)

**Found by** an independent model tester who reviewed the retry's check for past deadlines.

**Symptom.** `select` races a call with a timer. After the timer, a transaction decides whether to give up or to keep waiting. The call fails, and is retried after the deadline.
The retry is accepted, the workflow gives up and refunds, and the retried callee credits. Without a retry, a callee that is slower than the deadline has the same result.

**Cause.** The dry run follows only the path that its placeholders select. With `false` the code keeps waiting, as under `try_join`.

**Failed attempt.** Refusing the retry if the code stops polling a retried step after the timer. That catches this form, but it also refuses every stream whose consumer takes a step after a past timer:
both hold the step without polling it, and differ only by real results, which a dry run must not produce. It would also miss a timer's branch that awaits `pending()` under the condition.
`retry::retry_continues_a_stream_whose_consumer_takes_a_step_after_a_past_timer` failed with it.

**Test.** `retry::retry_does_not_abandon_a_call_whose_past_deadline_applies_under_a_condition` is expected to fail.
