# A version marker in one branch swapped the steps of two branches

**Found by** an independent model tester of workflows.

**Symptom.** A release added a marker before `run("pay")` in one branch of a `join_all`. One supplier was paid twice and another never, and the workflow completed.

## Cause

On replay, a marker without an entry suspended its branch like any step, and got 0 only once all branches waited. The other branches had then
registered their steps first, so the occurrences of `pay` were exchanged.

## Fix

Such a marker returns 0 inside the poll that reaches it (`markers.rs`), so the code runs exactly as it did without the marker. A replay learns the recorded
markers from the page of entries that it has loaded, and a page never ends at a marker unless the journal does. A recorded marker still suspends its branch,
as it did when it was written.

That rule needs every marker that a live run reaches to be in the journal. Two cases broke it, and were found by reasoning:

- A branch can be dropped in the poll in which it reaches a marker, as the loser of a race. The marker is now recorded nevertheless. Journals of released versions
  lack it, so a replay that skipped a marker and then mismatched is repeated with the old rule. `released_workflows.rs` has such a journal.
- A full buffer could be written between two markers that were reached together. It now waits for the last of them.

Rejected: making recorded markers synchronous too. It would reorder the steps of existing journals that have markers.

One case cannot be decided. If acb5a70 replayed a journal under an added marker, exchanged two steps that had no entries yet, and then ran them, the journal looks
like one that was written before the marker. Such a workflow pauses: see `bug-upgrade-swaps-keys-behind-marker.md`.

## Tests

`step_identity::marker_that_is_added_to_one_branch_leaves_each_branch_its_result`, and `random_programs.rs`, which adds markers in two deployments.

## Cost

No format changes. acb5a70 pauses a workflow whose journal has the marker of a dropped branch, until this release owns the session again.
