# The known bugs of 0.4.0, and their state in 0.5.0

Of 130 entries, **19 are fixed, 29 partly fixed and 39 open. 14 are no bug, and 15 have no possible fix. 5 were not reproduced, and 9 not examined.**

A model collected them from the manual, the journal, the tests and the history of 0.4.0, without running anything. K1 to K17 lose data, K18 to K39 are wrong answers, K40 to K51 concern security and erasure,
K52 to K80 are crashes, hangs and outages, K81 to K102 break other promises, K103 to K119 are suspicions, and K120 to K130 are the manual's assumptions. Bugs that testers found later are not in this table.

- "No bug" and "No fix possible" are arguments. A second model agreed with all 29, mostly by reading.
  "Agreed on the rest" concerns the part of another row that is argued in the same way.
- If a second reader named a fix that the argument had overlooked, the row is open or partly fixed, and has that fix as "untried". None of those was built.
- [Known issues](../docs/known-issues.md) has what is open, except for speed figures (K52, K53, K59, K60), documented costs that break no promise (K51, K61, K95, K97), and remainders that have no possible fix.

| Id | What happens | Outcome | Reason | Second reader |
| --- | --- | --- | --- | --- |
| K1 | A forgotten TypeScript loser takes a signal without a pause | No fix possible | A program that reads its loser later runs the same code up to the signal ([details](unread-signals.md)) | Agreed |
| K2 | Beside a running loser, a TypeScript workflow returns without its unawaited steps | Open | A fix for sleeping losers was undone: it lost a signal and paused a correct program ([details](bug-typescript-race-loser-hides-unawaited-steps.md)) | |
| K3 | Runs of journal version 1 miss a signal after a held `select` or a peek | Open | No new attempt. See also [peeks](bug-peeked-step-never-completes.md) ([details](bug-held-stop-sends-one-more.md)) | |
| K4 | Unconsumed signals end with their workflow | No bug | The workflow's code chose to end, and the manual states the rule ([manual](../docs/workflows.md#signals)) | Agreed |
| K5 | A forced recovery loses received messages silently | Partly fixed | With a backup they are delivered again. Without one the shard is held, and no fix is possible ([details](settling-a-forced-recovery.md)) | Agreed on the rest |
| K6 | An unsynced receipt can hide a rollback | Open | The default is a deliberate trade-off, and is unchanged. `--strict-receipts` removes it ([details](receipt-sync.md)) | |
| K7 | Store machines that resume from a memory snapshot serve old state for seconds | Open | Untried: treat a gap in the clocks as a reboot, and verify ([details](old-disks.md)) | |
| K8 | Five replicas continue on two old disks beside a silent voter | Open | Going on after three faults is no bug. But a forced recovery on all five discards a survivor's steps. Untried: refuse it if committed logs conflict ([details](bug-five-replicas-stop-beside-two-dead-nodes.md)) | |
| K9 | A shard restore cannot deliver some lost messages | Open | They are listed, and the target is held. Untried: keep the signal of a lost start, and pause the next workflow with that id ([details](what-a-restore-cannot-settle.md)) | Agreed on the rest |
| K10 | A session restore loses signals of runs before a `continue_as_new` | Partly fixed | They are read from the backup, or the restore is refused. Open: [those of a workflow that began later](bug-restore-drops-signals-of-later-workflow.md), if only transactions of 0.4.0 sent them ([details](bug-session-restore-loses-signals-of-earlier-runs.md)) | |
| K11 | Damage to the leader's backup queue causes a gap | Fixed | From cluster version 6, the peers repair the queue ([details](bug-damaged-queue-chunk-causes-backup-gap.md)) | |
| K12 | A long backup queue is dropped | Partly fixed | Fixed for 1,024 images, and for one process's bursts at a bucket latency of up to 500 ms. Eight processes still caused gaps on a healthy bucket. The bound of 48 MiB of pinned manifests remains, and no log line reports the drop ([details](bug-bucket-outage-drops-backup-history.md)) | |
| K13 | A restore on demand commits steps outside the backup, and may never finish | Open | Untried: finish and list the unreadable sessions, and record the admitted sessions' steps at once ([details](restore-on-demand.md)) | |
| K14 | A discard of lost history races a forced recovery | Fixed | The discard no longer deletes the recovery's packs ([details](bug-discard-passes-recovery.md)) | |
| K15 | An idle session's lost image is never replaced | Partly fixed | From cluster version 6, a missing or resized one is. A damaged one still takes `verify` and a step ([details](bug-lost-image-is-not-replaced.md)) | |
| K16 | A rename of an FTS table under 0.3.0 leaves a session unreadable | Open | No fix was attempted ([details](sqlite-build.md)) | |
| K17 | Replicas that differ serve for up to 10 s | No bug | The comparison is a second check, which only another bug or corrupt memory triggers ([details](state-hashes.md)) | Agreed |
| K18 | Rust closures with nondeterministic captures commit wrong rows after a replay | Open | No new prototype ([details](bug-typescript-closures-are-unchecked.md)) | |
| K19 | The same in Python and TypeScript, through objects that are not inspected | Open | A Python prototype found locks and function attributes, but paused correct programs ([details](bug-typescript-closures-are-unchecked.md)) | |
| K20 | A libSQL URL for an id that ends in `/db` reaches another session | No fix possible | The requests equal those of a valid URL of 0.4.0 ([details](bug-libsql-url-reaches-shorter-id.md)) | Agreed |
| K21 | After a shard restore, a changed message takes effect twice | Partly fixed | The sender pauses first. Open: [the message of a lost child](bug-lost-parent-repeats-message-of-child.md), a session that is created again after the release, and [a shifted message](bug-restored-sender-shifts-its-message.md) ([details](bug-restored-shard-repeats-changed-message.md)) | |
| K22 | A forced recovery repeats sent messages silently | Partly fixed | With a backup they are listed, and the sender is held. Without one the shard is held. Untried: list them by a scan of the live targets ([details](what-a-restore-cannot-settle.md)) | |
| K23 | A call that loses a race with a timer can be both refunded and credited | No fix possible | A lost call and a lost reply look alike, and correct programs drop sent calls too ([details](call-deadlines.md)) | Agreed |
| K24 | Values that workflow code stores in a service are not checked | Open | A prototype missed the case, and paused correct services ([details](bug-typescript-closures-are-unchecked.md)) | |
| K25 | Rust does not detect some sources of random values and time | Open | Nothing was built ([details](bug-typescript-closures-are-unchecked.md)) | |
| K26 | A Rust replay ignores the order within a message's arguments | Open | For lists, a correct program makes the same serializer calls. Untried, for tuples: a second hash ([details](bug-rust-message-hash-ignores-order.md)) | |
| K27 | After a restore, a step gets another idempotency key or message id | Partly fixed | Held futures, and changes that a record shows, now pause. Untried: derive the id of a `HashMap` input from sorted keys ([details](what-a-restore-cannot-settle.md)) | Agreed on the rest |
| K28 | Runs of journal version 1 exchange or repeat steps | Open | Their journals lack the order. Untried: a pause that also stops some correct workflows ([details](bug-upgrade-swaps-keys-behind-marker.md)) | |
| K29 | Some third-party libSQL clients forget their transaction after an error | Partly fixed | Overload no longer causes it for small requests. Untried above 8 KiB: decode the baton from a prefix. The other faults are in those clients ([details](bug-libsql-overload-is-not-busy.md)) | Agreed on the rest |
| K30 | A Django object that outlives its block uses another session | Fixed | That raises an error. That a new thread inherits no session is how context variables work ([details](bug-django-object-wrote-to-other-ledger.md)) | Agreed on the rest |
| K31 | A redelivered message has another outcome than its caller keeps | Open | It is listed, and the target is held. Untried: pause the callee if the outcome differs from the first ([details](what-a-restore-cannot-settle.md)) | |
| K32 | After an import, a pruned message runs again | Fixed | It pauses in its target. An export of 0.2.0 needs `accept_repeats` ([details](bug-import-repeats-pruned-message.md)) | |
| K33 | A session restore leaves the credit of a rerun that diverges | Partly fixed | The target pauses a changed message of a pruned run. Untried: pause a rerun that ends without a message, and name the targets in `held-work` ([details](what-a-restore-cannot-settle.md)) | |
| K34 | A write shortly after a delete gets `session_deleted` from the new session | Open | Untried: the delete's age in the refusal, or the shard's sequence in the delete's reply ([details](waits-and-budgets.md#not-done)) | |
| K35 | An imported orphan hides a new one in a renaming rebuild | Partly fixed | Fixed where SQL fills the new table only from the replaced ones. A wider rule refused valid rebuilds, and was undone ([details](bug-renaming-rebuild-hides-new-orphan.md)) | |
| K36 | Drivers store decimals as floats | Open | Untried: bind a stored raw `Decimal` as text, and round a `Numeric` to its scale. TypeScript's whole REAL is a documented mapping ([details](bug-python-django-value-ranges.md#what-remains)) | Agreed on the rest |
| K37 | A time selects a slightly later state | No bug | That is the documented precision, and an LSN is exact. By reading ([details](cut-confirmations.md)) | Agreed |
| K38 | Python replays depend on early references to the clock, and on garbage collection | Partly fixed | Async generators are fixed. The fix for the clock broke mocks, and was undone ([details](bug-python-earlier-references-escape-guards.md)) | |
| K39 | Retry now succeeds for a dropped step | Fixed | It is refused ([details](bug-retry-now-accepts-dropped-step.md)) | |
| K40 | A statement without a loop outlasts the step timeout | Fixed | A patch of SQLite checks the timeout ([details](bug-statement-without-loop-ignores-timeout.md)) | |
| K41 | A compiled workflow's messages ignore the caller's prefix | No bug | That code is the operator's, and a transfer must cross prefixes ([details](suspected-faults.md#limits-that-are-no-bugs)) | Agreed |
| K42 | Django's `Site` and cache are shared among sessions | Fixed | Each session has its `Site`. The cache's keys are the application's ([details](bug-django-current-site-was-shared.md)) | Agreed on the rest |
| K43 | Open transactions can fill the temporary disk space | Open | Options were compared, and none was built ([details](bug-token-gets-a-share-for-each-session.md)) | |
| K44 | One client can take all connections, also those of other nodes | Open | A default limit for each address would refuse clients behind a load balancer. Untried: a reserve for other nodes ([details](waits-and-budgets.md)) | Agreed on the rest |
| K45 | Every certificate of the CA has full access | No bug | That is the documented trust model. The token in drizzle-kit's URL was not examined ([details](http-security.md)) | Agreed |
| K46 | Copies of damaged files outlive a purge | Fixed | A store node deletes them after `--erasure-interval` ([details](bug-purge-leaves-copies.md)) | |
| K47 | A purge completes while a restore has copies | Fixed | It waits for a restore's record, which `compare-messages` now writes before it reads. The source's backup is another cluster's ([details](bug-purge-leaves-copies.md)) | Agreed on the rest |
| K48 | Deleted rows stay in packs until a vacuum | No bug | The manual gives the procedure ([details](discarding-history.md)) | Agreed |
| K49 | A purge cannot reach a session that only a lost history has | Open | Nothing maps its id to its objects. Untried: store that map before the first bulk pack ([details](bug-purge-leaves-copies.md)) | |
| K50 | The upgrade from 0.3.0 reports a pending purge as complete early | Open | The objects are still deleted. Untried: one purge that waits for the garbage list ([details](bug-purge-leaves-copies.md)) | |
| K51 | A deleted session's id stays, and exports carry free pages | Open | Both are documented, and a vacuum removes the pages. Untried: a keyed hash of the id in the tombstone ([details](bug-purge-leaves-copies.md)) | |
| K52 | Month end on a million ledgers fails requests and delays timers | Partly fixed | One later run, on faster machines, failed none. Its p99 and the backup's age miss their targets ([details](suspected-faults.md#other-evidence)) | |
| K53 | The fleet fails requests from empty caches | Partly fixed | One process's share now fails none. Sixty machines have not run it again ([details](wake-cost.md)) | |
| K54 | Three replicas wait for a third node after overlapping crashes | No fix possible | The alternative lets an old disk vote ([details](bug-wait-for-a-third-node.md)) | Agreed |
| K55 | A migration or decoder that causes a `SIGKILL` ends processes without a limit | Open | Options were compared, and none was built ([details](bug-uncounted-crashes.md)) | |
| K56 | So does a short Rust workflow whose starts have new keys | Open | As K55 ([details](bug-uncounted-crashes.md)) | |
| K57 | A slow transaction function never commits under contention | Partly fixed | Functions of up to 5 s commit. Slower ones do not, and a worker's function still has no timeout ([details](contended-transactions.md)) | |
| K58 | A registered Drizzle migration fails only on real rows | Open | Untried: a stricter trial for migrations that are appended to a prefix with sessions ([details](foreign-keys-from-changed-rows.md#a-registered-migration-from-drizzle)) | |
| K59 | Many wakes slow the active ledgers | Partly fixed | In one later run the small ledgers' p99 rose to 60 ms instead of 3.9 s. The target is still missed ([details](suspected-faults.md#other-evidence)) | |
| K60 | Throughput falls under overload | Partly fixed | It is 84 to 113% of the capacity at five times that load, and 76% for the Python worker ([details](past-saturation.md)) | |
| K61 | Offloaded sessions need the bucket, and a restart loses their cached indexes | Open | The first is what offloading means, and both are documented. Untried: keep the indexes in the disk cache ([details](waits-and-budgets.md)) | Agreed on the rest |
| K62 | A tokio timer inside `Shared` never expires | Fixed | It pauses the workflow, as other tokio timers do ([details](bug-shared-timer-never-expires.md)) | |
| K63 | A closure that retries every SQL error hangs | Open | A fix was undone: it blocked a session for a whole outage of the bucket, and paused a workflow that should fail at its step timeout ([details](bug-closure-ignores-interruption.md)) | |
| K64 | In a bucket outage, a large step blocks its session at each attempt | Partly fixed | With a silent bucket it takes 19 s once, and then 1 s. One that refuses only uploads still costs 15 s each time ([details](bug-refused-upload-blocks-session.md)) | |
| K65 | Five replicas wait after two empty disks beside a dead voter | No fix possible | Each alternative loses steps or waits after only two faults ([details](bug-two-empty-disks-wait-for-a-dead-voter.md)) | Agreed |
| K66 | After a clock jump, workflows wait while half of the store nodes are down | Fixed | Half of the nodes can confirm the system clock. Fewer cannot ([details](bug-clock-check-asks-one-zone.md)) | Agreed on the rest |
| K67 | An unreadable log keeps a store node from starting | Open | No new attempt. Giving up logs after a transient error could lose steps ([details](bug-unreadable-sector-stops-store.md)) | |
| K68 | Some crashing code is paused one crash late | Partly fixed | [The decoder](bug-suspect-runs-in-two-processes.md) is fixed. The abort of a spawned thread is not ([details](bug-uncounted-crashes.md)) | |
| K69 | Unrelated kills pause a correct workflow | Open | A fix for kills during different steps was undone: it caused a crash loop. Untried: let such a pause expire. Losses of workers were not examined ([details](bug-one-kill-pauses-workflow.md)) | |
| K70 | A restored cluster of 0.2.0 or 0.3.0 holds workflows or stops at the upgrade | Open | The stored hold equals a real one. Untried, if the replicas differ: adopt the one with the latest stage ([details](stale-archive-state.md)) | |
| K71 | A large restored tail never arrives over a slow link | Fixed | Each part restarts the timeout ([details](bug-rebuilt-image-exceeds-a-frame.md)) | |
| K72 | A full store disk cannot delete moved replicas | Open | Two options were compared, and neither was built ([details](bug-full-disk-keeps-moved-replica.md)) | |
| K73 | `skip-bucket-check` succeeds for shards that still wait | Partly fixed | It now fails. The wait has no fix. `/readyz` stays 200; untried: list the waiting shards there ([details](bug-skipped-bucket-check-reports-success.md)) | Agreed on the rest |
| K74 | A change to three replicas can select two that have just died | No fix possible | Two deaths exceed what three replicas tolerate ([details](bug-five-replicas-stop-beside-two-dead-nodes.md)) | Agreed |
| K75 | Concurrent restores or recoveries of one shard interfere | Open | No fix was attempted ([details](bug-concurrent-restores-fence-each-other.md)) | |
| K76 | A message waits behind an undeliverable one, or for its target's shard | No bug | These stated limits lose nothing, and follow in part from the promised order ([manual](../docs/messages.md#limits)) | Agreed |
| K77 | Sessions that wait for the bucket delay the timers of hot ones | Partly fixed | Fixed, unless `--max-open-sessions` is very small. By reading, over 65,536 due sessions of one process in one shard still hide later ones ([details](bug-due-sessions-filled-the-session-table.md)) | |
| K78 | Healthy serving processes are removed as slow | Partly fixed | One cause is fixed, on a simulated clock. The removal at a first pause above 0.6 s has no fix ([details](bug-common-delays-exclude-servers.md)) | Agreed on the rest |
| K79 | One tenant's overload raised the others' latency before 0.3.0 | Not examined | It needs a quiet machine, and was not measured again ([details](past-saturation.md)) | |
| K80 | A node's exit can end in a `SIGSEGV` | Fixed | Its threads are joined ([details](bug-crash-at-exit.md)) | |
| K81 | The checks of closures pause correct Python and TypeScript workflows | Partly fixed | What remains is a late service that is a container, a record or a closure ([details](bug-closure-checks-pause-correct-code.md)) | |
| K82 | Rust's checks fail a tracing subscriber's UUIDs and a `HashMap`'s JSON | Partly fixed | The JSON and draws for new spans and events are fixed. Draws in the other callbacks are not ([details](bug-closure-checks-pause-correct-code.md)) | |
| K83 | The checks of closures take quadratic time | Partly fixed | Production reads a bounded amount. The test engines stay quadratic ([details](bounded-closure-checks.md)) | |
| K84 | A forwarded clone fails when its owner is removed as slow | Fixed | It waits for as long as that owner responds ([details](bug-clone-fails-when-its-owner-is-removed.md)) | |
| K85 | A valid key update beside an expression index fails | Fixed | A patch of SQLite ([details](bug-expression-index-hides-orphan.md)) | |
| K86 | An intended null or NaN pauses a Rust workflow | Open | No new attempt. It serializes as a lossy value does ([details](bug-intended-null-pauses-workflow.md)) | |
| K87 | An attempt that never yields outlasts its timeout | Open | A cooperative budget ended it, but hung a correct closure ([details](bug-attempt-timeout-overruns.md)) | |
| K88 | A restored cluster refuses starts until a worker connects | Fixed | The restore gets the workers' names ([details](bug-restored-cluster-lacks-worker-names.md)) | |
| K89 | A request for a past snapshot can create two | Open | Not attempted. It needs a stored request id for each hold ([details](bug-late-copy-of-a-write.md)) | |
| K90 | A `Semaphore` pauses a correct run of journal version 1 | No fix possible | A program that needs the pause shows the same polls ([details](bug-semaphore-pauses-earlier-workflow.md)) | Agreed |
| K91 | Some retries of failed workflows are refused or fail again | No bug | The documented refusal prevents a wrong result, and a retry behaves as an outage does ([details](retry-as-crash-recovery.md)) | Agreed |
| K92 | A parent table cannot be dropped before its cascading child | Partly fixed | Fixed in requests and migration scripts. Closures, interactive transactions and rolled-back drops are still refused ([details](bug-parent-dropped-before-child-is-refused.md)) | |
| K93 | libSQL refuses SQLite's counters, and a failed `drizzle-kit push` leaves a table | Partly fixed | The counters are documented refusals. The table stays unless a row has a cascading key ([details](bug-drizzle-push-leaves-new-table.md)) | Agreed on the rest |
| K94 | Other correct workflows pause | Open | TypeScript's exception for sleeping losers was undone. The manual excludes both Rust forms ([details](bug-typescript-race-loser-hides-unawaited-steps.md)) | Agreed on the rest |
| K95 | A move of a session repeats its external calls in progress | Open | No promise is broken, as calls are at least once. Untried: send the result to the new owner, or let a drain wait ([details](planned-stops.md)) | |
| K96 | A lowered hot budget refuses new snapshots finally | No bug | The limit is really exceeded ([details](waits-and-budgets.md#limits-that-were-judged-no-bugs)) | Agreed |
| K97 | A load in steps of 1 MB writes ten times its size to the backup | Open | A stated cost. Untried: an image that names earlier hot packs ([details](bug-large-steps-multiply-the-backup.md)) | |
| K98 | A drain puts two replicas into one zone | Fixed | From cluster version 6, it waits for room ([details](bug-drain-puts-two-replicas-in-one-zone.md)) | |
| K99 | A late PUT leaves the record of the latest upload stale for an hour | Fixed | It is repaired within a minute ([details](rotating-backup-records.md)) | |
| K100 | An imported `sleep` escapes Python's check for blocking calls | Open | On Python 3.11 and 3.12. Its fix was undone with K38's ([details](bug-python-earlier-references-escape-guards.md)) | |
| K101 | A search can return an empty first page | No bug | The page has a cursor, and no match is missed ([details](suspected-faults.md#limits-that-are-no-bugs)) | Agreed |
| K102 | The known issues omit bugs, and some lack a test | Partly fixed | The open bugs of this table are listed, as described above. Not all have an expected failure ([manual](../docs/known-issues.md)) | |
| K103 | Serving processes vanished around a SIGSTOP | Not reproduced | 2,205 pauses under load ended none. The cause is unproven ([details](suspected-faults.md#new-attempts)) | |
| K104 | A resumed process did not rejoin | Not reproduced | 105 removals and 108 runs of the test. Unexplained ([details](suspected-faults.md#new-attempts)) | |
| K105 | Two fault tests failed without an explanation | Not reproduced | 122 and 2,682 runs ([details](suspected-faults.md#new-attempts)) | |
| K106 | Overload may end worse in 0.4.0 than before | No bug | It did not, in three alternating runs ([details](where-the-time-goes.md#overload-on-sixty-machines)) | Agreed |
| K107 | The watchdog replaces preempted workers | Fixed | Confirmed, and measured on one machine ([details](month-end-waste.md)) | |
| K108 | Small ledgers waited for seconds during a bucket fault | No bug | In one run each, they waited only if offloaded and without a local copy, which is the stated cost. The first run was never traced ([details](suspected-faults.md#new-attempts)) | Agreed |
| K109 | A power loss with five replicas failed steps on a busy machine | Not reproduced | Three runs of 9,000 steps, on five store nodes instead of twelve ([details](suspected-faults.md#new-attempts)) | |
| K110 | The p99 tripled in a run's tenth minute | Not reproduced | It did not recur, and its cause is unknown ([details](long-run-tail.md)) | |
| K111 | One run at 100,000 steps a second had 849 retries | Not examined | Never traced. Another setup had none at 280,000 ([details](suspected-faults.md#other-evidence)) | |
| K112 | The p99 rose ninefold after a store node's SIGSTOP | Not examined | No new evidence ([details](takeover-cost.md)) | |
| K113 | Three rules for removing slow processes have run only in tests | Not examined | No new evidence ([details](suspected-faults.md#other-evidence)) | |
| K114 | Returning sessions can exceed the free room of the hot tier | No bug | They exceed only the target of 70%, never the budget. By reading ([details](waits-and-budgets.md#limits-that-were-judged-no-bugs)) | Agreed |
| K115 | Part of an idle ledger's memory is unexplained | Not examined | No new evidence ([details](idle-tiering.md)) | |
| K116 | Stalls of earlier releases were never traced | Not examined | No new evidence ([details](suspected-faults.md#other-evidence)) | |
| K117 | Two searches of the five-voter model are unfinished | Not examined | No new evidence ([details](five-replicas.md)) | |
| K118 | The independent check of 0.4.0 omitted many features and faults | Not examined | A gap in coverage, which was not checked item by item ([details](promise-check-of-0.4.0.md)) | |
| K119 | Amazon S3, TLS to the bucket, Kubernetes and a fleet of large ledgers are untested | Not examined | Still never run ([details](suspected-faults.md#other-evidence)) | |
| K120 | Assumption: restored store disks are declared | No fix possible | Nothing shows the rollback if the bucket is down and every receipt is lost. See K6 and K7 ([manual](../docs/guarantees.md#assumptions)) | Agreed |
| K121 | Assumption: lost nodes stay off, and the operator reconciles messages | No fix possible | The second half now applies only without a backup. See K5 and K22 ([details](settling-a-forced-recovery.md)) | Agreed |
| K122 | Assumption: the bucket's contents are not replaced | No fix possible | The manual's argument holds ([manual](../docs/guarantees.md#assumptions)) | Agreed |
| K123 | Assumption: a cluster is declared as a restore's target | No bug | The refusal loses nothing, and a mandatory flag would break 0.4.0's manual ([details](forced-recovery-intent.md)) | Agreed |
| K124 | Assumption: separate exports are no consistent cut | No fix possible | The manual's argument holds ([manual](../docs/guarantees.md#assumptions)) | Agreed |
| K125 | Assumption: a restored workflow repeats its steps | Partly fixed | Held futures and concurrent steps now pause. It holds for ordered steps without a record. K27 has an untried fix for a `HashMap` ([details](one-mark-for-every-restore.md)) | Agreed on the rest |
| K126 | Assumption: workflow code shares no state with its process | No fix possible | It holds for what a step's function stores. The rest is the open bug K24 ([details](closures-and-replay.md)) | Agreed |
| K127 | Assumption: a call that loses a race can take effect | No fix possible | As K23 ([details](call-deadlines.md)) | Agreed |
| K128 | Assumption: one step does not meet three losses of its process | No fix possible | It holds for some number of losses. See K69 ([details](crash-attribution.md)) | Agreed |
| K129 | Assumption: a time is as accurate as the clocks | No fix possible | The manual's argument holds, and an LSN is exact ([manual](../docs/guarantees.md#assumptions)) | Agreed |
| K130 | Assumption: the bucket keeps up | Partly fixed | It no longer includes the 4 s and the 1,024 images. Small ledgers must commit without the bucket. Untried: refuse large steps before the queue is dropped ([details](bug-bucket-outage-drops-backup-history.md)) | Agreed on the rest |
