**Status.** Fixed before any release, with one open case.

# A read of an absent ledger returned a seeded id that never existed

**Found by** an independent model tester of the fix for [reads that created ledgers](bug-select-recreated-erased-ledger.md).

**Symptom.** A migration seeds a row with a random id. One transaction read the id and committed, and the next stored a reference to it. The reference dangled in 10 of 10 ledgers.

**Cause.** A transaction that only reads sees the migrations' result from memory, with its own random values and time, and commits nothing.

**Fix.** The migrations run in memory twice, with other random values and another time. If the results differ, they commit before the first statement, as in 0.4.0. A read therefore still creates a ledger with such migrations.
A seed for each session would keep random values, but not times.

**Cost.** The first transaction on an absent session runs its migrations once more.

**Open.** Two runs can agree by chance, as with `random() % 2`: a tester saw `abs(random()) % 4` change in 19 of 80 ledgers. Counting the draws in the SQLite layer would be exact, and has not been tried.

**Test.** `read_of_a_random_value_or_a_time_of_a_migration_stays_true`.
