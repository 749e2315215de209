# Lost nodes reported a session of the recovered cluster as absent

Found by an independent model tester of the forced recovery.

**Symptom.** A session was created after a forced recovery. The lost nodes and a new serving process then started during an outage of the bucket. A query, a delete, a signal and a request for a workflow's status got `not_found`.

**Cause.** [The check of the history](bug-lost-nodes-during-an-outage.md) followed a successful open, because it needs the epoch. An open of an absent session returned before it.

**Fix.** An open that does not create its session first waits until replaced nodes would refuse it, as a request for a session's status does.

**Test.** `nodes_that_a_forced_recovery_declared_lost_report_no_session_as_absent_during_an_outage`.

**Cost.** While a process may not open the sessions of a shard, it also answers `unavailable` for the absent ones.
