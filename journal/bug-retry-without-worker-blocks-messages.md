# The retry of a callee without a worker blocked all messages between two sessions

**Found by** an independent model tester, from a lead of a code review.

**How it showed.** An operator retried a caller while its callee's worker was absent. The reply to an unrelated call did not arrive until that worker returned.

**Cause.** The receiver replays a callee before it accepts its retry. Without a worker it refused the whole batch, and messages between two sessions are ordered.

**Fix.** After 3 s without a worker the retry is refused, as when a serving process lacks the code. The caller fails with that reason, and can be retried again. Storing the retry until a worker connects would need a new kind of row, which 0.4.0 could not read after a rollback.

**Test.** `workers::waiters::retry_of_a_callee_without_a_worker_is_refused_instead_of_blocking_its_callers_messages`.

**Cost.** The operator must repeat the retry once the worker is back.
