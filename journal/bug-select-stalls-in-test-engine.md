# `tokio::select!` stalled a workflow in `TestEngine`

**Found by** an independent model tester who reviewed the fix in `bug-poll-count-swaps-steps.md`.

**Symptom.** A workflow that took 1,000 steps inside `tokio::select!` with `biased;` stayed `waiting` in `TestEngine`. A serving process completed it.

**Cause.** That macro polls no branch while its task's cooperative budget is exhausted, so the executor saw a workflow that had stopped at its waits. A serving process
polls workflow code inside `block_in_place`, which lifts the budget. A current-thread runtime does not.

**Fix.** The function is polled with `tokio::task::unconstrained`. The executor still yields between two actions.

**Test.** `replay_order::loop_of_steps_in_tokio_select_completes`.

**Cost.** None is known.
