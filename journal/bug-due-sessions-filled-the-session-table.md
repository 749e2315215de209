# Due sessions filled the table of open sessions during a bucket outage

**Found by** an independent model tester.

**Symptom.** The timers of 1,500 offloaded sessions expired while the bucket was down, in a process with `--max-open-sessions 600`. Then 213 of 219 steps of small, hot sessions got `overloaded`, until the outage ended.
With the same sessions hot, 8 of 211 did, and with the default limit none. At that default it takes 131,072 such sessions in one process.

**Cause.** A due session's task retries until its pages arrive, and a session with a task is never closed. Wake-ups went on opening sessions up to the limit that requests have too.

**Fix.** A wake-up opens no session above one and a half times `--max-open-sessions`, so a quarter of the table is left for requests. The shard lists the others again.

**Test.** `due_sessions_that_wait_for_bulk_storage_do_not_fill_the_table_of_open_sessions`.

**Cost.** In that state the timers of closed hot sessions are late too, unless a request opens them. To avoid that, the list of due sessions would have to say which are offloaded.
That changes a reply of the store nodes, and was not built. Closing a session whose task waits for the bucket was rejected by argument: the shard would list it again at once, and each open is a logged command.
The expected failure is `known_issue_timer_of_a_closed_hot_session_expires_while_offloaded_ones_wait_for_bulk_storage`.
