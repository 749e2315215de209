# One cluster and one history

## The problems

Each was reproduced on real processes.

| Input | Result |
| --- | --- |
| All three store disks restored from one backup while the serving processes run | Acknowledged steps were gone with `/readyz` 200, and one session returned 2,232 rows of another |
| A one-node cluster grows to three, and its founder reboots on a backup from before | It served alone, without the later steps |
| The nodes that a forced recovery declared lost start again | Both sides acknowledged the same primary key |
| A second cluster with the same id and prefix | Its sweeper deleted the first one's objects |
| A serving process with a mistyped prefix | Its promotions were `corrupt_data` after a failover |

The common cause: "no id is used twice" and "the shard is the authority" hold only within one history of one cluster, and
nothing outside the store's disks said which one that was. The cluster id was typed, and the manual had a literal one.

The checks missed it because they shared the assumption. The simulator and the fault tests rolled back only as many disks
as Raft tolerates, ran one cluster per bucket, and gave every process the same options. The manual listed these cases as
limits, so no test expected anything of them.

## Caches

Pages, blocks, the disk cache and merged reads are keyed by pack id and index hash. The index covers the page numbers and
every block's hash. The hash alone would let a clone share its source's entries, but it is 64 bits of XXH3, which a user
who imports a file could make collide with another session's. Tail pages and SQLite connections were already keyed by
checksum, and a snapshot executor holds no page. The disk cache was safe already, since it verifies each read.

One cost: a bulk pack's hash is known only at its end, so the pages that its writer caches now wait until then. They are
outside the cache's budget meanwhile, hence the bound of 16 MiB per pack.

## Detecting a rollback

These options were worked through on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| Remember each session's last LSN | Covers only open sessions, and not the garbage list |
| Remember the highest log index | Other processes' traffic carries the restored shard past it |
| Term and index | The restored group elects the same terms again, and compaction forgets an index's term |
| A random id per leadership, with its first index | Exact, but adds a log entry to every election, and a new leader cannot check until it has applied that |
| **The shard numbers its batches and keeps each writer's last number** | A writer's number rises only through a batch that passes the check, so no traffic hides the loss |

The check is the first command or query of each batch, so it is decided at apply time or after a read index. A check at
admission was the first idea, and is wrong: a deposed or new leader's applied state is legitimately behind. Checking
replies instead of requests is too late, because the command has then changed the restored state.

A failed check is stored in the shard. Otherwise a process without evidence would keep serving, and restarting the one
with evidence would silence the alarm. It also stops `Reserve`, `ListGarbage` and `GetPackStatuses`, so nothing is
overwritten or deleted on the word of such a shard.

A false report would stop a healthy shard, so every doubt resolves to "included": an evicted writer (the shard keeps
1,024), and a collision of writer ids. The marker has a checksum for the same reason.

## The marker

Receipts in memory die with their process, so the owner of slot 0 copies each shard's last receipt to the marker every
2 s, and every process reads it at its start and every 2 s. An idle shard has no new receipt to record, which is exactly
the founder's case, so a change of replicas makes the writer append an empty batch to each shard.

