# One unreadable session stopped every search and `retry-all`

Found by an independent model tester of recorded histories.

**Symptom.** With one cold session during an outage of the bucket, `workflow retry-all` retried nothing, not even in the sessions before it, and no client could page past it.

**Cause.** The search discarded its page at the first error, and the error had no cursor.

**Fix.** A page ends before the failing session. The next page is that session's error, with a `next_cursor` after it. The command line and the Python clients continue there and fail at the end.
A list of errors in a successful page was rejected: an existing client would ignore it and take an incomplete search for complete, and no client would retry a transient error.

**Tests.** `search_continues_after_a_session_that_cannot_be_read`, `a_search_and_a_bulk_action_continue_after_an_unreadable_session` and
`test_search_continues_after_an_unreadable_session_and_fails_at_the_end`.

**Cost.** Each unreadable session with a retryable error takes the client's whole retry timeout. A shard without a quorum still fails the listing as a whole.
