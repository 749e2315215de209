# Five replicas, and life without the control group

## Problem

A review on twelve store nodes found that one death and one reboot left four shards and the control group without a leader for as long as anyone watched, while `/readyz` said 200.
After a power loss, one missing node stopped every shard, because no serving process could start without the control group. Trusting a rebooted disk would end both, and loses steps
([old-disks.md](old-disks.md)). So the count became a setting, and every rule that said "all other voters" had to be restated.

## One rule for logs and commit buffers

Each member is intact, unproven (rebooted), lost, pending or absent. The answers suffice if every quorum has an intact member, or two unproven ones, or none that has yet to answer (`node/census.rs`).
For three members that is exactly the former rule. For five it admits one death beside one reboot, and four rebooted nodes without the fifth.

The second clause needs the missing member to have been silent for 1.5 s. Without that, two restored disks would race the third copy's answer, and "two rolled back" would not be tolerated even with every node up.
No safety argument for one loss depends on that time.

An ensemble's quorum was a majority of its members. With two of five down that is two disks, and the model lost a record to two old disks. It is now a majority of the replicas, stored with the ensemble.

## What the model check found

The model of direct commits takes Raft as given, so a second model has elections and commits on disks that go back (`tests/model/voters.rs`). Both call the product's census. The second confirmed the first of these holes in the design, and found the others:

| Counterexample | Rule |
| --- | --- |
| The leader counts R's acknowledgement. R goes back, and is verified by three voters that lack the entry. One of them then acknowledges it, and it commits on two disks | Messages name the other voters' incarnations, and a new one voids that voter's vote and acknowledgement. With three voters the leader is always asked, so this could not happen |
| With four voters, a candidate that has not applied the last promotion wins with two of the former three | With an even number of voters, all must answer. A majority of the previous voters is a majority of the current ones only if those are odd |
| A restricted candidate holds a vote that its partner forgets, is released, and completes its quorum with a returned voter | The grant of a release names the incarnations too |
| Two disks are lost while five voters become four, and the third copy is on the removed voter | None. That happens only on the way to three replicas, which tolerate one lost disk, and the manual says so |

| Model | Faults | States |
| --- | --- | --- |
| Five voters | Two old disks; an old and an empty one | 0.5 and 1.1 million |
| Five voters | A power loss and an old disk | 26 million |
| Five voters, two restrictions and their releases | An old disk | 28 million |
| Five voters, three of them restricted | Two old disks; two reboots and an old disk | 0.3 and 26 million |
| 3 to 4, 4 to 5, 5 to 6 voters, and back | An old disk, and up to five voters an empty one | 0.03 to 1.3 million each |
| Direct commits on five | An old and an empty disk; a power loss and an old disk | 1.1 and 0.8 million |
| Direct commits from three to five, and back, without a takeover | An old or an empty disk | 0.5 million each if the new ensemble is the whole placement. The test explores every majority of it, in 167 s of CPU time for all four |

Sorting the nodes after each step cut the direct model's three-replica cases to a sixth. The models have two terms, one verification at a time and one process per node. One rule is not shown to be needed: that a registration of an
earlier incarnation never becomes joint. Its search was stopped after 56 million states, and a unit test holds it. So was that of a power loss and an old disk among restricted voters, after 69 million without a violation.

## Restrictions with two partners

Five must not lose a case that three survive: a zone is down, and then a machine or a whole zone reboots. A follower among five cannot choose who else is in its quorum, only who leads it. So a restricted replica is covered by
its two partners together, one of which leads.

| Option | Verdict |
| --- | --- |
| Both partners must report a registration, and either may release | Also survives a partner's death. But two machines of one zone that reboot together wait, which three replicas survive |
| One partner registers the two others jointly | Covers that. But a planned stop needs the others to stay restricted, so the shard would wait for the stopped node after the zone's return |
| Both kinds, and a release needs both partners | Chosen |

A replica can now be verified without a partner that holds its registration. It therefore takes the restriction from the other partner's report, or from an unverified disk that had one. Without that rule the model loses an entry after two reboots and an old disk.

The control group takes five only if no zone would hold three of them. Nodes in zones of 3, 1 and 1 would otherwise lose the first zone's failure, which three replicas survive.

## The waits

| Wait | Verdict |
| --- | --- |
| Three replicas: B reboots before it is restricted | Needed. `TrustRebootedDisk` elects two leaders |
| A and B both reboot while C is down | Needed. `TrustTwoOfThree` elects two leaders after two old disks, although C holds everything |
| B is restricted to the silent A, and C returns | Needed. `ReleaseWithoutPartner` loses an entry |
| A and B are restricted and cut off from each other when C returns | Removed: C relays their releases |
| The bucket after a power loss | Needed. Restore every machine from snapshots, serving processes included, while the bucket is down: all inputs are those of a power loss, and only the marker knows better. The missing fact is now an input, `skip-bucket-check` |

**Tried and reverted: a restriction after 3 s instead of 30 s**, with 30 s kept for a node that had announced its stop. Any delay is safe, and this one lets a reboot 5 s after a death resume. But six of the store's scenarios
that resume today then waited or changed, because one node was away for 4 s, a second was killed, and the first returned. It moves the wait and does not remove it, so the default stays and the option chooses.

## Without the control group

A starting process needed the leader for the identity, the bucket's location and its slots.

| Option | Verdict |
| --- | --- |
| Put identity and location in the map, which every store node has | The location's receipts change every 2 s and cannot be in the map. Without them a stale copy of the bucket would be accepted |
| Start as if the bucket were down | No large or offloaded session, and no shard with an absent node |
| Read both from any replica of the control group | Chosen. The process is then like a member that has been cut off since that state, which the shards' fences already cover |
| Take the previous run's id | Credit and receipts are keyed by it |
| Stand in for the member with the same name and URL, in the process's own copy of the map | Chosen. Peers already forward to that URL, and epochs fence the rest |

`/readyz` could fail whenever one shard is down, but a load balancer would then stop the healthy shards on every process at once. It fails if no shard answers, and otherwise lists those that do not.

## On real processes

Twelve store nodes in three zones, 16 shards with five replicas, four serving processes and 200 steps/s open loop on 1,000 ledgers, all on one busy machine with a debug build. A reboot is SIGKILL and a deleted witness.
Each run ended by finding every acknowledged step exactly once.

| Failure | Until the last shard has committed a new step | Failed steps | Runs |
| --- | --- | --- | --- |
| Two replicas of one shard are killed | 0.39 s; the slowest step took 8 ms | 0 | 1 |
| Both go silent | 0.27 s; 8 ms | 0 | 1 |
| One dies, and the other reboots | 0.25 s; 7 ms | 0 | 1 |
| A power loss, and a voter of the control group stays down | 6.8, 7.4 and 7.4 s after the start | 0 | 3 |

The first three mostly show when each shard's next step was sent. After the power loss, 1.5 s is the absence and 5 s the hold, and both are fixed waits for evidence. The review's script, at 300 steps/s on 2,000 ledgers, recovered in 7.3 s.
At a load average of 120 and without priority, the same script failed 425 of 9,020 steps, with its generator 3 s late, and lost none. The cost of five replicas in throughput and latency was not measured.
