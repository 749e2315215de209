# A store node that is silent, slow or lossy

## Problem

With direct commits, a paused store still delayed a step by 119 to 446 ms, and one that lost 5% of its packets by 626 ms. The goal is 100 ms, and a p99 of
1.5 times the normal one. The machines and the fleet are those of [store-writes-and-packets.md](store-writes-and-packets.md). The faulty node led one
shard and the control group.

## Causes

The guess was that followers abstain while they lack a commit announcement, so that records fall back to the faulty leader, and that steps wait there for hot
pages. The counters said otherwise: on one serving process, no record fell back in 25 s of loss, and no hot page was read in two minutes.

| Cause | Evidence | Fix |
| --- | --- | --- |
| A lossy control leader removed healthy serving processes | Two of six within 8 s, then 1,700 opens through the lossy node. TCP takes 209 ms to resend a reply on a quiet connection, so in each second some heartbeats were far slower than the median | The node stops leading |
| A slow leader adds its delay to each of several round trips | A batch of 1,000 rows took 3.2 s, and held up its ledger's steps | The node stops leading |
| Credit could run out in an election | The half that is left at a request lasted as little as 1 s, and finding the successor of a silent leader takes longer. Shown by a test, not seen in these runs | It is sized for 2 s |

## Attempts for the lossy node

| Attempt | Result | Kept |
| --- | --- | --- |
| The control leader judges no round while most processes have had a heartbeat of 100 ms lately | Its unit test passed. On the machines, seven processes were still removed in three minutes, and the slowest step took 7.3 s. Why was not found | No |
| The client pings after 50 ms of silence instead of 100, so that TCP notices the loss sooner | In the same run | No |
| The node reads its machine's TCP retransmissions, and stops leading if it has three times its peers' rate | Below | Yes |

Round trips between the stores hardly show a loss: the next frame exposes it within milliseconds. The connections that suffer are the quiet ones to serving
processes, so the measure has to be the machine's. The tunnel's own segments diluted 5% to 0.6 to 1%, and healthy nodes showed none. Other programs on the machine
count too, which can cost a node its leadership and nothing else. A simulation has no such counters, so only scripted tests cover this input.

A slow network is found from round trips in the presences that members exchange anyway. A leader's own round trips would also move leadership for ever in a group
that spans regions, so it needs two peers that are near each other.

## Result

Each cell is the median of the p99 of each second, and the slowest request, in ms. No request failed. The runs before had reports and batches, which the others left out,
so their slowest requests do not compare. The first run after still had the two attempts that were not kept.

| The node | Before | After, first run | Second run |
| --- | --- | --- | --- |
| Is healthy | 20 to 30 | 21, 70 before the loss and the delay; 17, 38 before the rest | 14, 98 |
| Loses 5% of its packets | About 80, and 863 | 22, **146** in 73 s | 13, 64 in 55 s |
| Answers 50 ms later | About 28, and 3,170 | 26, 81 | 18, 77 |
| Is paused for 8 s | About 42, and 170 | 16, 30; 16, 53; 15, 37 | 18, 55; 17, 44; 20, 59 |
| Is killed | | 15, 37 | |

## A follower that never caught up

On 60 serving machines and 12 store nodes, a cut of the hot budget put 10 to 15 MB/s of 512 KiB packs into each shard's log, beside 2,000 direct commits a second.
One follower needed a snapshot after 24 s, and was still receiving it twelve minutes later. First leadership alternated between the other two nodes, as often as every
6 s, and each move restarted the 2.5 GB. With a stable leader it then restarted every 80 s, whenever the transfer ended. The small ledgers' p99 was 1,140 ms in the
first minute. Before entries had references it was 129 ms, with no snapshot.

| Cause | Evidence | Fix |
| --- | --- | --- |
| Reading an entry with references read a whole log write, packs included, for each record. The engine caches one write, and records are proposed in the order of their sessions | 200 records in 10 writes with a pack each, which is about 100 ms of that log, read 108 MB in 69 ms | The reads ascend: 5.4 MB in 10 ms |
| A catch-up read ends after 1 MiB, but its message ended before that, so it carried one pack of two | A unit test | The message carries the whole read |
| A voluntary transfer restarted the snapshot. Only the leader retains more than 128 MiB, so it also forced one on a follower that the log could still reach | Scripted tests | A transfer waits for a follower that makes progress |
| A fault that comes with leading moved leadership for ever | 21 transfers in two scripted minutes | 30 s between a replica's transfers for one reason |
| An install deleted the replaced state's files on the partition's thread | At each restart, the receiver's other shards dropped it from their ensembles for 0.4 to 3.2 s. The deletion itself was not timed | A job drops that state, and the views of ended uploads |
| The leader truncated its log once a follower had been silent for 0.8 s, as it is during an install | A scripted test | It waits 10 s, and for a snapshot's receiver even if the connection closes |
| The 1 GiB that a leader retained is 70 to 100 s of that load, and the snapshot took 80 s | Arithmetic | It retains up to the shard's hot bytes, if that is more |

Which rule moved the leadership is unknown, because transfers were not logged. They are now. The loss rule is unlikely: the nodes resent at most 0.06% of their segments
over 8 s, and the threshold is 0.3%. Some moves may have been elections, since node 2 once took node 1 for dead. Why the follower first fell behind is not proven either:
its machine was 85% busy, and the first two causes explain why it could not recover. The smaller number of network threads was not tested. None of the fixes had run on
those machines when this was written.

The checks missed all this because the in-memory disk reads single entries and deletes nothing, and a scripted snapshot took no time. The tests in `catch_up.rs` run one
of the receiver's jobs per heartbeat.

Holding back staged blobs for a lagging follower was not tried. Staging is what shortens a large ledger's tail, so it could delay that ledger's steps, and needs a
measurement first.

## Left

An election still restarts a snapshot, and a snapshot has only one chunk of 1 MiB in flight.

An open, a reload of an evicted tail, a hot page that the local copy lacks, and a record larger than the remaining credit still need the leader. They wait about a
second for the successor of a silent one, and are slow for the one or two seconds until a slow or lossy one hands over. These runs had 0.3 opens a second, and none met an election.
