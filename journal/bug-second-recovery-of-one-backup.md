**Status.** Ended by [the operator's intent as an input](forced-recovery-intent.md).

# A second forced recovery of one backup must be repeated

**Found by** an independent model tester of the operator's procedures.

**How it showed.** The same backup of the store disks was restored and recovered twice. After the second time all shards reported "rolled back".

**Cause.** A recovery takes the generation after the one on the disk, so both took generation 1. The receipts of the first then stop the second, which is what keeps it from reusing ids.
The shard logs that receipt, so one more `recover-store` takes generation 2 and resumes. Nothing is lost or answered wrongly.

**Why the refusal stays.** Take two runs in which a backup is recovered, acknowledges steps in generation 1, and loses its disks.

1. The operator restores the backup and runs `recover-store`. The shard should resume.
2. The operator restores a snapshot from between the first `recover-store` and the node's start. Nobody has accepted the loss of the later steps, so the shard must refuse.

`recover-store` writes only `recovery.json`, which depends on the disk and the options alone, so the disks, the bucket and the messages are the same. A shard that skipped ahead by itself would lose steps silently in the second run.
Only something unique to each run of the command could separate them:

- A random or clock-based generation. There are only 8 bits, and the second run would still need the refusal.
- The time of the command, compared with the marker's. A wrong clock would then turn the refusal into a loss.
- A record in the runtime directory. It does not outlast a reboot, so it would cover only some runs.

No value that the command draws or stores is enough, because of a third run: the operator runs `recover-store` on two copies, starts one, and starts the other by mistake after the first has acknowledged steps.
That must be refused. It differs from the first run only in whether the second command preceded those steps, and the command exchanges no message with anything that saw them.
A fix therefore needs another input, such as the bucket's options for `recover-store`. The repetition is that input: the command then reads the receipt that the shard has logged.

**Test.** `second_recovery_of_one_backup_resumes_at_once` is expected to fail at its last assertion. It also shows that the repetition resumes.
