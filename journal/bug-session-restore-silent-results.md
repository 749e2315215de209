# A session's restore lost or repeated work without saying so

**Found by** an independent model tester, who read the comparison and then ran each case with a Python worker on real processes. Each ended with a successful release and wrong rows.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A transfer was credited twice | The message's id covers its input, which had the debit's rowid. The restore undid an earlier row, so the rerun drew another rowid | The restore keeps the ids of the undone messages in the workflow's inbox. The run pauses if it sends another one of that name first, or finds the target gone |
| A transfer was credited and refunded | The rerun made its call after the deadline, and the caller answered `not_run` by itself. Imports had this too | A workflow that is older than a restore sends such a call with its cancellation, so the target answers |
| Undoing a restore posted a signal twice | The two states were in different runs. The signals that the earlier run had consumed looked new to the later one | Between runs, a signal is new only if the session's journal has its entry after the restored LSN. Entries are matched by the hash of the contents |
| Three of five signals were lost, and a repeat under their keys succeeded | `continue_as_new` prunes what a run consumed | The entries that no copy matches refuse the restore, which names their LSNs |
| A batch of three runs completed with the rows of the last | Only the last run's input is stored | `rerun` pauses it |
| A credit that a retry had completed was gone, and the release needed no decision | A failed workflow takes no action, and a callee cannot be retried alone | The restore is refused |
| The restore of a deleted session could not be corrected. After the advised delete, the credits since were lost | The restore begins a new incarnation, and only one incarnation was compared | The session records the incarnations that it continues, and restores to them in place. A later incarnation that was deleted too refuses the restore |

A run under kills also left one of 1,156 transfers paused. It had got a signal between a restore and its undo, and the second restore took the first one's pause for the workflow's own. It now uses the status from before that pause.

**Options that were not taken.** A changed message could reuse the first id, but a changed amount would then be dropped as a duplicate. The signals of pruned runs could be read from the backup, with one past state for each.
That would remove the refusal, but needs a second pass outside the session's lock. A callee's retry could be repeated by truncating its journal, but the retries of its own calls need a replay.

**What stays open.** The ids of the messages of pruned runs are unknown, so a workflow that has continued as new cannot pause for a changed one. So `rerun` pauses it at once, and an operator resumes it.

## A repeat that its target has pruned

A target recognized a repeat only by its id, which it prunes after `--retention`. A late release, a paused workflow or a late signal then credited twice.

| Option | Result |
| --- | --- |
| Refuse a late release | A release in time does not bound when the message leaves |
| Send the time of the past state, and let the target compare it with its retention | Wrong once `--retention` has been raised, and it needs clocks |
| Drop the repeat at the sender | A message that was still in the outbox may never have arrived, and an operator can abandon an acknowledged one |
| Keep ids for good | Unbounded, in every session |
| **Mark the repeat** (`tables/undone/repeats.rs`) | Chosen. It needs no clock, and nothing of a session that was never restored |

The restore knows which messages the replaced state had sent, and which of them were unacknowledged. For those it passes the outbox position, which a target keeps for good. A target that lacks the id of a marked message, although a copy
may have arrived, pauses the workflow of a `send`. It answers a `call` or a signal with an unknown outcome: a paused callee would answer `not_run` at the call's deadline, and the caller would refund.
All messages of a pruned run are marked, which also stops a changed one. A refused signal now has a journal entry, or its repeat would look like a pruned one.
An import has no replaced state, so it marks nothing.

**Cost.** One indexed lookup for each load of a workflow, three more for one that is older than a restore, and one hash of each signal between workflows. Neither was timed.

**Tests.** quirelog `http/session_restore.rs`, from `call_that_is_repeated_after_its_deadline_is_not_run_only_if_it_never_ran` on.
