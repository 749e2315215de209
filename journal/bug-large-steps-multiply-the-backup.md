**Status.** Fixed. Such a load still writes about ten times its size, which the manual states.

# A bulk load in steps of 1 MB wrote 35 times its size to the backup

**Found by** an independent model tester of the upgrade, while filling three ledgers of 92 MB. The bucket grew to 9.9 GB, and the backup was 85 s behind, with no fault.

**Cause.** A step that changes over 1 MiB of pages is a staged commit, for which the backup copies all hot packs of the session. A promotion should keep those near 8 MiB.
But it waits for the [pacer](maintenance-scheduler.md#the-pacer), whose lowest rate follows only commit records. A load of staged commits left a process with 32 KiB/s for each of 16 shards,
so the first promotion started after about 25 s. The hot packs grew meanwhile, and the backup with their square. The manual also gave the limit of a record as 2 MiB, which is that of its encoded deltas.

**Fix.** A staged commit gives the pacer credit for its hot bytes. One ledger took 70 steps of 1 MB in 14 s, on debug builds, in three alternating runs on a machine with a load average over 150:

| | Most hot bytes | Segments | The backup covered the last step after |
| --- | --- | --- | --- |
| Before | 72, 72, 72 MB | 2,561 MB in each run | 27, 25, 33 s |
| After | 34, 39, 31 MB | 697, 680, 665 MB | 3, 2, 3 s |

**Not tried.**

- Writing a staged commit to bulk storage once the session's hot packs exceed the threshold. Its steps would then fail in an outage of the bucket while the hot tier has room.
- An image that names the hot packs which an earlier segment has. That would end the remaining factor, and needs a new format and new rules for expiry and erasure.

**Test.** `promotion_keeps_up_with_consecutive_staged_commits` in `crates/pages/tests/owner/staged.rs` fails without the fix.
