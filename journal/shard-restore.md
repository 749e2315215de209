# Restoring one shard in place

**Problem.** If all replicas of one shard were lost, the only remedy was a restore of the whole cluster. There is no cut while a shard is down, so that lost every step that the other shards had taken since.
Target F5: the others lose nothing and keep serving, and the shard is back within 5 minutes and lacks at most 10 s.

**Decision.** `quirelog backup restore-shard` is a forced recovery from an empty replica, followed by the cluster restore's own commands for that shard alone. It adds no log command.
The [manual](../docs/shard-restore.md) has the procedure.

| Hazard | What handles it |
| --- | --- |
| The shard is not lost | Every node of the cluster map must answer that it holds no replica. The operator speaks for a silent node by replacing or removing it |
| Epochs, uids, pack ids, object keys and message sequence numbers of the lost steps | A new generation, above the marker's and the archive's, as after a forced recovery |
| Serving processes with receipts and open sessions of the lost steps | The generation's gate. Open sessions of an earlier generation are closed, because a restore moves no slot |
| An old disk that returns | The founder's term and index are the generation times 2^42, and its incarnations exceed all earlier ones. The old replica takes a snapshot, and does not vote before that |
| Objects that the lost steps had made dead | The retention keeps them, and the new shard treats the earlier generations' objects as a recovered one does |
| A batch of a lost step that arrives late | A batch carries its sender's generation. The command compares the messages only once every process has had the time to read the new one |
| A crash of the command or the release | Each stage is read from the store nodes or from the record `restored-{shard}-{generation}`. The release is refused until that record has the settlement |
| A second loss before the release | The record keeps the first cut, and the second settlement starts there |

## Creating the group

| Option | Result |
| --- | --- |
| The control group founds a shard that no node reports | Rejected. It would guess from silence that data is lost |
| `recover-store` on a stopped node | Rejected. It stops nodes that hold healthy shards, and needs a shell on each |
| **A request to one node of the placement** | Chosen. The node refuses if it holds a replica or has seen that generation. The command fills the shard only once all its nodes vote |

## Settling the messages

A sender deletes a message at its acknowledgement, so a message that a lost step received is in no live state. And no live state says which received messages came from lost steps.

| Option | Cost without a loss | Result |
| --- | --- | --- |
| Keep each message in the outbox until the target's backup has it | One more write for each message, and outboxes that grow while the bucket is down | Rejected, and not built. It does not find the messages that lost steps sent |
| A row for each target with its last acknowledged sequence number | One more row in each acknowledgement | Rejected, and not built. It shows that a message is lost, but not its contents |
| **Read the other shards' archived states since the cut** | None | Chosen. Every batch that left a session is the head of an outbox in one of its states, and every arrival raises a position |

The messages are delivered again under their origin and sequence number, so the target's position drops those that it has. A live message with a higher number would make it drop the lost ones too, so the shard refuses live messages until its release.
A message that is still in its outbox may have run as well, so it is treated like an acknowledged one. Both mark their workflows as ones that may have had an effect: a cancellation then gives `outcome_unknown` and not `not_run`.

A message that a lost step sent cannot be withdrawn. If the sender's workflow survived, or was started by a message, its repeat has the same id and takes no second effect. If a client started it in the lost steps, nothing knows its id,
so a repeated start sends a new message. That is why the sender stays held. The hold is that of an imported session, so it has its commands. A flag on the shard would have held every session until the last one was reconciled.

## What failed

- Snapshots by LSN of the history before the loss were `not_found`, because the restored shard began its recording like a new cluster. It now continues its own, as after a forced recovery.
- A founder that reused the incarnations of the lost history let an old disk elect a lagging voter. That is the planted defect `FoundingReusesIncarnations`, which a directed scenario and the store's random faults both find.
- The sweep of a discarded history could have asked the new, empty shard about its packs, and deleted all of them. It now checks the generation after each answer. This was found by reading.
- A command that ran right after the nodes' start failed, because the founder had no cluster map yet. It now repeats the request for 10 s.

