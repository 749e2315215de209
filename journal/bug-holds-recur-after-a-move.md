**Status.** Ended by [holding an imported session](held-imports.md).

# Messages that are no repeats are held again and again after a move from 0.2.0

**Found by** an independent model reviewer of the import fixes.

**How it shows.** A loop of 0.2.0 sends an equal fee each month, and its session sends an unrelated message to the target after its export. After the move, 4 of 4 later fees were held. Nothing is lost,
but the error told the operator to look for an earlier workflow with the same name and input. There was one, so that advice could cancel a real fee.
In a target with over 10,000 workflows that are newer than the sending one, every message is held, whatever its input.

**Cause.** [The search for a repeat](bug-imported-workflow-repeats-message-of-0.2.0.md) applies for the sender's whole run, because nothing records how many steps the source took after the export.
It reads at most 10,000 rows, and holds the message if there are more.

**Changed.** The error and the manual now say that an equal workflow proves no repeat, and how to tell one.

**Why it is open.** Ending the holds after a time, or after the first one, would let a later repeat run twice. A search without the limit would block the target for each message.
Neither was built, since a needless hold costs only a resume. The holds end when the sender ends or calls `continue_as_new`.

**Test.** `message_without_an_equal_workflow_is_not_held_in_a_busy_target` is expected to fail.
