# Erasing overwritten rows when the retention is shortened

## The problem

After the retention fell from days to an hour, [overwritten rows stayed](bug-shorter-retention-keeps-history.md) for one more hour. The states of the last hour are built from a base that can be hours older, and from all records since.
A model reviewer proposed to state that as an assumption, but it is a matter of cost, and a design can remove it.

## Options

| Option | Result |
| --- | --- |
| A new base at once | The shard already starts one. It serves only later states, so the old one must stay just as long |
| Build images at the cutoff from the archive | Keeps both promises. It failed before: folding records needs pack ids from the shard, running restores hold the old offsets, and bulk packs with old pages would have to be rewritten too |
| Always drop the old base once the new one is complete | Destroys history within the retention, which an operator who only wants to save space has not asked for, and which nothing brings back |
| **The operator says which matters, with `--discard-history`** | Chosen |

Only the operator knows whether the last hour or the old rows matter more, so that became an input. The default is the choice that can still be reversed: the option can be passed later.
Setting the retention to 0 and back had the same effect, but left the cluster without a backup meanwhile.

The shards start a base and write it at the pace of a first one. A shard gives up its earlier history only when all shards have a cut from after its new base, as for any expiry.

## What a model tester found

Each ran once on real processes, in two shards of which one had 80 MB of hot sessions, or has a test that failed.

| Problem | Fix |
| --- | --- |
| The manual named `earliest at` as the sign of completion. It moves with the first shard: after 6 s, while the row stayed for 21 s | A shard counts in `pending purge count` until the archiver reports its segments deleted and its garbage list is empty |
| A bulk pack that a queued image pinned died after the new base had started, and so stayed for a whole retention | No base starts until the queue has passed the command |
| If a gap had ended the only recording before its first cut, the shard had no history to give up, and its segments stayed | The discard compares the expired position, not the oldest restorable base |
| A restore whose cut was discarded under it took the deleted packs for lost, left their sessions out and opened the cluster. An ordinary expiry could do the same to an old cut | Before it leaves a session out, a restore checks that its cut is retained, as a verification does. That delays such a restore by 10 s |
| Without the option, the manual promised erasure one new retention after the change. With a retention of 10 s it took 108 s, because the retention counts from the end of the next base | The manual's bounds now include the time for a base, also the bound for deleted sessions. Any design must write the hot tier once, so only the pace is a choice |

A pack that an ordinary snapshot pins still dies with its release, and is then retained like any other. The shard does not record when a pack left the manifest, so the manual says to release snapshots first.

## The rows in the session itself

A new base copies what the hot tier holds, and a vacuum is only one more commit on top of the old packs. So a deleted row is in every new base until its session's tail and packs are rewritten.
The manual now names the three requests that do so. The earlier expected failure ran only the vacuum, so no change to the backup alone could have made it pass.

**Tests.** The two `shorter_retention_erases_overwritten_rows_*`, `history_is_discarded_only_once_every_shard_has_a_later_cut`, `discard_*` and `restore_whose_cut_is_discarded_*`, in `crates/quirelog/tests/http/erasure.rs`.
