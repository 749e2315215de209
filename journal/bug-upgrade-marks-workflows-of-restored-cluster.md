# An upgrade paused workflows that began after a restore

**Found by** an independent model tester.

**Symptom.** In a cluster that 0.4.0 had once restored, the upgrade paused concurrent workflows that began long after that restore, and turned `not_run` into an unknown outcome, so a refund was omitted.

**Cause.** 0.4.0 does not record a generation in its sessions, so each session looked as if it had taken no step since the restore.

**Fix.** The process that opens a generation writes the time into the bucket's marker, and only a generation with that time marks workflows. That time also replaces each process's own estimate of the end of the lost history. The cluster version was rejected as the criterion, because `set-version` would mark the same workflows. The session's uid was rejected, because it exempts only new sessions. **Still open:** if the marker is deleted, or a process has never been able to read it, a generation of 0.4.0 counts as a new one.

**Test.** `restored_reruns::generation_that_an_earlier_release_has_opened_marks_no_workflow`.

**Cost.** A restore that 0.4.0 made keeps the behaviour of 0.4.0. So does any restore after a process of 0.4.0 has written the marker, since it drops the field.

**A second tester** showed that 0.4.0 does not drop the time at once, because it writes most updates to other objects than the marker. So after a restore, a short rollback and a second upgrade, workflows that began during the rollback pause once.
It also reproduced the false pause after a restart during an outage of the bucket. Both are open.

| Option for the open cases | Result |
| --- | --- |
| Exempt the workflows whose `created_at_ms` follows the marker's time | A lost owner with a fast clock would exempt a restored workflow, which could then pay twice. The present error is a pause |
| Keep the time in the shard | It ends the case without the bucket from cluster version 6 on, but not the rollback, which precedes that version. Not built |
| Without a marker, mark nothing | A session that 0.4.0 has used since a restore has the same bytes as one that was just restored, so this skips the checks of the second |

The expected failure is `restored_reruns::known_issue_workflow_that_began_during_a_rollback_after_a_restore_is_not_marked`.
