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

One seed in 600 then stalled: only a third node knew an emptied node's last incarnation, so the emptied one never took a
higher one, and its reports counted as a fenced process's. Replicas now pass on the incarnations that they see in reports
(`emptied_node_learns_of_its_last_incarnation_through_a_third_node`). A learner that has never heard the newer process can
still accept the older one. Harm would take a duplicate, a partition between the two, and two membership changes at once.

## A restart while a voter is down

With C dead, a clean reboot of B stopped every shard until C returned, although A and B had intact disks. B had no witness,
so it needed C's report. The tests missed nothing here: they asserted that wait.

### No option is free

Take two runs. In the first, C dies and then B's machine crashes. In the second, C is only cut off from A and commits a
record with B, then C dies and B is restored from a backup. A and B read the same bytes and get the same messages in both.
They must wait in the second, so they wait in the first, *unless B has promised A beforehand not to commit with C*. And
while that promise holds, B and C cannot continue without A. Every design only chooses when the promise is made.

| Option | Covers | Double faults that stop the shard | Verdict |
| --- | --- | --- | --- |
| A one-time token, left with the reachable peers at a planned stop and redeemed with all of them | Planned stops | Any crash of B while C is down. A dies while B is stopped, and C returns | Half of the problem |
| The two live voters demote a silent third to a learner | Both, after a delay | A dies, and C returns. An empty disk for A helps only once C is promoted again | See below |
| A command by which the operator declares B's disk current | Crashes, by hand | None | An old disk would vote whenever the operator is wrong |
| B restricts its quorums to A, and A stores that | Planned stops at once, crashes after a delay | A dies, and C returns. B crashes within the delay | Chosen |

The token has a trap. If B restarts with its witness and votes without redeeming it, a copy of the stopped disk can redeem it
later, after B has committed with C. So B must redeem it even with a witness, which is the same promise by another name.
It is also stored on the disk under suspicion, so it cannot help an old or empty one.

