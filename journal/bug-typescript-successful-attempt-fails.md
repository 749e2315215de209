# A TypeScript external call failed although it had succeeded

**Found by** an independent model tester, who followed up earlier suspicions.

**How it showed.** A worker that was stopped for 1.3 s failed an attempt with a timeout of 1 s, whose service had answered after 0.3 s. An attempt that returned 17 MiB failed its step, so the workflow refunded a payment.

**Cause.** The one timer of the timeout fired before the event loop read the reply. An oversized result became an error, although the manual says that it pauses.

**Fix.** Both now work as in Python. The timeout is 16 timers in a row, of which a pause expires one. An oversized result of `run` or `transact` pauses the workflow.

**Test.** "a pause of the process for longer than an attempt's timeout does not expire it" in `moved-runs.test.ts`, and "an oversized result ... pauses" in `mistakes.test.ts`, which replaces a test that expected the error.

**Cost.** A timeout is rounded up to a multiple of 16 ms.
