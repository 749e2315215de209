# A power loss during a rewrite of the log destroyed synced entries

## Who found it

An independent model tester of the store nodes, with a preloaded library that drops unsynced sectors.

## How it showed

A one-node store lost power while an erasure copied its `.rewrite` file, and 1% of the unsynced sectors kept their old contents. The next start
exited with a checksum error. After `recover-store`, 90 to 238 of 271 to 416 acknowledged steps were gone, in 5 of 5 runs.

## Cause

raft-engine writes several batches of a rewrite before one sync, but its recovery verifies the entries of only the last batch of a file. An earlier
batch with torn entries and an intact footer was accepted, and replaced the synced copy in the previous file. A purge and the rewrite of the append
queue write in the same way.

## Fix

The log's file system syncs a `.rewrite` file before a write whenever the previous write is unsynced. So only the last batch can be torn, which is what
the recovery assumes. This covers every rewrite, since all of them go through that writer. A file that was just opened counts as unsynced, because a
killed process may have written to it.

Rejected: verifying all batches after the stored `rewrite_end` before the engine opens. It needs a second parser of the engine's format.
A sync after each write would also do, but repeats the engine's own sync at the end of each rewrite.

## Test

`torn_rewrite_displaces_no_synced_entry` in `crates/store/src/disk/log_file/power_loss_tests.rs` copies the files just before each sync of an erasure,
reverts one unsynced sector, and opens the copy twice. Without the fix, the first such copy loses the entries of a group.

## Cost

One fdatasync per batch of a rewrite, about 128 KiB, where the engine did at most one per 512 KiB. An erasure holds the log's write lock while it moves
the append queue, so that pause grows by those syncs; it was not measured. Commits write to the other queue, and gain only an atomic store. No format changes.
