# Reusing a deleted id needs a sequence

## The problem

A client without `Quirelog-Bound-Sequence` sends a retry and a new write as the same bytes, and a delete removes the keys that tell them apart. Release 0.3.0 kept evidence in the shard
instead: hashes of the last 4,096 keys, 4 MiB of them for each shard, a range of index positions where hashes were missing, an exception for version 7 UUIDs, a mark for restored journals,
keys attached to workflow starts, and a copy of all that in each base of the backup. A delete had to read the journal, so it failed in a bucket outage. The evidence is bounded and the keys are not, so
every variant either [ran a retry again](bug-keyed-retry-after-delete.md) or [refused new keys](bug-recreated-session-refuses-new-keys.md), by rules that no user could predict.

## Options

| Option | Result |
| --- | --- |
| Keep every key | 12 MB of each replica's memory for an average deleted ledger, and a start without a key is still not covered |
| Never use an id again | Ends the documented way to restore a session: delete, then import |
| Require the header for good | No stored time at all, but one delete would bind a plain client for ever |
| **Require the header for `--retention` after a delete** | Chosen. Keys promise nothing after that time either |

The first fix had rejected this, because "no plain client could ever use the id again". It can, with one header, and the refusal prints it. The check is in `open_bound_session`, so it covers every route.
It has no exception for a key that the current journal has. A write to an id that was never deleted pays one comparison, and a workflow start no longer writes its key.

## The time of a delete

The shard keeps one time for each deleted id. It also keeps the tombstone before the first recorded delete, which a lookup of past states needs, and it still archives the time for selections by time.

A tombstone without a time counts from one time for the whole shard. The state machine has no clock, so the first serving process after the upgrade supplies it. Dating each tombstone at its first
use would have refused an id that was deleted years ago for 45 days from then.

The same default lets a restore ignore the times. It uses its cut: a write that the restored cluster has was sent before the cut, so its retries end within the retention after it. That also covers a session
that was purged after the cut, for which 0.3.0 searched the later periods of the backup. The price is that a restored cluster asks for the header again for ids that were deleted long before.

Logs of 0.3.0 still replay with their hashes, because the size of a base's copy decides the positions that later commands acknowledge. The migration to protocol version 5 keeps the times and drops the hashes.

## What it costs

`Quirelog-Delete-Age-Ms` is gone, since it needed the hashes. A write that loses its reply within about 3 s of a delete gets `session_deleted` with an unknown outcome, and its caller must look.

## Not ended: the second snapshot

A repeated `Hold` command can still [leave a second snapshot](bug-late-copy-of-a-write.md) of a past state until it expires. The table of claims cannot end that. It has one claim for each pin, which the request's
own claim needs. Under the request's id, its copies would share a hold that a failing copy, or a probe of the search, releases.
