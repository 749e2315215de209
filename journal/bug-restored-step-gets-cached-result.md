# After a session restore, a worker answered a call for 900 cents with the receipt for 500

**Found by** an independent model tester.

**Symptom.** The operator corrected an invoice during the hold. The rerun recorded the first receipt, and the service was never asked.

**Cause.** Workers keep each success for 60 s by its idempotency key, which covers no argument.

**Fix.** The rerun now pauses, because the step's arguments differ from the undone one's. After a resume the service is asked: `start_attempt` has a `restore_id` that changes with each restore, and the
workers' tables include it.

**Test.** Python's `test_changed_amount_pauses_and_then_reaches_the_service`, and TypeScript's "the result of an attempt does not answer the same key after a restore".

**Cost.** A step whose arguments include a time or a rowid pauses once after a session restore. A worker of 0.4.0 ignores that field, so it can still answer from its table after the resume.
