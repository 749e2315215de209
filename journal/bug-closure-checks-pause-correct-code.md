# The checks of closures pause correct workflows

**Found by** an independent model tester of [closures and replay](closures-and-replay.md), which ran ordinary programs in both SDKs with eviction at every step.

## Fixed

**Services paused.** The manual says to keep clients, caches and counters in globals. But only the direct values of the workflow's own module and scopes counted as outside the run. So `context.run("charge", services.gateway.charge)`,
`self.repository.post` and `const { repository } = dependencies` paused as soon as the service counted a call or refreshed a token. Its state was also part of the step's hash.

The outer values now include what those variables reach through attributes. Python also follows modules, and the globals of imported functions. That took 0.15 s for 43,000 objects with SQLAlchemy, Django and pydantic loaded, once for each worker.

- They are recorded when the worker starts, and no longer at a workflow's first run. A hash omits them, so an object that another workflow creates lazily would be hashed in one process and omitted in the next.
- The elements of collections stay checked, and in TypeScript plain objects too. Otherwise `random.choice(ACCOUNTS)` would differ in a replay without a pause.
- The cost: code that selects at random between two attributes of a global is no longer detected, as it was not for two globals.

**Some functions read the real clock.** Without a time, `time.strftime`, `gmtime`, `localtime`, `ctime` and `asctime` gave the time of the replay, with no error. So did `format` and `formatToParts` of `Intl.DateTimeFormat`. They now use the recorded time.

## Open

| The function captures | Result | Why it stays |
| --- | --- | --- |
| An object with a `cached_property`, a `URL` whose `searchParams` it reads, or a SQLAlchemy statement | Pauses | A cache looks like any other change. A cached `uuid4()` or a random bound parameter must pause |
| A service from `functools.cache` or from a collection. In TypeScript, also a nested plain object that it changes | Pauses | Nothing shows whether the run has created the object |
| In TypeScript, nothing wrong, but its SQL text has the name of an iterator that another closure captures | Pauses | The SDK finds captured variables by the words of the source |
| Its item, in one of n concurrent Python attempts | 1.95 s of CPU time for n = 250, against 0.08 s with `arguments`. n = 1,000 did not end within 70 s on a busy machine, against 0.27 s | Each turn compares the variables of all functions in progress |
| The input that holds the n lines of its loop, in Python | 0.56, 1.9 and 7.6 s of CPU time for each replay, for n = 250, 500 and 1,000 | Each step hashes all that it captures |

**Tests.** `test_known_issue_transaction_may_read_a_cached_property` and `test_known_issue_checks_of_concurrent_attempts_take_linear_time` in `clients/python/tests/workflows/test_closures.py`.
