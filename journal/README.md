# Journal

<!-- Generated from the entries and docs/known-issues.md by tools/update-manual. Do not edit. -->

Each entry records one design decision or one bug: the problem and how it was found, the options with their numbers, and what failed.
An entry describes the code at the time of writing. The [manual](../docs/README.md) describes it today. Models wrote the entries,
and the testers and reviewers that they name are models too.

An entry's area follows from the words in its file name.

## Decisions

### Backup

- [A backup without gaps under load](backup-backpressure.md)
- [Reading one session's past without the others'](backup-digests.md)
- [Backup](backup.md)
- [Cuts get an upper bound of their time](cut-confirmations.md)
- [Erasing overwritten rows when the retention is shortened](discarding-history.md)
- [One mark for every restore](one-mark-for-every-restore.md)
- [Past saturation](past-saturation.md)
- [A first commit that does not wait for the whole restore](restore-on-demand.md)
- [A restore into another shard count](restore-with-another-shard-count.md)
- [Records of the latest upload in a versioned bucket](rotating-backup-records.md)
- [Restoring one session in place](session-restore.md)
- [Restoring one shard in place](shard-restore.md)
- [What a restore cannot settle](what-a-restore-cannot-settle.md)

### Clients and the HTTP API

- [Failover as a client sees it](client-failover.md)
- [A web console without a build step](http-console.md)
- [Securing the HTTP API](http-security.md)
- [Two Python clients with one set of routes](python-clients.md)
- [Python's drivers](python-drivers.md)
- [asyncio in a workflow](python-event-loop.md)
- [One round-trip check for Python's values](python-round-trips.md)
- [The CPU time of a Python worker](python-worker-cpu.md)
- [Forwarding takes one hop, and only the first process retries](request-forwarding.md)
- [One session service](session-service.md)

### Forced recovery and rollback detection

- [The bucket's verification apart from rollback detection](bucket-verifier.md)
- [Forced recovery takes the operator's intent as an input](forced-recovery-intent.md)
- [One cluster and one history](history-and-identity.md)
- [The marker's receipts rotate over keys](marker-versions.md)
- [The receipt's fsync leaves the reply](receipt-sync.md)
- [Settling a forced recovery](settling-a-forced-recovery.md)

### Imports, exports and deleted sessions

- [Holding an imported session](held-imports.md)
- [The structure of imported files](imported-file-structure.md)
- [What a node outside a group may tell its members](incarnations-of-former-members.md)
- [A request or message belongs to one incarnation of its session](incarnations.md)
- [Restoring an export](restoring-exports.md)
- [Reusing a deleted id needs a sequence](reuse-of-deleted-ids.md)

### SQL and migrations

- [Statements that meant something else than they said](ambiguous-statement-input.md)
- [Bounded checks of closures](bounded-closure-checks.md)
- [Foreign keys from the rows that changed](foreign-keys-from-changed-rows.md)
- [Layout of the journal and of idempotency keys](journal-table-layout.md)
- [SQL math functions](math-functions.md) (see [one SQLite in every build](sqlite-build.md))
- [Schema migrations](migrations.md)
- [Migrations that are registered with the cluster](registered-migrations.md)
- [One SQLite in every build](sqlite-build.md)
- [Sharing SQLite connections between sessions](sqlite-connection-pool.md)
- [Capturing a SQLite transaction](sqlite-write-capture.md)
- [Table rebuilds and foreign keys](table-rebuilds.md)

### Serving processes

- [One admission component](admission.md)
- [One busy ledger: what binds it, and its tail](busy-ledger.md)
- [Transactions on one busy row](contended-rows.md)
- [Contended transaction functions](contended-transactions.md)
- [Contradictions in the manual of 0.4.0](contradictions-in-the-manual.md)
- [Coordinating hundreds of serving processes](coordination-at-scale.md)
- [The cost of the fixes of 0.5.0](cost-of-the-fixes-of-0.5.0.md)
- [The cost of the later fixes](cost-of-the-later-fixes.md)
- [The types of Django's expressions](django-value-types.md)
- [Intermittent failures of the end-to-end tests](end-to-end-failures.md)
- [A workflow core without a language, and branches that the engine owns](engine-owned-branches.md)
- [Damage, engine faults and a step's own failures](error-classes.md)
- [The timeline of a failover](failover-timeline.md)
- [Flushes beside the log at 100,000 steps/s](flush-pieces.md)
- [More records in each batch and packet](fuller-batches.md)
- [A base that does not copy idle sessions](idle-images.md)
- [Images of a session whose promotions are behind](incremental-images.md)
- [Interactive transactions](interactive-transactions.md)
- [The latency of ordinary ledgers beside a heavy one](isolation-latency.md)
- [One form for keys, exact numbers, and strict queries](keys-and-values.md)
- [The libSQL endpoint](libsql-endpoint.md)
- [The manual and its checks](manual.md)
- [The waste of a month end](month-end-waste.md)
- [Month end on a million ledgers](month-end.md)
- [What a restore of the latest state may omit](omitted-changes.md)
- [One ledger at its highest rate](one-busy-ledger.md)
- [An ORM inside a step](orm-in-a-step.md)
- [The slowest operations other than a step](other-operations.md)
- [Refusing work under overload](overload.md)
- [External calls during a planned stop](planned-stops.md)
- [A profile-guided build](profile-guided-build.md)
- [An independent check of the promises of 0.4.0](promise-check-of-0.4.0.md)
- [The fault tests on real S3 servers](real-s3-servers-under-faults.md)
- [Repair within the disks' capacity](repair-within-capacity.md)
- [Memory that one client can take](resource-limits.md)
- [From fifteen serving machines to sixty](scaling-out.md)
- [The serving process's CPU time per step](serving-cpu.md)
- [The memory of a serving process](serving-memory.md)
- [Slot assignment and failure detection](slot-assignment.md)
- [Wakes on a slow or saturated bucket](slow-bucket.md)
- [A default archive state left its predecessor on disk](stale-archive-state.md)
- [Comparing replicas by an incremental hash](state-hashes.md)
- [A step's path through the serving process and the client](step-path.md)
- [Code that holds its thread](stuck-workers.md)
- [Faults that were suspected and never confirmed](suspected-faults.md)
- [What a takeover waits for](takeover-cost.md)
- [Numbers in the TypeScript client](typescript-numbers.md)
- [The losers of a race in TypeScript](typescript-races.md)
- [Turns and guards in the TypeScript SDK](typescript-turns.md)
- [The CPU time of a TypeScript worker](typescript-worker-cpu.md)
- [Serving processes that are alive but hung or slow](unhealthy-servers.md)
- [Waits and budgets](waits-and-budgets.md)
- [What a wake costs](wake-cost.md)
- [Where the time goes](where-the-time-goes.md)
- [Whole batches, and later flushes](whole-batches.md)
- [Failures of workers](worker-failures.md)
- [The worker protocol](worker-protocol.md)
- [Retention under a wrong clock, and slow DNS](wrong-clocks.md)

### Store nodes and upgrades

- [The store for applied state](applied-store.md)
- [Damaged replicas](damaged-replicas.md)
- [Commits that go directly to a quorum](direct-commits.md)
- [Error correction in a store's files](error-correction.md)
- [A store node that is silent, slow or lossy](faulty-store-nodes.md)
- [Five replicas, and life without the control group](five-replicas.md)
- [Replicas with old or empty disks](old-disks.md)
- [One upgrade that stops all nodes](one-stop-upgrade.md)
- [Many Raft groups on one log](raft-topology.md)
- [Rolling upgrades](rolling-upgrades.md)
- [How a shard keeps its state](shard-state-storage.md)
- [Store nodes at month end](store-at-month-end.md)
- [Batching and failover in the store client](store-client.md)
- [Store tail latency](store-tail-latency.md)
- [The store's write path](store-write-path.md)
- [What a step costs the store nodes](store-writes-and-packets.md)
- [Write amplification with random keys](write-amplification.md)
- [Write-back of the applied state](write-back-state.md)

### Tests and benchmarks

- [Review of the code that the simulator does not run](assumptions-review.md)
- [The independent audit](audit.md)
- [A review of the speed work and the backup for data loss](data-safety-review.md)
- [Review of the changes since 626cd64](design-review.md)
- [Review of direct commits](direct-commits-review.md)
- [Checking histories on real processes](fault-harness.md)
- [The figures of release 0.1.0](figures-of-0.1.0.md)
- [The figures of releases 0.2.0 and 0.3.0, against their goals](figures-of-0.3.0.md)
- [The figures of release 0.4.0, against their goals](figures-of-0.4.0.md)
- [The figures of release 0.5.0](figures-of-0.5.0.md)
- [Fuzzing the decoders and the API](fuzzing.md)
- [Other systems' bugs as tests](known-bugs-as-tests.md)
- [The known bugs of 0.4.0, and their state in 0.5.0](known-bugs-of-0.4.0.md)
- [The known faults of 0.1.0, and the test of each](known-faults-and-their-tests.md)
- [A benchmark that resembles real ledgers](realistic-benchmark.md)
- [Faults on separate machines](separate-machines.md)
- [The deterministic simulator](simulator.md)
- [The fleet on sixty machines](sixty-machines.md)
- [The roofline of a step](step-roofline.md)
- [What the testers of 0.5.0's fixes found, and what nobody has run](testing-the-fixes-of-0.5.0.md)

### Tiers and caches

- [Three failures of the S3 client that were not the service's](bulk-client-failures.md)
- [Bulk scheduler, read-ahead and caches](bulk-scheduler.md)
- [2,000 steps a second on 2 GiB with random keys](busy-large-ledger.md)
- [Cache sizes follow the machine](cache-sizes.md)
- [When to checkpoint](checkpoint-frequency.md)
- [Cold open, and the first runs on large ledgers](cold-open.md)
- [Cold reads of a ledger that grew by inserts](cold-reads.md)
- [Less work for a ledger that has left the CPU's caches](cold-step.md)
- [Commit encoding](commit-encoding.md)
- [The owner's commit pipeline](commit-pipeline.md)
- [Which packs to merge](compaction-policy.md)
- [Accounting for the hot tier budget](hot-budget-accounting.md)
- [Freeing space in a full hot tier](hot-tier-pressure.md)
- [Offloading idle ledgers](idle-tiering.md)
- [Import, export and scan at the speed of the link](large-transfers.md)
- [The local copy of large ledgers](local-copy.md)
- [The tenth minute's 35 ms](long-run-tail.md)
- [One maintenance scheduler, paced for each shard](maintenance-scheduler.md)
- [Pack format, block size and prior art](pack-format.md)
- [A page miss reruns the step instead of blocking](page-miss-rerun.md)
- [The warm set](warm-set.md)

### Workflows

- [Calls with a deadline](call-deadlines.md)
- [Cancellation beside a deferral](cancellation-and-branches.md)
- [The stream and transactions in Python and TypeScript](client-streams-and-transactions.md)
- [Closures and replay](closures-and-replay.md)
- [Finding the code that ends a serving process](crash-attribution.md)
- [Starts and pauses during a deployment](deployments.md)
- [What a shard checks about a merge](merge-order-rule.md)
- [A short workflow is one record](one-record-workflows.md)
- [Signals and starts for a workflow that has finished](requests-for-finished-workflows.md)
- [A retry is a crash recovery, and due waits precede messages](retry-as-crash-recovery.md)
- [Signals between workflows](signals-between-workflows.md)
- [One stream for requests and workers](stream-protocol.md)
- [Signals that a loser takes](unread-signals.md)
- [When a waiting workflow leaves memory](workflow-eviction.md)
- [The index of workflows](workflow-index.md)
- [Seeing why a workflow is stuck](workflow-inspection.md)
- [Messages between sessions](workflow-outbox.md)
- [Matching a replay to the journal](workflow-replay.md)
- [Pruning, repeats and message sizes](workflow-retention.md)
- [Retrying, finding and resuming workflows](workflow-retry.md)
- [A workflow's time after a timer](workflow-time.md)

## Open bugs

[Known issues](../docs/known-issues.md) says who can meet each.

- [An attempt with long polls overran its timeout many times](bug-attempt-timeout-overruns.md)
- [A cancellation never interrupted a loop of send steps](bug-cancellation-never-interrupts-send.md)
- [The checks of closures pause correct workflows](bug-closure-checks-pause-correct-code.md)
- [A closure that ignores every SQL error never sees its interruption](bug-closure-ignores-interruption.md)
- [Two restores or recoveries of one shard at once can stop it (open)](bug-concurrent-restores-fence-each-other.md)
- [One damaged session holds all workflows of its restored shard](bug-damaged-session-blocks-shard-release.md)
- [Deleted rows stay in the journal's replies, and so in exports](bug-deleted-rows-stay-in-journal-replies.md)
- [Django's JSON values lost their type](bug-django-json-values-lose-their-type.md)
- [The SQL of a Django product grew exponentially](bug-django-product-sql-grew-exponentially.md)
- [Django stored NULL for an undefined result, and one row of several](bug-django-stored-undefined-values.md)
- [A failed `drizzle-kit push` leaves `__new_TABLE` behind](bug-drizzle-push-leaves-new-table.md)
- [Due sessions filled the table of open sessions during a bucket outage](bug-due-sessions-filled-the-session-table.md)
- [A restore to the backup's earliest time can be refused](bug-earliest-backup-time-is-refused.md)
- [A store node with a full disk cannot delete a replica that has moved away](bug-full-disk-keeps-moved-replica.md)
- [Idle streams keep their buffers, outside every memory budget](bug-idle-streams-keep-their-buffers.md)
- [A workflow pauses for a value that was meant to be `null`](bug-intended-null-pauses-workflow.md)
- [The late copy of a call undid a later one](bug-late-copy-of-a-write.md)
- [`PRAGMA foreign_keys = OFF` has no effect in two libSQL clients](bug-libsql-foreign-keys-pragma-does-not-last.md)
- [`libsql` for Node reports every failed commit as `cannot rollback`](bug-libsql-node-hides-failed-commit.md)
- [Under overload, `@libsql/client` reports `SERVER_ERROR` instead of `SQLITE_BUSY`](bug-libsql-overload-is-not-busy.md)
- [A lone libSQL pragma fails beside a view of a dropped table](bug-libsql-pragma-probes-a-stale-view.md)
- [A libSQL URL without its final slash reaches another session if the id ends with `/db`](bug-libsql-url-reaches-shorter-id.md)
- [After a lost `ROLLBACK`, `libsql` for Node adds later writes to the abandoned transaction](bug-libsql-writes-join-abandoned-transaction.md)
- [A lost image object stayed lost while its session was idle](bug-lost-image-is-not-replaced.md)
- [A client's repeat of a lost start credits twice if a child sent the message](bug-lost-parent-repeats-message-of-child.md)
- [One kill during a step pauses a workflow that an earlier kill made a suspect](bug-one-kill-pauses-workflow.md)
- [A batch whose deferrals overlapped was never cancelled](bug-overlapping-deferrals-lose-cancellation.md)
- [Dropping a parent table before its cascading child is refused](bug-parent-dropped-before-child-is-refused.md)
- [A snapshot of a past state from an outage could end the serving process (now refused; open)](bug-past-state-of-a-backlog-exhausts-memory.md)
- [After a planned stop, four of five nodes did not resume](bug-planned-stop-waits-for-one-of-five.md)
- [Branches of `tokio::join!` that awaited a shared step exchanged their keys](bug-poll-count-swaps-steps.md)
- [A read of an absent ledger returned a seeded id that never existed](bug-preview-shows-values-that-never-commit.md)
- [A bug in a Python task was only logged](bug-python-bug-in-task-is-only-logged.md)
- [Earlier references to Python's clock escape the guards (open)](bug-python-earlier-references-escape-guards.md)
- [A Python workflow paused for a failure that it had discarded](bug-python-handled-failure-pauses.md)
- [A session restore reverses two signals of different names](bug-redelivery-reorders-signal-names.md)
- [A large step blocked its session for ten minutes while its upload was refused](bug-refused-upload-blocks-session.md)
- [A stream that ran on 0.2.0 can replay its items in another order](bug-released-stream-replays-in-another-order.md)
- [An imported orphan hides a new one in a step that rebuilds and renames tables](bug-renaming-rebuild-hides-new-orphan.md)
- [A session restore dropped the signals that transactions had sent to a later workflow](bug-restore-drops-signals-of-later-workflow.md)
- [After a shard's restore, a message with another position and another target does not pause](bug-restored-sender-shifts-its-message.md)
- [After a shard's restore, a transfer was credited twice](bug-restored-shard-repeats-changed-message.md)
- [Crashing code is never paused if its slot returns before the next crash](bug-returning-slot-erases-suspicion.md)
- [The round-trip check missed two changes, and refused outputs that lose nothing](bug-round-trip-check-misses-values.md)
- [A Rust replay accepts a message in another order](bug-rust-message-hash-ignores-order.md)
- [A second loss of a shard drops a planned message of a purged sender](bug-second-loss-drops-planned-message.md)
- [Three threads passed one `select_for_update`](bug-select-for-update-held-no-lock.md)
- [A workflow of 0.2.0 that uses a `Semaphore` pauses needlessly (open)](bug-semaphore-pauses-earlier-workflow.md)
- [`skip-bucket-check` reported success for shards that still waited](bug-skipped-bucket-check-reports-success.md)
- [With slow fsyncs, a group never elected a leader](bug-slow-fsync-prevents-election.md)
- [A sleeping `sql_script` updated the wrong row after the upgrade](bug-stored-script-binds-other-values.md)
- [A token gets a share for each of its sessions, and temporary disk space has no shares](bug-token-gets-a-share-for-each-session.md)
- [Two empty disks wait for a voter that died long before](bug-two-empty-disks-wait-for-a-dead-voter.md)
- [A TypeScript transaction got the later values of its arguments](bug-typescript-arguments-change-before-step.md)
- [Some of what a step's closure captures is not checked](bug-typescript-closures-are-unchecked.md)
- [A losing function hides the unawaited steps of a TypeScript workflow (open)](bug-typescript-race-loser-hides-unawaited-steps.md)
- [Crashes that name no code are counted late, or not at all](bug-uncounted-crashes.md)
- [One unreadable file stopped a store node at every start](bug-unreadable-sector-stops-store.md)
- [An upgrade paused workflows that began after a restore](bug-upgrade-marks-workflows-of-restored-cluster.md)
- [The upgrade exchanged keys in a journal that acb5a70 had continued behind an unrecorded marker](bug-upgrade-swaps-keys-behind-marker.md)
- [A shard waits for its third node although two intact ones are up](bug-wait-for-a-third-node.md)
- [A rolled-back savepoint started the workflow that came first in it](bug-workflow-start-preceded-lazy-savepoint.md)

## Ended bugs

### Backup

- [Statuses and listings reported absent sessions until a restore had finished](bug-absence-reported-during-a-restore.md)
- [After an outage of the bucket, the backup killed one serving process after another](bug-backup-images-exhaust-memory.md)
- [The backup fell behind while its serving process was saturated](bug-backup-lags-on-saturated-process.md)
- [The backup's pins got steps refused](bug-backup-pins-refuse-steps.md)
- [The archiver slept for minutes after a slow bucket had recovered](bug-backup-sleeps-after-slow-bucket.md)
- [The backup's status left out a shard that did not answer](bug-backup-status-omits-silent-shard.md)
- [The backup deleted its intact copy of a damaged session](bug-base-discards-intact-copy.md)
- [In an outage of the bucket, the backup drops acknowledged steps](bug-bucket-outage-drops-backup-history.md)
- [A step right after a suspension was dated before it](bug-commit-time-after-a-suspension.md)
- [After one fast clock, a past state omitted acknowledged steps](bug-commit-time-from-a-fast-clock.md) (see [the confirmation of cuts](cut-confirmations.md#wrong-clocks))
- [A full database refused a step that added no data while clocks disagreed](bug-commit-times-at-size-limit.md)
- [Back restored the console's token after Sign out](bug-console-back-restores-token.md)
- [A pause during a clock check dated a cut early](bug-cut-after-a-pause.md)
- [One wrong clock changed past states, restores and the retention](bug-cut-times-from-one-clock.md)
- [Damage to one replica's queue leaves a gap in the backup](bug-damaged-queue-chunk-causes-backup-gap.md)
- [A damaged segment leaves a lost shard unrestorable](bug-damaged-segment-blocks-shard-restore.md)
- [One store node that was 4 s fast dated every cut late](bug-fast-store-node-dates-cuts-late.md) (see [the confirmation of cuts](cut-confirmations.md#wrong-clocks))
- [An interrupted restore left copies of a purged session](bug-interrupted-restore-keeps-purged-packs.md)
- [A burst of large steps caused a gap in the backup, with no fault](bug-large-step-burst-causes-backup-gap.md) (see [backpressure through credit](backup-backpressure.md))
- [A bulk load in steps of 1 MB wrote 35 times its size to the backup](bug-large-steps-multiply-the-backup.md)
- [A base with a late time hid its period from lookups and restores by time](bug-late-base-hides-its-period.md)
- [A cut that is marked late refuses the second before it](bug-late-mark-refuses-a-time.md) (see [the confirmation of cuts](cut-confirmations.md))
- [A restore by time included steps from after an outage](bug-late-mark-restores-later-steps.md) (see [the confirmation of cuts](cut-confirmations.md))
- [A late upload, or a paused archiver, undid a purge](bug-late-upload-undoes-purge.md)
- [The log kept deleted data beyond a short erasure interval](bug-log-retention-exceeds-erasure-interval.md)
- [After a shorter and then a longer retention, the status listed erased history](bug-longer-retention-lists-erased-history.md)
- [One lost bulk object kept every session from being restored](bug-lost-object-defeats-restore.md)
- [After a forced recovery, an LSN selected the lost history](bug-lsn-selects-lost-history.md)
- [An LSN selected a lost step after a recovery that left a shard without a recording](bug-lsn-selects-lost-step.md)
- [The parts of an interrupted upload outlived a purge](bug-multipart-parts-outlive-purge.md)
- [One full disk of three made healthy shards refuse steps](bug-one-full-disk-cuts-the-budget.md)
- [One past snapshot stopped all expiry in its shard](bug-past-snapshot-stops-expiry.md)
- [Queries of past snapshots held their images outside every memory budget](bug-past-snapshots-outside-the-budget.md)
- [An intact past state answered `corrupt_data` if the shard had lost its hot pack](bug-past-state-of-a-damaged-pack.md)
- [A time after a slow step's `committed_at` gave the state without it](bug-past-time-omits-slow-commit.md)
- [One process without access to the bucket stopped the whole backup](bug-process-without-bucket-stops-backup.md)
- [`migrate-all --progress-file` skips sessions whose migration a restore has undone](bug-progress-file-outlives-restore.md)
- [`pending purge count` was 0 while the bulk objects remained](bug-purge-completes-early.md)
- [A purge completed while a replica was down](bug-purge-completes-without-a-replica.md) (see [the upgrade](../docs/upgrades.md))
- [Clients repeated a purge that a process of the previous release could run late](bug-purge-copied-during-upgrade.md)
- [A purge in the source made an interrupted restore impossible to finish](bug-purge-during-a-restore.md)
- [A purge left the session's bulk objects](bug-purge-keeps-bulk-objects.md)
- [A purge left the bulk objects of a lost history](bug-purge-keeps-packs-of-a-lost-history.md) (see [the operator's intent as an input](forced-recovery-intent.md))
- [A complete purge left data in copies of damaged files, and in a restore's record](bug-purge-leaves-copies.md)
- [A purge that overlapped a query of a past snapshot made it report a damaged backup](bug-purge-makes-a-query-report-damage.md)
- [A purge completes and leaves rows that a restore has copied](bug-purge-misses-copies-of-restores.md)
- [A purge erased nothing from a backup that a lost history had started](bug-purge-misses-lost-segments.md) (see [the upgrade](../docs/upgrades.md))
- [A purge read a large segment whole, and killed one serving process after another](bug-purge-of-large-segment-exhausts-memory.md)
- [A purge trusted an incomplete listing, and stopped at one bad object](bug-purge-trusts-listing.md)
- [A complete copy of the prefix was refused after a gap in the backup](bug-queued-base-counts-as-missing-segment.md)
- [A repeated restore deleted the backup's only copy of lost sessions](bug-repeated-restore-deletes-lost-history.md)
- [A repeated `restore-shard` drops messages that its first run had planned](bug-repeated-shard-restore-drops-planned-messages.md)
- [A replaced or moved replica outlived the erasure](bug-replaced-replica-outlives-erasure.md)
- [Two requests that waited for a restore got the wrong reply](bug-requests-that-wait-for-a-restore.md)
- [A node that restarted often never erased deleted data](bug-restarts-postpone-erasure.md)
- [A session restore to a state of 0.3.0 changed keys and repeated messages](bug-restore-across-the-upgrade.md)
- [A restore after a forced recovery deleted the backup of the lost steps](bug-restore-expires-lost-history.md)
- [A restore never finished under `SlowDown`](bug-restore-fails-under-slow-down.md)
- [A session restore lost the signals of a workflow that had continued as new](bug-restore-loses-signals-silently.md)
- [A restore mixed two histories after a forced recovery](bug-restore-mixes-histories.md)
- [A restore reported success with an older state](bug-restore-of-an-older-state.md)
- [The restore of a session with a schedule was refused after a gap of the backup](bug-restore-of-schedule-is-refused.md)
- [An interrupted restore did not name the sessions that it left out](bug-restore-omission-unreported.md)
- [An interrupted restore opened some shards, and then could not finish](bug-restore-opens-some-shards.md)
- [A restore failed with the default file limit, and on a slow link](bug-restore-overloads-its-link.md)
- [A shard restore's report calls restored senders of 0.3.0 `(lost)`](bug-restore-report-calls-restored-senders-lost.md)
- [A purge in a restored cluster erased a live session from the backup](bug-restore-starts-below-a-tombstone.md)
- [Cuts with wrong times misled a restore to a time](bug-restore-trusts-wrong-cut-times.md) (see [the confirmation of cuts](cut-confirmations.md#wrong-clocks))
- [After a restore, a call was `not_run` although its callee had paid](bug-restored-call-reports-not-run.md)
- [A keyed step ran twice in the restored export of a clone](bug-restored-clone-repeats-a-step.md)
- [A restored cluster refuses the start of a worker's workflow until a worker connects](bug-restored-cluster-lacks-worker-names.md)
- [A bound retry committed again in a restored cluster](bug-restored-delete-age.md)
- [A restored message to the session itself repeated its workflow's external calls](bug-restored-own-message-repeats-external-call.md)
- [A restored session refused every new key for the retention](bug-restored-session-refuses-new-keys.md)
- [After a shard restore, a sender paused before an unchanged message](bug-restored-shard-pauses-unchanged-sender.md)
- [A signal that a shard's release delivered again lost to its timeout](bug-restored-shard-signal-loses-to-timeout.md)
- [After a session restore, a worker answered a call for 900 cents with the receipt for 500](bug-restored-step-gets-cached-result.md)
- [After a restore, concurrent steps exchanged their idempotency keys](bug-restored-steps-exchange-keys.md)
- [A restored session refused steps until it had been rewritten](bug-restored-tail-has-too-many-pages.md)
- [The backup did not retain the packs of a restored session](bug-restored-uid-counts-as-deleted.md)
- [Deleted data that recovery had revived survived every erasure](bug-revived-log-entries-outlive-erasure.md)
- [A savepoint restored an orphan that no check covered](bug-savepoint-restores-unchecked-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [A second session restore blocked the queue of reruns](bug-second-restore-blocks-rerun-queue.md)
- [A second session restore ran a cancelled payment](bug-second-restore-reruns-cancelled-workflow.md)
- [A segment in flight outlived a backup that was turned off](bug-segment-outlives-a-disabled-backup.md)
- [A session restore to a time in a lost history dropped a credit, or broke the session](bug-session-restore-into-lost-history.md)
- [With `--accept-unlisted`, a session restore loses the signals of earlier runs](bug-session-restore-loses-signals-of-earlier-runs.md)
- [A session restore refuses a state that is seconds old as expired](bug-session-restore-refuses-recent-state.md)
- [A session's restore lost or repeated work without saying so](bug-session-restore-silent-results.md)
- [A shard restore read the other shards' backlog once for each batch](bug-shard-restore-reads-quadratic-bytes.md)
- [A shorter retention did not end the older history](bug-shorter-retention-keeps-history.md) (see [discarding history on request](discarding-history.md))
- [While one shard was down, the others expired the last restorable cut](bug-silent-shard-expires-whole-backup.md)
- [Steady large steps caused gaps in the backup, with no fault](bug-steady-large-steps-cause-backup-gaps.md)
- [A clock that is set back refuses the times since an earlier outage](bug-step-back-refuses-history.md) (see [the confirmation of cuts](cut-confirmations.md#wrong-clocks))
- [Timers ended the checks of a restored workflow too early](bug-timers-end-restore-mark.md)
- [Two restores of one backup have the same timeline](bug-two-restores-share-a-timeline.md)
- [One lost response stopped the backup for minutes](bug-unanswered-upload-stalls-backup.md)
- [The undo of a session restore asked for a decision on steps that it had](bug-undone-restore-counts-pruned-steps.md)
- [A time between distant cuts can select a later vacuum (no wrong rows)](bug-vacuum-between-distant-cuts.md)
- [`verify --all-history` reported a missing segment after the backup was turned off and on](bug-verify-after-backup-is-turned-on.md)
- [`backup verify --at` failed on an intact copy of a live backup](bug-verify-fails-on-copy-of-live-backup.md)
- [`backup verify` ignores the migrations and the records of shard restores](bug-verify-ignores-migrations-and-restore-records.md)
- [`backup verify` passed although the newest segments were lost](bug-verify-misses-lost-last-segments.md)
- [`verify --all-history` passed although a segment was missing](bug-verify-misses-lost-segment.md)
- [`backup verify` passed although the newest segment or catalog was lost](bug-verify-misses-newest-objects.md)
- [`verify --all-history` passed although the oldest catalog was lost](bug-verify-misses-oldest-catalog.md) (see [the upgrade](../docs/upgrades.md))
- [`backup verify --all-history` reported expired objects as missing](bug-verify-reports-expired-objects-as-missing.md) (see [the upgrade](../docs/upgrades.md))
- [`backup verify` reported a purge as damage](bug-verify-reports-purge-as-damage.md)
- [`verify` reported missing objects if the backup was turned off during it](bug-verify-while-backup-is-turned-off.md)
- [A write before the restore blocked it](bug-write-before-restore.md) (see [stated assumption](../docs/guarantees.md#a-cluster-that-is-meant-for-a-restore-says-so))

### Clients and the HTTP API

- [During an upgrade, a client took processes of its cluster for another's](bug-client-rejects-members-during-upgrade.md)
- [A successful command could die of SIGABRT as it exited](bug-command-aborts-at-exit.md)
- [The command line waited without limit for a silent process](bug-command-waits-for-silent-process.md)
- [A large signal lost against a later timeout after a disconnect](bug-dropped-request-skips-wake-up.md)
- [One dropped write stalled all writes of the Rust client](bug-dropped-write-stalls-the-client.md)
- [A process forked during a TLS handshake hung](bug-fork-during-tls-handshake.md)
- [A forked Python client returned other processes' replies](bug-forked-python-client.md)
- [An `http://` URL in `AWS_ENDPOINT_URL` failed](bug-http-endpoint-variable.md)
- [The copy of an ignored signal or cancellation acted after a retry](bug-ignored-request-acts-later.md)
- [A 0.2.0 process that missed `set-version` still forwarded requests](bug-outdated-process-forwards-requests.md)
- [A dataclass field that took its default was dropped](bug-python-dataclass-default-is-dropped.md)
- [Workflow code, steps and tests rounded differently](bug-python-decimal-context-differs.md)
- [Django stored or refused values at the ends of their ranges](bug-python-django-value-ranges.md)
- [Ordinary use of the Python drivers failed](bug-python-drivers-refused-ordinary-use.md)
- [A `QuirelogError` hung a `multiprocessing.Pool`](bug-python-error-hangs-process-pool.md)
- [A Python finally block no longer stopped the thread of a cancelled step](bug-python-finally-never-stops-thread.md)
- [A committed step raised `RuntimeError`](bug-python-step-fails-without-threads.md)
- [Python steps that depended on more than the journal](bug-python-steps-share-state.md)
- [A wait's task that began in the last turn paused the return](bug-python-unstarted-wait-pauses-return.md)
- [A Python worker ignored SIGTERM](bug-python-worker-ignores-sigterm.md)
- [A slow request committed a minute after its token was revoked](bug-request-committed-after-revocation.md)
- [Steps were acknowledged by another cluster](bug-request-reaches-another-cluster.md)
- [Requests that queue for a session's lock fail one after another](bug-requests-fail-in-turn.md)
- [Deletes and large steps waited far over 30 s for a shard without a quorum](bug-requests-outwait-lost-quorum.md)
- [The Rust client could not read a workflow whose output has `1e400`](bug-rust-client-cannot-read-output.md)
- [Python bound a set of parameters in hash order](bug-set-of-parameters.md)
- [An owner that had stopped failed a forwarded request](bug-stopped-owner-fails-forwarded-request.md)
- [A redirect, a proxy's page or half a reply counted as success](bug-success-from-a-proxy-or-partial-reply.md)
- [Python calls over TLS failed beside threads that compute](bug-tls-handshakes-share-one-lock.md)
- [The TypeScript client sent an instance with private fields as `{}`](bug-typescript-client-drops-private-fields.md)
- [One slow reader stalled other sessions' forwarded steps](bug-waiting-replies-stall-forwarded-requests.md)

### Forced recovery and rollback detection

- [A cancelled search for a past state kept its hold](bug-cancelled-search-keeps-its-hold.md)
- [A deleted marker beside a shard without a quorum closed the bucket for all shards](bug-deleted-marker-beside-a-silent-shard.md)
- [A discard and a recovery of the same lost history could pass each other](bug-discard-passes-recovery.md)
- [A forced recovery loses and repeats messages, and lists neither](bug-forced-recovery-loses-and-repeats-messages.md)
- [A hold missed a receipt object that was replaced while it was read](bug-hold-misses-replaced-receipt.md)
- [A bucket that failed some requests kept a rebooted cluster down](bug-hold-under-bucket-errors.md)
- [Messages that are no repeats are held again and again after a move from 0.2.0](bug-holds-recur-after-a-move.md) (see [holding an imported session](held-imports.md))
- [An interrupted `restore-shard` whose cut expires holds the shard's workflows for good](bug-interrupted-shard-restore-holds-workflows.md)
- [A purge of a lost history deleted packs that the new backup named](bug-late-purge-after-recovery.md) (see [the upgrade](../docs/upgrades.md))
- [On SeaweedFS the backup could not be read](bug-listing-marker-outside-prefix.md)
- [Lost nodes with a majority of only the control group acknowledged changes](bug-lost-control-majority-acknowledges-changes.md)
- [Lost nodes acknowledged changes of the cluster](bug-lost-nodes-acknowledge-cluster-changes.md)
- [Lost nodes served after a forced recovery while the bucket was down](bug-lost-nodes-during-an-outage.md) (see [stated assumption](../docs/guarantees.md#nodes-that-are-declared-lost-stay-off))
- [Lost nodes reported a session of the recovered cluster as absent](bug-lost-nodes-report-a-session-as-absent.md)
- [One lost reply from the bucket prolonged a hold by 30 s](bug-lost-reply-prolongs-a-hold.md)
- [One lost reply from the bucket stalled the marker for 30 s](bug-lost-reply-stalls-the-marker.md)
- [After two forced recoveries, an LSN selected the lost history](bug-lsn-after-two-recoveries.md)
- [A serving process of 0.4.0 cannot release a recovery without a backup](bug-old-server-cannot-release-recovery.md)
- [`migrate-all` skipped sessions whose migration a forced recovery had lost](bug-progress-file-outlives-recovery.md)
- [Receipt objects accumulated in a slow bucket](bug-receipt-objects-accumulate.md)
- [A restore could not be repeated if a forced recovery had undone it in one shard](bug-recovered-shard-awaits-finished-restore.md)
- [A forced recovery left rebooted majorities waiting for a lost node](bug-recovery-after-a-reboot.md)
- [A forced recovery just after a replica move left a shard without a leader](bug-recovery-after-the-removal-of-a-voter.md)
- [A forced recovery deleted a pack that the backup named](bug-recovery-deletes-reserved-pack.md)
- [A forced recovery discards the backup's queue, and a shard restore then loses messages](bug-recovery-discards-backup-queue.md)
- [A forced recovery did nothing for a group in the middle of a replica move](bug-recovery-during-a-replica-move.md)
- [A forced recovery let fresh history expire](bug-recovery-expires-lost-history.md) (see [the upgrade](../docs/upgrades.md))
- [A forced recovery let a partly restored shard open](bug-recovery-finishes-partial-restore.md)
- [Running processes failed after a recovery that undid `set-version` or a move](bug-recovery-lowers-cluster-version.md)
- [`recover-store` refused a survivor although the quorum was lost](bug-recovery-refused-beside-an-old-disk.md)
- [A recovery that leaves the backup off deleted packs that the lost backup named](bug-recovery-without-backup-deletes-packs.md) (see [the upgrade](../docs/upgrades.md))
- [At cluster version 3, a refused rehearsal served small sessions](bug-refused-rehearsal-serves-at-version-3.md)
- [A rehearsal with `--lost-nodes` deleted a pack of the live cluster](bug-rehearsal-continues-the-live-generation.md)
- [A rehearsal took a fault of the bucket for a stop of the original](bug-rehearsal-during-a-bucket-fault.md) (see [the operator's intent as an input](forced-recovery-intent.md))
- [A rehearsal took slots of the live cluster](bug-rehearsal-joins-the-original.md)
- [A rehearsal on the live prefix stopped the live cluster](bug-rehearsal-on-the-live-prefix.md) (see [the operator's intent as an input](forced-recovery-intent.md))
- [A rehearsal with `--lost-nodes` joined the live cluster](bug-rehearsal-with-lost-nodes.md)
- [Restored disks served old state while the bucket was down](bug-restored-disks-during-an-outage.md) (see [the removal of cluster version 3](bucket-verifier.md))
- [The restored disks of more than three nodes could not be recovered](bug-restored-disks-of-four-nodes.md)
- [A second forced recovery of one backup must be repeated](bug-second-recovery-of-one-backup.md) (see [the operator's intent as an input](forced-recovery-intent.md))
- [`set-version 4` cancelled a pending check for a stale copy](bug-set-version-skips-stale-copy-check.md) (see [the removal of cluster version 3](bucket-verifier.md))
- [A pause of one second moved the cluster to a copy of its objects](bug-short-pause-moves-the-prefix.md)
- [A slow or full cache disk made small sessions refuse steps during a fault of the bucket](bug-slow-receipts-count-as-overload.md)
- [A stale copy of the prefix was accepted](bug-stale-copy-of-the-prefix.md) (see [stated assumption](../docs/guarantees.md#the-buckets-contents-are-not-replaced))
- [A workflow that 0.2.0 resumed was held again in mid-run](bug-stale-hold-after-a-rollback.md)
- [Lost nodes answered listings and status requests during an outage](bug-status-from-lost-nodes.md)
- [Restored disks behind a lagging marker lost steps silently](bug-steps-behind-the-marker.md) (see [stated assumption](../docs/guarantees.md#restored-store-disks-are-declared))
- [A survivor from before a release loses or doubles a credit](bug-survivor-from-before-release-misses-messages.md)
- [A survivor that the recovered map lacked never became a member](bug-survivor-missing-from-the-map.md)
- [Two restored disks beside a lagging third skipped the hold](bug-two-restored-disks.md)
- [Copies of a TypeScript transaction's arguments committed wrong values](bug-typescript-argument-copies-lose-identity.md)
- [A process that started during an outage hid a stale copy from its own check](bug-upload-hides-stale-copy.md) (see [the removal of cluster version 3](bucket-verifier.md))

### Imports, exports and deleted sessions

- [The async Python client could not export through a proxy that compresses](bug-async-export-behind-compressing-proxy.md)
- [The callee of an imported sleeper created a session that awaited its import](bug-callee-of-imported-sleeper-creates-its-target.md)
- [The copy of a called workflow answered its source's caller](bug-copy-of-callee-answers-caller.md)
- [The retry of a copied workflow continued the callee of its source](bug-copy-retries-callee-of-source.md)
- [A delayed retry ran in the next incarnation](bug-delayed-retry-reaches-next-incarnation.md)
- [`--disk-cache=0` kept the packs of deleted sessions](bug-disabled-cache-keeps-deleted-sessions.md)
- [An export opened as a state that never existed](bug-export-beside-stale-log.md)
- [Exports and snapshots read the nodes that a forced recovery had declared lost](bug-export-from-lost-nodes.md)
- [The tails of exports aborted running exports, and took their session's memory for replies](bug-export-tails-abort-running-exports.md)
- [Slow exports filled a shard's hot tier, and memory that no budget counted](bug-exports-fill-the-hot-tier-and-memory.md)
- [A DELETE that did not take effect made a recreated session refuse new keys](bug-failed-delete-refuses-new-keys.md)
- [An import without `engine_state` dropped finished workflows and the receipts of messages](bug-import-drops-receipts.md)
- [An import without `engine_state` dropped the keys of workflow starts](bug-import-drops-start-keys.md)
- [An import that was progressing failed on a slow link](bug-import-fails-on-slow-link.md)
- [An import grew a session until its export was refused](bug-import-grows-export-past-the-limit.md)
- [An import that overlapped a delete got `unavailable`](bug-import-overlapping-a-delete.md)
- [After the import of an old export, a repeated message ran again](bug-import-repeats-pruned-message.md)
- [The import of a small file did not end](bug-import-runs-endless-view.md)
- [An imported call waited without end for a target that a recovery had lost](bug-imported-call-outwaits-lost-target.md)
- [A caller that was imported before its target waited up to a day](bug-imported-call-waits-for-its-age.md)
- [Some imported files were accepted and then did not work as in SQLite](bug-imported-file-differs-from-sqlite.md)
- [An imported file let a tenant read and change any other tenant's session](bug-imported-file-reached-other-tenants.md)
- [An imported message ran in the successor of a deleted target](bug-imported-message-keeps-delete-sequence.md)
- [An exported message ran again in its imported receiver, without a pause](bug-imported-message-pays-again.md)
- [An imported message ran in a successor that the old cluster created](bug-imported-message-runs-in-successor.md) (see [holding an imported session](held-imports.md))
- [An imported outbox ran its message again in an empty target](bug-imported-outbox-creates-its-target.md)
- [An imported paused workflow was not resumed](bug-imported-pause-not-resumed.md)
- [A workflow that an imported message started again repeated its `send`](bug-imported-relay-repeats-its-send.md)
- [The new messages of an imported sender overtook its earlier ones](bug-imported-sender-overtakes-its-messages.md)
- [An imported sender reused sequence numbers after a forced recovery](bug-imported-sequence-defeats-generation-skip.md)
- [A sleeping imported workflow created a target that awaited its import](bug-imported-sleeper-creates-its-target.md)
- [Each query of a malformed session allocated the size of its file](bug-imported-statistics-exhausted-memory.md)
- [Imported views replaced the engine's tables](bug-imported-views-replaced-engine-tables.md)
- [Repairing an imported violation allowed a new one](bug-imported-violation-hides-new-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [A resumed import repeats a message that 0.2.0 sent](bug-imported-workflow-repeats-message-of-0.2.0.md) (see [holding an imported session](held-imports.md))
- [An interrupted export replaced a later one](bug-interrupted-export-replaces-later-one.md)
- [A keyed retry ran again after a delete](bug-keyed-retry-after-delete.md) (see [a rule for reused ids](reuse-of-deleted-ids.md))
- [A running libSQL request created its deleted session again](bug-libsql-request-recreated-deleted-session.md)
- [An LSN selected an older session of the same id, or none](bug-lsn-selects-wrong-incarnation.md)
- [A message from before a DELETE ran in the session's successor](bug-message-reaches-later-incarnation.md)
- [A message to a session that had just been created again was dropped](bug-message-to-recreated-session-dropped.md)
- [An import inherited the migration state of the absent session](bug-migration-state-outlives-import.md)
- [A purge left an incarnation that only a lost history had](bug-purge-misses-lost-incarnation.md)
- [A session that was created again refuses new keys without a sequence](bug-recreated-session-refuses-new-keys.md) (see [a rule for reused ids](reuse-of-deleted-ids.md))
- [An imported message was lost if its target was deleted and imported again](bug-reimported-target-drops-message.md)
- [A restored export credited a transfer twice](bug-restored-export-repeats-transfer.md)
- [A rollback resumed an imported workflow that had paused](bug-rollback-resumes-imported-workflow.md) (see [holding an imported session](held-imports.md))
- [A `SELECT` through a driver created an erased ledger again](bug-select-recreated-erased-ledger.md)
- [After a shard restore, the objects of deleted sessions stay for good](bug-shard-restore-keeps-deleted-session-objects.md)
- [One ledger's slow exports blocked all other exports of its shard](bug-slow-exports-block-other-sessions-exports.md)
- [A step that waited behind an import ignored the file's breaking migration](bug-step-behind-import-ignores-breaking-migration.md)
- [A time during an outage selected a session that was imported later](bug-time-in-an-outage-selects-later-import.md)
- [Three unusual schemas of imported files were handled badly](bug-unusual-schemas-of-imported-files.md)
- [A client's write recreated, empty, a session that a restore had left out](bug-write-recreates-omitted-session.md) (see [the upgrade](../docs/upgrades.md))

### SQL and migrations

- [A BEFORE trigger that changes its own row hides a new orphan](bug-before-trigger-hides-new-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [In a bulk outage, a closure that skipped failed rows waited once per statement](bug-closure-waits-for-each-failed-fetch.md)
- [A transaction's cold statement kept the ledger's write lock](bug-cold-statement-keeps-the-write-lock.md)
- [A posting scanned the ledger beside a key with two collations](bug-collated-key-scans-each-posting.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [Dropping and adding columns committed orphan rows](bug-column-change-commits-orphan-rows.md)
- [One tenant's crashing migration failed every tenant's migration of that number](bug-crashing-migration-failed-other-tenants.md)
- [DDL reported changed rows](bug-ddl-reports-changed-rows.md)
- [The refusal during a Drizzle rollback hit correct statements](bug-drizzle-refusal-hits-correct-statements.md)
- [Half of a transfer committed after Drizzle's rollback](bug-drizzle-statement-after-rollback.md)
- [After an early `ANALYZE`, the foreign key check scans the child table](bug-early-analyze-makes-foreign-key-check-scan.md)
- [An UPDATE of a tree with an expression index committed an orphan](bug-expression-index-hides-orphan.md)
- [With rusqlite's `extra_check`, every DDL step failed](bug-extra-check-breaks-ddl.md)
- [No FTS5 option could be set](bug-fts5-option-refused.md)
- [Harmless steps scan the tables with foreign keys](bug-harmless-step-scans-tables.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [An imported index on the schema table let a tenant replace the engine's tables](bug-index-on-schema-table-hid-rows.md)
- [A renamed or short-lived key let a step commit an orphan](bug-intermediate-key-hides-new-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [A DELETE committed an orphan if the parent's `PRIMARY KEY` clause had its own collation](bug-key-collation-hides-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [`libsql` for Node committed half a transaction](bug-libsql-prepared-statement-committed-half.md)
- [A libSQL script of 2.6 MB hung a worker thread for minutes](bug-libsql-script-hung-its-process.md)
- [A libSQL script loses its valid statements if a later one violates a deferred key](bug-libsql-script-loses-statements-before-deferred-key.md)
- [A libSQL script failed with `SQLITE_BUSY` after a part had committed](bug-libsql-script-was-busy-after-commit.md)
- [`migrate-all` ran during a mixed rollout](bug-migrate-all-ignores-silent-process.md)
- [A migration that never returned held its session for ever](bug-migration-hangs.md)
- [The check for nested writes scanned the ledger in ordinary steps](bug-nested-write-check-scans-ordinary-steps.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [One tenant filled the cluster's catalog of migrations](bug-one-tenant-filled-migration-catalog.md)
- [The list of imported violations refused valid files and slowed unrelated steps](bug-orphan-list-refuses-files-and-slows-steps.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [Python's `migrate()` repeated a long migration and hid its failure](bug-python-migrate-times-out.md)
- [A migration that 0.4.0 had registered failed after the upgrade](bug-registered-migration-failed-after-upgrade.md)
- [A registered migration ran scripts that a step refuses](bug-registered-migration-misread-script.md)
- [An imported violation that was deleted and inserted again hid a new orphan](bug-reinserted-violation-hides-new-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [A release without migrations ignored a breaking one](bug-release-without-migrations-ignores-breaking.md)
- [An UPDATE that replaced its row's parent committed an orphan and a corrupt index](bug-replace-commits-orphan-and-corrupt-index.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [A step with REPLACE got `invalid_database` on an intact session](bug-replace-reports-invalid-database.md)
- [An imported violation that returned with a replaced parent table hid a new orphan](bug-replaced-parent-hides-new-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [A rolled-back savepoint kept a write or a workflow start](bug-rolled-back-savepoint-kept-its-effects.md)
- [The check of written rows made a reload quadratic](bug-row-check-is-quadratic.md)
- [`set_db_config` and `blob_open` bypassed the sandbox](bug-rusqlite-methods-bypass-the-sandbox.md)
- [The Rust client's `statement_index` counts deferred statements](bug-rust-statement-index-counts-deferred-statements.md)
- [Schema changes committed orphan rows](bug-schema-change-commits-orphan-rows.md)
- [`quirelog sql` committed half of a truncated script that began with SAVEPOINT](bug-script-with-open-savepoint.md)
- [`quirelog sql` committed an unpaired BEGIN, and refused one kind of dump](bug-sql-command-misreads-scripts.md)
- [Long or deep SQL overflowed the stack and ended serving processes](bug-sql-overflows-stack.md)
- [A statement without a loop ignored the step timeout](bug-statement-without-loop-ignores-timeout.md)
- [The check of written rows missed a child that stores its key as text](bug-text-key-hides-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [A save of one row scanned the ledger](bug-tree-save-scans-ledger.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [A trigger that fired during COMMIT ran outside the sandbox and the timeout](bug-trigger-at-commit-escapes-sandbox.md)
- [A delete that the update hook does not report hid a new orphan](bug-unreported-delete-hides-new-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [An untraced INSTEAD OF trigger hid a new orphan](bug-untraced-trigger-hides-new-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))
- [An upsert committed an orphan beside a key with two collations](bug-upsert-hides-orphan.md) (see [foreign keys from the rows that changed](foreign-keys-from-changed-rows.md))

### Serving processes

- [Queries through libSQL or a read-only transaction outlived their clients](bug-abandoned-driver-queries-keep-running.md)
- [Abandoned reads of absent sessions delayed other tenants](bug-abandoned-preview-delayed-other-tenants.md)
- [Abandoned registrations of one tenant blocked every other tenant's](bug-abandoned-registration-blocked-other-tenants.md)
- [A step ran with another session's AsyncLocalStorage](bug-async-local-storage-of-another-session.md)
- [The automatic budget ignored the smallest disk](bug-automatic-budget-ignored-a-disk.md)
- [In a bucket outage, a large ledger's workflows stopped those of hot sessions](bug-bucket-outage-fills-the-worker.md)
- [The budget of a closure skipped a small invoice](bug-capture-budget-skips-small-data.md)
- [A jump of the clock during a zone's outage stopped all workflows](bug-clock-check-asks-one-zone.md)
- [A replay saw another clock after an entry that filled the buffer](bug-clock-differs-after-full-buffer.md)
- [A burst of clones fails when a slot moves](bug-clone-fails-when-its-owner-is-removed.md)
- [A clone repaired a malformed session, and kept its forged tables](bug-clone-repaired-malformed-source.md)
- [After a cluster change, `/readyz` lists healthy shards as unavailable](bug-cluster-change-degrades-readiness.md)
- [Delays that all serving processes had excluded some of them as slow](bug-common-delays-exclude-servers.md)
- [Concurrent clones took memory outside every budget](bug-concurrent-clones-exceed-memory.md)
- [Concurrent wakes livelocked, and took gigabytes outside the budgets](bug-concurrent-wakes-swamp-the-bucket.md)
- [The console shows stale or misleading results](bug-console-shows-stale-or-wrong-state.md)
- [A time omitted a correctly timed step that followed one from a fast clock](bug-corrected-clock-omits-steps.md)
- [A command died of SIGSEGV at its exit](bug-crash-at-exit.md)
- [The DB-API driver refused a `deque` of parameters](bug-dbapi-refused-deque.md)
- [A delete during an outage of the bucket forgot the session's keys](bug-delete-in-an-outage-forgets-keys.md)
- [After a delete under a fast clock, a time selected the deleted session](bug-delete-time-from-a-fast-clock.md)
- [A delete timed out in the Rust client while the bucket was slow](bug-delete-times-out-on-slow-bucket.md)
- [A deleted key stayed in exports and clones after a vacuum](bug-deleted-key-stayed-in-statistics.md)
- [All sessions had the `Site` of the first](bug-django-current-site-was-shared.md)
- [Django answered 0 for a function of an empty `in` list](bug-django-empty-operand-gave-zero.md)
- [A generated decimal took a value that Django could not read](bug-django-generated-decimal-was-unreadable.md)
- [A Prefetch bound a shared QuerySet to one ledger](bug-django-prefetch-binds-shared-queryset.md)
- [Django's relations and iterators still wrote to another ledger](bug-django-relations-wrote-to-other-ledger.md)
- [A renamed Django field broke its table's rebuilds](bug-django-rename-breaks-rebuild.md)
- [A text literal in a Django filter matched nothing](bug-django-text-literal-matched-nothing.md)
- [Django stored wrong amounts and dates](bug-django-wrong-values.md)
- [A drained serving process took slots again](bug-drain-forgotten.md)
- [Equal concurrent changes failed with `superseded`](bug-equal-concurrent-changes-fail.md)
- [A move did not finish while a tenth of the bucket's requests failed](bug-errors-restart-the-wait-for-a-move.md)
- [The first transactions of a new ledger conflicted](bug-first-transactions-of-a-ledger-conflicted.md)
- [A store node with a full disk leaked memory](bug-full-disk-leaks-memory.md)
- [A transaction function waited for over 100 s behind unrelated ones](bug-function-waits-for-all-turns.md)
- [A gap in an overload excluded serving processes](bug-gap-in-overload-excludes-servers.md)
- [A hash's names missed some new fields, and hid a replaced key](bug-hash-names-miss-fields-and-hide-keys.md)
- [A slow bucket overflows the hedge delay](bug-hedge-delay-overflows.md)
- [A hung transaction kept the memory of all sessions that closed with it](bug-hung-transaction-keeps-closed-sessions.md)
- [Idle readers of five ledgers made another ledger's read-only transactions fail](bug-idle-readers-release-other-sessions-views.md)
- [A payment took another one's key by an incomplete hash](bug-incomplete-hash-identifies-step.md)
- [An interrupted validation reset a session's count of conflicts](bug-interrupted-validation-counts-as-success.md)
- [A forged libSQL baton made a serving process allocate gigabytes](bug-libsql-baton-exhausted-memory.md)
- [A lost reply reported a live session as deleted](bug-live-session-reported-deleted.md) (see [a rule for reused ids](reuse-of-deleted-ids.md))
- [The checks of losers broke correct programs](bug-loser-checks-break-correct-programs.md)
- [A ledger that served normally dropped out of the backup](bug-lost-index-omits-session.md)
- [A probe for the leader that got no response was never repeated](bug-lost-probe-is-never-repeated.md)
- [The error of a paused workflow named a step that a later build had fixed](bug-mismatch-error-is-stale.md)
- [A process that had missed its drain got the only serving process excluded](bug-missed-drain-excludes-the-only-server.md)
- [During a month end, no hot or new ledger was opened](bug-month-end-starves-opens.md)
- [A move that began during an outage made every process refuse the bucket](bug-move-during-an-outage.md)
- [The check for a stale copy took a queue that had moved on for a gap](bug-moved-queue-taken-for-gap.md)
- [Open transactions held memory that their budget did not count](bug-open-transactions-exceed-their-memory.md)
- [A callee's output over 16 MiB looked like an ordinary failure](bug-oversized-result-is-plain-failure.md)
- [A suite that had passed counted as failed](bug-passed-suite-counts-as-failed.md)
- [A workflow that paused while the matching build connected was never resumed](bug-pause-misses-automatic-resume.md)
- [A Pydantic dataclass lost a field that its constructor does not take](bug-pydantic-dataclass-resets-field.md)
- [The fixes for Pydantic's values changed amounts and paused correct workflows](bug-pydantic-decoding-regressions.md)
- [Pydantic's values were misread, or refused although they were right](bug-pydantic-values-are-misread.md)
- [`query-all` omitted live sessions without an error](bug-query-all-omits-live-session.md)
- [A damaged session that kept committing could not be opened after a restore](bug-rebuilt-image-exceeds-a-frame.md)
- [The previous release took a recorded refusal for a success](bug-refusal-reads-as-success.md)
- [A change that was refused with `not_committed` took effect later](bug-refused-change-takes-effect.md) (see [the upgrade that stops all nodes](one-stop-upgrade.md#a-sequenced-set-version))
- [A refused release has delivered an outdated plan](bug-refused-release-delivers-outdated-plan.md)
- [A wake that found no room for its whole read took a round trip for each block](bug-refused-whole-read-is-never-retried.md)
- [A quote in a regular expression hid a captured variable](bug-regex-hides-captured-variable.md)
- [A closure's SQL function corrupted another session's index](bug-registered-function-changed-other-sessions.md)
- [After a session's restore, a step took the key of another function](bug-rerun-takes-key-of-other-function.md)
- [After a session restore, reruns ran out of order](bug-reruns-out-of-order.md)
- [A restart moved an acknowledged record behind a collection's cursor](bug-restart-moved-a-record-behind-the-cursor.md)
- [A healthy process passes on the refusal of one that is starting](bug-restart-passes-on-refusal.md)
- [A schedule lost an occurrence in a daylight saving gap that ends at midnight](bug-schedule-skips-gap-before-midnight.md)
- [`select_for_update` outside `atomic` neither locked nor failed](bug-select-for-update-outside-block.md)
- [The status of a shard lacked a documented field](bug-shard-status-lacks-enforced-budget.md)
- [A small skew put a later step into a past state](bug-skew-includes-later-step.md)
- [A function that paused for over 750 ms, or a client's for over 40 ms, never committed on a busy row](bug-slow-function-starves.md)
- [A slow step ran twice, and its failure became an unknown outcome](bug-slow-step-ran-twice.md)
- [A stopped duplicate process made the next failure stop a shard](bug-stopped-duplicate-stops-shard.md)
- [A background task of a stopped engine could abort the process](bug-stopped-engine-aborts-the-process.md)
- [One suspect ended several processes at once](bug-suspect-runs-in-two-processes.md)
- [A serving process at its limit on threads hung for good](bug-thread-limit-loses-workers.md)
- [`quirelog_convert_time_zone` inverted `UTC+05:30`](bug-time-zone-with-utc-prefix-was-inverted.md)
- [Unicode white space was cut from the end of a statement](bug-trailing-unicode-space-is-trimmed.md)
- [Unfinished stream messages of one token blocked the cluster routes and other workers](bug-unfinished-fragments-blocked-cluster-routes.md)
- [A retained LSN was `not_found` while the listing lacked the session's delete](bug-unlisted-delete-counts-as-gap.md)
- [A valid file was refused for the letter case of a schema row](bug-valid-file-was-refused-for-letter-case.md)
- [Concurrent verifications of sessions had no memory limit](bug-verifications-exhaust-memory.md)
- [In an outage, the Nth request for an offloaded ledger failed after N times 15 s](bug-waiters-of-a-wake-fail-in-turn.md)
- [A process that waited for a move got the only serving process excluded](bug-waiting-process-excludes-the-only-server.md)
- [The watchdog replaced workers that only waited for a CPU](bug-watchdog-replaces-preempted-workers.md)
- [Imports, clones and replays waited for work memory without bound](bug-work-memory-starves-waiters.md)
- [One tenant's workers made the cluster forget other tenants' workflow names](bug-worker-token-evicted-other-names.md)
- [Eight legal worker transactions waited for each other's memory](bug-worker-transactions-deadlock-on-memory.md)

### Store nodes and upgrades

- [A busy leader made the store client repeat a change that has no sequence](bug-busy-leader-repeats-a-change.md)
- [Copied disks that had started once continued the generation of their original](bug-copied-disks-gain-a-witness.md)
- [A cut log made a node delete a replica that had returned](bug-cut-log-deletes-returned-replica.md)
- [The cluster status showed a dead store node as alive](bug-dead-store-shown-alive.md)
- [A Django update stored one random value in all rows](bug-django-update-stored-one-random-value.md)
- [A drain put two replicas into one zone](bug-drain-puts-two-replicas-in-one-zone.md)
- [Store nodes that returned to an earlier `--runtime-dir` counted as lost](bug-earlier-runtime-directory-marks-disks-lost.md)
- [A failed `stat` at a start overwrote the log](bug-failed-stat-overwrites-log.md)
- [Five replicas stopped where three would not, beside two dead nodes](bug-five-replicas-stop-beside-two-dead-nodes.md)
- [Founding nodes with different options lost acknowledged steps](bug-founders-with-different-options.md) (see [the comparison of replicas](state-hashes.md))
- [A kill lost the last lines of a log file](bug-kill-loses-log-lines.md)
- [A leader that could not commit kept its leadership](bug-leader-cannot-commit-and-stays.md)
- [A missing log file was not counted as a loss](bug-missing-log-file-is-no-loss.md)
- [One machine's wrong clock pruned idempotency keys](bug-one-machine-outvotes-store-clocks.md)
- [Parity turned read errors into damage](bug-parity-turns-read-errors-into-damage.md)
- [A power loss during a rewrite of the log destroyed synced entries](bug-power-loss-during-log-rewrite.md)
- [A power loss marked the replicas of a new node as lost](bug-power-loss-marks-new-node-as-lost.md)
- [A redirected upload counted as stored](bug-redirected-upload-counts-as-stored.md)
- [A removed node kept leading a shard that new serving processes could not reach](bug-removed-leader-is-unreachable.md)
- [The start of a repaired node stopped a healthy shard for good](bug-returning-node-marks-voters-lost.md)
- [Short tails kept a shard full during an upgrade](bug-short-tails-block-promotions-during-upgrade.md)
- [A slow round trip between store nodes stopped the log](bug-slow-round-trip-stops-the-log.md)
- [A cold statement still kept the write lock of a small offloaded ledger](bug-small-cold-ledger-keeps-the-write-lock.md)
- [The offer of a snapshot deleted a map that was unreadable for a moment](bug-snapshot-offer-deletes-unreadable-map.md)
- [A follower with a stalled log queued all traffic in memory](bug-stalled-follower-queues-without-bound.md)
- [A leader with a stalled disk kept its shard down](bug-stalled-leader-keeps-leadership.md)
- [A log reader that stopped reading hung the nodes](bug-stalled-log-reader-hangs-process.md)
- [The key `""` of the first release was refused after the upgrade](bug-stored-empty-key-refused.md)
- [A forced recovery made two sole voters of one group](bug-two-sole-voters.md)

### Tests and benchmarks

- [The test of a lost control group failed now and then](bug-control-group-test-expected-one-refusal.md)
- [The test of a planted fencing defect failed now and then](bug-intermittent-test-of-missing-epoch-check.md)
- [The overload benchmark panicked on a stalled machine](bug-overload-benchmark-measures-no-capacity.md)
- [The test of a shard restore under load failed now and then](bug-release-test-named-answered-call.md)
- [The test of a repeated `retry_now` failed now and then](bug-retry-now-test-read-status-early.md)
- [A shard restore's test archives the steps that it means to lose](bug-shard-restore-test-archives-lost-steps.md)
- [The test of damaged temporary files sometimes undid its damage](bug-test-flips-one-bit-twice.md)
- [A test's lookup raced with the record of a forced recovery](bug-test-lookup-races-recovery-marker.md)
- [The test of a listing that ends early raced an upload](bug-test-of-a-short-listing-races-an-upload.md)
- [The Rust throttle's tests depend on the machine's speed](bug-throttle-tests-depend-on-time.md)

### Tiers and caches

- [A workflow that had sent large messages in turn could not be replayed](bug-answers-of-a-page-exceed-memory.md)
- [A backlog of 8,300 hot packs did not drain](bug-backlog-of-hot-packs-drains-slowly.md)
- [On SeaweedFS one lost object stopped a whole restore](bug-copy-of-a-missing-object-on-seaweedfs.md)
- [Damage to a temporary file was committed](bug-damaged-temporary-file-is-committed.md)
- [Large steps failed after the cache directory was deleted](bug-deleted-cache-fails-large-steps.md)
- [A Django instance or `QuerySet` wrote to another ledger](bug-django-object-wrote-to-other-ledger.md)
- [Large steps failed for good after the cache's disk had failed](bug-failed-cache-disk-fails-large-steps.md)
- [While the cache directory blocks writes, one large step stops its session](bug-frozen-cache-stops-session.md)
- [Large steps failed while the cache's disk was full](bug-full-cache-fails-large-steps.md)
- [A full hot tier refused the repeat of a committed request](bug-full-hot-tier-refuses-repeat.md)
- [A gateway's 404 counted as a missing object](bug-gateway-404-counts-as-absence.md)
- [One clone kept all others waiting](bug-large-clone-takes-all-work-memory.md)
- [Long queries of large snapshots got a small snapshot's queries refused](bug-large-snapshots-block-small-ones.md)
- [Steps failed with "no credit within 2s" on a loaded machine](bug-late-credit-fails-steps.md)
- [libSQL clients reported `cannot rollback` instead of their commit's error](bug-libsql-rollback-hid-failed-commit.md)
- [Queries of one ledger's snapshots stalled its shard](bug-many-snapshots-stall-shard.md)
- [A command that was answered `not_committed` took effect](bug-not-committed-takes-effect.md)
- [Open read-only transactions filled a shard's hot tier](bug-open-transactions-fill-the-hot-tier.md)
- [After an outage, a session stayed locked for as long again](bug-outage-doubles-upload-timeout.md)
- [SIGTERM during a cold read logged a panic](bug-panic-at-exit-during-cold-read.md)
- [Tails that snapshots pinned kept a shard full](bug-pinned-tails-keep-shard-full.md)
- [Two of three ready nodes elected no leader after a crash that followed a growth](bug-restart-forgets-a-promotion.md)
- [Short tails of many small ledgers kept a shard full](bug-short-tails-keep-shard-full.md)
- [A bucket latency of 1 s failed nearly every cold read](bug-slow-bucket-fails-cold-reads.md)
- [A worker's transaction function of 100 ms never committed on a busy row](bug-slow-worker-function-never-commits.md)
- [A small session never returned to the hot tier](bug-small-session-stays-in-bulk-storage.md)
- [A snapshot expired while the leader held its renewal](bug-snapshot-expires-ahead-of-its-renewal.md)
- [Each snapshot query loaded its own copy of the tail](bug-snapshot-queries-copy-the-tail.md)
- [Snapshots of many sessions filled a shard](bug-snapshots-of-many-sessions-fill-shard.md)
- [Steps of 1 to 8 MiB were packed outside every memory budget](bug-staged-hot-packs-exhaust-memory.md)
- [Large steps took unbounded memory while bulk storage was slow](bug-staged-uploads-exhaust-memory.md)
- [A step after each snapshot still kept a shard full](bug-steps-after-snapshots-keep-shard-full.md)
- [Tails outgrew `--tail-memory` while bulk storage was slow](bug-tails-exceed-their-memory.md)
- [A truncated bulk object was reported as an outage](bug-truncated-object-is-unavailable.md)
- [One undeletable object stopped the deletion of all others](bug-undeletable-object-stops-cleanup.md)
- [An unsigned upload had no checksum](bug-unsigned-upload-has-no-checksum.md)
- [An upload that finished after a move left a hole in the backup](bug-upload-finishes-after-a-move.md)
- [Warm sets kept a shard full](bug-warm-sets-keep-shard-full.md)

### Workflows

- [A burst of calls on an idle `AsyncClient` stayed unsent, or used up the descriptors](bug-async-calls-queue-behind-a-handshake.md)
- [A buffered signal hid a timeout from the check of a retry](bug-buffered-signal-hides-timeout.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A raced call is sent before the pause for its missed deadline](bug-call-precedes-deadline-pause.md) (see [calls with a deadline](call-deadlines.md))
- [A call waited without end for a target that had lost all its workflows](bug-call-waits-for-target-without-workflows.md)
- [A cancellation fell between a debit and its message](bug-cancellation-separates-debit-from-message.md)
- [A pending cancellation withheld what a deferral depended on](bug-cancellation-withholds-steps.md)
- [`continue_as_new` let the sender's next workflow begin](bug-continue-as-new-releases-successor.md)
- [One damaged update of the marker took the bucket from every restarted process](bug-damaged-marker-update-disables-bucket.md)
- [Django could not rebuild some tables of 0.4.0](bug-django-schema-called-server-functions.md)
- [One fast clock refused the retry of a workflow that had just failed](bug-fast-clock-refuses-retry.md)
- [A fixed number of callers timed out in the throttle](bug-fixed-callers-time-out-in-the-throttle.md)
- [A held stop signal let one more message go out](bug-held-stop-sends-one-more.md) (see [engine-owned branches](engine-owned-branches.md))
- [A keyed start from before `set-version` runs again after a later delete](bug-keyed-start-before-set-version.md) (see [a rule for reused ids](reuse-of-deleted-ids.md))
- [A listing that lagged refused the start of a serving process during an upgrade](bug-lagging-listing-refuses-start.md)
- [A signal that was sent after its timeout was accepted](bug-late-signal-beats-timeout.md)
- [After a failed commit, `libsql` for Python committed its next write by itself](bug-libsql-python-retry-commits-first-write.md)
- [A marker before an awaited signal returned the new version](bug-marker-before-awaited-signal.md)
- [A version marker in one branch swapped the steps of two branches](bug-marker-swaps-steps.md)
- [A retried schedule pauses for harmless missed deadlines](bug-needless-deadline-pause.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A new optional field paused every sleeping workflow](bug-new-field-pauses-workflows.md)
- [A worker does not start on Node.js 24](bug-node-24-worker-does-not-start.md)
- [A step that the code polled between its other steps never completed](bug-peeked-step-never-completes.md) (see [engine-owned branches](engine-owned-branches.md))
- [Polling workflows of one session stopped all others](bug-polling-workflows-fill-the-worker.md)
- [A power loss just after a start left a torn batch in the log](bug-power-loss-during-start.md)
- [Python's long requests hang after a serving process loses power](bug-python-call-hangs-after-power-loss.md)
- [A Python attempt succeeded with part of its input](bug-python-eviction-under-running-attempt.md)
- [A wait beside the failure of `asyncio.gather` took a signal](bug-python-gather-loser-takes-signal.md)
- [Python's messages and outputs changed values silently](bug-python-message-changes-value.md)
- [A query returned a timer-woken ledger to the hot tier](bug-query-returns-timer-woken-ledger.md)
- [After two losses, a redelivered signal was listed as `(other)`, and credited twice](bug-redelivered-signal-is-listed-as-other.md)
- [After a session restore, a timeout beat a signal that had arrived in time](bug-redelivered-signal-loses-to-timeout.md)
- [A refused restore named a signal as lost that `accept_unlisted` then delivered](bug-refusal-names-redelivered-signal.md)
- [A delayed copy of a refused workflow request could still act](bug-refused-workflow-request-acts-later.md)
- [The release of a restored shard dropped signals above the limit of 10,000](bug-release-drops-signals-above-limit.md)
- [A long replay disconnected its worker](bug-replay-disconnects-worker.md)
- [A large early result made every replay fail as overloaded](bug-replay-is-refused-its-own-memory.md)
- [A signal that was sent again after a retry was acknowledged and dropped](bug-resent-signal-dropped.md) (see [signals for finished workflows](requests-for-finished-workflows.md))
- [A workflow in memory committed on the old schema after a migration was registered](bug-resident-workflow-skips-migration.md)
- [A resume before an external call let a changed message pass](bug-resume-accepts-other-messages.md)
- [One `resume` disables the deadline pause for later timers](bug-resume-disables-deadline-pause.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A resumed copy's messages were dropped as repeats](bug-resumed-copy-loses-its-messages.md)
- [A past deadline abandoned the call after a retried step](bug-retry-abandons-next-call.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [The advice of a refused retry was unsafe](bug-retry-advice-takes-timeout.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry after a race's deadline committed the callee and failed the caller](bug-retry-after-deadline.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry changes a variable that a committed step had captured](bug-retry-changes-captured-variable.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [The retry's check for past deadlines refused unrelated timers, and missed `select`](bug-retry-deadline-check.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry delayed a deadline that had not passed](bug-retry-delays-later-deadline.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry after an absolute deadline refunded and credited](bug-retry-misses-absolute-deadline.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry exchanges the results of steps that a channel woke](bug-retry-misses-channel.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry missed a past deadline that applied under a condition](bug-retry-misses-conditional-deadline.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A sleep for the time until a missed deadline causes no pause](bug-retry-misses-remaining-time.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry still exchanged results after some shared steps](bug-retry-misses-shared-step.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [Retry now was accepted for a dropped step](bug-retry-now-accepts-dropped-step.md)
- [A retry was refused although the raced reply had arrived in time](bug-retry-refuses-timely-reply.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry of joins with wide phases was refused](bug-retry-refuses-wide-joins.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry exchanged the results of branches that had awaited a shared step](bug-retry-reorders-shared-branches.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A retry ran a step again after its compensation](bug-retry-reruns-compensated-step.md)
- [A retry missed a stream's consumer inside a wide join](bug-retry-skips-consumer-in-wide-join.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [The retry of a callee without a worker blocked all messages between two sessions](bug-retry-without-worker-blocks-messages.md)
- [A rollback resumes a workflow that paused for a missed deadline](bug-rollback-resumes-deadline-pause.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [`sql_script` waited for a signal that cannot be sent](bug-script-waits-for-invalid-signal.md)
- [One unreadable session stopped every search and `retry-all`](bug-search-stops-at-unreadable-session.md)
- [A second cancellation was lost at `continue_as_new`](bug-second-cancellation-lost.md)
- [`tokio::select!` stalled a workflow in `TestEngine`](bug-select-stalls-in-test-engine.md)
- [A tokio timer inside `Shared` neither expired nor paused its workflow](bug-shared-timer-never-expires.md)
- [A slow transaction repeated the external calls that its workflow held](bug-slow-transaction-repeats-held-attempts.md)
- [A retried call took the resent reply to its earlier failure](bug-stale-reply-fails-retried-call.md)
- [A start with a random key read a cold page of the key index](bug-start-reads-cold-key-index.md)
- [`Some(None)` and `Some(inf)` in a step's result became `None`](bug-step-result-becomes-null.md)
- [A stream with a consumer stored a quadratic number of trial polls](bug-stream-journal-is-quadratic.md)
- [Workflows that held the loser of a race stayed in memory for good](bug-suspended-attempts-keep-their-workflows.md)
- [A worker's test engine moved its clock past a workflow that could run](bug-test-engine-idle-during-reconnection.md)
- [A timeout passes during the pause for a missed deadline](bug-timeout-passes-during-deadline-pause.md) (see [retry as crash recovery](retry-as-crash-recovery.md))
- [A timer was early by a suspension if the next clock check failed](bug-timer-after-unchecked-suspension.md)
- [A tokio timer or a detached task beside a step is not reported](bug-timer-or-task-beside-a-step.md)
- [Nested streams and shared futures replayed in another order than they ran](bug-trial-polls-change-replay-order.md)
- [A TypeScript attempt's result went to a former owner](bug-typescript-attempt-result-goes-to-former-owner.md)
- [The loser of a TypeScript race takes a signal (open)](bug-typescript-race-loser-takes-signal.md)
- [A TypeScript external call failed although it had succeeded](bug-typescript-successful-attempt-fails.md)
- [Calls that nobody polled blocked the Rust client's throttle](bug-unpolled-calls-block-the-throttle.md)
- [An error whose message could not be read hung its attempt or ended the worker](bug-unprintable-error-in-attempt.md)
- [In a UTF-16 session, a wait for a signal could spin or miss its signal](bug-utf16-signal-order.md)
- [In a UTF-16 session, a keyed start ran again after a delete](bug-utf16-start-key.md)
- [Concurrent branches took each other's journal entries after a cancellation](bug-wake-order-swaps-steps.md)
- [A join of over 2,048 streams replayed in another order than it ran](bug-wide-join-replay-order.md)
- [A worker could signal a `sql_script` in its target sessions](bug-worker-signals-sql-script.md)
- [At the size limit, the engine's own records blocked replies, steps and cancellations](bug-workflow-records-at-size-limit.md)
- [One wrong clock fired or delayed timers by hours](bug-wrong-clock-moves-timers.md)
