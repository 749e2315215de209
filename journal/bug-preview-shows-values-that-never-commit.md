**Status.** Fixed before any release, with one open case.

# A read of an absent ledger returned a seeded id that never existed

**Found by** an independent model tester of the fix for [reads that created ledgers](bug-select-recreated-erased-ledger.md).

**Symptom.** A migration seeds a row with a random id. One transaction read the id and committed, and the next stored a reference to it. The reference dangled in 10 of 10 ledgers.

**Cause.** A transaction that only reads sees the migrations' result from memory, with its own random values and time, and commits nothing.

**Fix.** The SQLite layer records whether a migration drew a random value or used `'now'`. If one did, they commit before the first statement, as in 0.4.0. A read therefore still creates a ledger with such migrations.
A seed for each session would keep random values, but not times.

**What failed.** The first fix ran the migrations twice, with other random values and another time, and compared the results. Two runs can agree by chance: a tester saw `abs(random()) % 4` change in 19 of 80 ledgers.
Counting every call of the VFS's clock was wrong too, because SQLite reads it for the profile callback of each DDL statement. A call counts only if its output is a statement's `iCurrentTime`.

**Cost.** The first transaction on an absent session runs its migrations once more, with the same inputs. That remains a sample, and serves only for what SQL does not see: a value that a Rust migration draws itself.

**Open.** A tester found that a read also creates the ledger if a migration copies an empty table into one with `DEFAULT CURRENT_TIMESTAMP`, as a table rebuild does. SQLite evaluates that default once before its loop, although no row gets it.
Only tracing the value into a row could separate that from `date('now') > '2999'`, and a second sample run is the fix that failed. The fix stays, because that creation is what 0.4.0 did for every read, and without it a read can return a value that never commits.
The expected failure is `known_issue_read_creates_nothing_if_no_row_gets_the_default_time`.

**Tests.** `read_of_a_random_value_or_a_time_of_a_migration_stays_true` and `read_commits_exactly_the_migrations_that_read_a_random_value_or_the_time`.
