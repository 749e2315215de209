# A stream with a consumer stored a quadratic number of trial polls

**Found by** an independent model tester of workflows and clients. It was a regression from acb5a70, caused by the fix in `bug-trial-polls-change-replay-order.md`.

**Symptom.** A `FuturesUnordered` of 3,000 `run` steps, with one transaction for each result, took 42 s and left a database of 288 MB. On acb5a70 it took 3 s and 0.9 MB.

## Cause

While the consumer's step was pending, every ready step of the stream got a trial poll and was suspended. The next poll of the stream resumed them all. Each entry stored the whole list.

## Fix

- A list is stored as its difference from earlier lists (`poll_links.rs`). That holds for any names and any kind of step. Rows without links read as before.
- Once an attempt is suspended, a due transaction runs before the other attempts get their trial polls. So the reported shape has one failed trial poll for each item.

Completing the stream's steps meanwhile, as acb5a70 did, was rejected: a retry assumes that a result is consumed at once, and a dropped stream would lose signals.

## Test

`held_steps::journal_of_a_stream_with_a_consumer_is_linear`, with five shapes. The seeded programs of `random_programs.rs` replay and retry linked lists.

## Cost

On real processes, the tester's 3,000 calls now take 4 s and 2.1 MB, and 1,000 take 2 s and 0.8 MB (one run each, on a loaded machine).
Two optional fields in a stored trial poll, and one map entry in memory for each linked step.

The number of polls is still quadratic in the ready steps if the consumer waits for a call, a timer or a signal, or if the items are not `run` steps. Each replay repeats those polls.
The executor cannot see which steps belong to one stream, so it must try each before it waits. `buffer_unordered(n)` bounds them to n for each item.
