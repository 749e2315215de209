# A Python workflow paused for a failure that it had discarded

**Found by** an independent model tester, in a fix that had not been released.

**How it showed.** `task.cancel()` on an unneeded task that had raised the application's `Declined` paused the workflow. So did `set_exception` on a future that nothing awaited.

**Cause.** The fix for [a bug in a task](bug-python-bug-in-task-is-only-logged.md) let no `cancel` discard an exception, and treated every future as a task.

**What failed.** A second version read the opcode at which the exception arose, and let `cancel` discard only that of a `raise` statement. Correct programs then paused for a handled `ValueError` from C code, such as `int(text)` or Pydantic's, also in the replay of a workflow that 0.4.0 had begun.
A listener with a bug is cancelled by the same call as an unneeded fallback, and neither the class nor the origin of the exception tells them apart.

**Fix.** `cancel` is asyncio's own, and discards every exception. A plain future's exception is only logged.

**`asyncio.wait(FIRST_EXCEPTION)`** hides a bug too, because it calls `exception()` to test for one. 5dd0c95e stopped counting that call as a retrieval, and was removed before a release: a model tester's two correct programs paused, also after sleeping under 0.4.0.
One catches the first of two exceptions from `task.result()`, and the other learns of the failure from `pending`.

**Test.** `test_cancel_discards_the_exception_of_a_task`, `test_first_exception_may_leave_an_exception_unretrieved` and `test_exception_may_be_handled_after_first_exception` in `test_background_tasks.py`, and two expected failures there.

**Cost.** As in 0.4.0, cancelling a failed task hides its bug, and so do `asyncio.wait(FIRST_EXCEPTION)` and `gather` after its first error. No rule can end these: the correct program runs the same calls, and differs only in whether its author expected the exception.
For `gather` that is `try: await gather(parse(a), parse(b)) except ValueError`, when both inputs are invalid.
