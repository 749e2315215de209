# asyncio in a workflow

**Problem.** Python users expect `gather`, `TaskGroup`, `wait` and task cancellation to work in a workflow. A step's id counts the earlier steps of its name, so a replay must run the tasks in exactly the first
run's order. asyncio does not promise one: it keeps tasks in sets, which iterate by address, and its loop mixes in I/O and timers.

## Order

Each workflow gets a private loop that is only a queue of callbacks. One journal entry goes in, and the queue is drained before the next. That leaves the sets.

| Option | Result |
| --- | --- |
| Own `wait` and `as_completed`, as Temporal has | Users must know not to call asyncio's, and `TaskGroup` still cancels its tasks in set order. That decides the ids of the steps in their `except` blocks |
| Patch asyncio | Changes the application's other code, and breaks with each Python release |
| A constant hash | The order repeats, but a set of n tasks costs n² |
| **The loop's tasks and futures hash as their ordinals** | Every set of them repeats, in asyncio and in the user's code. Two small subclasses |

Two cases remain, because the loop does not create their members: `as_completed` puts bare coroutines into a set before it wraps them, and `wait` accepts the future of a `gather`. The loop recognizes both
from the calling frame, and pauses the workflow with the line. `test_same_deliveries_give_the_same_commands` runs five programs of twelve branches with one step name under 50 schedules, twice each.
None diverges. With tasks that hash by address, the failing `TaskGroup` diverged in 44 of the 50, and the race with `wait` in all.

The order of a set of small integers is CPython's, and not a documented one. Those 250 schedules give the same commands on 3.11 and 3.14.

## Cancellation and errors

A workflow's cancellation is an ordinary `Exception`. As `asyncio.CancelledError`, a `TaskGroup` would take its children for merely cancelled, and the workflow would go on as if they had succeeded.

An exception that is not a `WorkflowError` pauses the workflow, also in a transaction function. Recording it would make a typo the permanent result of a step. For the same reason that a replay cannot
recreate a user's exception, `WorkflowError` refuses subclasses: `except InsufficientFunds` would never match. Rejected: parsing a class name out of the message, which guesses.

A missing `await` is only a warning in Python, and the workflow would complete without its debit. Each step's coroutine is therefore checked at the end of its activation: one that has not started and that nothing else
references pauses the workflow, before any step of that activation has an effect.

## Eviction

Python cannot free a suspended coroutine without running its `finally` blocks.

| Option | Result |
| --- | --- |
| `task.cancel()` | Runs the code's handlers for a cancellation that did not happen |
| `coroutine.close()` | `TaskGroup.__aexit__` awaits again, which is a `RuntimeError`, and leaves the inner coroutines to the collector |
| **Throw a private `BaseException` until the coroutine ends** | A `finally` block runs up to its first `await`. The commands are discarded |

Wrong guess: that this frees everything. A local variable held the unwinding exception, whose traceback held the frame, so the workflow's variables waited for the collector. A test with the collector off found it.

## Blocking code

An audit hook refuses sockets and subprocesses while a workflow's loop is running. Python 3.11 has no event for `time.sleep`, so the module's attribute is wrapped, but [not an earlier `from time import sleep`](bug-python-earlier-references-escape-guards.md).
An import sandbox was not built: step functions need the application's own libraries, and every run would pay for it.

A loop without an `await` would silence the worker, then the next one, until the server has [isolated it](worker-failures.md). So a thread signals the main thread when the loop stops, and the handler raises inside the blocking code.
`PyThreadState_SetAsyncExc` was rejected: it can arrive after the code has returned, and does not interrupt a sleep. The first limit was 1.5 s, to beat the server's timeout. That is within reach of correct code which starts thousands
of tasks on a busy machine, so the handler now sends the pings itself, and the limit is 5 s.

## Values

msgspec converts by annotation, and Pydantic models through its hooks. A lambda has no annotation, so a `Decimal` that it returns would come back as a float, on the first run too, with no error.
Tagging values with their class, as pickle does, would tie journals to module names. Instead each result is decoded before it is sent and compared with the original, part by part. A difference pauses the workflow and names the path.
