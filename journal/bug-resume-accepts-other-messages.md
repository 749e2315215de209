# A resume before an external call let a changed message pass

**Found by** an independent model tester.

**Symptom.** After a session restore, a workflow paused before a `run` step whose argument, a rowid, had changed. After the resume it credited the payee a second time, without a pause.

**Cause.** Every resume from a pause for the identity of a step deleted all `sent:` rows, to spare the operator a second pause. A resume from the pause before a changed message deleted those of other names too.

**Fix.** A resume deletes only the rows of the message that its pause names.

**Test.** Python `test_resume_accepts_only_the_step_that_its_pause_names`.

**Cost.** One more pause for each name of a changed message.
