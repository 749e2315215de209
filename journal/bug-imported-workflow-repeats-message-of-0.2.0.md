# A resumed import repeats a message that 0.2.0 sent (open)

**Found by** an independent model reviewer of the import fixes.

**How it shows.** 0.2.0 exports a sender before a transfer's `call`, and the target after the deposit. In a new cluster the transfer pauses, and after `resume-all` there are two deposits for one withdrawal.
With this release as the source, the pause is the same and there is one deposit. Under plain load, 2 of 3 moves from 0.2.0 had a double deposit, and none of 6 from this release.

**Cause.** 0.2.0 draws a callee's id at random, so the id that the repeat derives (`derive_callee_id`) matches no workflow in the target. The sender's export precedes the step and has no record of it.

**Proposed fix.** For an export of 0.2.0, let the pause say that a repeat will not be recognized, and leave such workflows out of `resume-all`. Recognizing the repeat is probably impossible, since only the target has the id.
The manual and the changelog say to upgrade the source, or let it become idle, before the exports.

**Attempts.** No fix has been tried, for lack of time.

**Test.** `resumed_workflow_does_not_repeat_a_message_that_was_sent_with_a_random_callee_id`, expected to fail. It emulates 0.2.0 by replacing the callee's id in the target's export, after a control with the derived id.
A fix that detects the release of an export needs real exports of 0.2.0 in this test.