Demotion gives the same guarantee through Raft's membership. But it needs a leader and a committed entry in each group,
which a stopping node would have to wait for. It works against the placement, which promotes every learner that keeps up.
And it leaves two voters and a learner, the state in which verification has [already had two bugs](#two-voters-and-a-learner).
Only the restriction was built. It is the token and the demotion in one: the membership stays, and the evidence is on A.

### The protocol

1. B has caught up, is one of three voters in membership m, hears A, and has not heard C for the delay, or for 300 ms once it
   is stopping. It stores the restriction, and from then on ignores Raft messages from all but A and the learners of m.
2. B asks A to register that, with its term T and a position P: the later of its last entry and its vote floor.
3. A grants it once it has caught up, is in m, and its log record has reached T and P. It answers after the fsync.
4. A lists B in its reports. Such a report alone verifies B, unless A's log holds an unapplied membership change. B's
   verification stores the restriction again in the same write, whichever reports completed it.
5. When B hears C, or A is stopping, B asks for a release. It drops the restriction after A has synced that.
6. A later committed membership ends both sides without a message. A replica that has to be verified forgets both its
   restriction and its registrations.

### Why it is safe

*Invariant: while A is verified and holds a registration of B for m, and m is the newest committed membership, no process
of B takes part in a quorum without A.* B's restriction is durable before the request leaves (1), outlasts the registration
(5), and survives a restart with the witness. Any other process of B is unverified and out of Raft. As a voter it can be
verified only with A's report, alone or among all, and so adopts the restriction (4). A gives that report after it has fenced
B's earlier incarnations, so no request of theirs arrives later. Within an incarnation, sequence numbers order the
requests. A request also names A's incarnation, so a delayed one cannot register with an A that has forgotten the release.

*A's report covers what B may have forgotten.* Verification needs a term at least as high as any that B helped a candidate
win, and a position that covers each entry that B helped commit. Before the restriction those are bounded by T and P,
which A had reached (3). That holds for an acknowledgement that C counts only later, too. After the restriction A was in
every such quorum. These are the two facts that [the vote floor](#the-vote-floor) took from all voters, so the rest of that
argument is unchanged: an old disk votes only for a log that holds everything it has forgotten.

*The membership cannot change unseen.* A committed change after m is in A's log, by the previous paragraph. A's report
then shows it as applied or unapplied, and verifies nobody alone.

*A's own disk.* A grants and reports registrations only while it is verified, and its witness covers them like a vote.
Two disks without witnesses therefore never verify each other. If one of them were known to be current they could, but
restoring both would then lose records that C still holds.

### Double faults

| With C down | Outcome | Test |
| --- | --- | --- |
| B stops as planned, at any time | Resumes | `planned_reboots_resume_from_the_moment_that_a_voter_dies` |
| B crashes after the delay, and returns on any disk | Resumes | `crashed_machine_resumes_on_a_current_old_or_empty_disk` |
| B crashes within the delay | Waits for C, which may be empty | `crash_before_the_delay_resumes_...` |
| B crashes while A still lacks what B and C committed | Waits for C | `partner_registers_nothing_until_...` |
| A and B lose power together | Waits for C | `two_disks_without_witnesses_...` |
| C returns and commits with B, then B is restored to its planned stop | Waits for C | `copy_of_a_disk_from_a_planned_stop_...` |
| A dies, and C returns with its witness | **Waits for A, which may be empty. This used to resume** | `restricted_replica_waits_for_its_partner_...` |

The last row is the price, and by symmetry it holds for B's death too. It is smaller than it looks: a C that was rebooted
or replaced needed A's report before as well, so only a long partition or a long-stopped process is affected. It is why the
delay is 30 s and not 1 s, since a partition that moves from node to node should not stop a shard, and why it is an option.
Two measures shorten the exposure: a stopping partner releases the other first, and C is not ready until both have released,
so a rolling restart cannot run into it.

"May be empty" is the one command: start the missing node on an empty directory. It is an ordinary replacement of one disk.
With evidence that another disk is old the group refuses, and if the old process returns, it is fenced.

### Evidence

On three processes on loopback, a node that was stopped with SIGTERM and started without its runtime directory was ready
after 0.46 s, three times out of three. The longest commit took 0.40 s. Before, it waited for the dead node.

`random_faults_beside_an_absent_voter_lose_no_acknowledged_record` uses a delay of 0.4 s. Its first version passed 100 seeds
with `IgnoreQuorumRestriction`, so it proved little: whoever held the forgotten records was nearly always there to report
them. Restores now also move the partition, and a test asserts that the defect is found. The schedule then stalled in 3 of
600 seeds, each with an emptied replica that never caught up. Such a replica adopts a restriction and ignores the returned
voter, which leads. It had no membership to tell it that this was a voter, and asked for no reports because it had heard no
leader. Rereading the code for that found a hole in safety too: the exception for learners used the old disk's membership,
in which C could have been one. Half of the simulator's store processes run with a delay of 0.3 s.

With those fixed, 2,000 seeds of each of the store's three random schedules passed, as did 1,300 simulator seeds.

## Second review: restrictions and incarnations

A reader who wrote none of it checked the rule at 790ffa9, and found no schedule in which an old disk votes or an acknowledged
entry is lost. The first four attempts are now scenarios in `restarts_beside_absent_voter.rs`. The others were only reasoned through.
Direct commits came later and were not reviewed here. The scenarios pass with them, except that in the second the partner now
registers nothing, so that the shard waits for the third voter. That one is kept for each commit path.

| Attempt | What stops it |
| --- | --- |
| The partner cannot load its replica, so its report shows only committed entries | It has to be verified, which erases its registrations |
| The third voter is silent only to B, and keeps leading with the partner | Those quorums include the partner too |
| A replaced process of B returns beside the third voter, which never heard of its successor | It is still restricted, and only the partner can release it |
| The members change, B commits with the new voter, and B's disk from before is restored | A registration counts only for its own membership |
| A vote for B's earlier incarnation arrives late. Unlike a presence, it is not filtered by its recipient | B campaigns only at its floor, and every later commit includes B or precedes that voter's vote |
| The partner's last position falls after the grant, when a leader overwrites its tail | Only uncommitted entries are overwritten |
| A delayed request registers B after its release | The sequence number, or the partner's new incarnation |

**One hole, below the rule.** raft-engine moves an idle group's record to a `.rewrite` file, and cuts the newest of those at a bad
batch too. The marks count only appended batches, so one zeroed sector uncovered an *older* record, with its older term and vote,
while the stamp still matched the witness. The damage tests had never let a group idle through two purges. `log-mark` now also holds
the synced end of that queue (`older_record_from_a_damaged_rewrite_file_is_a_loss`). A digest of all records in every batch would
work too, but at a cost on the commit path.

**The seven changed tests.**

| Test | Verdict |
| --- | --- |
| `verified_replica_that_has_not_caught_up_...`, new script | As strict: it fails when votes ignore the floor, and no other test in its file does |
| `entry_that_no_report_shows_...`, longer wait | As strict: it fails when a leader announces a commit above its durable index |
| `single_store_refuses_a_disk_...`, moved | Stricter: the refusal must also outlast a power loss |
| `sole_voter_without_its_log_...`, no leader instead of an exit | As strict |
| `restored_backup_of_a_single_store_...`, the same | Stricter: it checks the evidence, and recovers with the witness in place |
| `two_empty_disks_...`, another message | As strict |
| `applied_state_that_outlives_its_log_...`, now a refusal | Right to refuse, but weaker afterwards: it compared only the recovered shard's hot bytes. It now reads every record again |

**The lost availability is acceptable.** Before, a second store could not be rebooted while one was down, which is routine. Now a
shard waits only if C has been away for 30 s without a reboot, A then fails without a SIGTERM, and C returns first. The status names
the node, and an empty replacement of A ends the wait without a loss. The README had left this case out, and now has it.

## Memory snapshots

Machines that resume from a snapshot of their memory see what a pause shows them, so they start no verification. That only requires both to be treated alike. An untried fix, from a second reader: a replica counts itself as rebooted
after a gap in its clocks, a new generation id of its virtual machine, or a reset of all its connections. If most voters do, the shard runs its verification. A long pause of a majority would then cost 5 s and need the bucket.
