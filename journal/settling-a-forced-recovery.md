# Settling a forced recovery

## The problem

A forced recovery [lost one credit and repeated another](bug-forced-recovery-loses-and-repeats-messages.md), and [dropped the events](bug-recovery-discards-backup-queue.md) that a following `restore-shard` needed.

**Invariant.** No workflow of a shard that may have lost steps runs before the operator's release. With a backup, each message is then received once and has its sender's step, or has neither, or is listed.

The options below were compared by counterexamples, not by measurement.

## The hold

| Option | Result |
| --- | --- |
| A serving process settles and releases by itself | A lost send needs a decision, and someone to read the list. A shard without a replica must be restored first |
| Pause only if steps were lost | The survivor cannot know that |
| **The stage `Paused` of a restore in place** | 0.4.0 already holds the workflows and refuses live messages in it. The recovery runs on one replica, which the others copy, so no command changes |

With three store nodes every shard is recovered, so no shard is only "the other one". A recovered shard therefore has both roles in [the settlement](shard-restore.md#settling-the-messages): its surviving states supply the outboxes
and the arrivals, and its last ones are the restored states. That also covers two sessions of one shard, whose commit buffers can have survived unequally. The interval starts at the oldest cut that a survivor had archived.

## The survivor's queue

The last messages are in the events that the survivor had not uploaded. So is the recovered state: the first base of the new generation can follow a client's step, which skips the sequence numbers that show a lost send.

| Option | Result |
| --- | --- |
| Upload them under their own positions | The lost leader may have applied other entries or buffered records there, and have uploaded those. One key would have two contents |
| `recover-store` uploads them | It runs before the survivors have merged their commit buffers, and would need write access |
| Read the tails in the new base | A checkpoint has dropped those of the busy sessions |
| Start the new recording only after their upload | The cuts that are marked meanwhile hide where the histories fork |
| **Move them to end at the new generation's first position** | The queue stays contiguous, the keys are unused, and purges and the expiry treat the segments like any others |

Those segments follow no base, so the checks for holes exempt the upper half of a generation's positions. A purge waits for their upload and covers them, although its own position is below theirs.
The first version missed that for the purges of a shortened retention, which an existing test showed.
A shard of 0.4.0 empties the queue when a recording starts, so this needs cluster version 6.

## Several losses

A survivor can be from before a release, and a release can fail after some deliveries. So a shard's pause does not show that it has exchanged no message since its loss.

Each generation continues an earlier one from a fork: the position in its survivor's queue, or the cut in its restore's record. The comparison follows those forks back to the first unsettled cut, and reads forward from there.
It reads the other shards in the same way, so it never takes their lost steps for surviving ones.

| Question | Option | Result |
| --- | --- | --- |
| Where a paused survivor's comparison starts | At its own last cut | It lacks the messages of the first loss, which only the lost history has had |
| | **At the cut of the first loss** | The report repeats that loss's rows, whose holds are lost too |
| Which arrivals are lost | Those above the sender's last sequence number | A message that the sender enqueued between the losses hides those of the first |
| | **Those after the end of each generation's run of numbers** | An outbox skips 2^32 numbers in a new generation, so the runs are apart |

The first base of a generation lacks a session's steps until it has that session's image. The shard is paused then, unless the release preceded the end of that base, which the report says.

## Limits

- Below version 6, or if the queue exceeds the 128 MiB that memory keeps, the state at the survivor's last archived cut stands for the recovered one. The report says so, and can list surviving messages as lost.
- The comparison reads every session of the recovered shards. It was not timed.
- If a recovered shard loses every replica before `compare-messages` has run, `restore-shard` settles only the second loss.
- Below version 6, or before it has archived a cut, a survivor from before the release of a cluster's restore stays paused for that restore, and its release compares nothing.
- Below version 6, the report after a survivor that is paused for `restore-shard` can call a sender `(lost)` that began during that pause.
