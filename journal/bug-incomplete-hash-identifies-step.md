# A payment took another one's key by an incomplete hash

**Found by** an independent model tester.

**Symptom.** After a session restore, the concurrent Python step for one supplier took the key and the receipt of another. Its closure captured the supplier as a plain instance, which the hash of the arguments skips.

**Cause.** A unique equal hash counted as proof, although the worker reports that it has skipped a value.

**Fix.** Only a complete hash identifies a step out of order.

**Test.** Python `test_incomplete_hash_does_not_identify_an_unordered_step`.

**Cost.** An unordered step that captures an opaque object, such as an HTTP client, pauses after a session restore. The hashes that 0.4.0 recorded for closures have that bit at random.
