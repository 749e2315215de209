# An imported paused workflow was not resumed

**Found by** an independent model tester of workflows, by reading the code.

**Symptom.** A workflow that another release had paused stayed paused after its import, if this process had already checked an earlier session with that id.

**Cause.** Each session was checked once for each assignment of its slot, and an import does not change that.

**Fix.** The session's uid is remembered with the assignment.

**Test.** `http/restore.rs`: `paused_workflow_resumes_by_itself_after_each_import_under_one_id`. There is no cost.