Writing the marker before each acknowledgement would be exact, but puts S3 on the commit path and stops small sessions in
an outage. [The hold](#the-hold) covers most of the gap.

After a forced recovery, sessions open only 4 s after the marker names the new generation, so that running processes of
the other side have read it. That is a clock, and so a second line of defence; the first is still to erase the lost disks.

## The hold

Detection was a race. In 2 of 2,300 seeds of `restored-cluster` (237 and 1693 at `9a4c386`), a process without evidence committed on
the restored shard 307 and 98 ms after its election, before the one with evidence had reached the new leader. And a process that stopped
took with it all that was newer than the marker.

A wait for the writers was first rejected because it would delay every restart of a whole cluster. That was wrong: a replica whose witness
survives has proof that its disk is current. Only a group in which *no* replica has that proof needs to wait, which means a reboot of all its
machines. Restarts of processes, `quirelog dev` included, and a new cluster pay nothing.

Such a shard's leader holds all requests for 5 s and checks the receipts in them. It has no ensemble meanwhile, so direct commits and
epoch checks fall back to it. A process needs no new signal: a poll that takes over a second, whatever the cause, makes it publish its
receipts for that shard and present those of the others. The 5 s are the poll interval (2 s), that second, and two rounds of the exchange
(0.5 s each), with a second to spare.

These alternatives were worked through on paper.

| Option | Why not |
| --- | --- |
| End the hold once all writers that the shard knows have checked in | The backup does not know a process that started after it. After a power loss the known ones never come |
| No hold for a shard without writers | Its backup can predate the first write. A first start is recognized by the incarnations instead |
| Count from the election | A process that is paused or starts late would be served before it had read the bucket. The hold counts from the first request |
| Keep the flag in memory | The store processes may restart during the hold, and then have witnesses |
| Refuse requests instead of holding them | Commits would end with an unknown outcome after every power loss |
| Keep the ensemble, and let replicas abstain | The ensemble of before the reboot makes store nodes unready until it is replaced, which would then need a serving process |
| Poll every shard more often | Costs processes times shards queries all the time, to shorten a wait that follows only a reboot of everything |
| One rewritten object per process | A cleanup could delete newer receipts than it had read. Objects are named by their contents, and deleted once the marker implies them |

History checks got their own lane in the client, or the held reads would fill the window in front of the evidence. One existing test found a
side effect: the first claim of a bucket asks the shards, so the hold looked like an outage of the bucket, and a process with the wrong
prefix started and drained instead of exiting. It now waits for the shards first.

### What cannot be detected

Take two runs. In the first, the disks are backed up at time B, a process P commits a step, and the disks are restored. In the second, the
machines lose power at B, and the step never reaches them. If P writes nothing to the bucket after the step, and nothing reaches the
store from P again, then every disk, object and other process is in the same state in both runs. The second run must serve, so the first
does. If P is only cut off, it may be so for longer than any hold, and waiting for it for ever would stop the shard after each crash.

So the only way to close this case is to write to a third place before each acknowledgement. It needs a marker that names no lost write, and
every informed process crashed, paused or cut off from both the shard and the bucket. A bucket that is down during the hold has the same
effect by choice, because small sessions must not depend on it. Evidence that arrives later still stops the shard.

If two disks are restored without witnesses beside a third that kept running but lagged, there is no hold. That is
[two lost disks](old-disks.md), and is detected only when a receipt arrives.

### An epoch that is granted twice

A restored shard grants the lost epoch numbers again. A replica that abstains keeps the records, because it cannot tell its own lag
from a rollback. So a former owner that missed the hold could leave its record in the buffers under its successor's epoch and LSN. The replicas then voted for
the successor's record while they held the other one, and the log got the wrong record. A script reproduced that.

A vote request now names its serving process, and a replica that abstains keeps only the records of the epoch's owner. Dropping all of
them would make a follower that is one entry behind abstain until the leader's next proposal. Comparing the record before a vote is not
enough, since the leader may hold the other one.

## A rollback of the control group

Seed 1365 of `restored-cluster` failed `Progress` at `8a5a412`: after the restore, one session got no reply for 120 s from a healthy
store, and no process reported that it was not ready. A temporary log line for every map that a process received showed the cause.

| Time (ms) | Event |
| --- | --- |
| 2,464 | The disks are backed up, at map version 6 |
| 2,657 and 2,809 | Version 7 removes server 2, and version 8 adds it again. Server 1 adopts version 8, and server 2 stays at 6 |
| 3,260 | All disks are restored. No shard reports a rollback |
| 5,857 | The control group commits a different version 7, which server 2 adopts. The map does not change again |

A process adopts only a higher version, so server 1 keeps the lost map. It forwards requests under slot assignment 8, which server 2
never gets, and which server 2 therefore refuses. Receipts cover only the shards, and the suite's other seeds mostly end in a shard's
refusal, which hides the state of the map. The map only routes requests, so this costs availability and no data.

Two remedies were tried in that seed, by a temporary change just before the last reads. After a forced recovery, which raises every
version above the lost ones, all three sessions answer without a restart of the servers. They also do after a restart of the servers alone.

| Option | Result |
| --- | --- |
| The leader raises the version above a watcher's `known_version` | Alone, it misses a restored group that reaches that version before the watcher returns |
| A watch names a hash of its map | Needs the hashes of earlier versions. It also misses a lost slot version that only a shard still knows, which then refuses the owner as stale. Not built |
| **A control group whose replicas all lack a witness skips 2^24 to 2^25 versions** | Needs no watcher. Every map and assignment of the lost history is then older than the current one |

The last is built, on the flag of [the hold](#the-hold), with the first as its complement: the distance is random, so a second restore of
the same backup may skip less far than the first did, and a watcher then shows that. A watcher from before a skip gets the whole map, never
an update. The cost is that all sessions are opened again after a reboot of the whole control group.

Two mistakes. Raising the unassigned slots too made shards expire placeholders in the random schedules, and is needless. And with no slot
assigned the command then changed nothing but the version, so it was discarded as a command without effect.

## The identity

The founding members are formatted one by one and must write equal states, so `init-store` cannot draw a random number.
The first serving process does. Putting the identity in the marker and then recording "marker written" was the first
design. With two first processes on different prefixes it leaves two valid markers. Adding a nonce fixes that, but then
two processes on the same prefix overwrite each other's nonce. A claim object whose *name* is the proposed identity has
neither race and needs no conditional write: the control group keeps the first proposal, and only one location has it.

An upgraded cluster has packs and no claim. Before claiming, a process lists one page: the location must hold packs if the
cluster has any, and none that the cluster never allocated.

Two new clusters with one id that claim an empty prefix in the same instant both start. The later marker wins, and the
other cluster stops using the bucket at its next read.

The gate and the claim concern only the cluster's own prefix, so a cluster with a new id can read another's objects.

## Checks

With the defect `no_history_check`, the three tests of `durability/history.rs` fail, and the simulator's suite
`restored-cluster` reports lost steps. Without it, 100 seeds of that suite pass. The cost on the commit path is one more
command per batch, not per step, and was not timed.

With the hold, 3,000 seeds of `restored-cluster` and 500 of `lost-disks` passed. But the hold outlasts the suite's other faults, so no seed needed
the bucket. Half of the seeds now stop servers or cut them off for 12 s. 3,000 seeds of that suite pass too, and 1 of the first 300 fails if published receipts
are not presented. The other suites shorten the hold to 0.3 s, or it would fill their fault phase.

Two surprises. The check turned the defects `vote_from_old_disk` and `acknowledge_before_fsync` from lost steps into
refusals, so the tests that prove the checkers can see such a loss would pass for the wrong reason or fail; those defects
now disable it too. And many tests took "the bucket is empty" and "no key is written twice" to be about all objects. They
now leave out `meta/`.
