# The late copy of a call undid a later one

Found by an independent model tester of the clients. A model tester of recorded histories then found the same with no copy from any client.

**Symptoms.**

- With one serving process paused, `set_backup_retention(0)` succeeded through a copy. The caller set seven days, the process resumed, and the original deleted the backup.
- A stalled purge erased the id's next incarnation, and a late Python delete destroyed it. A late import or clone recreated a deleted session.
- After a network cut of 3 s, the kernel delivered a command that the serving process had already sent again through a relay. It reverted the retention or the hot budget.

**Cause.** Clients and the store client repeated everything that is idempotent. But setting a value twice is harmless only if nothing comes between the copies.
Only keyed writes and the Rust delete were bound to an incarnation, and the server dropped the binding of a clone and never read that of a purge.

**Fix.** The state machines decide, since any earlier check can be followed by a pause.

| Write | What its copies share | Who refuses a late one |
| --- | --- | --- |
| Hot budget, move, add, drain or remove a node | A sequence from the control group, which is a map version of its own | The control group, which keeps the last sequence and command for each subject |
| Backup retention | The same sequence | Each shard. Concurrent changes now also end alike on all shards |
| Purge | The sequence of the id's last delete | The shard, if the tombstone is newer |
| Other writes of a session | The same, for a clone that of its target | The owner, or for a snapshot the serving process |
| Vacuum | Nothing: it is not repeated | |
| Cluster version, release of workflows or of a snapshot | Nothing: they cannot be undone | |

The clients fetch the sequence before the first attempt. The serving process allocates one for a request that has none, which covers its own copies.
A session route is bound unless it is listed as an exception, so a new route is safe by default.

Rejected:

- Never repeating these calls. A paused process would then fail them, and it leaves the serving process's own copies.
- Remembering request ids. That needs a limit, and does not stop a call that timed out from overwriting a later, different one.
- Learning the sequence from a refusal, as transactions do. With a stalled first attempt, the client may no longer change it.
- Answering a superseded change with success. It would be linearizable, but a reused sequence would then be a silently lost write.

**Snapshots.** The copy of a request for a snapshot created a second one, which nobody knew and which counted against the limits until it expired. The clients now send one `Quirelog-Request-Id` with all attempts.
A copy first creates its own pin, and then claims it under that id. If another copy came first, the shard releases the pin and returns the first. Sharing a pin from the start would let a copy that fails to load
a past state release the other's. That costs one more round trip for each snapshot.

The shard first kept 256 claims, and a later copy still created a snapshot. It now keeps the 16,384 with the highest pins, each as a value of its own, in about 2 MB of memory. Every pin of a request is above the sequence that its copies are bound to.
So if the lowest pin is not, the shard has their claim if there is one. Otherwise it refuses the request with a new sequence, with which the clients repeat it if no attempt can have run. `GET /sequence` now returns a recent value, so that this is rare.
The tests are `late_copy_of_a_snapshot_request_creates_no_second_snapshot`, `copy_of_a_snapshot_request_creates_no_second_snapshot_after_many_others` and `copy_of_a_snapshot_request_is_refused_after_its_claim_was_removed`.

If the store client repeated the command that creates a pin, or its reply was lost, the first pin had no claim. A snapshot of the current state is now created and claimed by one command, `ClaimedSnapshot`, which also saves the round trip.
The tests are `repeated_snapshot_command_creates_no_second_snapshot` and `retry_after_a_lost_store_reply_creates_no_second_snapshot`.

Still open: a search for a past state creates several holds, and can claim only the one that it has loaded. The copy of such a command leaves a hold that expires unused, as does that of `Snapshot` before cluster version 4. No answer is wrong.
The expected failure is `known_issue_repeated_hold_command_creates_no_second_snapshot`. [The table of claims cannot end it](reuse-of-deleted-ids.md#not-ended-the-second-snapshot).

**Tests.** The two `late_copy_of_a_write` tests in `crates/quirelog/tests/http/write_routes.rs` replay both the Rust client's request and the process's commands for every write route of the OpenAPI
document. `test_late_copy_of_any_write_is_refused_by_a_later_incarnation` covers every write method of both Python clients.

**Cost.** Three new commands and two stored values at protocol version 4. These calls take one more round trip, and a change of the retention now needs the control group.
Of two different concurrent changes of one subject, one can fail with `superseded`.

**At cluster version 3** there are no sequences, so the clients send such a call only once. The store client now does too, unless a node has answered that it did not take the command. A call that succeeds or is refused thus leaves no copy behind.
The cost is that a failover during the call fails it with the outcome `unknown`. The test is `a_change_without_a_sequence_follows_a_redirect_but_leaves_no_copy_behind`.
A leader that steps down answers `NotLeader` also for a command that it has logged, so that one can apply twice. The log orders its first copy before the second, and so before the call's reply: it can overwrite only a concurrent change.

The one command of such a failed call can still arrive after a later change, as `unknown` allows. That has no fix: it has the same bytes as a new change to that value, and replicas of the previous release must decide alike.
The expected failure is `late_copy_of_a_command_reverts_no_setting_before_set_version`.
