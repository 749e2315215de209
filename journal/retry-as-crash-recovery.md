# A retry is a crash recovery, and due waits precede messages

## Problem

About twenty bug entries concerned the retry of a failed workflow, and each fix had added a check: a bisection over the failures that could be removed, a dry run that
expired overdue timers to see whether the code reacted, a pause for deadlines that had passed during the failure, a second check of timers that a retry had ignored, and
detectors for shared futures, stream consumers and channels. Six cases stayed open. In them a call and its timeout both took effect, or two steps exchanged their results.

A model that reviewed all known issues found that these are two problems, and that only one of them concerns retries.

- **Scheduling.** The executor recorded a message before it looked at timers. A workflow that woke after an outage sent a call whose deadline had passed, and then took the timeout too.
  No failure was involved. A test even asserted the refund and the credit.
- **Identity.** A retry deleted entries from the middle of a journal. The result was a history that no execution had produced, so every way in which code can observe
  the order of results was a counterexample. A variable that two branches share cannot be observed at all.

## Options

| Option | Why not |
| --- | --- |
| More detectors | Each of the earlier ones had a counterexample, and none can see a shared variable |
| Run everything after the failure again, as a reset or a fork does elsewhere | A transaction that another branch committed after the failure would commit twice |
| Pause at a step's error instead of returning it | Existing code needs the error to compensate, and deadlines pass during a pause too |
| **Remove only the failures at the journal's end** | Chosen |

What remains after such a removal is the journal that a crash would have left, so a retry is exactly as safe as recovery, whatever the code does. That moves the whole
question of deadlines to recovery, where one rule answers it: due timers and arrived events are delivered, oldest first, before a message or an attempt.

## Details

- **Messages have their own queue,** behind all other recorded values. Otherwise `race(call, sleep_until(..))` sends the call before the timer's deadline is even known. A side effect is that
  `race(call, now())` no longer sends its call. Two tests had used that to abandon calls.
- **A zero duration is due at once.** It was rounded up to the next millisecond, so a sleep for the remaining time of a passed deadline lost against the call.
- **A failure that the code handled with another failed step stays.** Removing both would be as safe, but the operator who repairs a refund expects the refund and not the credit.
- **The message that continues a failed callee leaves from the resumed run.** The retry only stores a row in the table of calls. If the request sent the message, as before, the rule would not apply to it.
- **The inbox is read through an index** (`runtime/inbox_index.rs`). The executor used to look up each awaited name for each event, and stopped at the first reply to stay fast, which gave up the order.
  The index merges the sorted awaited names with the table's index, skipping on both sides, and caches the rows that it finds. Its test counts fewer than 10 lookups per reply for 2,000 calls beside 2,000 unrelated signals,
  whether the replies arrive singly or together. A cursor over sequence numbers would be simpler, but SQLite reuses the number of a deleted last row.
  The reply to a call that was just recorded needs no lookup, so a fan-out still commits its messages in batches.

## What failed on the way

- The first version stored the workflow as waiting before it had sent the message for its callee. A crash between the two commits left both waiting for good. The test with a crash at every commit found it.
- Delivering the timer first was not enough where code holds the call after the timer, as `select` does, and then decides in a transaction. A message was recorded whether or not the code awaited it.
  Now one that a result has overtaken is sent only while it is awaited.
- The message for the callee first went out before transactions. With a refund inside the timer's branch, the race is still undecided at that point, and both took effect. It now goes last.

## Costs

- A retry is refused if another branch recorded a step after the failure. Eight tests of such retries were deleted, and one workflow in the data of release acb5a70 can no longer be finished.
  A join that stops at the first error is always retryable.
- A retry after a deadline now takes the timeout, where it was refused. If the code compensates without dropping the call, both take effect, as they do after an outage.
- If the timeout only returns an error, the retry replaces one failure with another, and nothing runs at either end. Refusing that needs a dry run of due timers and buffered events, a second executor, so it was not restored.
- A call that has left can still take effect after it has lost a race. See [calls with a deadline](call-deadlines.md).

## Tests

`retry_as_outage.rs` runs each of 300 seeded programs that reaches a faulty step twice: with a failure and a retry, and with a stop before that entry. Both must record the same steps. With the new order of timers
disabled, it fails at its first seed. `retry_deadlines.rs` runs 19 shapes of a passed deadline with and without a retry.
