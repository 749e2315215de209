# A second forced recovery of one backup must be repeated (open)

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The same backup of the store disks was restored and recovered twice. After the second time all shards reported "rolled back".

**Cause.** A recovery takes the generation after the one on the disk, so both took generation 1. The receipts of the first then stop the second, which is what keeps it from reusing ids.
The shard logs that receipt, so one more `recover-store` takes generation 2 and resumes. Nothing is lost or answered wrongly.

**Not fixed.** Store nodes cannot read the marker. The options that were considered, and not built:

- A random or clock-based generation: there are only 8 bits.
- The last generation in the runtime directory: it does not outlast a reboot or a new machine.
- A shard that skips ahead by itself when its first batch after a recovery names a missing receipt: a copy that was recovered by mistake would then replace a running history instead of stopping.

**Test.** `second_recovery_of_one_backup_resumes_at_once` is expected to fail at its last assertion. It also shows that the repetition resumes.
