# A forged libSQL baton made a serving process allocate gigabytes

**Found by** an independent model tester of the connectors.

**How it showed.** A request of 1.4 MB with a `read` token got a reply of 1.05 GB, and the process grew by 2.6 GiB.

**Cause.** The baton is not signed. It could name an aborted transaction with an error of any length, which each statement of a batch repeated.

**Fix.** A baton is refused unless its error, transaction id and stored texts are within what requests can produce. Only the first 100 statements of a request repeat the cause of an abort.
The other multipliers of a request are now charged: 512 bytes for each statement of a script, the copies of a stored text, and the columns of results. A condition is parsed without buffering its unknown fields.
Signing the baton was rejected: the processes share no secret, batons of 0.4.0 must stay valid, and a real error of 400 characters multiplies too.

**Test.** `libsql::baton_cannot_multiply_the_size_of_a_reply`, `libsql::statements_of_a_script_count_toward_the_request_memory`, and the seeded tests in `http/src/libsql/parser_fuzz.rs`.

**Cost.** A large libSQL request counts more toward `--request-memory`, so it gets `SQLITE_BUSY` sooner on a busy process.
