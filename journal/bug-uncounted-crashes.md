# Crashes that name no code are counted late, or not at all

**Status.** Open. All cases need a crash that [attribution](crash-attribution.md) cannot tie to a thread.

**Several suspects.** A workflow whose spawned thread aborts takes three crashes if another workflow is in progress in the process. Two are possible, because a fatal signal is no machine failure: isolate all inherited code after the
first. That was not built. One abort anywhere in the program, or one `exit` of an embedding program, would then run every workflow that was in progress one at a time, each for the length of its external call.

**Late requests.** A migration or a decoder has no due time unless a workflow waits for it. It is tracked only if its request comes within 1 s of the failover, as the repeat of a forwarder or a client does.
A longer period costs each start and each new session a round trip to the control group, so it is ten minutes only after a crash that was reported without a name, which the control group tells the processes.
After a `SIGKILL`, which looks like a machine's failure, a later request still ends a process each time.

The same holds for a [short Rust workflow](one-record-workflows.md) whose start is repeated under a new key, since it leaves no row.

| Option, not built | Why |
| --- | --- |
| Track all such code for ten minutes after any loss | Every start then waits for the control group, and short workflows lose their single record, when the cluster has the least to spare |
| The same for a few requests a second | Misses the fatal request under load, and two kills would fail a long migration for good |
| A record in the cache directory, read at the restart | Needs no round trip, and is the one left to try. It helps only where a process returns to its directory |

**Why not name a spawned thread's parent?** A thread inherits some settings from its creator, such as its name. But a pool's threads outlive the code that made the pool grow, so that would blame innocent workflows.

A third case, [one suspect in two processes](bug-suspect-runs-in-two-processes.md), is fixed.

**Tests.** `known_issue_workflow_whose_thread_aborts_beside_another_is_paused_after_two_crashes` and `migration_whose_thread_aborts_fails_although_its_requests_come_late` in the ledger example's `crashes.rs`.
The expected failures for late requests are `known_issue_migration_that_kills_its_process_fails_although_its_requests_come_late` and
`known_issue_input_whose_decoder_kills_its_process_is_refused_although_its_requests_come_late`. That for short workflows is `known_issue_short_workflow_that_kills_its_process_is_paused_although_its_starts_have_new_keys`.

## Progress of another branch

Any step of a workflow ends its suspicion at the next check, which runs once a second. So a branch that crashes over 1 s after its start is never blamed while another branch keeps committing, unless the crash names the workflow.
[The options](bug-one-kill-pauses-workflow.md) are untried. With an abort after 2 s, the only serving process crashed 15 times in 37 s without a pause.
The test is `known_issue_workflow_whose_thread_aborts_late_beside_a_committing_branch_is_paused`.
