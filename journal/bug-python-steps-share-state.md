# Python steps that depended on more than the journal

**Problem.** A model that had not written the SDK read it for state that a first run has and a replay lacks. It found four cases, and repeated each in the test engine.

| Code | Before |
| --- | --- |
| A transaction function that consumes its argument, as in `while lines: db.defer_statement(..., [lines.pop()])` | After a conflict the second call got an empty list. The workflow completed, and none of its three rows was written |
| A function that sets a field of its argument, such as `invoice.id` | The workflow returned 1, or `None` after an eviction |
| `break` from an async generator that holds a lock or has a step in its `finally` | The worker's own loop closed the generator, at a time that no journal has. With the lock, the first run completed and a replay paused |
| `asyncio.run` ends while a task has `start_worker` open | It cancels all tasks in the order of a set. In three of five runs, a transaction function's `CancelledError` was sent as a bug and paused the workflow |

**Arguments.** The manual forbade changing the workflow's variables, but an argument does not look like one, and a crash at every commit does not show the first case: a replay builds the list again.

| Option | Against |
| --- | --- |
| Pause if the encoded arguments differ after the call | It refuses code that is right, and does so after an external call has succeeded |
| Decode the JSON that was hashed | It needs the parameters' types, which a lambda lacks |
| **`deepcopy` at the step's start and for each call** | CPU time, so arguments that are all scalars are not copied |

The first copy is for a workflow that changes a list while a task's step still holds it. What a closure captures stays shared.

**Generators.** A workflow's loop now sets `sys.set_asyncgen_hooks` while it runs. Reference counts drop a generator at the same point in every replay. One in a reference cycle is collected at a point that no journal has, so a running workflow never closes it. A callback in `gc.callbacks` tells the two apart, and `test_steps_do_not_depend_on_the_collection_of_an_async_generator` tests it.

**Shutdown.** A transaction function whose own task was cancelled now sends nothing. The check needs both a `CancelledError` and `cancelling()`: in Python 3.11 a `TaskGroup` whose child fails can leave the count raised.

**A missing `await`** was not detected for `try_take_signal`, `now` and the random values. `if context.try_take_signal("approval"):` was always true. They now have the same check as the other steps.

**Not changed.** The hash of the arguments ignores their order, because a set has another one in each process and Rust cannot tell a set from a list. So `list(a_set)` can pair a recorded list of results with other ids in a replay. The manual says so.

**Tests.** `test_steps.py` and `test_event_loop.py` in `clients/python/tests/workflows`.
