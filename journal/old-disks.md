# Replicas with old or empty disks

## Problem

Raft assumes that a disk never goes back. If A and B acknowledge a record, B is restored from a backup and A stops, then
B and the lagging C elect a leader without that record. B cannot tell from its own disk that it went back.
`voting_from_an_old_disk_is_detected` shows the loss with the protection switched off.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
| --- | --- |
| Every restarted replica waits for its peers | Two killed processes with intact disks would need the third |
| Demote the replica to a learner, then promote it | Needs a leader, so a power loss needs a second mechanism, a unanimous election, which raft-rs lacks |
| A new node id for every lost disk | Does not notice a restored backup |
| A witness, and otherwise a vote floor | Chosen |

## The witness

After each fsync, and before anything is acknowledged, the node copies the write's stamp to a file outside the data
directory. A log that has reached the witness lost nothing.

A bare counter is not enough. A restored disk that keeps writing passes the old counter, and would look intact at the next
restart. So a failed check first marks every replica unverified in the log, and starts a new random lineage. A passed
check skips one number, because a copy of the disk may hold a write that was synced but never witnessed.

## The vote floor

An unverified replica ignores Raft and asks all other voters for their term and last log position. Whatever it forgot,
one of them holds: a candidate stores its term before it asks for votes, and a committed entry is on a majority. It
adopts the highest term with its vote spent, and from then on votes only for logs that reach the most advanced position
reported. Its acknowledgements count from that moment, since each is a true statement about its present disk.

One rule covers both cases. Under a leader, the other two voters are a quorum that excludes the replica. After a power
loss, everyone asks everyone, and only the most advanced log can win, as in a unanimous election. Unlike a learner, the
replica can vote before it has caught up, though only for a log that a caught-up replica would accept.

Details that turned out to matter:

- A node that is not a voter needs only a majority of answers, or a dead voter could never be replaced.
- A removed replica keeps the last membership that it knew. Otherwise an old disk and two emptied former members would
  revive the former group (`old_disk_does_not_revive_a_former_membership`).
- A floor may come from an entry that is never committed, so a replica without a leader keeps asking and may lower it.
- Only the logs of voters set the floor, since a learner cannot campaign; simulator.md has the failure and the exceptions.
- A sole voter has nobody to ask. If the witness proves a loss, it refuses to start.

## The leader's stale progress

A leader still credits the follower with its old acknowledgements, and its heartbeat carries a commit index that makes
raft-rs panic. Clamping that index to the follower's last index is wrong: the old disk may hold superseded entries there,
and they would be applied. The follower instead ignores a commit index above what it has acknowledged since it started,
and asks the leader to reset its progress.

## Evidence

`random_faults_lose_no_acknowledged_record` mixes kills, power losses, partitions, stalled disks, restores of earlier
copies and replica moves. It runs 30 seeds by default, and `QUIRELOG_SEED_COUNT` raises that.

## Independent review

A second reader checked the vote floor against the stricter rule that it replaces (catch up from a leader that a quorum
without the replica has confirmed), and found two unsafe cases. A scenario reproduced each before it was fixed.

**Reports are not simultaneous, and they do not fence the leader.** "A committed entry is on a majority" holds at one
instant, but the reports come from different instants:

1. Leader L sends an entry during its own fsync. R acknowledges it and is rolled back. L still counts that acknowledgement.
2. D reports to R without the entry, then receives it. L commits with R and D, and D applies it.
3. L dies before its fsync, restarts, and reports to R without the entry. L and R elect a leader that lacks it.

No client had been answered, since a leader applies only what its disk holds, but D had diverged for good: 320 hot bytes
against 0 in `entry_that_no_report_shows_is_never_applied`. The random schedules had not found it.

A leader now never announces a commit index above its own durable index. It then holds any applied entry without a gap
from before R's acknowledgement onward, in memory and later on disk, so each report that it gives R shows the entry. Replies
already waited for that fsync, so they are not delayed. With this, voting before catching up is safe: the floor is a
voter's log that covers every entry that R helped to commit, and R votes only for logs at least as advanced.

**A backup from the one-node era.** Its membership lists no one to ask, so without a witness the node elected itself on
its first tick, even beside two live peers, and started a second history. A sole voter without a witness now listens for
one election timeout, needs a report from every `--peers` address, and never lowers its floor. It also sends entries to a
learner only after its own fsync, or that learner's report could set a floor that it would never reach.

