# A bug in a Python task was only logged

**Found by** an independent model tester of workers.

**How it showed.** A listener from `asyncio.create_task` raised `KeyError` for the second of three signals. The workflow completed with one payment.

**Cause.** The event loop's exception handler only logged. `Task.cancel` also clears asyncio's mark of an unretrieved exception.

**Fix.** The workflow pauses as soon as it is certain that nothing retrieves the exception: when the task is freed, or when the workflow returns or continues as new. The loop no longer holds ended tasks, and the futures of `gather` and `shield` are followed.

**Still open:** a failed task that the code cancels, as the tester's program did. Two rules for that [paused correct programs](bug-python-handled-failure-pauses.md).

Pausing in the turn of the exception, as TypeScript does, would leave a corrected release nothing to catch up on. It was rejected because it stops a correct program: `for task in tasks: try: await task ... except ValueError` retrieves a later task's exception some steps after it was raised. A `WorkflowError` that nothing retrieves still does not pause, since the loser of `asyncio.wait` ends so in correct programs.

On Python 3.12 and 3.13 a failed task was at first not freed in its turn, since its traceback reached the frame of the loop, which held the task. The loop now releases each callback after the call.

**Test.** `test_background_tasks.py`. `test_known_issue_bug_in_a_held_task_pauses_at_once` is expected to fail: up to its pause, it runs as `test_exception_of_a_task_may_be_handled_after_later_steps` does.

**Cost.** While the code holds the failed task, its other steps continue and are recorded. A sleeping workflow whose task has already failed pauses at its next wake.
