# Damaged replicas

## Problem

A replica that read one corrupt value cleared its log and waited for a snapshot. Only a sole voter counted as the only
copy. The [audit](audit.md) lost a shard that way: the leader met a flipped bit while it sent snapshots to one stale and one
empty follower, and discarded the only current copy. Three replicas that each met a different bad value did the same in turn.

Applying a command never reads storage. So a running replica with a bad value still votes, acknowledges and decides
correctly. Only replies, snapshots, compactions and the next start read the value.

## Options

| Option | Result |
| --- | --- |
| Exit unless a peer is known to be current | By reasoning: loses nothing, but one bit stops every shard of the node, and the audit's shard never returns |
| Keep running, hand over leadership, and fetch a whole snapshot | By reasoning: the audit's leader has no peer to hand over to and cannot send a snapshot, so it never has a quorum. Three damaged replicas never heal |
| Keep running, and replace single values | Chosen |

## Replacing a value

- **Finding it.** Errors carry no key. Any corrupt read starts one pass over the replica's values. That serves all four
  readers alike, and a file with a thousand bad values costs one flush, not a thousand restarted snapshots.
- **Metadata** is in memory, so it is rewritten.
- **A chunk** of a hot pack has the same bytes on every replica. **A segment** does not, since each replica flushes at its
  own times. So a request names the records by LSN, checksum and size, and the peer collects them from its own segments. A
  stale peer can answer too, and so can one that cannot load.
- **Meanwhile** the value is deleted and listed under the key `m`, with the 24 bytes per record that a load needs. The shard can
  then be compacted, restarted and copied, and every replica still takes the same decisions. The deleted bytes had failed
  their checksum twice. A file that is absent altogether stops the node instead, since it may only have been moved.
- **A log entry** is read only after it has been applied, for a lagging follower. The log is truncated past it, and the
  follower gets a snapshot.

## A snapshot with a hole can destroy the last copy

The first version sent such a snapshot at once, and let the receiver fill holes from the state that it replaced. Reading it
again showed a loss with one bad disk. L and T commit a record while F lags, T goes down, and L's copy is damaged. F installs
the hole, L and F commit and truncate their logs, and T returns with the record only in its log. A snapshot then replaces that log.

So a leader sends no snapshot until each missing value is restored or every other member has answered without it. An answer
counts if the member has flushed past the damage, or needs a snapshot itself. In the sequence above the shard waits for T,
which then catches up from the log. That trades availability for durability when one replica is damaged, one is
down and one is stale. The operator can end the wait by starting T with an empty disk. The receiver's merge became redundant
and was removed.

## Damage at a start

There is no memory to rewrite from, and a session of unknown state cannot be marked and skipped: its commands allocate pack
ids and budget, so the replica would diverge for other sessions too.

| Damaged | Result |
| --- | --- |
| A hot pack | Not read at a start |
| The deltas of a segment, which are most of its bytes | The headers now have their own checksum, 8 bytes a segment. The replica loads and repairs itself as above |
| Metadata, a segment's headers, a footer or an unapplied log entry | The replica acts as an empty one. It keeps its state and log, tries them at each start, and keeps the log's suffix when it installs a snapshot |
| The whole log | The applied state used to be ignored, and a staler snapshot could replace it. It now loads as an old disk |

Such a replica reports only its committed position for the [vote floor](old-disks.md). With its last position, one damaged disk
and a power loss would block the election whenever that replica had the longest log. If a majority of the voters has no
state, its last entry may have been committed with one of them, so then the last position counts and the group waits.

## Evidence

`scenarios/damage.rs` has the audit's sequence with damaged metadata, with values that the stale follower has, and with a value
that nobody else has. It also damages all three replicas, running and stopped. The simulator now flips bits in the values of one
store node, removes its log entries, and removes its whole log. No call may then report corrupt data.

Sending a failed read down the path of an unloadable replica, which is close to the old behaviour, fails 7 of the 14 scenarios.
Sending snapshots without waiting for answers fails 2.

Three tests asserted the old behaviour and were replaced: a damaged value no longer causes a snapshot, and no longer stops a
sole voter, whether it is found by a read or at a start.

## After review and audit

An [independent review](design-review.md) found that a scrub deleted the only copy of a damaged value, whose bytes are now kept,
and that an unloadable replica denied records that it held. The audit saw a restarted replica log that no replica had a copy,
with both peers healthy: they had already freed the value. An absence now counts only from a state that is not ahead of the
replica's own. `scenarios/damage.rs` reproduces the last two.

## One damaged value delayed the whole shard

A failed read dropped the responder of its batch. The client takes that for a lost leader and resends every call to the shard,
so commits waited for the scrub and the repair, and each resent `Pin` left another pin.

The leader now answers the batch, with `ValueMissing` for the one call, and proposes an `Unpin` for a pin whose id no client has
learned. The client retries that call for 5.6 s. A retry queue in the lane was rejected: it would resend an `Open` whose caller
had given up, and could fence the same process's later one. The retry lives in the caller's future, and ends with it.

A review found two more defects. A replica reported its last completed flush as the index of a copy, although a running flush
could already be in the view, so a freed value could count as lost. And keeping each damaged value in a file of its own cost
three fsyncs a value; the whole file is now copied once.

## Not done

- A sole voter that cannot load one shard stops with all its shards.
- A replica that cannot load is not repaired value by value, so three of them need a backup. The audit met this limit with one
  flipped bit in a segment's headers. The planned step was to fetch the records before the load, but most of what a load needs
  has no copy on a stale peer. [Error correction](error-correction.md) now covers flipped bits and lost blocks instead.
