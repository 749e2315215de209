# A complete copy of the prefix was refused after a gap in the backup

**Found by** a model developer who read the check of [stale copies](bug-stale-copy-of-the-prefix.md). It was never released.

**How it showed.** The serving processes stopped after a gap, before the next upload. The move was refused for a backup segment that had never existed.

**Cause.** The check required a segment that ends where the shard's queue starts, unless the shard lacked a base. A base can be complete while it is still queued, as in a shard without sessions.

**Fix.** No segment is required if the first queued event is a base.

**Test.** `location::complete_copy_is_accepted_while_the_base_after_a_gap_awaits_its_upload`.

**Cost.** One query before such a refusal.
