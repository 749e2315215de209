# Due sessions filled the table of open sessions during a bucket outage

**Found by** an independent model tester.

**Symptom.** The timers of 1,500 offloaded sessions expired while the bucket was down, in a process with `--max-open-sessions 600`. Then 213 of 219 steps of small, hot sessions got `overloaded`, until the outage ended.
With the same sessions hot, 8 of 211 did, and with the default limit none. At that default it takes 131,072 such sessions in one process.

**Cause.** A due session's task retries until its pages arrive, and a session with a task is never closed. Wake-ups went on opening sessions up to the limit that requests have too.

**Fix.** A wake-up opens no session above one and a half times `--max-open-sessions`, so a quarter of the table is left for requests. The shard lists the others again.

**Test.** `due_sessions_that_wait_for_bulk_storage_do_not_fill_the_table_of_open_sessions`.

**Hot sessions.** In that state the timers of closed hot sessions were late too. Above that limit, a wake-up now asks the shard whether the session has packs in bulk storage, and opens one without up to 1.75 times the option.
The answer is kept while the session stays listed, so each costs one query, and no reply of the store nodes changes. `ListWaking` has no session ids, and a match by wake time fails when thousands share a deadline.
Closing a session whose task waits for the bucket was rejected by argument: the shard would list it again at once, and each open is a logged command.
The test is `timer_of_a_closed_hot_session_expires_while_offloaded_ones_wait_for_bulk_storage`.

**Cost.** Requests are sure of an eighth of the table instead of a quarter.

**Open,** by reading: a listing has the earliest 65,536 due sessions of a process in a shard, and cannot be continued. So more than that hide the later ones. A cursor needs a new query. No test opens that many sessions.

**Also open.** With `--max-open-sessions 20` and 100 due offloaded sessions, a model tester saw all 40 entries taken in an outage: none of 60 hot timers expired, and every step got `overloaded` (3 of 3 runs, and also before the fix for hot sessions).
With 600 and 1,300, hot timers and steps worked, with 914 sessions open. The suspected cause is that `request_maintenance` opens sessions without the limit of wake-ups. No fix was attempted, and it has no test.
