# Earlier references to Python's clock escape the guards (open)

**Found by** a model reviewer of the manual's caveats.

**Symptom.** After `from time import time`, or with a dataclass's `default_factory=datetime.now`, a replay read the real clock. On Python 3.11 and 3.12, `from time import sleep` did not pause.

**Cause.** The first `App` replaces attributes of the module `time` and of the classes of dates. A module's imports run before that.

**What failed** (9717c5f6, removed before a release). One pass over the process's objects replaced those functions in globals, closures, default arguments and dataclass fields. A model tester found two faults:

- If `time.time` or `time.sleep` was patched by a function that calls the original, as with `freezegun` or `mock.patch`, the pass replaced the patch's own reference. Each later call raised `RecursionError`. That alone could be fixed.
- 0.4.0's manual says that an earlier reference reads the real clock, and correct programs rely on it. One that logs `len(rows) / (time() - start_s)` paused with `ZeroDivisionError`, as could any library that imports `time` so.
  Nothing tells such a reference from a mistaken one.

The pass also missed the validator of a Pydantic model, which is native code.

**Tests.** In `test_earlier_references.py`: `test_earlier_references_read_the_real_clock`, `test_app_may_be_created_while_a_function_of_time_is_patched`,
and the expected failures `test_known_issue_imported_sleep_pauses` and `test_known_issue_default_factory_reads_the_recorded_time`.