Waiting for every node in the placement was rejected: one mistyped address of a new node would keep a one-node cluster
from ever rebooting. One case stays open, and no rule can close it: a node with no `--peers`, no witness and no contact
has exactly the inputs of a real one-node cluster after a reboot.

The proof is short. Take a one-node cluster, stop it at time T and copy its disk, options and machine. In run 1 it reboots.
In run 2 it first grows to three nodes, and later the copy is started where the other two cannot reach it. The node reads
the same bytes and receives the same messages in both runs, so it acts the same, and run 1 requires that it serve. Only
something outside the copy can separate the runs, and each candidate was rejected:

| Candidate | Why not |
| --- | --- |
| A flag such as `--single-node` | It is in the copied options. `--peers` already is that flag, with the safe meaning when present |
| A witness that survives a reboot | It is in the copied machine, and would cost a second fsync |
| A marker in the bucket | Store nodes never wait on bulk storage, and no safety property may depend on it |
| Operator confirmation after every reboot | Closes the case, by making a one-node cluster unable to restart unattended |

What can be prevented is the damage to the bucket: `recover-store` on a restored backup starts a new generation of keys.

## Two voters and a learner

With fewer than three voters, a learner's log set the vote floor too, because one promotion turns a voter and that learner
into a quorum. A scripted run confirmed the suspected deadlock: the leader sends an entry to the learner and loses it, both
voters adopt a floor that neither reaches, and the learner cannot campaign
(`learner_with_the_longest_log_does_not_block_the_election_of_two_voters` timed out).

| Option | Result |
| --- | --- |
| Send to a learner only after the leader's fsync, as a sole voter does | By reasoning, covers a power loss but not a rolled-back leader |
| Ignore the learner's log, as with three voters | **Loses an acknowledged record.** One proposed while the promotion is in flight commits on the leader and the learner, which does not know yet that it is a voter. `record_proposed_during_the_promotion_...` failed with `OutOfOrder` |
| Also let the learner's committed position set the floor | Built and dropped: verification does not wait for a learner's report, so it guaranteed nothing |
| Ignore the learner's log, and propose nothing while a third voter is being promoted | Chosen |

Every entry after the promotion then travels with a commit index that covers the promotion, so a learner that is part of
a quorum reports that, and its log counts. The pause is one round trip, once in the life of a group.

## Entries that do not decode

A replica skipped such an entry, which is harmless only while all replicas run one release. It now exits, with an error
that is distinct from corruption so that nothing is discarded. That alone would let one malformed request stop every
replica, so the leader decodes a batch before it proposes it. A test hashes the commands' schema, as traced by
`serde-reflection`, against the frame and directory versions. Encoded samples were rejected: they miss an appended variant,
which is exactly the change that an older replica cannot decode.

## Forced recovery

