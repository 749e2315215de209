# An import without `engine_state` dropped finished workflows and the receipts of messages

**Found by** an independent model tester of SQL and imports, by reading the code.

**How it showed.** The export of a session that had only received messages was accepted without `engine_state`. It lost the receipts by which a resent message is recognized, its failed workflows,
which could have been retried, and the ids by which a repeated start is recognized.

**Cause.** The check looked only for keys, unfinished workflows and unsent messages.

**Fix.** Any workflow that has not been pruned, and any receipt, also requires the choice.

**Test.** `file_with_only_a_finished_workflow_or_the_receipt_of_a_message_needs_a_choice`.

**Cost.** More imports need the parameter.
