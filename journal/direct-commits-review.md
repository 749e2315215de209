# Review of direct commits

An independent reading of the [commit path](../docs/commit-path.md) against its model, followed by long runs. The rules of
seals, votes and ensembles held. Every fault lay in what the model leaves out: a second lost disk, the size of messages and
queues, and what the operator sees.

## Faults

| Fault | Cause | Fix | Test |
| --- | --- | --- | --- |
| A takeover omitted an acknowledged record, although the store had seen both of its disks get lost | A replica stopped counting as lost once it had the Raft log, which restores no buffered record. "All members have answered" then accepted two empty buffers. The model allows one loss in each ensemble, and the random schedules one unreliable node | A buffer id has a lineage, replaced on evidence of a loss. A collection refuses while the members with another lineage are a quorum | `takeover_is_refused_after_both_voters_of_a_record_have_lost_it` |
| A collection could never finish with a full buffer | A report held the whole buffer. Its limit and that of a frame are both 64 MiB, and a larger frame is dropped | Reports are pages of `max_message_bytes` with a cursor | `large_buffer_is_collected_in_reports_of_bounded_size` |
| A lagging replica sent its buffer to every collection, and the leader wrote it to disk again | The leader's summary names only what it still buffers, and a node outside the ensemble answers without catching up | Such a node reports no records | `lagging_replica_outside_the_ensemble_reports_no_records` |
| A stalled disk queued writes without bound | Records without a predecessor expired before they were written, which made room for more | Only a durable record expires | `stalled_disk_queues_a_bounded_number_of_records` |
| A leader that waited for a dead member beside a rebooted one was ready and logged nothing | | `stalled_collection_cause`, `/readyz`, a metric, an alert and a log line. Starting the member empty ends the wait, also after its replica has moved | `member_that_is_gone_beside_a_rebooted_one_is_named_and_can_be_started_empty` |
| After a restore of all disks, one process read an old state although another had been refused with `RolledBack` (`restored-cluster`, 1 seed of 1,000) | Only a command stopped the shard. The process with the evidence sent only queries, and was paused before its next periodic check. The leader path has the same gap | The leader proposes the evidence of a refused query | `query_that_names_a_missing_record_stops_the_shard_for_every_process` |

One more was found by reading and fixed later: after a restore of all disks, a former owner's record could
[displace its successor's](history-and-identity.md#an-epoch-that-is-granted-twice).

An ensemble could also be chosen while the removal of one of its members was in the log, and only voters are asked for
reports. No schedule reached that. The leader now waits for the change, and the random schedules assert that members are voters.

## A wrong first fix

The first fix for two lost disks was a stored flag, set on a loss and cleared when the replica applied an ensemble that named
it. The quick tests passed. The long runs failed in 5 random schedules and 1 simulator seed: a new replica starts empty, joins,
and reboots before it has applied its admission, so a loss from before the ensemble counted against it. A lineage is compared
with the id that the ensemble itself recorded, so it needs no clearing (`loss_before_an_ensemble_does_not_count_against_it`).

The refusal also broke an existing test, in which a partner is emptied just after the other member was restored. The leader
had known of the first loss, but waited for its next heartbeat to close the ensemble. It now closes it on the report.

## Read and found sound

- Snapshot installs keep the buffer and its replay position. raft-engine rewrites the buffer's entries and never drops them.
- Votes are counted by node, and a connection checks the node's id. A second process with one id gets another buffer id.
- A delete and an open race only for the seal, and the first ending stays. A repeated delete finds its ended epoch.
- `not_committed` needs `Fenced` with a last LSN, which exists only after the collection that ends the epoch.
- `KnownHistory.buffered` is checked only after the record was proposed or a collection has finished.
- Nothing enters the log ahead of queued entries, and a new term drops them with their predicted indexes.
- A version 4 directory has no buffer and no ensemble, and gets both as a new replica does.
- The four tests that moved to the leader path are as strict as before. Two plant a defect of Raft, and their counterparts
  without it assert that no leader is elected, which holds on either path. The other two are unchanged scripts about the Raft log.

## Two items that were first left, and were faults

Both had been judged by reading. A scripted test then failed for each.

**The budget could be exceeded.** A buffered record is applied even without credit. The review assumed that this passes only the limit for
steps, because whatever takes room waits for a collection. `Stage` did not, and neither did the expiry of credit. So credit expired under
acknowledged records, a blob took their room, and a shard of 65,536 bytes held 66,112. The random runs had missed it because it needs a record
that stays uncollected until 10 s after its owner's last request for credit.

| Option | Result |
| --- | --- |
| Expire only after a collection | Covers a stalled collection (`credit_does_not_expire_while_its_records_cannot_be_collected`). Followers still vote until they apply the expiry |
| Every `Stage` waits for a collection | Not built. It would delay all maintenance, and the ordered commands behind it |
| Close the ensemble for an expiry | Not built. Idle accounts expire all the time |
| The first, and the expiry counts as a decision, and a `Stage` waits only until a collection has followed it | Chosen (`room_of_expired_credit_is_not_used_before_its_late_records_are_collected`) |

**A shard could stall for as long as one link was down.** If one member has rebooted, a collection needs both others. With the link between the
leader and the third member down, Raft kept its leader, and the test timed out after 60 simulated seconds. Relaying the request would not do: a member
answers only once it has applied the leader's log, which it cannot receive. So members now say in their presence whether they and every other voter hear each
other. A leader that does not, and whose collection has waited for an election timeout, hands over to a voter that does. That one keeps the role while its own
collection waits, or the placement would take it back before a lagging member has caught up. If the member is dead, no voter qualifies and nothing moves
(`leader_that_is_cut_off_from_a_needed_member_hands_over_to_a_replica_that_reaches_it`).

## Left as it is

- While a lowered budget drains, an expiry of credit also lowers the enforced limit. A record that reaches the followers in the
  one round before they apply that expiry, at least 5 s after its debit, then uses the 8% that the limit leaves free.

## Long runs

Debug builds on a loaded machine. The second group ran after the lineage fix, and before the fix for refused queries.

| Run | With the first fix | With lineages |
| --- | --- | --- |
| Random schedules, both paths | Stopped after 5 false refusals | 1,000 seeds of two tests and 400 beside an absent voter: none failed |
| `pages` | 1,000 seeds: 1 false refusal | 1,000 seeds: 1 failed, see below |
| `restored-cluster` | 1,000 seeds: 1 failed, see above | 300 seeds: none failed |
| `lost-disks` | 1,000 seeds: none failed | 300 seeds: none failed |
| `engine`, `deletes` | | 300 seeds each: none failed |
| `quirelog-harness faults` | 4 minutes, 23,510 steps: passed | 3 minutes, 20,534 steps: passed |
| `quirelog-harness f1` | 150 cycles: passed | |

The `pages` seed refused a step with `HotTierFull` for two minutes. The cause was in the
[maintenance scheduler](maintenance-scheduler.md#what-went-wrong), not in the commit path, and is fixed.
