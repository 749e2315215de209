**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry exchanged the results of branches that had awaited a shared step

**Found by** an independent model tester who reviewed the fix in `bug-poll-count-swaps-steps.md`.

**Symptom.** A step failed while two other branches awaited one `Shared` step and then took a step of one name each. After a retry, each branch had the other's result,
and the workflow completed. It showed under `select_all`, and under `tokio::join!` beside a `FuturesUnordered`. So did 2 of 600 random programs.

**Cause.** A retry replaces the delivery of the failure with one poll. That delivery had also reordered the list of `select_all`, or caused further polls of a rotating
combinator. The dry run compares the point at which each step was registered, and that is the same when two branches exchange their order.

**Fix.** A step counts as shared if one poll of the function polls it twice through a combinator's waker. If its entry starts several steps of one kind and name, a retry removes no
earlier failure. It is refused if it cannot progress otherwise. Steps with different names were already checked by their order.

**Failed attempt.** Accepting the retry if the failure's delivery caused as many polls as its replacement. `select_all` reorders its list with the same polls as `tokio::join!`, which does not.

**Test.** `replay_order::retry_is_refused_if_branches_of_a_shared_step_may_resume_in_another_order`, and `retry_is_accepted_if_a_branch_starts_steps_of_one_name_after_an_unshared_step`.
`retry_keeps_the_order_of_a_rotating_join` now gives its two steps different names, and `retry_exchanges_no_results_of_one_name_in_a_rotating_join` has the program with one name.
The detection of shared steps [has since been replaced](bug-retry-misses-shared-step.md).

**Cost.** Such a retry is refused under every combinator, also where the order would have been the same. Without `Shared`, two sets of 700 and 600 random programs had no more refusals than before.
