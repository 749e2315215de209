# The new messages of an imported sender overtake its earlier ones (open)

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A sender is exported with posts 0 to 99 in its outbox. After the import, a new workflow sends post 100, which the target committed at index 3. Nothing pauses or logs.
It also shows if only the sender is replaced in its own cluster, and for earlier messages that are already queued in the receiver.

**Cause.** The receiver queues workflows by the batch's `origin` (`find_first_from_sender`). An import gives the sender a new one (`replace_origin`), so old and new messages are in two queues that run concurrently.

**Proposed fix.** Queue by the sender's session id, or by a first origin that the batch carries, and use `origin` only for receipts.

**Attempts.** No fix has been tried, for lack of time.

**Test.** `new_message_of_an_imported_sender_waits_for_its_earlier_ones`, expected to fail. It covers messages that are queued in the receiver.
