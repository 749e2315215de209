# A cancellation never interrupted a loop of send steps

**Found by** an independent model tester of workers.

**How it showed.** A workflow that was cancelled after 256 messages sent 19,744 more, and completed.

**Cause.** The executor recorded a queued message before it looked for a cancellation, and each record let the code queue the next.

**Open.** A fix took a pending cancellation before each message. It [lost money](bug-cancellation-separates-debit-from-message.md), and was undone. No rule that sees only the steps so far can do both:
the same loop, followed by one `send` that credits the total, conserves money only if nothing interrupts it. That rules out a count of consecutive messages, and an exception for journals without a transaction.
The code must name the points at which it may stop, as with `try_take_signal`. A step that reads the time or a random value is no such point, since a cancellation never interrupts it: a cancelled loop of `now()` and `send` sent all 1,000 messages.
An explicit option could make messages interruptible, and has not been built.

**Test.** `cancellation::known_issue_cancellation_interrupts_a_loop_of_sends`, an expected failure. `cancellation_does_not_separate_a_loop_of_sends_from_its_total` takes the same steps before its last, so no change can make both pass.
