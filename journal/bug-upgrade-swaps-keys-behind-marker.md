# The upgrade exchanged keys in a journal that acb5a70 had continued behind an unrecorded marker

**Found by** an independent model tester who reviewed the fix in `bug-marker-swaps-steps.md`, which caused it. It was never released.

**Symptom.** Two branches waited for a signal and then paid. A marker was added to one of them under acb5a70, one payment was attempted, and the engine was
upgraded. One supplier was paid twice and the other never.

**Cause.** acb5a70 suspends a branch at a marker without an entry, and this release does not. A journal of acb5a70 does not say whether it was written before the
marker existed or after, and steps of one name match in both orders.

**Fix.** No rule can tell the two histories apart, so the workflow pauses. This release adds a row to each journal that it writes for a workflow with concurrent
steps of one name. If that row is missing and a marker was skipped, the loader replays in both orders. If both match, and a step that directly follows a marker has
an entry under one occurrence here and another there, the workflow pauses until `resume`, which takes the order without the marker.

No operation continues a workflow in acb5a70's order; the operator has to cancel it.

**Test.** `released_workflows::released_workflow_whose_keys_depend_on_an_unrecorded_marker_pauses_until_resumed`.

**Cost.** Availability: a workflow of acb5a70 also pauses if the marker is added after the upgrade, before this release has run the workflow. One more row for each
such journal, and one more lookup in each of its transactions, which were not timed.

**Still open.** The check sees the steps that a branch starts before it next waits. If the branch waits for a lock first, the marker decides who gets the lock, and both replays register the same steps in the
same order. With the released journal, one branch then returned another's receipt. `known_issue_released_workflow_keeps_its_keys_if_a_lock_follows_an_unrecorded_marker` is expected to fail.

Tried: a pause whenever a branch starts no step after its marker. That pauses this workflow. But a replay cannot tell a branch that waits for a lock from one that has ended, so it also paused a harmless workflow that had
a marker at the end of each branch (`released_workflow_finishes_if_its_branches_end_at_an_unrecorded_marker`), with the advice to cancel it. It would still miss a lock that is held across the steps, which then never overlap.

Nor does the check cover a workflow that returns to acb5a70 after this release has written that row. That has no test, because it takes the released binary.

**A trade-off, not a limit** (from a second reader). The order cannot be recovered from a journal of 0.2.0 or earlier. But the rejected pauses, here and for [streams](bug-released-stream-replays-in-another-order.md) and [shared steps](bug-poll-count-swaps-steps.md),
would turn a silent double posting into a pause that names the workflow, at the cost of pausing some correct ones. Shipping them for such journals only is untried.
