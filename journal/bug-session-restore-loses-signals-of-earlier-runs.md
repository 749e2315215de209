# With `--accept-unlisted`, a session restore loses the signals of earlier runs

**Status.** Fixed.

**Found by** an independent model tester of suspected bugs.

**Symptom.** A workflow posted each `payment` signal and continued as new. Its session was restored to a state before one signal, with `--accept-unlisted`, and released with
`--signals redeliver`. The workflow was paused, and resumed. The signal was neither listed nor delivered again. A workflow that loops without `continue_as_new` gets it again.

**Cause.** `continue_as_new` prunes the consumed signals, so the comparison of the two states (`crates/workflow/src/tables/undone/comparison.rs`) cannot copy them.

**Fix.** A first attempt finds the LSNs of the missing signals, and the restore reads each from the inbox of that state in the backup (`crates/workflow/src/session_restore/pruned_signals.rs`). The next attempt copies them in their order.
A transaction's signal names the previous one of its workflow. So such a restore is no longer refused, and needs no flag.

| Option | Result |
| --- | --- |
| Keep consumed signals for `--retention` | Every signal pays for it, and deleted data stays in the session |
| Read the last state of each pruned run | A schedule without any signal would read the session's whole history |
| **Read the state of each missing signal** | Nothing is read unless the restore would have been refused, or [0.4.0 may have sent one](bug-restore-loses-signals-silently.md) |

The restore is still refused, and `--accept-unlisted` still accepts the loss, if the backup lacks one of those states, the payloads exceed 64 MiB, a later restore's release may have discarded the signal, the workflow began after the restored state,
or three searches do not catch up with new signals.

**Cost.** Such a restore copies the past state two to four times. It was not timed.

**Test.** `session_restore::signals_of_earlier_runs_are_delivered_again_in_their_order`. The two tests of the refusal now send their signal during a gap of the backup.
