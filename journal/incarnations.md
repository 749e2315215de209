# A request or message belongs to one incarnation of its session

## Problem

Independent checks of 0.1.0 brought deleted ledgers back in four ways:

1. With no fault at all. A client waits in `PUT /workflows/x?wait_ms=`, and another deletes the session. The delete ends the
   epoch, routing takes that for a failover and serves the request again, and the workflow's first step runs a second time.
2. A forwarded transaction commits, its owner dies, the session is deleted, and the forwarding process retries.
3. The receiver of a message runs it and is deleted. The sender fails over before it has recorded the acknowledgement, and
   sends it again. In the example the second run failed for lack of tables, so the transfer was deposited and also refunded.
4. Any new `send` or `call` created a deleted ledger again.

## Cause

Every record that deduplicates (idempotency keys, workflow ids, each sender's last sequence number) is in the session's
database, and is deleted with it. Every retry named only the session's id, and opened it with `create`. The shard forgot a
deleted id altogether, so nobody could tell "deleted" from "never existed".

The checks missed it because no workload deleted a session that had work in flight, and the simulator did not run the
engine's routing or workflows. [request-forwarding.md](request-forwarding.md) saw the hazard for a late forwarded copy and
closed that one case. [workflow-outbox.md](workflow-outbox.md) reasoned about a deleted sender and a deleted caller, but not
about a deleted receiver.

## Options for requests

Only the last was built. The constraint is that a step on an open session pays no round trip, and that a forwarding process
knows nothing about the session when its first attempt is lost.

| Binding | Why not |
| --- | --- |
| Retries never create | The first write of a session would fail on a failover, and a retry would still run in a recreated session |
| The session's uid, read before the first attempt | A round trip, or a cache of every session in every process. An absent session has no uid, and a placeholder's is lost in a failover, so it needs tombstones anyway |
| The slot's assignment version, compared with that of the delete | An assignment lasts for days. Every failover after a delete and a recreation would be refused |
| A count of deletes for each id, guessed as 0 | Free for most sessions, but a process's guess stays wrong until it next touches the session |
| The time of receipt | Depends on clocks |
| A value of the shard's counter that the process has already seen | Chosen |

A delete takes a new value of the counter and stores it as the id's tombstone. The reply to an open carries the tombstone, so
the owner's check is one comparison. Each process learns the counter from the poll for due sessions that it already makes
every second. An old value is always safe: it can only refuse too much. If the very first attempt is refused, no copy has run,
so the process reads the tombstone and binds the request again. What remains is a request that arrives within a second
after a delete and also loses its first attempt to a failover. It gets `session_deleted` although it could have run.

Binding again after any `not_committed` failure would be linearizable too. It was rejected because a write that queued behind the
DELETE on the owner would then recreate the session.

Tombstones are never pruned, for the same reason as the senders' sequence numbers: no time bounds how late a copy can be, and
"never existed" must stay distinct from "deleted". A cap would turn into refused messages for new ids. Each costs its id and 8 bytes on disk.

`Delete` is a new log command. Had the old one started to take a counter value, a replica that applied an entry before its
upgrade and one that applied it after would allocate different uids and epochs from then on.

The first version put the tombstone in every session image. The state machine's property test failed at once: the image
of a pin changed when its session was deleted. Only the reply to an open has it now.

It also used the session's id as the storage key. The disk takes keys of at most 23 bytes, so deleting a longer id stopped every
store node at its next flush. The fault harness and the audit found that. The state machine's tests had not, because storage in
memory had no limit. It has the same one now, and a tombstone's key is its sequence.

## Clients

Marking only the retries is not enough. The first attempt may be the late one: it sits in a paused process's socket while
the retry commits and the session is deleted. So the clients put one sequence on every attempt. They start with 0, which is right
for a session that was never deleted, and learn a better one from a refusal that says no attempt ran. The price is that a client
which has not written to a recreated session yet, and loses the reply to that first write, gets `session_deleted` with an
unknown outcome instead of a transparent retry.

## A first attempt that is ordered after a DELETE

A request that has not reached the owner yet can be bound again after a concurrent DELETE, and then recreates the session. The
question was whether a client can ever see that as a history that is not linearizable, or as a payment that ran twice.

Attempts with one sequence take effect in at most one incarnation: the owner refuses them in every later one, and every earlier one
was deleted, and so fenced, before the sequence was read. Within that incarnation the key deduplicates them. So a write can run
twice only if its sequence changes after an attempt that ran, or if an attempt has no sequence or key. The sequence changes in these cases:

| Who changes it | When | Why no attempt has run or will |
| --- | --- | --- |
| The receiving process | Its first attempt was refused | Each handler checks the tombstone once, before any effect, and no other copy exists |
| The client, after a process's later attempt was refused | The last delete is no newer than the sequence that the process knew on arrival | The old sequence was already out of date when the first of that process's attempts left |
| The client, in either case | Every earlier attempt ended with `not_committed` | A hedged attempt counts as unknown from the moment its copy is sent |

The write then takes effect once, after the DELETE and before its own reply. Its caller was waiting throughout, so the two requests
overlap and this order is legal. A request that starts after the DELETE's reply cannot reach the old incarnation, whose epoch has ended.

The argument held for the engine. Checking its premise for every request that the shipped programs send found two exceptions:

- The Rust client repeated and hedged any request that was built with `build_request`, but added a key and a sequence only if the
  caller had supplied the key. `quirelog workflow cancel` and `resume` supplied none. A late copy could cancel the next run, or the workflow of a
  recreated session, and a library user's raw transaction could commit twice. The client now adds the key itself, where it decides to retry
  (`write_without_a_key_is_sent_again_with_one_key_and_sequence`).
- A DELETE carried no sequence, because it is never repeated. But its caller repeats it after a timeout, and then imports a backup, while a
  load balancer still holds the first copy. That history is linearizable, since the first outcome is unknown, but it destroys a ledger. A DELETE
  now carries the sequence (`delete_that_its_client_gave_up_on_spares_a_later_incarnation`).

Both tests failed before. The earlier tests had used only the typed methods, and no test had delayed a DELETE.

A third fault came from looping `steps_sent_to_a_paused_owner_...`, which failed once in 165 runs: a query got `session_deleted` after the
session had been created again and had acknowledged a step. The resumed process had bound the query to an old sequence, its first attempt was fenced,
and its second was refused. For a write that is a failure without effect. For a read it is an answer that no order of the requests explains, and a search
across sessions left out that session's workflows. A read has no effect to repeat, so it is no longer bound
(`read_through_a_former_owner_finds_the_session_that_was_created_again`, which failed before). The simulator's `deletes` suite had accepted the code on every route.

What remains cannot be decided by the engine. A client that sends no `Quirelog-Bound-Sequence` repeats a write, the repeat commits, the
session is deleted, and then the first copy arrives. It has the same bytes as a new write, which must create the session. Keeping the keys
across a delete would tell them apart, but would keep a deleted ledger's replies for the whole retention, and would swallow the writes of a
program that deletes a ledger and loads it again under the same keys. The same holds for a proxy that repeats requests by itself.

## Messages

A message is bound exactly, by a lookup of the target's tombstone before the `send` or `call` is committed. The counter that
requests use would drop a message sent just after a recreation, and no client is there to notice. Lookups of one transaction run
concurrently, one for each target. If the target's shard does not answer in 1 s, the workflow goes on and the sender task binds
the message later, durably, before its first copy leaves. Without that, an outage of one shard would stop workflows on all others.
That was wrong, and the step now waits: see [bug-message-reaches-later-incarnation.md](bug-message-reaches-later-incarnation.md).

A wrong first idea was to let the receiver answer "not run" when it finds the session absent. That answer is not final: a
fenced owner's copy can arrive after a client has recreated the session, and run although the caller has refunded. So "not
run" is decided only by the sender, before any copy exists. Every other deleted target is "outcome unknown". That is more
cautious than necessary when the delete falls between the call and its first delivery.

A caller whose callee was deleted used to wait for ever. Having the DELETE notify its callers was rejected: it cannot be atomic
with the delete, and it would make a delete depend on other shards and on a readable database. Instead the caller keeps a row for
each pending call and reads the target's tombstone at doubling intervals. A call that ends within 2 s is never checked, and one
that waits for a day is checked 17 times.

A message from a session that is then deleted may still arrive. Stopping it would need a transaction across two shards, and
in the example it would destroy money that was already withdrawn.

## Other places that repeat work

| Place | Finding |
| --- | --- |
| Signals, cancel, resume, maintenance, DELETE | Bound like a transaction |
| Queries and other reads | Bound at first, which was [wrong](#a-first-attempt-that-is-ordered-after-a-delete) |
| Import and clone | Bound to their target. An import reads the tombstone first, because a refusal would consume its upload |
| Delete of an unreadable session | It read the current uid and could have deleted a successor. It now checks the tombstone too |
| Replies to calls | Accepted only if the call's row exists, which a recreated caller lacks |
| Wake-ups, timers, schedules, background maintenance | They never create, and read their work from the database that they open |
| Commands that the store client sends again | They name a uid and an epoch. A repeated open leaves only a placeholder |

## Three workflow faults found with it

- Replies to calls that lost a race stayed in the inbox, survived `continue_as_new`, and counted against the limit of 10,000
  signals. Now only signals count, and the end of a run deletes its replies and its pending calls. Tests had raced calls only a few times.
- A cancellation was idempotent through the workflow's row, which `continue_as_new` resets. A retry then cancelled the next run.
  It is now recorded under its idempotency key. No test had combined the two.
- croner takes a list of hours for an interval unless told otherwise, so `0 2,14 * * *` skipped 02:00 in spring and fired it twice
  in autumn. The only test used a single time.

## Checks

- The simulator's `deletes` suite passes seeds 0 to 59. With `QUIRELOG_DEFECT=no_session_incarnation_check`, 58 of them fail.
- A 0.1.0 cluster was killed under a load of transfers and started on this version. It delivered the 25 messages that were left,
  every workflow completed, and the cash added up.
- Not measured: the cost of the lookup, which adds one read of the target's shard to each transaction that sends.

## Failures that the callee did not choose

A caller compensates after a plain failure, on the assumption that the callee's code chose it and cleaned up. A review found two
failures that the engine made up: a cancellation by force, and a completed workflow whose output exceeded 1 MiB. After either, the
example would refund a transfer that was deposited. The search for the kind had stopped at deletes. Both are now "outcome unknown".
A cancellation without force stays a plain failure, because the callee's code saw it and returned it. A forced one with an empty
journal is not "not run": an external call may have started without an entry.
