# A signal that was sent after its timeout was accepted

**Found by** an independent model tester of workflows.

**Symptom.** A failed migration held a workflow past a timeout of 3 s. An approval that was sent 5 s too late was then taken.

**Cause.** The executor takes events before timers, so that a signal in time wins however late the workflow wakes. The inbox had no arrival time to tell the two apart.

**Fix.** The arrival time is stored in the high bits of the inbox row's sequence number. A signal or reply that arrived after the deadline of a due timer waits until that timer has expired.

Rejected: a new column. It would need a new version of the tables, and so would not work until the cluster version is raised. acb5a70 only orders rows by that number, and continues from the highest.

**Test.** `signals::arrival_time_decides_between_a_signal_and_its_timeout_if_the_workflow_wakes_late`.
The example's test of a deployment without a marker had asserted the bug: its payment comes after the term, and now follows one reminder.

**Cost.** One more lookup for each insert, not timed. A row that acb5a70 inserted counts as early, as before.
