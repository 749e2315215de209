# The retry of a copied workflow continued the callee of its source

**Found by** an independent model tester who reviewed the fix in `bug-copy-of-callee-answers-caller.md`.

**Symptom.** A caller had failed with its callee's error, and its session was imported under another id. A retry of the copy made the real callee credit, while the real caller stayed `failed`.

**Cause.** A copy pauses before the messages of its steps, but a retry writes its message to the outbox itself. The callee accepted it from any session.

**Fix.** A callee refuses a retry from another session than its caller's, and the copy fails again with that reason. Pausing the copy was rejected: after a resume the callee would
still run behind its real caller, which may have compensated, and would reply to that one.

**Test.** `restore::retry_of_a_copy_does_not_continue_the_callee_of_its_source` in `crates/quirelog/tests/http`.

**Cost.** One lookup for each retried call. A ledger that has moved to a new id cannot retry a call that it made before the move.
