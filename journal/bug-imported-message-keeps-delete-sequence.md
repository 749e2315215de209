# An imported message ran in the successor of a deleted target

**Found by** an independent model tester of SQL and imports.

**How it showed.** The target of a transfer had once been deleted and created again in the old cluster. In the new cluster it was imported, deleted and opened as a new ledger, which the imported message then credited.

**Cause.** A message runs unless its target's last delete is after the one that it names. The two sequences came from different clusters, and every new one was lower.

**Fix.** A target that was not imported accepts an imported message only if it was never deleted, or if the binding names exactly its last delete. An export does not name its cluster, so a foreign binding with that number still passes.
An imported call ignores its binding and asks the target for the reply.

**Failed attempt.** The sender first replaced foreign bindings by that of the first incarnation. That [lost messages](bug-reimported-target-drops-message.md), and covered only 256 calls to one target.

**Tests.** `imported_message_with_the_delete_sequence_of_another_cluster_reaches_only_the_first_incarnation`, `imported_message_keeps_the_delete_sequence_of_its_own_cluster`
and `every_imported_call_with_a_foreign_binding_ends_once_its_target_is_deleted_and_created_again`.

**Cost.** None.
