# An import that overlapped a delete got `unavailable`

Found by an independent model tester of request histories, and reproduced by a tester of the clients.

**Symptom.** A session was created and deleted during the upload of an import. In 8 of 8 runs the import got a retryable 503, where the manual promises 404. A plain client's retry would then create the session again.

**Cause.** A delete ends the epoch as a failover does. Other writes learn of the delete from their next attempt, but an import has consumed its upload and gets none.

**Fix.** After a lost ownership, an import reads the tombstone again, and fails with `session_deleted` and its own outcome if that has advanced.

**Test.** `import_that_overlaps_a_delete_fails_with_session_deleted`.

**Cost.** One more query of the shard for an import that has lost its owner.
