# Earlier references to Python's clock escaped the guards

**Found by** a model reviewer of the manual's caveats.

**Symptom.** After `from time import time`, or with a dataclass's `default_factory=datetime.now`, a replay read the real clock. On Python 3.11 and 3.12, `from time import sleep` did not pause.

**Cause.** The first `App` replaces attributes of the module `time` and of the classes of dates. A module's imports run before that.

**Fix** (`earlier_references.py`). One pass over the process's objects replaces those functions in globals, closures, default arguments and dataclass fields. The standard library's globals stay.

**Open.** Any other holder keeps the original, above all the validator of a Pydantic model, which is native code. Neither option was built: `model_rebuild` would have to repeat for every model and `TypeAdapter` that embeds it,
and to patch the built-in function's C structure depends on the layout of each Python release.

**Tests.** `test_earlier_references.py`, with the expected failure `test_known_issue_factory_of_a_model_reads_the_recorded_time`.
