# A Python attempt succeeded with part of its input

**Found by** an independent model tester of workers.

**How it showed.** `try: await context.run(...) finally: batch.clear()` marked 40 payments as paid and sent 3, after a conflict in another branch or a failover.

**Cause.** An eviction keeps a running attempt for the next run, but it unwound the old run's coroutines at once. Their `finally` blocks changed what the attempt was reading, and its success was kept under the idempotency key.

**Fix.** A run is unwound when the last of its attempts has ended, timed out or [been cancelled](bug-python-finally-never-stops-thread.md). Cancelling the attempt instead would repeat every external call at each conflict, and cannot stop a thread. TypeScript runs no code at an eviction, and Rust drops the attempt with the function.

**Test.** `test_eviction.py`, for threads and coroutines, and for an attempt that is kept or taken over.

**Cost.** An attempt keeps the memory of its whole run, and not only of its closure.
