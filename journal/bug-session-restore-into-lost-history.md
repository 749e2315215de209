# A session restore to a time in a lost history dropped a credit, or broke the session

**Found by** an independent model tester.

**Symptom.** After a shard's restore, `session restore --at` accepted a time among the lost steps. Later work was undone without being listed, or every later step failed on the journal's primary key.

**Cause.** The comparison takes the LSNs and keys above those of the past state, and the recovered shard had used those again.

**Fix.** A state of an earlier generation must have the checksum of the surviving state at its LSN. Otherwise the restore gets `invalid_request`, which advises a clone.

**Test.** `session_restore::state_of_a_lost_history_is_refused`.

**Cost.** Such a state cannot be restored in place. A restore by time to an earlier generation searches the backup twice.
