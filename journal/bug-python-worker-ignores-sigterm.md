# A Python worker ignored SIGTERM

**Found by** an independent model tester, under a load with long pauses.

**How it showed.** A worker that got SIGTERM as one of its streams ended connected again, and ran on beyond its `drain_timeout`.

**Cause.** Python 3.11's `asyncio.wait_for` drops a cancellation that arrives as its event is set, so the task that follows the slot map survived the drain.

**Fix.** It waits under `asyncio.timeout`. The package has no other `wait_for`.

**Test.** `test_shutdown.py`.

**Cost.** None.
