# A worker can signal a `sql_script` in its target sessions

**Status.** Open.

**Found by** an independent model tester of access control.

**Symptom.** A worker's workflow sent `approve` to a `sql_script` in a session of its token's `--target-prefixes`. The script ran its next `INSERT`. The manual excludes that
workflow from what those prefixes allow.

**Cause.** `check_request` (`crates/workflow/src/workers/validation.rs`) allows every signal to such a session, and the receiver does not check the workflow's name.

**Not fixed.** Not yet attempted. Only the receiver knows the name, and a message does not say that a worker sent it.

**Test.** `test_known_issue_target_prefix_allows_no_signal_to_a_sql_script` in `clients/python/tests/workflows/test_tokens.py`.
