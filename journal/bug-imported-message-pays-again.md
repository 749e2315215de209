# An exported message ran again in its imported receiver, without a pause

**Found by** an independent model tester of the restore.

**How it showed.** A sender and its receiver were exported while a message waited in the outbox. The source then delivered it, and its workflow paid. After both were imported into a new cluster,
that workflow ran again at once and paid under another idempotency key.

**Cause.** The workflow that a restored message starts was marked for a pause only if the message came from the session's own outbox. A batch did not say that it was restored.

**Fix.** The batch says so, and every workflow that it starts is marked. The receiver's own state cannot decide: one that was imported without workflows, or created because it had no export, looks like one that was never replaced.

**Test.** `workflow_that_an_imported_message_starts_in_another_session_pauses_before_an_external_call`.

**Cost.** The pause is needless if the receiver was never replaced and the source had not delivered the message. A receiver of an earlier release ignores the field.
