# Python's messages and outputs changed values silently

**Found by** two independent model testers. In a `call`, an output or `continue_as_new`, an amount with a `serialization_alias` or `exclude=True` became 0, a `SecretStr` asterisks and a credit note its base class. A summing `__post_init__` doubled.

**Cause.** Only the results of steps were decoded and compared. That comparison also missed elements that decoding added.

**Fix.** [One check on every path](python-round-trips.md). Such a workflow pauses, for example with `the input of call "describe_alias" cannot be stored: value['discount_cents'] would come back as 0 instead of 2500`.
If an output is refused, the callee pauses and its caller keeps waiting. One tester's script fails when it prints that state; with that line corrected, none of its nine values changes.

**Test.** `test_value_that_would_change_pauses` and the seeded test in `clients/python/tests/workflows/test_round_trips.py`.

**Cost.** Each typed output and message is decoded once more. An output that is meant to mask a field must be dumped explicitly.
