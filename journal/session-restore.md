# Restoring one session in place

## The problem

The manual's way to undo a mistake was a delete and a clone of a past state. A model reviewer followed it: the invoice came back, and its dunning workflow and the nightly schedule were gone,
without a warning. A clone has no engine tables. The id was also absent between the two commands, so a client's write could create it empty, and messages to it failed.

## How the state is replaced

These options were compared by reading the code, not by measurement.

| Option | Result |
| --- | --- |
| Delete, then import the past state with `engine_state=keep` | Two commits, with an absent session between them. The new incarnation drops every message in flight, fails every waiting caller with an unknown outcome, and refuses unbound keyed writes for the retention. LSNs repeat |
| Copy the application's tables with SQL in one step | Rewrites every row under the session's lock, and must reproduce rowids, triggers and virtual tables |
| **One manifest edit that removes every pack and adds copies of the past state's** | One commit at the next LSN, in the same incarnation. The shard needs no new command: it is the edit of a large transaction, with removals. Bulk and cold packs are copied in the bucket before the lock is taken |

The edit ends the epoch before any view has the new state. An open session caches facts that only grow: that the journal's tables exist, the migrations' revision, and the resident workflows. Ending the epoch
resets all of them as a failover does. It also means that a check made earlier in the epoch cannot have missed another restore.

## What the past state lacks

An import cannot know what its source did after the export. A restore can, because it has the replaced state. For a deleted session it reads that from the backup. So it compares the two in one transaction.

| Fact | If the past state were used as it is | Decision |
| --- | --- | --- |
| Keys of undone transactions | A late copy of the mistake commits again | The entries are copied and refuse their keys. Returning the first reply would be linearizable, but an application that replays its events would get successes without effect |
| Times of undone steps | A later search by time skips the undone states | The same copies |
| Workflows that messages started | The sender has its acknowledgement, so the credit is lost | Copied without their steps, and paused |
| Workflows that clients started | Lost, and a late start runs again | The same |
| Their `run` keys and message ids | New ones, so a rerun pays twice | They keep their row keys, and the session keeps the origin of every key that any of its histories has allocated |
| Signals | A customer who has paid is dunned | Copied from the journal and the inbox, with their arrival times. With the restore's time, a timeout that has passed since would win |
| The outbox's sequence numbers | Targets drop new messages as duplicates | A new origin, as after an import. Each origin then has one linear history, however often the session is restored forth and back |
| The positions in other sessions' outboxes | Nothing is lost: a repeated start, signal or reply is recognized by its id | Not copied. Copying them would drop the session's own undelivered messages to itself |

Whether to rerun is not in the data. The mistake may be a workflow, and a signal may belong to a payment that the restore has undone. So the release takes one decision for each kind, and is refused
without it. One exception is built in: `rerun` pauses a workflow that had failed or been cancelled. Its caller may have refunded, and a rerun that succeeds would create money.

A second restore need not go to an ancestor of the current state. So journals are compared by their common prefix, and signals as multisets, and the marks of an unreleased restore carry over.

## Late copies

The key makes a restore happen once. It does not stop a request that was given up and arrives after a second, successful one: that would undo the work since. The same holds for a late release, which would end
the next hold. `Quirelog-Change-Sequence` would order them, but a client sends only one sequence, and these need the incarnation's. So a restore records the shard sequence of its pin, and refuses
lower bound sequences with the current one. A client that still waits binds again, as it does for a snapshot.

## What stays open

- Other sessions are not changed, so a message of a step that is not repeated stays delivered. The journal has no target for a `send`, so the list counts such messages and does not name their sessions.
- `continue_as_new` prunes a run's journal, with the signals that it took. The restore is then refused: see [the first test's finds](bug-session-restore-silent-results.md).
- The comparison runs under the session's lock, and its time follows the undone steps and the unfinished workflows.
