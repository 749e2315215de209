# A workflow that an imported message starts again repeats its `send` (open)

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A sender messages a relay, whose workflow posts 700 to a ledger. The sender and the relay are exported while the message is in the outbox, and the ledger after the post. In a new cluster the relay's
workflow pauses, and after `resume-all` the ledger has 700 twice. If the relay's export holds that workflow, the pause has the same text and the ledger has 700 once.

**Cause.** A callee's id is derived from `MessageSeed`: the origin of the sending session, and the workflow's `journal_key` and `created_at_ms`. These change when the message starts the workflow again,
although its id stays. So the ledger does not recognize the repeat. [The pause](bug-imported-message-pays-again.md) only delays it.

**Proposed fix.** Derive the seed of the first run of a workflow that a message starts from its id, for new workflows only. Until then, the pause could say that its messages will not be recognized.

**Attempts.** No fix has been tried, for lack of time.

**Test.** `workflow_that_an_imported_message_starts_again_does_not_repeat_its_send`, expected to fail.
