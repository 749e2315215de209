# Forced recovery takes the operator's intent as an input

## The problem

Three open bugs each had a proof that no fix exists: a [rehearsal on the prefix of a stopped cluster](bug-rehearsal-on-the-live-prefix.md) stopped that cluster, a
[second recovery of one backup](bug-second-recovery-of-one-backup.md) had to be run twice, and the [objects of a lost history](bug-purge-keeps-packs-of-a-lost-history.md) stayed for good.
Each proof compared two runs with equal inputs. So each holds only for those inputs, and the fix is another input.

## A rehearsal gets its own identity

`recover-store` requires `--replace-original` or `--rehearsal-prefix`. A flag alone would not do: the mistake is made later, in the options of a serving process.

| Option | Result |
| --- | --- |
| Record the copy as the cluster's location | A process with the original's prefix would move the cluster back, which is an ordinary move |
| A "never move" flag in the control group | A new stored value, request and reply, and it guards only one direction |
| **A new identity, in the recovered control group and in the copy's marker** | The existing check of the identity refuses both directions before any write. Receipt files, published receipts and clients already keep identities apart |

Every survivor runs the command, and they do not talk to each other then. So the identity is a hash of the copy's marker and path, and the marker notes the path for which it was chosen. The first survivor rewrites the marker, and the
others find the result. A hash of only the cluster id and the path was the first idea. The next month's rehearsal on that prefix would then meet the previous one's receipts, and report a rollback.

The command must not rewrite the live marker. It refuses a path that the marker's last writer or the disk's control replica names, and it refuses if neither names any. The same bucket and prefix at another endpoint is refused too,
since two endpoints can lead to one bucket.

**Deleted: the quiet period.** A recovered cluster used to watch the marker for 5 s plus eight times the bucket's latency, and concluded from a counter that stood still that the original had stopped. That was a guess about intent, and it had needed
further fixes for outages and lost replies. It also made an idle cluster rewrite the marker every 2 s. With `--replace-original`, the new generation enters the marker at once and stops the original. The price: that flag on a copy of a
running cluster's disks now does what it says, where the guess would have refused.

## The generation comes from the marker

The command reads the marker, and the recovery takes a generation above the disk's and the marker's. Store nodes still never contact the bucket: the numbers travel in `recovery.json`, and the plan takes the maximum of all survivors.
A copy of a directory that was made after the command has the old numbers, so it is still refused once the first has served. That is required: nobody accepted the loss of those steps.

If the bucket is down, the command fails. Going on without the marker would gain nothing, because a recovered shard opens no session before the marker names it. A deleted marker beside the right claim gives no numbers, and at worst the old refusal.

## Discarding a lost history

An earlier attempt swept unknown packs once the lost history had expired, and broke a later recovery from a newer disk. `backup discard-lost-history` supplies the missing fact, and the same rule is now safe.

| Where to keep the decision | Why not, or why |
| --- | --- |
| In the shard | The disk that must be refused does not have it |
| In the marker | A late write of the marker would undo it |
| **One empty object for each shard and generation** | Written once, and found with one HEAD by both `recover-store` and the archiver, with no listing and no new command |

Deleting at once was rejected, because the backup and snapshots of the lost history name those packs. Sweeping one generation at a time was rejected too: a lost history can name the packs of every generation before its own.

At first, a recovery that was requested before the discard and started after it was not refused, and could name deleted packs. A store node never reads the bucket, and a serving process does not learn which generation a
recovery started from. So the discard gives way instead: `recover-store` on a disk of an earlier generation writes an empty object named for the marker's generation, and the discard refuses while that exists. The recovery raises the generation,
so nothing has to delete the object. Making the discard skip a generation number was rejected, because it would also void a recovery of current disks that is in progress. Both commands in the same second [could pass each other](bug-discard-passes-recovery.md).

## What stays

`init-store` gets no mandatory flag, so a [write before a restore](bug-write-before-restore.md) still ends in a refusal that loses nothing. That and the limits of
[restored disks](bug-steps-behind-the-marker.md), [lost nodes](bug-lost-nodes-during-an-outage.md) and [replaced buckets](bug-stale-copy-of-the-prefix.md) are assumptions in `docs/guarantees.md`, each with a test of what happens instead.
