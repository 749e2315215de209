# One unreadable file stopped a store node at every start

## Who found it

An independent model tester who reproduced the manual's documented limits.

## How it showed

With `EIO` on reads of one value file, the node exited at 3 of 3 starts beside two healthy peers, which took all of its other replicas down too.

## Cause

Only a failed checksum, a short file and a missing file counted as damage. Any other error of a read was fatal.

## A first fix that lost data

It returned zeros for each sector that failed twice, in every file, so that all the handling of damage applied. A model tester of that fix then made reads fail for
3 s on every replica, as a reset of shared storage would. The repair deleted intact values, their quarantined copy was all zeros, and recovery truncated an intact log.
Sessions answered `corrupt_data` for good, where the release before had lost nothing. A failed checksum proves that bytes are gone; `EIO` does not.

## Fix

`EIO` causes no destructive step unless a replacement is in hand (`disk/unreadable.rs`).

- In a value file, unreadable sectors are rebuilt from parity, and the file is rewritten.
- If parity cannot, the node marks the file and exits, as before. A start that still cannot read a marked file leaves its map in place, and the replica waits for a
  leader's snapshot while the node's other replicas serve. If the file becomes readable first, the node exits so that its next start loads it.
- raft-engine takes any error in its newest file for a torn write and cuts the file, so a passing `EIO` could already lose entries. A file whose read has failed now refuses the cut.

An unreadable log still keeps the node from starting. Giving the log up would be safe only with proof that both peers have everything. A query that the other nodes answer is no such proof, since a follower that lags still confirms its leader.
It would take a commit and a collection in every group, issued by a node that has not started. That was not built: an error in it could lose steps, whereas today the node exits, its peers serve, and a new disk repairs it.

## Test

`crates/store/tests/disk/unreadable.rs`, whose last test is the expected failure for the log; the unit test in `disk/unreadable.rs`; and `file_is_not_cut_after_a_failed_read` in `disk/log_file.rs`.

## Cost

An empty marker file, which earlier releases ignore.
