# `quirelog sql` committed an unpaired BEGIN, and refused one kind of dump

Found by an independent model tester of the clients.

**Symptoms.** `...; COMMIT; BEGIN; INSERT ...;`, such as the middle part of a split script, committed. The dump of a database whose last AUTOINCREMENT table had been dropped failed with
"no such table: sqlite_sequence".

**Causes.** The parser compared only the counts of BEGIN and COMMIT. Such a dump clears `sqlite_sequence`, but has no statement that creates it.

**Fix.** The parser tracks whether a transaction is open. Before that DELETE in a dump without AUTOINCREMENT, it creates and drops an AUTOINCREMENT table, which is how the source got its
`sqlite_sequence`. Skipping the DELETE was rejected, because it has an effect in a session that has such tables already.

**Tests.** `a_script_whose_transactions_are_not_paired_in_order_is_refused` and `a_dump_loads_although_its_last_autoincrement_table_was_dropped`.
