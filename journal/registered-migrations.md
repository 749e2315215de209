# Migrations that are registered with the cluster

**Problem.** [Migrations](migrations.md) were compiled into the serving process. An application in Python or TypeScript runs beside the stock binary, so it had none. Its migrations must reach a session that wakes
after weeks, whether or not a worker is connected, and an ordinary step must not pay for them.

## Where they are stored

No option was timed. They differ in what fails.

| Option | For | Against |
| --- | --- | --- |
| In each worker's first message, in the server's memory | No stored state | A client's request with no worker connected runs on the old schema. Nothing detects an edited migration |
| In a session of the engine | It is in the backup, at the same cut | Every process needs it before its first step, so one shard's outage would stop the other shards' sessions. It needs a reserved id, which released data may use |
| In the control group, fetched when a revision in the map changes | A small map | A process can know of a revision whose scripts it cannot get, and its steps then wait for the control group |
| **In the cluster map** | A process that has a map has the migrations. A step compares one integer | The map grows, so the scripts are limited to 2 MiB. No shard's archive has it |

Updates of slots and servers do not repeat the catalog, and a flush of the control group writes it only after a change.

## The backup

A restored cluster without the catalog would serve an idle ledger at its old schema to new clients. If a migration changes units, that garbles the ledger. So each archiver writes the current revision
to the bucket before its next upload, and a restore registers the last one that is not later than its cut. Taking the latest instead would repeat the bad migration that a restore to an earlier time is meant to undo.

Writing the copy inside the registration was rejected. Before the commit it can store a revision that loses the race. After it, a retry must write it again, and then no worker starts while the bucket is down.

## The registration

The serving process plans the change, and the control group only compares the revision and swaps the catalog. So the rules can change without new rules of replay, and a late copy of the command does nothing.

- **It returns once every serving process has the revision.** Otherwise a new worker's first step could meet the old schema, and its SQL error would be recorded as the step's result. That holds for a registration that changes nothing
  too, since another worker may have made the change a moment earlier. A process asks its peers once for each revision.
- **The scripts first run on an empty database.** A typo would otherwise fail every session under the prefix as soon as one worker starts, and the corrected script would be refused as changed.
- **A migration can still fail on some ledgers' data.** An administrator replaces it, naming the revision that it replaces. A checksum in each session was considered, and rejected: the sessions in which the first version succeeded would then be refused.
- **Prefixes do not nest.** Two applications would share one version number in the same session.

**Not built.** A registered migration cannot be marked as breaking. That needs the assignment of workflows to know each worker's last migration.

**Tests.** `end_to_end/registered_migrations.rs` and `commands/migrations.rs` in `crates/cli/tests`.
