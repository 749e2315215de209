# An attempt with long polls overran its timeout many times

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** A `run` closure read a fast TCP stream and computed for 1 ms on each chunk. With an `attempt_timeout` of 2 s, it ran for 13 to 27 s.

**Cause.** A workflow is polled without tokio's cooperative budget, so a poll lasts for as long as the socket is ready. The timeout runs as 16 intervals, and a long poll used up only one, as a pause does.

**Fix.** An interval counts with the CPU time of its polls if that is longer. A pause takes no CPU time.

**Test.** `long_polls_count_toward_the_timeout`.

**Cost.** Up to two system calls for each poll of an attempt.

**Open.** The timeout cannot end a poll, so a closure whose awaits are always ready runs to its end (`known_issue_attempt_whose_awaits_are_always_ready_times_out`). On a loaded machine, the tester's closure still timed out
only after 4 to 15 s. Only a cooperative budget can end such a poll. `Runtime::block_on` would supply one, but would make closures panic that call `block_on` themselves. A `LocalSet` supplies one without that,
and was tried in a separate program, on 1,000 awaits of 0.4 ms each (one run of each case):

| The closure | Without a budget | With it |
| --- | --- | --- |
| Awaits them, with a timeout of 80 ms | Ran to its end, in 506 ms | Timed out after 133 ms |
| Runs them in `Handle::block_on` | 552 ms | 523 ms |
| Runs them in `futures::executor::block_on` | 553 ms | Had not ended after 5 s |

Only tokio renews a budget, and only between polls, so another executor inside the closure spins for ever after 128 operations. That closure is correct today, so the budget was not built.
