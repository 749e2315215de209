# An interrupted export replaced a later one

Found by an independent model tester of the clients.

**Symptom.** Ctrl-C ended a slow `export_database` of the blocking Python client, and the program exported to the same path again. That call returned LSN 2, but the file then held the state at LSN 1.

**Cause.** The download runs on another thread, which continued and replaced the file although its caller had left.

**Fix.** The end of a call cancels its request. The download stops at its next chunk, and replaces the file only under the cancellation's lock.

Running the download on the caller's thread was rejected: nothing would probe a silent process meanwhile, so the retry would go to the same one.

**Test.** `test_interrupted_export_does_not_replace_a_later_one`.

**Cost.** One uncontended lock for each call.
