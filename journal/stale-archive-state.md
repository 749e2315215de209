# A default archive state left its predecessor on disk

**Problem.** A flush omitted the `ArchiveState` while it equalled the default, and did not delete the stored value. No cuts are marked while
the backup is off, so in a shard whose backup has never run the state returns to the default after a purge, and after the release of a restore.
The value that a replica had flushed in between then stayed, and returned at its next start. That is every cluster that 0.1.0 created, and the
default of `quirelog dev`. Releases 0.2.0 and 0.3.0 have the defect.

| Stale value | Effect after a restart |
| --- | --- |
| A purge | Each replica has another one or none, so the [comparison](state-hashes.md) stops the shard. In 0.3.0 a repeated `FinishPurge` allocated a sequence number on some replicas only |
| `Awaiting` or `Restoring` | The replica rejects every `Open`, also those in its log, and with them the commits since its flush |
| `Paused` | The released workflows are held again |

[Random upgrades](state-hashes.md#the-first-difference-that-it-found) found the purge. A model that read each condition under which a flush omits
hashed state found it too, and the restore. On three store nodes, a restore by 0.3.0, its immediate release, 13 s of writes and a clean upgrade
left the shards stopped, or refused as rolled back. With the check at the load, the same run served all sessions. No other flush has this pattern: the
location fence never returns to its default, and the header of version 3 omits only state that is empty at that version.

**Fix.** The flush deletes the key when the state returns to the default. Always writing it is shorter, but adds a value to each flush whose
absence a load cannot detect.

**Stored data.** `archive/stale_state.rs` handles what the earlier releases left.

- A stale purge looks exactly like a pending one. Both have position 0, which means that no backup has any event of the session. So the
  `ComputeHash` entry before the upgrade removes them on all replicas, unless a forced recovery may have lost a backup that has such events. A pending one loses only its wait for the garbage list. Removing them
  at the load was rejected: a replayed `FinishPurge` would then not allocate the sequence number that it allocated on the other replicas.
- A load ends a stage that the other state disproves: `Awaiting` in a later generation, or `Restoring` with a session that has had an epoch.
  That must precede the replay, which would otherwise reject acknowledged commits.
- Nothing disproves `Paused`, or `Restoring` before any session has opened. They stay. If all replicas have `Paused`, release the workflows
  again. If the replicas differ, keep one that is not restoring. Turning the backup on under the old release avoids both, since the state is
  then never the default again.

A shard whose replicas allocated different sequence numbers under 0.3.0 really differs, and the upgrade stops it.

**Untried** (from a second model). Within one restore point a stage only advances, so at one log index `Running` on any replica disproves `Paused` or `Restoring` on the others. The comparison could adopt that replica instead of stopping the shard.

**Tests.** `purges.rs` and `stale_archive_state.rs` in `crates/state/tests/state`.
