# A session restore to a state of 0.3.0 changed keys and repeated messages

**Found by** an independent model tester.

**Symptom.** Reruns sent their reminders under new idempotency keys. A monthly close sent its four results to the parent ledger a second time.

**Cause.** The copied runs became journal version 2, which the key hashes, and the keys of 0.3.0 were random. That release derived a later run's message ids from its journal key, which a rerun does
not get again.

**Fix.** A copied run keeps its version, and [takes its recorded keys](one-mark-for-every-restore.md). The message ids cannot be derived again, so that restore is refused with "workflows could not be
resumed". With `--accept-unlisted` the workflow is paused, and a resume is refused.

**Test.** `session_restore::rerun_of_journal_version_1_keeps_its_version_and_its_keys` and `restore_to_a_run_whose_successors_were_not_counted_is_refused`.

**Cost.** The restore cannot always tell under which release a run ended, so it may also refuse a workflow that continued as new only after the upgrade.
