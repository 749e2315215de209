# An imported message is lost if its target is deleted and imported again (open)

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A sender is exported after a withdrawal of 700, with the deposit in its outbox, and the target before it has received that. If both are replaced in their own cluster, or a new cluster imports
the target, deletes it and then imports both, the deposit never runs. The `call` fails with an unknown outcome. A `send` is dropped with only a log line and a counter.

**Cause.** A binding names a delete sequence, so after a delete the target's own export counts as a successor (`receive_messages`). [The reset of foreign bindings](bug-imported-message-keeps-delete-sequence.md) widened this:
before it, a message arrived if its foreign sequence happened to be higher. [Running in a real successor](bug-imported-message-runs-in-successor.md) is the opposite error of the same cause.

**Proposed fix.** Record the session's binding in its export, and accept an imported message that is bound to it. Or hold an imported batch, as for an absent target, instead of dropping it.

**Attempts.** No fix has been tried, for lack of time.

**Test.** `imported_message_reaches_a_target_that_was_imported_twice`, expected to fail. It covers a `send` in a new cluster.
