# A callee's output over 16 MiB looked like an ordinary failure

**Found by** an independent model tester of workflows.

**Symptom.** The called workflow committed its steps and returned 17 MiB. Its caller got a plain error, after which a transfer would refund. For 2 MiB it got `is_outcome_unknown()`.

**Cause.** The journal's size limit replaced the output with a terminal error, before the reply's own limit saw it.

**Fix.** That error now has the kind `OutcomeUnknown`. So has the one that replaces the oversized result of a successful `run` attempt. An oversized result of `transact` stays terminal, because it is rolled back.

**Test.** `messages::result_that_is_too_large_for_the_journal_is_an_unknown_outcome`.

**Cost.** `is_terminal()` no longer holds for these two errors.
