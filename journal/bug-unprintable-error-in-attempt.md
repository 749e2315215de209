# An error whose message could not be read hung its attempt or ended the worker

**Found by** independent model testers of workers and of public reports.

**How it showed.** A Python exception whose `__str__` returned an integer left its attempt without an end. A TypeScript error whose `message` getter threw ended the worker's process.

**Cause.** Both SDKs formatted the application's error outside any handler.

**Fix.** The functions that describe an error catch what its properties raise, and put a fixed text in their place.

**Test.** `test_exception_whose_text_cannot_be_read_fails_its_attempt`, and "an error whose properties throw fails its attempt" in `moved-runs.test.ts`.

**Cost.** None.
