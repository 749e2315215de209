# A libSQL script of 2.6 MB hung a worker thread for minutes

**Found by** an independent model tester of the connectors.

**How it showed.** Two scripts with 200,000 times `EXPLAIN`, `CREATE TRIGGER` and a million semicolons stopped a process with two threads, also for `/healthz`.

**Cause.** For each semicolon, the splitter skipped the leading keywords again. It also kept 24 bytes for each token of a statement.

**Fix.** A state machine finds the end of a statement, with constant work and memory for each token.

**Test.** `parser_fuzz::script_is_split_in_linear_time_and_constant_memory`.

**Cost.** A script is split twice, first to count its statements.
