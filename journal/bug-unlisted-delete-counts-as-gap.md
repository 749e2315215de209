# A retained LSN was `not_found` while the listing lacked the session's delete

**Found by** an independent model tester of the [lookup of LSNs](bug-lsn-selects-wrong-incarnation.md), with a proxy that left the objects of the last 2 s out of each listing. It was never released.

**How it showed.** At cluster version 3, a snapshot of an LSN directly after a delete got `not_found`, which is not retryable, and the error named a gap that did not exist.

**Cause.** The shard had the tombstone and the listed segments had no delete, which the search took for a delete in a gap.

**Fix.** If the listed segments end before the shard's position, the answer is `bulk_unavailable`, as for an LSN that was not found.

**Test.** `compatibility::unlisted_delete_counts_as_no_gap_before_set_version`.

**Cost.** None.
