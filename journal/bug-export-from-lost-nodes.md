# Exports and snapshots read the nodes that a forced recovery had declared lost

**Found by** an independent model tester of request histories, who compared the routes that open a session with those that do not.

**How it showed.** After a forced recovery, the lost nodes and a serving process without its cache directory started during an outage of the bucket.
Queries got `unavailable`, but an export and a snapshot answered with the replaced history, which lacked an acknowledged step.

**Cause.** [The check of the history](bug-lost-nodes-during-an-outage.md) covered opens, statuses and listings. A pin and a tombstone need no open session, and skipped it.

**Fix.** The same check precedes the creation, query and release of a snapshot, the pin of an export or a clone, and the lookup of a tombstone, on which a purge, an import and a message rely.

**Test.** `snapshots::shard_that_a_forced_recovery_may_have_replaced_serves_no_export_or_snapshot`.

**Cost.** These requests wait in the same case as an open: the bucket and a store node are down, and no running process has read the marker.
