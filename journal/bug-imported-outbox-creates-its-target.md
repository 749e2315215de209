# An imported outbox ran its message again in an empty target

**Found by** an independent model tester of the operator's tools.

**How it showed.** A sender's export had a `call` in its outbox, and the receiver's export had credited it. The sender was imported first into a new cluster. The message created an empty receiver and failed there,
so the sender refunded a credited transfer. The receiver's import got `already_exists`.

**Cause.** Only the receiver's tables identify a duplicate, and a new cluster has no tombstone that keeps a message from creating its target.

**Fix.** A start or retry from an export stays in the outbox while its target has never existed. The sender logs a warning and tries again, at most 5 s later.
An export does not show whether the message had arrived, or whether it created its target, so every such message waits.

**Test.** `imported_message_waits_for_the_import_of_its_target`.

**Cost.** If the target has no export, an operator must create it with any write. Later messages to it wait too. One or two shard queries for each imported batch.