| Option | Why not |
| --- | --- |
| Start empty nodes under the lost ids | The survivor may lag, and then allocates epochs and pack ids that the lost history used: a stale owner passes the fence, and objects are overwritten. It worked at first, and is now [refused](design-review.md#defaults) |
| Append committed "remove node" entries to the survivor's log | A replica that was ahead, such as a learner, has other committed entries at those indexes |
| A new cluster id | It is in every object key, so each manifest would have to name its packs' cluster |
| Rewrite the applied state offline, far ahead in term and index | Chosen |

The top 8 bits of a shard's 48-bit sequence numbers are its generation, so a pack id alone still gives the object key and no
stored type changed. The map version skips ahead too, or shards and running servers would refuse the recovered map as stale.
All epochs end, because an owner that is ahead of the survivor would otherwise go on confirming reads of lost steps.
Not solved: two lost nodes that return together are a quorum of the old history.

After these changes, 6,000 simulator seeds passed, as did 2,500 seeds of each of the store's two random schedules. The
simulator has no group of two voters, so the second schedule was added for that: a third node joins two during the faults.

## Evidence of a loss

Three runs on real processes returned 1 row of about 20, with `/readyz` at 200: one disk rolled back beside its witness,
one empty and one lagging; the same with a zeroed log sector in place of the rollback; and a single store with a zeroed
sector after a reboot.

The vote floor needs one surviving copy, and `verification` refused only when most voters were *empty*. A witness ahead of
the log proved a loss, but was then treated like a missing witness, and overwritten. The checks missed it because both
random schedules, on purpose, let only one node lose data, and the documentation listed the rest as a limit. One scenario
even expected a group to continue after a removed log plus an empty disk.

A replica's log record now holds the evidence until its log reaches a vote floor, and any majority of such replicas
blocks verification. Looking for the kind found four more instances:

- An empty replica stopped counting as empty once it had a snapshot, which can be 10 s older than the entries it had lost.
- An unloadable replica's last entries set the floor beside an empty disk, but not beside a rolled-back one.
- A single store exited, but kept the evidence only in the witness, so a reboot made it serve. It now stores the evidence
  and stays up without a leader, which also gives the operator a metric and `/status`.
- Running `init-store` again gave a disk that looked intact.

For the last one, two rules were rejected. "An entry of term T proves that most voters reached T" shows only that *one* of
two low voters lost data, since the other may lag. "A formatted disk is lost once a peer has entries" misjudges a founder
that died in its first 100 ms. The [incarnations](#two-processes-with-one-node-id) settle it without a guess: peers know
whether the node was ever verified. They also expose any backup that predates a reboot.

Storing evidence has a price: a false one stays. A node that starts on an unmounted volume would overwrite its witness, and
its real disk would then look rolled back. So the witness keeps its stamp until a replica has been verified.

`two_lost_disks_of_any_kind_elect_no_leader_also_after_a_power_loss` runs all 36 pairs of six faults, and the defect
`IgnoreEvidenceOfLoss` restores the old rule.

### Damage or a torn tail

raft-engine cuts the newest file at its first bad batch, and cuts after every crash, because the file is padded.

| Option | Verdict |
| --- | --- |
| Refuse every cut | No node would restart after a crash |
| An intact sector after a bad one means damage | Wrong: the sectors of one torn write reach the disk in any order |
| Search for a later stamp | Stamps skip a number at each start, so a torn first write would look like a loss |
| Parse the engine's batches past the cut | Copies a private format, and a user's blob could imitate a batch |
| Sync a second file with every write | Also covers the last write, for a second fsync on every commit |
| A salted count in every batch, plus a file that trails by a second | Chosen |

A batch is written only after the previous one is synced, so finding count N anywhere in the file proves N - 1. That result
goes into `log-mark` before the engine cuts, or a crash during the start would erase the evidence. The file is also
written once a second and at exit, which covers the last write and a missing or shortened file. What remains is damage to
the last write within a second of a crash, which no reader can tell from a torn one. A commit pays about 35 bytes per fsync.

## Objects that a survivor still names

After a forced recovery, one lost step and a compaction made a ledger unreadable: the lost majority had deleted the objects
that the survivor's manifest named. "Dead" meant committed, and a forced recovery takes back committed entries. The only
test of a recovery never compacted in the lost history.

| Option | Verdict |
| --- | --- |
| A grace time | Safety would depend on a clock, and a node can be down for longer |
| Store the releasing index with each dead pack | Exact, but changes a stored value for what only a leader needs |
| Hold the reply until all members have caught up | Delays the other queries of its batch |
| The leader notes its applied index when it first lists a pack, and withholds it until all members have synced that | Chosen |

The sweeper needs no record of its own: a dead pack that may have an object is on the garbage list until the collector,
which passed the same check, removes it. A new leader starts with no notes, which only delays deletion. Learners count too,
since a recovery can continue from one.

## Two processes with one node id

The suspicion was right. A second process on an empty disk is verified like any replaced disk, and nothing told the first,
which still had its witness. The second acknowledged five records with the leader, and the first then elected the lagging
voter: `two_voting_processes_with_one_node_id_are_detected` shows the loss. No test had two processes for one node.

| Option | Verdict |
| --- | --- |
| Refuse a second address while the first answers | Not safe alone, since a paused process does not answer. Kept, so that a mistake displaces nobody |
| Each voter remembers the process that asked last | Two processes can ask two voters in opposite orders, and each gets a quorum |
| Register the process in the control group | That group has the same problem, and may have no leader |
| An ordered incarnation that each voter stores before it reports | Chosen |

It is the first phase of Paxos, and verification already asks every voter. Messages also name the recipient's incarnation:
otherwise an acknowledgement meant for one process could reach the other while both lead in one term. That is also how a
replaced process learns of it. It then counts as lost and is verified again.

Not covered: a copy of a whole machine with its witness, which has the same incarnation, and which the manual forbids.
