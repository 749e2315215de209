# Python bound a set of parameters in hash order

Found by an independent model tester of the clients.

**Symptom.** `("INSERT INTO t VALUES (?, ?)", {4007, 1000})`, a typing error, committed the row `(1000, 4007)`. A `bytearray` in place of the list was bound as integers.

**Cause.** The clients converted every iterable other than `str` and `bytes` to a list.

**Fix.** A `set`, `frozenset`, `bytearray` or `memoryview` raises `TypeError` too.

**Test.** `test_unordered_or_binary_collection_of_parameters_is_refused`.

**Cost.** None.
