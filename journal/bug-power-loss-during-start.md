**Status.** Fixed.

# A power loss just after a start left a torn batch in the log

**How it was found.** The simulator's disk keeps all of a write or none, and the store's tests tore only single sectors of chosen writes. So two seeded tests now tear random subsets of sectors on real files: see docs/simulator.md.
They did not find this bug in 600 seeds of 25 crashes. Reading raft-engine's recovery for them did, and a directed test confirmed it.

**Cause.** The recovery verifies the entries of only the last batch of a file, so no batch may be written before the previous one is synced. A killed process can leave an unsynced batch. The next start appended its own first batch, and one sync covered both.
A power loss before that sync could keep the new batch and the old one's footer, but not all of its entries. The log then opened with entries that fail their checksum. That batch had not been acknowledged, but its replica counted as damaged.

It needs a file that ends without padding, since the recovery cuts padding and syncs. That is so after a batch that exceeds the file's allocation by 2 MiB, or that fills the file if the next start draws a larger file size.
[The earlier fix](bug-power-loss-during-log-rewrite.md) covered this case for the rewrite queue alone.

**Fix.** The open syncs the newest file of both queues before its first write. That is one more fdatasync for each start. To sync in the writer, as for rewrites, was rejected: a batch of over 2 MiB is several writes, and would get a sync for each.

**Test.** `power_loss_during_a_start_tears_no_batch_that_a_killed_process_left_unsynced` fails without the fix.

**A wrong guess.** The random test first failed on several seeds with the same error. Its record of syncs was thread-local, and the engine recovers on other threads, so it tore sectors that were synced.

**What the random tests detect.** After the fix, 2,000 seeds of the log's test tore 10,024 files, and 80 seeds of the cluster's tore 285 writes, without a failure. At their default seed counts, both fail if a torn last batch counts as a loss or is not tolerated.
Only the log's test fails if a write is not synced. Neither fails without the sync between the batches of a rewrite, which `torn_rewrite_displaces_no_synced_entry` covers.
