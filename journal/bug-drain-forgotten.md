# A drained serving process took slots again

**Found by** an independent model tester of the operator's procedures.

**How it showed.** After a drain and a pause of 2 s, the process had a third of the slots and `/readyz` 200.

**Cause.** The drain was only in the map's entry, which the removal of a silent process deletes. The next heartbeat registered it afresh.

**Fix.** A process adopts the drain from the map, and its heartbeats then state it. For one that was silent during the drain, the control group's leader remembers it too. That memory is
lost if the leader changes before the process resumes.

**Tests.** `drained_server_stays_drained_after_the_control_group_has_removed_it`, `removed_server_that_missed_its_drain_is_not_registered_again`. No cost.
