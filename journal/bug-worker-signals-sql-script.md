# A worker could signal a `sql_script` in its target sessions

**Found by** an independent model tester of access control.

**Symptom.** A worker's workflow sent `approve` to a `sql_script` in a session of its token's `--target-prefixes`. The script ran its next `INSERT`. The manual excludes that
workflow from what those prefixes allow.

**Cause.** The sender's check knows the token but not the name of the receiving workflow. The receiver knows the name, and the message did not say who had sent it.

**Fix.** A worker's signal to a session outside its token's own prefix has `excludes_sql_script`. The receiver refuses it if the workflow is a `sql_script`, and records that refusal like any other, so the
sender gets `not_run`. The field is stored in the outbox, so it also survives a failover and a redelivery.

A lookup of the name before the send was rejected: the script can be started between the lookup and the delivery.

**Test.** `test_target_prefix_allows_no_signal_to_a_sql_script` in `clients/python/tests/workflows/test_tokens.py`.

**Cost.** One more query for each such signal. 0.4.0 neither writes nor reads the field, so the hole stays open while a serving process runs it.
