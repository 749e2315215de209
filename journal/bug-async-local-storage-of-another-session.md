# A step ran with another session's AsyncLocalStorage

**Found by** an independent model tester, from public reports of other engines.

**How it showed.** Three workflows stored their session's id with `enterWith`, and a transaction wrote the id of another session.

**Cause.** The start of a workflow and of an attempt ran synchronously in the handler of the worker's socket. In Node 20, `enterWith` changes the current async resource, so everything that arrived later inherited the value.

**Fix.** The worker calls application code only through `runInScope`, which gives each call an async resource of its own. Python already gives each workflow and each call its own `contextvars` context.

**Test.** `async-context.test.ts`. `test_context_variables.py` checks the same in Python, where it passed before.

**Cost.** One `AsyncResource` for each activation and each call of a function: 0.1 us of CPU time, measured alone in a loop.
