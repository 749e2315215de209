# A Python finally block no longer stopped the thread of a cancelled step

**Found by** an independent model tester, in a fix that had not been released.

**How it showed.** `try: await context.run(...) finally: stop_event.set()` made 181 payments after the workflow was cancelled. 0.4.0 made none.

**Cause.** The evicted run [waited for its threads](bug-python-eviction-under-running-attempt.md) before it was unwound, and the thread waited for the run's `finally` block.

**Fix.** A run waits only for the attempts whose result some run can still record.

**Test.** `test_eviction.py::test_finally_block_stops_the_thread_of_a_cancelled_attempt`.

**Cost.** The thread of an attempt that was cancelled or has timed out sees what `finally` blocks change, as in 0.4.0. Its result is discarded.
