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

**Objects that fill a cache paused.** Each now has a reading that a cache does not change, and that a random value does:

| Object | Reading |
| --- | --- |
| A SQLAlchemy statement | Its compiled SQL and parameters. So a replay pauses if the model of a captured `select` has gained a column. Parameters alone would miss a choice between two statements |
| A `URL` | Its text |
| A `cached_property` | After the call the SDK deletes the new value, as a replay lacks it, and computes it again. Another value, as of `uuid4()` or of a list that the function has changed, pauses. To ignore such attributes would have let both through |

**Services that are looked up paused.** An instance in an outer dictionary or map is now hashed by its key, so a random choice among them still pauses. Elements of lists stay hashed by their contents, because a list that is built from a set has
another order in each process. Python also asks each outer `functools.cache` function without parameters for its result. For any other service the missing fact is an input: `mark_service`.

**Concurrent Python attempts took 1 ms for each pair.** Each turn read the variables of all functions in progress, twice. Their baselines now outlast a turn, and a `ChangeFilter` compares all their containers in a few calls of C code.
Only a difference leads to the full comparison. To compare only at a function's end would be linear, but another branch could commit what it had changed before that.

| Worker's CPU time for n attempts of 0.3 s, each with its own dictionary. Two alternating runs, at a load average of about 150 | Old | New |
| --- | --- | --- |
| 250 | 1.07, 1.17 s | 0.13, 0.15 s |
| 1,000 | No end within 50 s | 0.92, 1.02 s |

**Rust's `TestEngine` failed a closure that stores a `HashMap`'s JSON,** in 17 of 20 runs. It now ignores the order of fields in a parameter that is JSON, as it does in messages and outputs. The test is `test_engine_accepts_a_transaction_that_stores_the_json_of_a_map`.

**The remaining services paused, and the checks took quadratic time.** [Production now reads a bounded amount of data](bounded-closure-checks.md), and only tests read instances.

**A tracing subscriber that drew a UUID paused each replay in Rust.** A wrapper around the application's subscriber was rejected, because `Dispatch` does not expose `downcast_raw`, on which `tracing-opentelemetry` and `SpanTrace` rely.
No wrapper is needed: while any dispatcher is scoped, `tracing` hides the subscriber from its own callbacks for new spans and events. So the SDK scopes the application's own dispatcher around a poll, and omits a draw during which it is hidden.
Meanwhile a subscriber's nested events are dropped on all threads, so only a run whose replay has conflicted twice does that. It costs such a workflow two more replays for each load. The tests are in quirelog `workflows/subscriber_draws.rs`.

**That fix first omitted a workflow's own draws under a scoped `NoSubscriber`.** A model tester drew a UUID inside `with_default(NoSubscriber::default(), ..)`, and after a restart a debit and its credit had different ids (2 of 2 runs; before that fix the workflow paused).
The SDK had taken any `NoSubscriber` for a hidden subscriber. It now tests whether `get_default` is nested, by the address of its dispatcher. The tester's proposal, `get_current`, tells the same, but is not in the documented API of `tracing-core`.
No release had that bug. The test is `draw_of_the_workflow_under_a_scoped_no_subscriber_still_pauses`.

## Open

| The function captures | Result | Why it stays |
| --- | --- | --- |
| A service that is created after the worker's start, and is itself a container, a record with a public field that changes, or a closure | Pauses, and names `mark_service` | Nothing tells it from the workflow's data at a constant cost |
| In Rust, nothing wrong, but a tracing subscriber draws from the operating system when a span is entered, exited, closed or gets a field | Pauses in each replay | A span calls its subscriber directly for those, so only a wrapper could tell |
| In Rust, nothing, but it stores a random bit | `TestEngine` failed 10 of 20 runs | A replay does differ, and only the author knows that both rows are right |
| Any variable, in TypeScript | [Twice the worker's CPU time](closures-and-replay.md#cost) for a one-step workflow | An inspection is three calls: for the function's handle, for its scopes, and to bring them back. Nothing was tried |

**Tests.** `known_issue_subscriber_that_draws_at_the_exit_of_a_span_pauses_no_replay` in quirelog `workflows/subscriber_draws.rs`, and `test_known_issue_dictionary_of_a_lazy_service_may_change` in `clients/python/tests/workflows/test_production_closures.py`.
