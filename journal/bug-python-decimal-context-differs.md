# Workflow code, steps and tests rounded differently

**Found by** an independent model tester. With `ROUND_HALF_UP` set at module level, 0.125 became 0.12 in workflow code, 0.13 in a step, and 0.12 in a step under `TestEngine`. `localcontext` around a step was ignored, and a step that changed the context changed it for all sessions.

**Cause.** A workflow began with no context variables, a step got those of the worker's task with its one mutable `decimal.Context`, and the test engine's thread had none.

**Fix.** A workflow gets a copy of the worker's decimal context. Each call of a step's function gets the variables of the task that began the step, over the worker's, with its own copy of the decimal context. The test engine's worker inherits the test's variables.
Workflows that began earlier [keep their rounding](python-round-trips.md#workflows-that-040-began).

**Test.** `clients/python/tests/workflows/test_decimal_context.py`.

**Cost.** Two copies of each context for a step. With a custom decimal context, one more journal entry for each run.
