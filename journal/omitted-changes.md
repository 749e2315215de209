# What a restore of the latest state may omit

## The problem

A restore takes one cut that all shards have. With one shard down, the others keep committing and uploading, but that cut stops advancing. A model tester lost all replicas of half the shards and wrote to the others
for 25 s. The documented restore omitted 5,030 of 5,030 later steps, which were in the bucket, and exited with 0. The existing checks looked only for lost objects, and the record of the latest cut had stopped too.

## Options

| Option | Result |
| --- | --- |
| Restore each shard to its own last cut | Loses or repeats the messages between a stopped shard and the others, silently |
| Refuse if any shard has a change after the cut | Has no threshold. But shards upload up to 3 s apart, so every restore of a busy cluster would be refused, and operators would learn to paste the override unread |
| Refuse if the shards' last cuts are far apart | Refuses an idle cluster that loses nothing, and cannot name the loss |
| **Count the changes after the cut, always print them, and refuse if they span over 10 s** | Chosen |

The 10 s already bounded the distance between `--at` and its cut, and `--at` already was the way to accept an older state. So there is no new flag, and one rule: a restore omits at most 10 s of what the operator asked for.

## Details

The count comes from the indexes that the plan reads anyway, and from the catalogs, which show the changes of a gap. The images of a base change no LSN and do not count.
If no cut is created at all, later changes have no mark, so the bucket's upload times date them. `backup verify` reports the same condition.

The same scenario now ends with: the backup of shard 1 ends there, and 181 sessions changed in the next 29 s, with 5,502 steps.

**Tests.** `crates/quirelog/tests/http/stalled_cuts.rs`.
