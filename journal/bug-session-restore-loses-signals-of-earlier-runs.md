# With `--accept-unlisted`, a session restore loses the signals of earlier runs

**Status.** Open.

**Found by** an independent model tester of suspected bugs.

**Symptom.** A workflow posted each `payment` signal and continued as new. Its session was restored to a state before one signal, with `--accept-unlisted`, and released with
`--signals redeliver`. The workflow was paused, and resumed. The signal was neither listed nor delivered again. A workflow that loops without `continue_as_new` gets it again.

**Cause.** `continue_as_new` prunes the consumed signals, so the comparison of the two states (`crates/workflow/src/tables/undone/comparison.rs`) cannot copy them.

**Not fixed.** [A fix](bug-restore-loses-signals-silently.md) made the restore refuse without that flag, and refuse a repeat of the lost signal's key. Reading the pruned signals
from the backup is not yet attempted.

**Test.** `known_issue_signal_of_an_earlier_run_is_delivered_again` in `crates/quirelog/tests/http/session_restore.rs`.
