# An imported message was lost if its target was deleted and imported again

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A sender is exported after a withdrawal of 700, with the deposit in its outbox, and the target before it has received that. If both are replaced in their own cluster, or a new cluster imports
the target, deletes it and then imports both, the deposit never runs. The `call` fails with an unknown outcome. A `send` is dropped with only a log line and a counter.

**Cause.** A binding names a delete sequence, so after a delete the target's own export counts as a successor (`receive_messages`). [The reset of foreign bindings](bug-imported-message-keeps-delete-sequence.md) widened this:
before it, a message arrived if its foreign sequence happened to be higher. [Running in a real successor](bug-imported-message-runs-in-successor.md) was the opposite error of the same cause.

**Fix.** A session that was imported with `keep` no longer compares the binding of an imported message. It records at the import when its history starts, and runs the messages that were sent after that time.
It holds the others for the operator. So it does if the export names another session, or names none and follows a delete: that file could be any ledger.
The sender keeps such messages while the target is deleted, as it did for one that never existed. An imported call ignores its binding and asks the target for the reply. The reset of bindings is removed.

**Tests.** `imported_message_reaches_a_target_that_was_imported_twice` and `imported_message_is_held_if_its_target_was_replaced_by_an_export_that_does_not_name_it`.

**Cost.** An import with `keep` creates the workflow tables. A message for a target that stays deleted waits, with its `call`, until that id is created again.
A target in which 0.3.0 never started a workflow needs a resume for each such message.
