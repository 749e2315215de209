# A marker before an awaited signal returned the new version

**Found by** an independent model tester of workflows, who also read that a marker in a loop returns 0 and then 1.

**Symptom.** A workflow waited for `approval`. A release renamed that signal behind a marker. The workflow took the new path, and waited for ever with `approval` buffered.

## Cause

A marker returned 0 only if an entry followed it, and a pending wait for a signal has no entry. Neither has a failed step that a retry has removed.
Each pass of a loop was a separate marker.

## Fix

The status `waiting` proves that the code after the last entry has run, so markers in it return 0. An event changes that status before the replay, and so do a deferral and a pause.
They now store the position of the journal's end (`tables/progress.rs`), and so does a retry. The position is void as soon as the journal grows.

A marker that is reached again, with the same name and current version, records the value that it returned before.

Failed attempt: the position was first a row in the inbox. An existing test showed that readers of that table expect only signals and replies there.
Rejected: a new column, which would not work until the cluster version is raised, and an entry for each wait, which old journals lack.

## Tests

`step_identity::marker_before_an_awaited_signal_returns_version_0`, `marker_before_a_retried_step_returns_version_0` and `marker_in_a_loop_keeps_its_first_version`.

## Cost

One more row is written when a signal, reply or cancellation wakes a workflow. It was not timed. acb5a70 ignores that row, and leaves it behind if it prunes the workflow.
