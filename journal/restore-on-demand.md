# A first commit that does not wait for the whole restore

## Problem

No session opened until every shard was complete and every bulk object copied. With a million offloaded ledgers that is a GET, a copy and a HEAD for each, before the first step.

## Options

Only the last was built.

| Option | Result |
| --- | --- |
| Restored manifests name the source's objects | Saves the copies, but not the images, and the new cluster depends on the old one's retention and purges |
| Every session starts as a pointer, and its owner loads it | Every serving process reads the archive, and the pointers still grow with the sessions |
| Each session opens once it is complete | Needs state for every session, and the last one still waits for all |
| **The shard notes the ids that it refuses, and the command restores and admits those first** | Chosen. The state follows the active sessions, and serving processes are unchanged |

`Admit` names the expected uid and LSN, so a session that is partly added cannot open. After it, the restore changes nothing under that id: not the session, not its tombstone, and not in a repeated run. The admitted sessions have their own bucket client and copy permits,
because the others' queues are minutes long.

It is off by default. The steps taken meanwhile are in no backup, since a base needs the whole shard. And if a source that still runs lets the cut expire, the cluster has acknowledged steps and can never finish.
Neither is fixed. No consistent cut has those steps before the other sessions are there, and a restore may not write to its source to keep the cut. The steps are on a quorum and can be exported, and the manual asks for a lost or stopped source.

### Untried fixes

A second model proposed these by reading. None writes to the source.

- The command could finish after an expiry, and list the sessions that it can no longer read. Or it could refuse this mode while the source's latest cut advances, or copy the cut's objects first.
- Only a cluster's restore needs a consistent cut. The new shard could record the admitted sessions' images and records at once, which suffices for a session restore.

## Measured

131,837 ledgers, nearly all offloaded, in four shards on one machine with a load average of about 100, and a bucket at 30 ms with a p99 of 200. One run.

| From the start of the command | |
| --- | --- |
| First commit | 8.0 s |
| Each of four other ledgers, one after another | 0.3 to 0.4 s more |
| End of the restore, which was the first commit before | 85.6 s |

## What stands in the way

The 8 s were not broken down. They include the plan, which reads each shard's catalog and the index of every segment of up to two periods. So the first commit still follows the age of the base, and 30 bytes of catalog for each session.
A lookup through the digests would end that, but the cut must first be shown to be restorable in all shards.

The simulator does not run this mode.

**Tests.** quirelog `http/restore_on_demand.rs`.
