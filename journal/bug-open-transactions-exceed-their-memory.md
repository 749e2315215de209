# Open transactions held memory that their budget did not count

**Found by** an independent model tester of the connectors, and one who followed a code review.

**How it showed.** 1,108 transactions on a ledger with 400 tables took 2 GiB. One session's TEMP tables filled the cache directory and then all memory of large transactions, so another session's step of 40 MB got 503.

**Cause.** A transaction was charged for what its statements allocated, but not for its connection's parsed schema, nor for temporary files that had continued in memory.

**Fix.** Both are charged to the memory for open transactions. They do not count toward a transaction's own limit, whose error a workflow would record. The disk itself still has no share: see [waits-and-budgets.md](waits-and-budgets.md).

**Test.** `interactive::open_transactions_are_charged_for_their_parsed_schemas` and `open_transactions_are_charged_for_temporary_files_in_memory`.

**Cost.** Fewer transactions can be open on a large schema: about 140 for one session with 400 tables.
