# A cancellation never interrupted a loop of send steps

**Found by** an independent model tester of workers.

**How it showed.** A workflow that was cancelled after 256 messages sent 19,744 more, and completed.

**Cause.** The executor recorded a queued message before it looked for a cancellation, and each record let the code queue the next.

**Fix.** Before a message, the executor takes a pending cancellation. It reads the tables for that only if it has been notified since its last transaction.

**Test.** `workers::cancellation::cancellation_interrupts_the_next_message_of_a_loop`, and the corpus's "a cancellation interrupts a send".

**Cost.** A cancellation can now fall between a transaction and the message that follows it, as it could between two transactions. Such a pair needs `defer_cancellation`.
