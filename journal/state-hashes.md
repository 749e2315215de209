# Comparing replicas by an incremental hash

**Problem.** Raft assumes that replicas start equal and apply entries deterministically. Nothing checked either at run time.
[Founders with different options](bug-founders-with-different-options.md) broke the first assumption and lost acknowledged steps at a
change of leader. The fix in 0.3.0 compared the options, which earlier releases had not recorded. The upgrade to 0.4.0 adds a risk to the
second: it replays old logs with new code, from a different flushed index on each replica. A hash of the whole state existed, but only
the simulator called it, and it serialized every session.

## The hash

| Option | Verdict |
| --- | --- |
| Serialize the state at each comparison | Follows the idle ledgers, on the thread that votes on commits |
| Hash the stored values, or each flush | They differ between healthy replicas. Each flushes at its own times, which cuts tails into different segments |
| Chain the commands and their replies | Cheap, but it must be stored, and it does not see unequal initial states until a reply differs, nor a load that loses something |
| Hash what changed since the last comparison | That set must be equal on all replicas, so it too must be stored and copied in snapshots |
| A sum of the entries' hashes, in memory | Chosen |

The sum is a function of the contents alone. So a replica that has restarted or installed a snapshot recomputes it while it loads, nothing
new is stored, and the state of 0.1.0 has a hash too. It also compares a loaded state with one that stayed in memory.

The danger is a write that the sum misses, because a false difference stops a healthy shard. Marking entries at each call site was
rejected: the flush does that, and a commit deliberately marks nothing there. `HashedMap` instead has no `DerefMut`. Its first write to an
entry after a comparison subtracts the old hash, and the comparison adds the new one. A session that commits a thousand times in between is
hashed twice, and an idle one costs neither time nor memory. The hash functions destructure their structs without `..`, so a new field does
not compile until someone decides how it counts.

Small or bounded parts, such as the last 1,024 writers, are serialized whole at each comparison.

**That stalled the votes.** It had not been timed. With 50,000 ledgers nearly every session commits between two comparisons, and its hash covered its whole tail. In a profile at saturation,
a comparison took 30 to 66 ms of the thread that votes, on all replicas of a shard at once. A session's hash is now itself a sum, of its fixed part, its last state and each entry of its tail, so a commit adds a difference of three small
hashes. Other changes are hashed once 32 sessions have had one. The same profile then had at most 1 ms for a comparison, and hashing fell from 5% of that thread's time to under 1%.

## The protocol

The leader logs `ComputeHash`, and the results travel in the peer heartbeats that exist anyway. Asking for the hash at a future index by
message would need no command, but a late message misses its index. The command counts as version 3, since a version 5 command would itself
trigger the migration that it is meant to precede.

A difference is logged too. Otherwise a restart of the leader, or stopping the odd node, would resume the shard with whichever state
remained. Two existing mechanisms would also have repaired it silently, and in an arbitrary direction: a snapshot for a node that fell
behind the log, and the replacement of a node that is down for long. Both are suspended for a stopped shard.

A command such as `keep-replica NODE` was considered for the recovery. Keeping a minority means that two voters discard their state, which
is a forced recovery, with all its care about epochs and pack ids. Keeping the majority is an empty disk. Both exist and are tested, so the
shard only needs to notice that every named node agrees again.

The control group is not compared. Its founding options are also in every shard's state, and a different slot assignment only moves sessions.
Stopping it would stop every failover.

**Wrong guess.** The first version measured its interval from the previous comparison. A single commit on an idle shard was then followed
by a comparison at once, and `idle_group_empties_its_log` failed. The interval now starts at the first change.

## Limits

A difference that arises while the shard runs can serve for up to 10 s. Records and blobs count by their checksums, and the backup's queue
by its positions. Releases that run together must compute the same hash.

## Tests

`scenarios/unequal_replicas.rs` plants another initial state in a leader, in a follower and in a founder at version 3, and runs both
recoveries. `founders_without_a_record_of_their_different_options_stop_until_one_is_emptied` does so on real processes. The simulator
compares every 500 ms under all its faults, and counts a stopped shard as a violation.

## The first difference that it found

Random loads on the released binaries, killed with one store node behind and then upgraded, stopped a shard in three of eight runs. A dump of the replicas
differed in one pending purge. The flush skipped the archive's value whenever it equalled the default, so while the backup had never been on, the end of the
last purge was never stored, and a replica that restarted had the purge again. Every release with purges has that bug, and it would have stopped a shard of this one at any such restart.

The flush now deletes the value in that case. Before the upgrade's comparison, each replica drops the purges that precede all archived history, since those have nothing to erase.
Excluding them from the hash alone would have left the difference in place: the end of a purge allocates a sequence number, on the replicas that have it.
For that reason a cluster of 0.3.0 whose leader has already ended a revived purge can really differ, and then needs the documented recovery.
