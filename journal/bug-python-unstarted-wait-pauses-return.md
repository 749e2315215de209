# A wait's task that began in the last turn paused the return

**Found by** an independent model tester.

**How it showed.** A loop that refills a pool with `create_task(context.wait_for_signal(...))` paused with "was never awaited" if it returned in the same turn. A turn later, the task is simply dropped.

**Cause.** The check for a missing `await` exempted only cancelled tasks.

**Fix.** It also exempts the task of a signal's wait or a timer, which has no effect to lose.

**Test.** `test_task_of_a_wait_may_begin_in_the_turn_that_returns`.

**Cost.** None.
