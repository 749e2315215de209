# A workflow that 0.2.0 resumed was held again in mid-run (open)

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A held workflow is resumed after a rollback to 0.2.0, and sends a post. After the next upgrade it pauses with "has taken no step". A forced cancellation on that advice would end it half done.

**Cause.** A resume by 0.2.0 leaves the row `hold:KEY`, and the hold applied whatever the workflow's journal held.

**Why it is open.** Ignoring the row once the workflow has a journal entry or has called `continue_as_new` was written, but there was no time to test it.

**Test.** `hold_does_not_pause_a_workflow_that_has_taken_a_step` is expected to fail.
