# In a UTF-16 session, a keyed start ran again after a delete

**Found by** an independent model tester of SQL and imports.

**Symptom.** After the delete of a session that was imported from a UTF-16 file, the retry of a workflow's start with `Idempotency-Key` and no sequence created the session again and ran.

**Cause.** The journal stores [a start's key](bug-keyed-retry-after-delete.md) as a blob of UTF-8. The delete read it with `CAST(reply AS TEXT)`, which decodes in the database's encoding, and recorded the hash of the result.

**Fix.** `list_recent_keys` decodes the blob itself.

**Test.** `recent_keys_do_not_depend_on_the_encoding_of_the_database`. `keyed_start_in_a_utf16_session_does_not_run_again_after_a_delete` covers the HTTP routes.

**Cost.** None.
