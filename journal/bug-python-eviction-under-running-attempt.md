# A Python attempt succeeded with part of its input

**Found by** an independent model tester of workers.

**How it showed.** `try: await context.run(...) finally: batch.clear()` marked 40 payments as paid and sent 3, after a conflict in another branch or a failover.

**Cause.** An eviction keeps a running attempt for the next run, but it unwound the old run's coroutines at once. Their `finally` blocks changed what the attempt was reading, and its success was kept under the idempotency key.

**Fix.** A run counts the calls of its `run` functions, and is unwound when the last has returned. That includes a thread whose attempt was cancelled or has timed out, since it can still send a request under the step's key. Cancelling the attempt instead would repeat every external call at each conflict, and cannot stop a thread. TypeScript runs no code at an eviction, and Rust drops the attempt with the function.

**Test.** `test_eviction.py`, for threads and coroutines, and for an attempt that is kept, taken over or cancelled.

**Cost.** A function that never returns keeps the memory of its whole run, and not only of its closure.
