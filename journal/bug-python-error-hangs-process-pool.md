# A `QuirelogError` hung a `multiprocessing.Pool`

Found by an independent model tester of the clients.

**Symptom.** An error in a worker killed the pool's result thread with a `TypeError`, so the call never returned.

**Cause.** An exception is unpickled by calling its class with `args`, which held only the message, while both error classes require more arguments.

**Fix.** `__reduce__` creates the object without its constructor and restores its attributes, which also covers subclasses.

**Test.** `test_error_survives_pickling` in `clients/python/tests/test_fork.py`.
