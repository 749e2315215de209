# A libSQL script failed with `SQLITE_BUSY` after a part had committed

**Found by** an independent model tester of the clients and connectors.

**How it showed.** The second transaction of a script needed a cold page during an outage of the bucket. The manual's retry stored the first one twice.

**Cause.** A script returned the error of its last step unchanged.

**Fix.** After a commit of the script, that code becomes `OUTCOME_UNKNOWN`, with a message that says so.

**Test.** `libsql::script_that_has_committed_a_part_does_not_fail_as_busy`.

**Cost.** None.
