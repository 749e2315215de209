# The new messages of an imported sender overtook its earlier ones

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A sender is exported with posts 0 to 99 in its outbox. After the import, a new workflow sends post 100, which the target committed at index 3. Nothing pauses or logs.
It also shows if only the sender is replaced in its own cluster, and for earlier messages that are already queued in the receiver.

**Cause.** The receiver queues workflows by the batch's `origin` (`find_first_from_sender`). An import gives the sender a new one (`replace_origin`), so old and new messages are in two queues that run concurrently.

**Fix.** The import records the sender's first origin, each batch carries it, and the receiver queues by it. A copy under another id gets its own queue.
The session id was rejected as the key: workflows that are already queued have an origin, and a session that is created again would wait for its predecessor's.

**Test.** `new_message_of_an_imported_sender_waits_for_its_earlier_ones`.

**Cost.** One more index lookup for each batch.
