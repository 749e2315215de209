# Repair within the disks' capacity

**Problem.** With one zone of six store nodes down and the other disks 85% full, no step failed for five minutes. Then the control group placed the lost replicas on the survivors, all at once. Two of the four
survivors exited with `ENOSPC`, and about half of the steps failed. Placement counted replicas and zones, and knew no bytes. Growth to 36 nodes sent 61 snapshots in 10 s.

## Options

None was timed. They were compared on the cases that each gets wrong.

| Option | Verdict |
| --- | --- |
| The control group's leader plans each move, and starts the next when it has ended | It must learn when a move has ended, and a new leader must learn it again. It also does not cover a replica that needs a snapshot without any move, as on a replaced disk |
| Placement by free space | Free space falls as a move proceeds, and a new copy is compact but later takes up to twice its size. So each report would admit one more replica, and the disk would fill hours later |
| **Placement by capacity, and limits at the receiver** | Chosen. Each half covers the other's gap |
| Only the limits at the receiver | Safe, but a refused replica is never placed on another node that has room |

## Placement

A node's *capacity* is its data directory's size plus the file system's free space. The node's own writes do not change it, so a report that is seconds old is as good as a new one, and another program's files count against it.
A replica's need follows the manual's sizing rule. The leader logs the reports when one has changed by 3%, and the state machine places by the logged values, so the replicas of the control group agree. Without reports, as in the
logs of earlier releases, every disk has room and the placement is what it was.

- A reserve as a share of the whole file system was rejected: on a large shared disk that is 85% full of other files, nothing could ever move.
- Zones rank above a disk that is too small. Moving a replica into a zone that already has one would trade a disk alert for the loss of a majority with that zone.
- A move fills a disk to 90%, and a disk gives replicas away above 100%, so that reports near the limit move nothing back and forth.
- Load is not an input. Sessions are hashed, so shards have equal load apart from single busy ledgers, and replicas and leaders are balanced by count.
- A property test found that one pass is not enough: a move off a small disk can make room for a lost replica that the pass had already skipped.

## The receiver

The receiver pulls a snapshot, and the leader repeats an offer that gets no answer, so the limits need no new message. A partition takes two snapshots at a time, at its share of `--snapshot-rate`, and only if they leave a reserve. It checks the
reserve again before each chunk, which covers a wrong estimate, other partitions and other programs. A leader drops an unanswered offer after 10 s, so it retains no log for a learner that waits.

The default rate of 128 MiB/s copies a 4 GiB shard in half a minute. It is a guess.

## A full disk

A node exited at `ENOSPC`. Now the write is repeated until it succeeds, so the node is one with a stalled disk: it hands over its leaderships, the others commit without it, and it continues by itself. An fsync that fails
still ends the node, since a second one could succeed without the data.

Failing the write upward was rejected, because every caller would need a way to undo its in-memory state, and the log's engine has none. The cost of waiting is that a full node cannot delete a replica that has moved away,
since that needs a write to the log. So it needs a little space from an operator. Refusing steps before any disk is full needs a hot budget that follows the disks, which is not built.

## What an independent test found

A second model read the code and ran it on small tmpfs disks.

- **An added node got replicas before its first report**, because a node without an entry counted as unlimited. The report then found the disk too small, but a replica leaves only for a disk with room, and the usual reason to add a node
  is that none has any. So a disk with room for 2 of 8 replicas kept all 8, and the draining node deleted its own. Now a node without an entry gets nothing once any node has reported. With that rule alone, a new node would pass `/readyz`
  for a second with no replica, so the leader also admits it only after its report is stored. Sending the capacity with the announcement was rejected, since an operator can register a node that does not run yet.
- **`cluster remove` dropped the replicas that had nowhere to go**, and left two voters with no alert. That is the next command after a drain that does not end. It is refused now, and the drain names the cause.
- **A group of two lost its draining replica** to the one disk with room, and stayed at two. Missing replicas now come first. Without reports each rule gives the old result, so earlier logs replay as they did.
- **A node that returned with 200 MiB free refused every snapshot and logged nothing.** Only a counter rose. It now logs the sizes once a minute.

Not changed: the estimate follows the current hot bytes, so near a disk's limit a swing of over 10% can move a replica back and forth. A drain accepted two replicas in one zone if only that zone had room, which was [fixed later](bug-drain-puts-two-replicas-in-one-zone.md).

**Tests.** `control_disk_usage.rs` in `crates/state/tests/state`, and `scenarios/disk_space.rs` in `crates/store/tests/store`.
