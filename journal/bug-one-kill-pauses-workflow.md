# One kill during a step paused a workflow that an earlier kill had made a suspect

**Found by** an independent model tester of limits and tiers.

**Symptom.** A serving process was killed within 1 s after an overdue workflow had committed a step. Its successor was killed once during the next step. The workflow, a
`sql_script`, was paused with "its code ended a serving process". With 1.5 s before the first kill it completed.

**Cause.** The tracking ends up to 1 s after the commit, and the control group's evidence named only the workflow. So progress that was not reported did not clear it.

| Option | Verdict |
| --- | --- |
| Report the commit at once | Narrows the window to a round trip, and leaves it |
| Store the journal's position beside each state | Changes the stored table and the reply that lists it |
| **Make the position part of the code's name** | Chosen. The control group's rules stay as they are |

**Fix.** From cluster version 6, an inherited workflow is tracked as `CodeUnit::WorkflowStep`, with the length of its journal. The next owner clears the evidence against any other step, a blame included.
A report of a fatal signal or of a growth comes from a thread that does not know the position. It still names the workflow, which is then tracked under that name, so it is never two suspects twice.

**Cost.** Until `cluster set-version 6` the bug remains.

**Test.** `kills_during_different_steps_pause_no_workflow` in the ledger example's `crashes.rs`.