## What an independent model tester found

The first four were run on real processes with a Python worker. The last was found by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A credit was booked twice at the release of the shard, with no session held | The sender's first workflow was lost, so no restored session had its origin. The client repeated the start | The started workflow's parent names the sender. The hold creates the workflow tables if the session has none |
| A signal took effect although its sender had been refused, and the report's row was empty. A row could also not be matched with the manual's cases | The report listed only started workflows, without their parents. A message that is delivered again can have another outcome | It lists each reply and signal with its value, and each parent with whether it was restored. The manual has a decision for each kind |
| A second lost shard went back to the cut of the first, and lost 12 s of archived steps with exit code 0 | Named with a shard that awaited its release, it took that restore's cut, which skips the check for later history | Refused without `--at`. Restored by itself, its report says that the other release may deliver messages of its lost steps |
| Two commands at once left the shard refused as rolled back | Each raised the generation, and the replica of the first preceded the marker | A command raises only the generation that it read before its last check for replicas. One that starts between another's raise and its founding can still fence that replica, which has not served by then |
| Messages of lost steps would be missing from the report | An export from the lost steps that was imported into another shard has the source's origin with later sequence numbers | The restored session decides on its current origin |

Five runs under load followed the fixes, four of them with large transactions and offloads. They used Python and TypeScript workers, three replicas or five, and killed the command five times and six other processes in each.
Of 5,449 acknowledged writes, 227 were lost, all in the lost shards and at most 2.9 s before the loss. Of 1,578 requested transfers, 33 had credits without their debit, and the report listed each. No row was repeated, and a later restore of the cluster had the same rows.
Two or three old disks that returned together left the shard without a leader, and served nothing.

**Not settled, and so listed.** A repeat with another input, or after the target's retention, takes effect twice. The restore of a session prevents both with the ids of the undone messages
([entry](bug-session-restore-silent-results.md)). Here the targets' backups have those ids, and the parent names the workflow that would keep them, so the same marks could be written at the release. That was not built. The sender is held, and the report has the first message.

## F5

Six store nodes, two serving processes, four shards and the S3 emulator ran on one shared 32-core machine with a load average of 75 to 105, in the test profile and with the default backup interval.
Open-loop clients offered 1,000 keyed inserts and 100 transfers between 200 ledgers a second. Three store nodes with every replica of two shards were killed and their directories deleted.
They were started empty 5 s later, or removed, and the command followed at once. The clients' acknowledgements were then compared with the tables. The script is not in the repository; ledger `shard_restore/load.rs` makes the same checks.

| Restored sessions | Lost nodes | Runs | First commit after the nodes' start or the first removal | The command | Age of the oldest lost step at the kill |
| --- | --- | --- | --- | --- | --- |
| 5,091 small ones | Replaced | 4 | 4.9 to 6.4 s | 7.8 to 10.4 s | 0.6 to 3.1 s |
| 15,112 of 16 KB, of 30,000 in a hot budget of 512 MiB | Replaced | 2 | 5.4 and 5.7 s | 9.1 and 11.0 s | 0.9 and 2.3 s |
| 2,096 small ones | Removed | 1 | 13.8 s | 6.9 s | 2.4 s |

The release took 0.2 to 0.3 s, and delivered 203 to 587 messages again. In each run the other shards failed none of their 17,000 to 21,000 inserts, and had each once; the slowest took 384 ms.
Of about 3,000 transfers a run, 13 to 70 were incomplete afterwards, and the report listed every one of those. A shard with gigabytes in its hot tier was not measured.

## Limits

- The settlement reads each step that the other shards took while the shard was down, in the command's process. Outages of hours were not measured.
- The report names every session of the shard as one that may have lost steps. The serving processes' memory could shorten the list, but only while none of them has restarted.
- External calls of lost steps, and sessions that the lost steps created, are in no record.
- The store's scenarios and random faults cover the founding. `tools/sim` and the commit path's model check do not lose a shard.
