# One damaged session holds all workflows of its restored shard

**Status.** Fixed, except for a known sender.

**Found by** an independent model tester of the operator's tools. Another one found that it holds the whole cluster since [a forced recovery pauses its shards](settling-a-forced-recovery.md).

**Symptom.** An offloaded session's object had flipped bits or was missing, and the release of its shard had a message for it. The report listed it as not checked. Each `backup
release-workflows` failed with `corrupt_data`, which named a pack but no session. No workflow of the restored or recovered shards ran.

**Cause.** `release_restored_shards` (`crates/workflow/src/shard_restore/release.rs`) failed as a whole if the repair of one session did.

**Fix.** If the comparison cannot read a restored session, it lists all messages for it, says that the release may skip it, and marks its repair. The release still attempts that
repair, and continues only after `corrupt_data`. Every other failure names its session.

| Option | Result |
| --- | --- |
| Skip every damaged session | Messages that no report has listed would be dropped |
| Keep that session's repair pending after the release | It loses nothing, but each open and each delivery must then consult the record. Not attempted |
| **Skip what the report has listed** | The operator has the messages before the release |

If only the release meets the damage, it fails and notes those sessions in the settlement. The next comparison treats them as unreadable. Before, the error advised a delete, which dropped messages that no report had listed.

**Still open.** The release fails, with the session's name, if that is the known sender of a lost start or signal. A hold needs a step, and without one the repaired sender could send again. The second option would end that.
The operator can delete the session, since the report lists all its messages.

**Cost.** A skipped session is not held, and after a repair gets only the messages that are still in an outbox.

**Test.** `release_skips_a_damaged_session_whose_messages_the_report_lists`, `comparison_lists_the_messages_of_a_session_whose_damage_only_the_release_has_met` and `release_names_a_session_that_was_damaged_after_the_report` in
`examples/ledger/tests/ledger/shard_restore/records.rs`.
