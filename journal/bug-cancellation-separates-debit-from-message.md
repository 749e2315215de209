# A cancellation fell between a debit and its message

**Found by** an independent model tester, in a fix that had not been released.

**How it showed.** A loop of `transact(debit)` and `send(credit)` lost a payment in 21 of 30 cancellations, and at 27 of 30 deadlines of its caller. 0.4.0 lost none.

**Cause.** The fix for [a loop of sends](bug-cancellation-never-interrupts-send.md) took a pending cancellation before each message.

**Fix.** That fix is undone. Every message that the code has begun is recorded before a cancellation.

**Test.** `cancellation::cancellation_does_not_separate_a_debit_from_its_messages` and `workers::cancellation::cancellation_during_a_transaction_does_not_interrupt_the_next_message`.

**Cost.** The earlier bug is open again. It delays a cancellation, and loses no money.
