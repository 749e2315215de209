# A workflow that 0.2.0 resumed was held again in mid-run

**Found by** an independent model reviewer of the import fixes.

**How it showed.** A held workflow is resumed after a rollback to 0.2.0, and sends a post. After the next upgrade it pauses with "has taken no step". A forced cancellation on that advice would end it half done.

**Cause.** A resume by 0.2.0 leaves the row `hold:KEY`, and the hold applied whatever the workflow's journal held.

**Fix.** `find_hold_reason` ignores the row once the workflow has a journal entry or has called `continue_as_new`.

**Test.** `hold_does_not_pause_a_workflow_that_has_taken_a_step`, on an export that is edited to have the row.

**Cost.** One lookup for a workflow that has such a row.
