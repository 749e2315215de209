# Workflows that held the loser of a race stayed in memory for good

**Found by** an independent model tester of the Rust SDK.

**How it showed.** 2,100 workflows waited for a signal with a suspended `run` step in scope. No other workflow of the session began.

**Cause.** Any attempt kept its workflow in memory, but a suspended one is not polled, so it neither ends nor times out.

**Fix.** A suspended attempt keeps it for 60 s, or for 2 s while others wait. See [waits-and-budgets.md](waits-and-budgets.md).

**Test.** `residency::suspended_attempt_keeps_its_workflow_for_a_minute_and_is_repeated_with_its_key`, and `workflow_limits::workflows_with_suspended_attempts_leave_memory_for_a_backlog`.

**Cost.** An attempt that the code awaits again after its eviction is repeated, with the same number and key, as after a move.
