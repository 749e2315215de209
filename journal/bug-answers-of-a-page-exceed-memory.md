# A workflow that had sent large messages in turn could not be replayed

**Found by** an independent model tester of workers.

**How it showed.** After 200 sequential messages of 700 kB, every replay paused with the limit for steps in progress, of which there was one.

**Cause.** A replay sends a page of up to 256 activations at once. The page is bounded by the size of its entries, but the worker's answers repeat the input of every message.

**Fix.** If the answers to a page do not fit, the replay is repeated with one activation at a time, which needs the memory of the first execution.

A limit on the messages in a page would have saved that repeat, but the journal does not bound the answers: steps that the code began and dropped have no entry. To stop reading the worker's stream would delay its other runs.

**Test.** `workers::replays::messages_that_were_sent_in_turn_need_not_fit_in_memory_together` and `dropped_steps_need_not_fit_in_memory_together`.

**Cost.** Each load of such a workflow first fills the run's share of memory in vain, and then takes a round trip for each step.
