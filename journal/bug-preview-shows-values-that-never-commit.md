**Status.** Fixed before any release. A read still creates a ledger whose migrations store a random value or the time.

# A read of an absent ledger returned a seeded id that never existed

**Found by** an independent model tester of the fix for [reads that created ledgers](bug-select-recreated-erased-ledger.md).

**Symptom.** A migration seeds a row with a random id. One transaction read the id and committed, and the next stored a reference to it. The reference dangled in 10 of 10 ledgers.

**Cause.** A transaction that only reads sees the migrations' result from memory, with its own random values and time, and commits nothing.

**Fix.** The SQLite layer records whether a migration drew a random value or used `'now'`. If one did, they commit before the first statement, as in 0.4.0. A read therefore still creates a ledger with such migrations.
A seed for each session would keep random values, but not times.

**What failed.** The first fix ran the migrations twice, with other random values and another time, and compared the results. Two runs can agree by chance: a tester saw `abs(random()) % 4` change in 19 of 80 ledgers.
Counting every call of the VFS's clock was wrong too, because SQLite reads it for the profile callback of each DDL statement. A call counts only if its output is a statement's `iCurrentTime`.

**Cost.** The first transaction on an absent session runs its migrations once more, with the same inputs. That remains a sample, and serves only for what SQL does not see: a value that a Rust migration draws itself.

**A default that no row gets.** A tester found that a read also created the ledger if a migration copies an empty table into one with `DEFAULT CURRENT_TIMESTAMP`, as a table rebuild does. SQLite evaluated that default before its loop.
[A patch](sqlite-build.md#patches) evaluates it at its first use, as SQLite does for any other call.

**TEMP tables.** `CREATE TEMP` now runs on the preview, and only a write to `main` ends that. After it, each statement runs there first, since its text does not show which table it writes. A write in the commit's own request still creates the session.

**What remains.** A read that has returned a migration's time must store it, or a later transaction would see another. So the ledger is created, or the read is refused, or its value is false, and the first harms least.
A write that fails, and `pragma_optimize`, which may write, create it as any write does.

**Tests.** `read_of_a_random_value_or_a_time_of_a_migration_stays_true`, `read_commits_exactly_the_migrations_that_read_a_random_value_or_the_time`, `read_creates_nothing_if_no_row_gets_the_default_time`,
`temporary_table_creates_no_session` and `transaction_with_a_temporary_table_creates_its_session_only_if_it_writes_that`.
