# A Python workflow paused for a failure that it had discarded

**Found by** an independent model tester, in a fix that had not been released.

**How it showed.** `task.cancel()` on an unneeded task that had raised the application's `Declined` paused the workflow. So did `set_exception` on a future that nothing awaited.

**Cause.** The fix for [a bug in a task](bug-python-bug-in-task-is-only-logged.md) let no `cancel` discard an exception, and treated every future as a task.

**What failed.** A second version read the opcode at which the exception arose, and let `cancel` discard only that of a `raise` statement. Correct programs then paused for a handled `ValueError` from C code, such as `int(text)` or Pydantic's, also in the replay of a workflow that 0.4.0 had begun.
A listener with a bug is cancelled by the same call as an unneeded fallback, and neither the class nor the origin of the exception tells them apart.

**Fix.** `cancel` is asyncio's own, and discards every exception. A plain future's exception is only logged.

**Test.** `test_cancel_discards_the_exception_of_a_task`, and the two expected failures in `test_background_tasks.py`.

**Cost.** As in 0.4.0, cancelling a failed task hides its bug. So do `asyncio.wait(FIRST_EXCEPTION)`, and `gather` after its first error, which retrieve the exception themselves.
