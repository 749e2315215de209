# `libsql` for Node committed half a transaction

**Found by** an independent model tester of the clients and connectors.

**How it showed.** With a statement that was prepared before `db.transaction(fn)`, the debit was rolled back and the credit committed.

**Cause.** The client sends `close` with each run of such a statement. The server acknowledged the first write and rolled it back, and later runs committed singly.

**Fix.** A statement is refused if its request closes the stream without ending the transaction of an earlier request. The function then stops before anything commits.

**Test.** `libsql::statement_whose_request_closes_its_open_transaction_is_refused`.

**Cost.** That form of the client's API fails instead of working.
