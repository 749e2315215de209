# One kill during a step pauses a workflow that an earlier kill made a suspect

**Status.** Open.

**Found by** an independent model tester of limits and tiers.

**Symptom.** A serving process was killed within 1 s after an overdue workflow had committed a step. Its successor was killed once during the next step. The workflow, a
`sql_script`, was paused with "its code ended a serving process". With 1.5 s before the first kill it completed.

**Cause.** By reading: `crates/workflow/src/runtime/crashes.rs` ends the tracking up to 1 s after the commit, and `crates/state/src/control/crash_table.rs` stores `Suspected`
without a position in the journal. So progress does not clear it.

**A fix that was undone.** `2defd066` made the journal's length part of a suspect's name, and the next owner cleared the evidence against any other length. That fixed this case. But a model tester ran a batch
of four concurrent calls, one of which aborted on a spawned thread after 300 ms. Other branches committed before each crash, so each owner cleared the evidence: 16 crashes without a pause, against two before.
An outage is worse than a needless pause. The length of a journal does not identify the code in progress.

| Option | Verdict |
| --- | --- |
| Report the commit at once | Not built. It leaves a window of a round trip, and causes the same crash loop |
| Name the oldest unfinished step or branch | Untried. The runtime knows it only after a replay, which is itself suspected code. It would also fix [slow crashes beside a branch](bug-uncounted-crashes.md#progress-of-another-branch) |
| Count losses across steps, up to a higher limit | Untried. Guilty code would end more processes |
| Let a blame without any crash report expire, after a delay that doubles | Untried. A correct workflow would need no manual resume, and guilty code would cause logarithmically many crashes |

**Tests.** `known_issue_kills_during_different_steps_pause_no_workflow` in the ledger example's `crashes.rs`. Any fix must also pass
`workflow_whose_thread_aborts_is_paused_although_another_branch_commits_before_each_crash` there.
