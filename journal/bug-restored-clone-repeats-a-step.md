# A keyed step ran twice in the restored export of a clone

**Found by** an independent model tester of the [exception for restored journals](bug-restored-session-refuses-new-keys.md), which caused it.

**Symptom.** A ledger of 4,200 steps was cloned, and the clone was repaired and exported. The ledger was deleted, and the file imported under its id with `engine_state=keep`.
The retry of an early payment, without `Quirelog-Bound-Sequence`, then added a second row.

**Cause.** Every such import was marked as having the key of each step in its database. A clone has its source's rows, but not its keys.

**Fix.** A journal gets the mark only if it begins at LSN 1, or above LSN 128. It has then been pruned, so the retention of any earlier key has ended. A clone whose first 127 steps were vacuums would pass too.

**Test.** `incarnations::older_key_is_refused_after_the_export_of_a_clone_is_restored`.

**Cost.** The restored export of a session that began as a clone or an import [can refuse new unbound keys](bug-recreated-session-refuses-new-keys.md) again, unless its first 128 LSNs were pruned. So can one that was pruned by less.
