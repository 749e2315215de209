# An independent check of the promises of 0.4.0

A model that wrote none of the code listed what the requirements and the manual promise, recorded what clients and workers sent and received under faults, and checked the record.
**No run lost, repeated or garbled a step.** Directed cases found two wrong errors and a way for a serving process to crash. Those are fixed.
Another model, which wrote none of the code either, [repeated the check](#the-repeat-on-the-final-code) on the final code, af41bf9f, and found no broken promise.

## Method

The check is outside the repository, and shares no code with the audit or the fault harness. Each write appends a row with a random nonce to its ledger, changes a balance, and may rewrite a range of 1 KiB rows.
So each reply identifies one committed state, which the rules compare with the ledger's final export.

- **Load.** 130 ledgers of up to 6 MiB with uneven traffic, and two ids that are deleted again and again. About 160 calls a second go through the Rust, TypeScript and both Python clients: on the stream, over HTTP,
  and with a retry timeout of 1 s, which makes them give up. Two Python and two TypeScript workers run payments against a mock bank, and transfers between ledgers.
- **Faults.** Five independent loops disturb three serving processes, the store nodes, the workers, the bucket and single connections. They overlap, but disks are lost only within the fault model.
- **Progress.** After the faults, every workflow must finish without a restart, and without a request that could wake its session.
- **Restores.** The latest cut, and one from the time of the faults, are restored into new clusters of 2 to 4 shards. The second is released, and its workflows must finish with each step present once.

## The promises

B stands for the five basic promises. The other letters stand for the manual's guarantees, transactions, workflows and workers, messages, backup, idle ledgers, erasure, replicas, libSQL and clients. *Directed* is a case that was set up by script.

| | Promise | Rule |
| --- | --- | --- |
| B1 | An acknowledged step survives any crash, in whichever tier | `durability`: its nonce is in the export, at its position |
| B2 | A database matches its journal, with no partial transaction | `atomicity`: balance and ranges equal a replay of the rows. `journal`: the keys of both agree, in order |
| B3 | One process commits at a time, and a former owner's writes never show | `linearizability`, `reads`, `not_committed` |
| B4 | A reader sees one complete state, and cleanup deletes nothing in use | `reads`, `snapshots`, `verification`. `error_codes`: no `corrupt_data` |
| B5 | In an outage of the bucket, steps are delayed or refused, never acknowledged early | `durability`, with outages and a hot budget down to 40 MiB |
| G1 | Steps, queries and the creation of snapshots are linearizable | `linearizability`. Clones and exports under load: not checked |
| G2 | A key commits once, and every retry gets the first reply | `exactly_once`, also from three clients at once and with another body |
| G3 | `not_committed` is final, and after `unknown` a step is wholly present or absent | `not_committed`, `atomicity` |
| G4 | A snapshot keeps its state until its `ttl_ms` | `snapshots`. Directed: through restores and deletes |
| G5 | No retry recreates a deleted session or runs in its successor | `deleted_sessions`. Messages to deleted sessions: not checked |
| G6 | Only a write within about 3 s of a delete gets `session_deleted` | `error_codes`, for ids that were never deleted. Directed: **broken, finding 1** |
| G7 | A shard that lacks acknowledged steps refuses to serve | Directed: all three disks old, and no cache directories |
| G8 | A fault costs only time | `progress`, `exits`: no process ends by itself. Directed: **finding 2** |
| G9 | Damaged bytes are repaired or reported. A process uses only its own cluster's objects. No pack's key is written twice | The last by `pack_keys`, in the repeat. The others: not checked |
| T1 | An interactive transaction is serializable, and returns the result of the run that committed | `serializability`: what it read is the state just before its row |
| T2 | A rollback leaves nothing, and a read-only transaction sees one state | `not_committed`, `reads` |
| T3 | A start in a commit is atomic with it | `workflow_starts`. A signal in a commit: not checked |
| W1 | A workflow's transactions commit once and in order, and a failed one rolls back | `workflow_steps` |
| W2 | An id starts one workflow | `workflow_starts` |
| W3 | An external call follows durable steps, under one key for each step, also after a restore | `external_calls`: it carries the previous step's nonce |
| W4 | A timer is never early, and expires once, also beside one wrong clock | `timers` |
| W5 | An acknowledged signal is taken once, oldest first, through timeouts and `continue_as_new` | `workflow_steps`, `messages` |
| W6 | A worker's failure is no result, and only one run of a function commits | `worker_runs`, `workflow_steps`, `progress` |
| W7 | Cancellation by a client, retries, schedules, versions, pauses of faulty code, workflows in Rust | Workflows in Rust: by the audit, in the repeat. The others: no rule |
| M1 | `send`, `call` and `send_signal` take effect once, in order, across languages | `messages`: also the outputs of concurrent children |
| M2 | A call that is `is_not_run()` at its deadline has no effect | `messages` |
| K1 | A restore has every step acknowledged before its time, and none that began after `--at` | `cut` |
| K2 | A cut is consistent: no message is lost or repeated | `cut`, and W1 and M1 after the release. Directed: 24 cuts under dense transfers |
| K3 | Workflows are held until the release, and a repeated keyed write commits once | `cut`, `durability`, `exactly_once` |
| K4 | An LSN within the retention selects its exact state, unless a gap is listed | `snapshots`. Selection of a snapshot by time: not checked |
| K5 | A session's restore is one step that undoes exactly the steps since | `session_restores`. Directed: repeated commits, reruns of transfers, **finding 3** |
| K6 | Restores on demand, interrupted restores, forced recovery | Not checked |
| I1 | Ledgers leave and return unchanged, and an offloaded one wakes for its timer | All rules. Directed: 20 timers come due during a power loss and an outage of the bucket |
| E1 | A purge removes the session from the bucket and from every restore, and spares the others | `erasure`: a random value is in the bucket before, and not after. Directed: three incarnations and a clone |
| E2 | The time limits for store files and caches | Not checked |
| R1 | Three replicas survive one empty or old disk, and five survive two at once | All rules. Zones and changes of the count: not checked |
| L1 | A libSQL transaction is serializable, and `SQLITE_BUSY` has committed nothing | `serializability`, `not_committed`, in Hrana itself. Its client libraries: not checked |
| C1 | A client retries without a second commit, and its `outcome` covers all attempts | G2 and G3 for each client. TLS and tokens: in the repeat. Load balancers: not checked |

Latency, throughput and the target sizes were not checked. The machine was overloaded, and until the repeat the nodes kept their data on a memory file system. A kill drops no unsynced write, so nothing here tests fsync.

## Runs

All 23 rules hold in each. The backup's retention was 45 s from seed 7 on. Before that it was a day, so cleanup had almost nothing to delete.

| Seed | Commit | Replicas | Seconds | Variation | Calls | Faults | Offloads | Returns |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 544f3115 | 5 | 150 | | 27,543 | 83 | 92 | 79 |
| 3 | 544f3115 | 3 | 150 | | 26,234 | 84 | 84 | 42 |
| 5 | 544f3115 | 3 | 200 | Budget of 40 MiB, not 80. One listed gap | 30,900 | 102 | 257 | 95 |
| 6 | 544f3115 | 5 | 200 | Denser faults, budget of 64 MiB | 28,198 | 138 | 157 | 100 |
| 7 | 544f3115 | 3 | 100 | | 17,604 | 51 | 67 | 45 |
| 9 | 544f3115 | 3 | 120 | One serving process's clock an hour ahead | 21,527 | 58 | 107 | 62 |
| 10 | 544f3115 | 5 | 180 | Release build, commits through the leader | 27,556 | 100 | 105 | 102 |
| 13 | f0c71ab9 | 3 | 200 | | 30,614 | 101 | 86 | 72 |
| 14 | f0c71ab9 | 5 | 200 | Denser faults | 31,916 | 122 | 145 | 132 |
| 15 | f0c71ab9 | 3 | 130 | That clock an hour behind | 23,913 | 70 | 57 | 38 |
| 16 | f0c71ab9 | 5 | 130 | Budget of 40 MiB | 23,620 | 65 | 268 | 108 |

| In total | Count |
| --- | --- |
| Successful calls | 266,323: about 88,000 through each language, and 1,475 in Hrana |
| Among them | 119,073 batches, 25,556 interactive transactions, 75,861 reads, 1,389 snapshots, 16,691 starts, 21,301 signals, 449 deletes, 204 session restores |
| Errors, with the intended ones | 16,147 `not_committed` and 7,155 `unknown`. 158 writes committed without any acknowledgement |
| Workflows | 25,255, with 47,770 runs of transaction functions, and 21,313 external attempts under 18,845 keys |
| Faults | 974: serving processes 182, store nodes 160 (62 with empty or old disks), all nodes at once 39, workers 277, bucket 128, connections 188 |
| Tiers, from the metrics | 1,425 offloads, 812 demotions, 63 onloads, 210 promotions, 215 compactions. About 2,900 objects were deleted |
| Restored cuts | 22, with 524 unfinished workflows |
| Process exits | 1,024, each after the check's own SIGKILL or SIGTERM |

### The rules can fail

After each run, 34 corruptions of its record are checked, at least one for each rule. Each made its rule fail. Planted defects of the debug build:

| Defect | Result |
| --- | --- |
| `no_epoch_check_on_read` | `linearizability`: three stale reads in 60 s |
| `cleanup_ignores_pins` | `error_codes`, `progress`, `cut` and `verification` |
| `offload_omits_tail` | The store refuses the offload, so the run ends in its setup |
| `no_cut_order` | **Missed** in four cuts of the random load. The directed case shows it in 1 of 24 cuts, and none of 24 without it. The repeat has [a stronger case](#new-directed-cases) |

### Mistakes of the check

Three runs first failed because of the check. Two rules forbade what the manual states: the cancellation of a called workflow at its deadline, and `limit_exceeded` for snapshots that keep too many hot bytes (seed 5).
They were corrected, and the same records checked again. Seed 9 first shifted a clock with `QUIRELOG_CLOCK_OFFSET_MS`, which shifts the store nodes' answers too, so timers were early. It was repeated with libfaketime.

## Findings

These are their states at f0c71ab9.

**1. A live session was reported as deleted, long after the delete.** An id was deleted and created again. Ten seconds later its owner was paused during an idle client's next write, which got a final `session_deleted`:
9 of 9 calls in the three languages, and 0 of 9 without the pause. The client asked only the silent owner for a recent sequence, and went on with its old one. A new client has the sequence 0, so for it a delete of any age counted.
[b3997242 fixed it](bug-live-session-reported-deleted.md): 18 of 18 calls now succeed.

The documented case of a hedged write that meets a restore behaves as stated. During a cluster's restore, all three clients got `session_deleted` with `unknown` for an id that the source had recreated, and succeeded for
one that was never deleted. During a session's restore they got it for an id that had just been deleted. None of those writes had run. Each successful one was present once, or undone by the restore.

**2. A serving process can crash in `pthread_detach`.** `Standby::drop` calls `shutdown_background`, which detaches a thread that may be exiting, up to about 1.5 times a second. glibc reads the thread's descriptor after it has marked it
as detached (its bug 19951), and by then the stack can be unmapped. A crash of the command line had its fault address at exactly that instruction.

| Delay in `pthread_detach` | Cache of thread stacks | Calls | SIGSEGVs |
| --- | --- | --- | --- |
| 300 ms before that read | None | 156 | 11 |
| 300 ms before the mark | None | 101 | 0 |
| 20 or 300 ms before that read | Default | 313 | 0 |

No process crashed without both changes, also in 300 short pauses and one of 50 s. So this is a possible cause of the two earlier exits around a SIGSTOP, not a proven one. A harness can cause the same symptom:
if the parent of a paused process exits and orphans its process group, the kernel sends SIGHUP, which ends a serving process. An exit code of -11 or -1 tells them apart.

**3. A restore blames the backup for a concurrent write.** A deleted session is restored by its LSN. If a write creates the id again meanwhile and reaches that LSN, the restore selects the new incarnation, and answers `not_found`:
"the backup has no state of session at its delete". That is false, and the manual promises `already_exists`. It happened in 9 of 9 tries. With a higher LSN the reply is right, and without the write the restore succeeds. Nothing is lost.

Both are fixed. With [the standby's fix](bug-crash-at-exit.md), the first row's setup had no crash in 91 calls, and 6 of 6 such restores got `already_exists`.

## The repeat on the final code

The clients and workers were rebuilt from each commit, and all builds were debug builds. The check gained TLS with tokens (`admin` for clients, `write` for workers), and a 24th rule for the runs on af41bf9f:
`pack_keys` found none of 2,204 packs written with two contents.

| Seed | Commit | Replicas | Seconds | Data on | Variation | Calls | Faults | Offloads | Returns | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | d9b4fbd9 | 3 | 170 | Memory | TLS and tokens | 31,418 | 85 | 132 | 76 | Pass |
| 102 | d9b4fbd9 | 5 | 170 | Disk | | 29,691 | 90 | 131 | 64 | Pass |
| 103 | d9b4fbd9 | 3 | 200 | Disk | Budget of 40 MiB, one clock an hour ahead | 34,435 | 104 | 427 | 157 | **`snapshots` failed**, see below |
| 104 | d9b4fbd9 | 5 | 240 | Disk | TLS and tokens, denser faults | 39,595 | 171 | 150 | 83 | Pass |
| 105 | d9b4fbd9 | 3 | 170 | Memory | Commits through the leader | 29,125 | 87 | 136 | 69 | Pass |
| 103 | af41bf9f | 3 | 200 | Disk | As above. Two listed gaps | 32,234 | 103 | 360 | 141 | Pass |
| 111 | af41bf9f | 3 | 200 | Disk | | 28,882 | 107 | 77 | 64 | Pass |
| 112 | af41bf9f | 5 | 200 | Disk | TLS and tokens | 31,087 | 96 | 199 | 101 | Pass |
| 113 | af41bf9f | 3 | 170 | Disk | TLS and tokens | 29,912 | 82 | 109 | 62 | Pass |
| 114 | af41bf9f | 5 | 170 | Disk | Denser faults | 25,425 | 119 | 75 | 42 | Pass |

Together they have 311,804 calls, 27,368 workflows, 1,044 faults and 21 restored cuts. Each of the 1,008 process exits followed the check's own SIGKILL or SIGTERM. In each run that passed, every corruption of the record made its rule fail.

**The failure of seed 103 was the check's.** A session's restore got `not_found` for a step in a gap of the backup, and its error named that gap. The check read the list of gaps only at the end, when that one had expired.
It now reads the list every second, and excuses a missing state only if a gap covers its step. Before, any gap excused all of them. With that budget a shard has about 3 MiB free, and one step writes up to 2.5 MiB,
which is outside [the assumption](../docs/guarantees.md#the-bucket-keeps-up-with-the-slowed-steps). No log line says why a queue was dropped, so that cause is inferred.

**Workflows in Rust.** `python3 -m audit run-local` ran all its scenarios with the seed 4101 on d9b4fbd9 and 4102 on af41bf9f. It found no violation in 143,703 and 143,779 attempts under load, nor in its eleven cases of lost disks.

**The earlier directed cases** hold: all 17 without a planted defect on d9b4fbd9, and 13 of them on af41bf9f, which leaves out three controls and the first case for cuts. With the setup that crashed in finding 2, no process exited in 184 delayed calls.

**Planted defects** show that two rules are less sensitive than the first check suggested. `no_epoch_check_on_read` failed `linearizability` in only 1 of 4 runs of 60 to 100 s.
The first directed case for cuts missed `no_cut_order` in all 24 cuts.

### New directed cases

**Late marks (K2).** The process that creates the cuts loses a quarter of its packets to the store nodes, so its marks reach four shards at different times. The 12 sessions are moved to the other two processes, and run about 35 transfers a second.

| Commit | Defect | Distinct cuts | Cuts with an effect that lacks its cause | Transfers in flight in the released cuts | Of those, lost or repeated |
| --- | --- | --- | --- | --- | --- |
| d9b4fbd9 | `no_cut_order` | 22 | 7 | | |
| d9b4fbd9 | None | 22 | 0 | 373 | 0 |
| af41bf9f | None | 20 | 0 | 474 | 0 |

**The restore of a shard.** Under transfers of both workers, the bucket is down for 3 s, and then three of six store nodes lose their disks, with two of four shards. After `backup restore-shard`, a serving process is killed 50 ms into the release, which is then repeated.
In four runs on d9b4fbd9 and one on af41bf9f, 300 acknowledged starts were lost, all in the lost shards, and 2,253 messages were delivered again. No step was repeated, every surviving debit got its credits,
and the report listed exactly the credits that have no debit.

### Second readings

| Commit | Result |
| --- | --- |
| 16fd08dd | A conflicting replay is repeated at most 8 times in one load, each time in a new run that executes no step. So it cannot lose or repeat one |
| 71f645ae | It adds refusals, rows of the report and holds, and no loop. The directed case above agrees |
| 3a9eb761 | The loader tries again only under the condition with which the placement selects workers, so it cannot spin |
| 698b66c6 | As strict in four tests. The fifth no longer required bulk packs in the restored cluster, though it had them in 16 of 16 restores. 79078a9e requires them again whenever the source has them |
| ee557989 | The argument holds for a marked service, but the assumption covered only values that a step stores. A random value that workflow code stored in one reached two external calls as two values, while an unmarked object paused the workflow. 79078a9e widens the assumption |
