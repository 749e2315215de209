# Open read-only transactions filled a shard's hot tier

**Found by** an independent model tester of the connectors.

**How it showed.** With 25 transactions open on a ledger of 2 MiB that was rewritten after each, the steps of another ledger got `hot_tier_full`.

**Cause.** A transaction's view was charged for its tail's memory, but not for the hot packs that it kept from cleanup.

**Fix.** Every 250 ms the process adds up the replaced packs of views older than 1 s, oldest first, and releases the views beyond the limits of snapshots. See [waits-and-budgets.md](waits-and-budgets.md).

**Test.** `interactive::old_states_that_would_fill_the_hot_tier_are_released_except_the_oldest`, and the unit tests of `retained_packs`.

**Cost.** The next statement of such a transaction gets `transaction_lost` or `transaction_conflict`, as it already did for lack of memory.
