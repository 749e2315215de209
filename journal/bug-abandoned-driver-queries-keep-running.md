# Queries through libSQL or a read-only transaction outlived their clients

**Found by** an independent model tester of the connectors.

**How it showed.** After four clients had left their slow reports, a query of 0.2 s got no answer in 20 s.

**Cause.** Only paths that end in `/query` could be cancelled, and an interactive statement never asked for cancellation.

**Fix.** libSQL requests and read-only transactions can be cancelled too. A cancelled statement leaves its transaction as it was. Steps still run to their end.

**Test.** `stuck_code::libsql_query_is_cancelled_when_its_client_leaves` and `statement_of_a_read_only_transaction_is_cancelled_when_its_client_leaves`.

**Cost.** Such a query moves to a task of its own when it needs a blocking thread.
