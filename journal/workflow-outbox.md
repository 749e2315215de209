# Messages between sessions

## Problem

`send` and `call` must take effect exactly once and in order, across two databases that fail independently. Sessions
can be deleted, re-created and cloned, and a fenced owner may still be sending.

## Options

Only the last was built; the others were rejected on paper.

| Deduplication | Why not |
| --- | --- |
| By the started workflow's id | It lasts only as long as retention, covers no replies, and gives no order |
| One idempotency record for each message | One more random index page for each message, and still no order |
| Highest sequence number for each sender's session id | A re-created sender starts again at 1, and its messages are dropped as duplicates |
| Highest sequence number for each outbox, named by a random id stored with its tables | Chosen |

## Choice

A batch starts at the oldest unacknowledged message for its target and is sent only after the output gate. Every batch
from any owner, fenced or not, therefore continues one sequence, and one row for each sender is all that the receiver
keeps. A delete, clone or import drops the tables and the random id with them, so none needs special code. Those rows
are never pruned: no time bounds how late a duplicate can be.

A reply is addressed to the callee's random id, so it cannot reach a workflow of a re-created caller, and a batch of
replies alone never creates its target.

Storing starts in order is not what a user means by order, because the started workflows would race for the session
lock. So a started workflow holds back the next from the same outbox until it ends or first waits. Holding it until it
ends would deadlock two ledgers that call each other. The price is that a message naming a workflow that no process
has blocks its successors until an operator acts.

A deleted receiver loses its rows too, which this design overlooked. See [incarnations.md](incarnations.md).

## Checks

The message tests run with a crash before and after every commit. Removing the gate before a send passed all of them:
the test engine has one process, so a crash cuts the sender and the receiver off from the store together. The test
`message_leaves_only_once_its_sender_is_durable` was added with two processes, and fails without the gate.
