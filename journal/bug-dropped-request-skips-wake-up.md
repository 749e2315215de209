# A large signal lost against a later timeout after a disconnect

**Found by** an independent model tester of recorded client histories.

**How it showed.** A client disconnected while its signal of 1 MiB was committed. Its retry got 200 before the workflow's deadline, but the timeout fired.

**Cause.** A staged commit outlives its request, but the request woke the workflow only afterwards. The retry was a repeat and woke nothing, and the dispatcher skips a workflow that is in memory.
Cancellations and batches of replies had the same defect.

**Fix.** A `WakeGuard` holds the write's tasks, and notifies the running ones if the request is dropped. They read their events under the session lock, so after the commit. The shard's poll starts the others.

**Test.** `signal_wakes_a_resident_workflow_although_its_request_is_dropped_during_a_staged_commit`.

**Cost.** None.
