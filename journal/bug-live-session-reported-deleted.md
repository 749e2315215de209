**Status.** Ended by [a rule for reused ids](reuse-of-deleted-ids.md).

# A lost reply reported a live session as deleted

The manual admitted this limit, and an independent model tester reproduced it.

**Symptom.** Any time after an id was deleted and used again, a new client's first write failed with `session_deleted` if its first reply was lost.

**Cause.** The client bound the write to sequence 0 and learned the real one from a refusal. When that refusal was lost, it could not tell whether the attempt had run before the delete, so it could not bind again.

**Fix.** `GET /v1/slots` also returns the sequence that the process knows for each shard. A client fetches these before its first write, and again when they are a second old. The fetch has a short timeout, and any older value is safe.

Rejected:

- Reading the tombstone before every write. It is exact, but doubles the round trips of a step.
- Reading it once for each session. A long-lived client would stay wrong for any delete after that.
- Comparing the tombstone's age with the call's. A wrong or suspended clock would then commit a step twice.

**Within three seconds of the delete** the client's sequence is still old. The refusal now has `Quirelog-Delete-Age-Ms` if the session exists again and the shard's [record of deleted keys](bug-keyed-retry-after-delete.md)
rules out the request's key. The client binds again if the delete preceded its call, and so does a serving process after a failover. The key decides that the step commits once. A wrong clock can only order an overlapping write after the delete.
The tests are `lost_reply_is_retried_right_after_the_session_was_created_again`, and `test_lost_reply_with_an_outdated_sequence_is_retried_only_if_the_delete_preceded_the_call` for Python.

**Writes without a key.** A workflow's start had no key to rule out, and the age alone would let a wrong clock run it twice. The workflow's id cannot serve, since a new incarnation often uses it again.
The three clients now send a key with each start, and its [journal entry stores it](bug-keyed-retry-after-delete.md). A bound request that has no key of its sender's gets no age, because its attempts have different keys.
A migration, checkpoint, promotion, compaction, cleanup or verification is harmless in two incarnations, so it gets the age without a key. The tests are
`lost_reply_to_a_start_is_retried_right_after_the_session_was_created_again`, `lost_reply_to_maintenance_is_retried_right_after_the_session_was_created_again` and, for Python, `test_attempts_of_a_start_share_one_key`.

**Limit.** A write still fails this way if the shard [lacks the hashes](bug-recreated-session-refuses-new-keys.md) to rule out its key. It has no effect, and reports `unknown`.
The hashes would suffice if the unrecorded entries were known to precede the request's sequence. But commits have no sequence, and comparing their times would let a wrong clock run a step twice.

**Tests.** `lost_reply_is_retried_in_a_session_that_was_deleted_and_created_earlier`, for the Rust client and both Python clients.

**Cost.** One write a second, and the first of each client, waits for one more round trip, or for up to 250 ms (1 s the first time) for each silent process that it asks.

**The fetch shared the write's fate.** It went to the write's own process, and a timeout counted as a refresh. So when that process was silent, a client that had not written since the delete kept its old sequence, and the write's copy
got `session_deleted`: 9 of 9 calls in an independent check, 10 s after the delete. A failed fetch now goes to up to two other processes, or new connections. To retry it like any other read was rejected: a process that is slow but answers its probes
would then delay the writes of all sessions. The test is `test_write_that_meets_a_silent_process_succeeds_in_a_session_that_was_created_again_earlier`.
