# A listing that lagged refused the start of a serving process during an upgrade

**Found by** an independent model tester of the checks of [stale copies](bug-stale-copy-of-the-prefix.md), with a proxy that left the objects of the last 2 s out of each listing. It was never released.

**How it showed.** In a rolling upgrade, five of six starts beside a running process exited with "this copy lacks at least 1 objects", although the bucket was the original and complete.

**Cause.** At cluster version 3, every start requires each shard's newest pack and segment. It looked for them only in two listings that follow each other at once.

**Fix.** A HEAD must confirm that a pack is absent. The shard does not know a segment's key, so the process waits up to 5 s for the listing to reach a fixed position.
A listing that lags by more still refuses a start beside a running backup. The `accept-missing-objects` of the message overrides that.

**Test.** `compatibility::lagging_listing_prevents_no_start_before_set_version`.

**Cost.** A copy that lacks only segments is refused 5 s later. A start therefore waits up to 15 s for the check, instead of 10 s.
