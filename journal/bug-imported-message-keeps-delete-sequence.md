# An imported message ran in the successor of a deleted target

**Found by** an independent model tester of SQL and imports.

**How it showed.** The target of a transfer had once been deleted and created again in the old cluster. In the new cluster it was imported, deleted and opened as a new ledger, which the imported message then credited.

**Cause.** A message runs unless its target's last delete is after the one that it names. The two sequences came from different clusters, and every new one was lower.

**Fix.** Before an imported message is sent or an imported call is checked, the sender looks up the target's last delete. A binding to a later one cannot be from this history, so it is durably replaced
by that of the first incarnation. Binding to the current incarnation was rejected: a second import of the sender would then deliver the message to a successor.

An export does not name its cluster. So a foreign binding still passes if the target's last delete has exactly its number at the first lookup.

**Tests.** `imported_message_with_the_delete_sequence_of_another_cluster_reaches_only_the_first_incarnation` and `imported_message_keeps_the_delete_sequence_of_its_own_cluster`.

**Cost.** One more shard query for each imported batch or check whose target had been deleted before. A target that the new cluster has deleted and imported again drops these messages, as it drops all other imported ones.
