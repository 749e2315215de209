# A step after each snapshot still kept a shard full

**Found by** an independent model tester of the [fix for pinned tails](bug-pinned-tails-keep-shard-full.md). The previous release has it too.

**How it showed.** A shard had ten rewritten ledgers of 2 MiB, and 400 that inserted 20 KB before a snapshot and 20 KB after it. After its budget was lowered to 40 MB, use stayed at 92.5%
and every step got `hot_tier_full`, with no fault. Nine of the ten ledgers were not promoted.

**Cause.** The shard expected rewrites to free the records after the snapshots. Such a rewrite also copies the pinned rows, so it added bytes, and the shard refused it.
The owner then promotes the session instead, but only one above the promotion threshold.

**Fix.** A session of up to 512 KiB that shares bytes with a client's pin delays no promotion. It is still due for a rewrite. No stored state depends on this.

**Test.** `steps_after_a_snapshot_are_due_but_delay_no_promotion` in `crates/state/tests/state/due.rs`.

**Cost.** Above 73% use, a small session can be promoted although the rewrites of such sessions would have freed enough.
