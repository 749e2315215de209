# A Python workflow paused for a failure that it had discarded

**Found by** an independent model tester, in a fix that had not been released.

**How it showed.** `task.cancel()` on an unneeded task that had raised the application's `Declined` paused the workflow. So did `set_exception` on a future that nothing awaited.

**Cause.** The fix for [a bug in a task](bug-python-bug-in-task-is-only-logged.md) let no `cancel` discard an exception, and treated every future as a task.

**Fix.** `cancel` discards an exception that came from a `raise` statement, as asyncio does. It keeps that of a failed operation, such as a missing key, or of an `assert`. A listener with a bug is cancelled by the same call as an unneeded fallback, so only the exception can tell them apart. Its class cannot: correct code raises `ValueError`. A plain future's exception is only logged.

**Test.** `test_background_tasks.py`.

**Cost.** As in 0.4.0, a cancelled task hides a bug that a `raise` statement reported, also one in a library. So do `asyncio.wait(FIRST_EXCEPTION)`, and `gather` after its first error, which retrieve the exception themselves.
