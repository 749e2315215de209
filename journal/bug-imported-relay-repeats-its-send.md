# A workflow that an imported message started again repeated its `send`

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A sender messages a relay, whose workflow posts 700 to a ledger. The sender and the relay are exported while the message is in the outbox, and the ledger after the post. In a new cluster the relay's
workflow pauses, and after `resume-all` the ledger has 700 twice. If the relay's export holds that workflow, the pause has the same text and the ledger has 700 once.

**Cause.** A callee's id is derived from `MessageSeed`: the origin of the sending session, and the workflow's `journal_key` and `created_at_ms`. These change when the message starts the workflow again,
although its id stays. So the ledger does not recognize the repeat. [The pause](bug-imported-message-pays-again.md) only delays it.

**Fix.** The first run of a workflow that a message starts derives its seed from its own id. Its `start_hash` says so, so existing workflows keep their seed.

**Tests.** `workflow_that_an_imported_message_starts_again_does_not_repeat_its_send` and `workflow_that_an_imported_message_starts_again_gets_the_reply_to_its_first_call`.

**Cost.** The time in a callee's id is that of the first workflow in its chain of messages.
