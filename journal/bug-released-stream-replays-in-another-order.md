# A stream that ran on 0.2.0 can replay its items in another order

**Open.** It concerns only entries that 0.2.0 or an earlier release wrote, and their own replay has it too.

**Found by** an independent model tester of workflows and clients.

**Symptom.** The consumer of a `buffer_unordered(8)` posted each payment and waited for an approval. Of 1,200 such workflows that slept at item 27 of 30 through the
upgrade, 52 gave a posting the result of another item in their replay. In 5, one item was posted twice and another never. All completed without a pause.

## Cause

0.2.0 completed several steps of the stream while the consumer's step ran. The stream then returned them in the order of their sockets' and timers' wake-ups, which the
journal lacks. A replay returns them in journal order. This release [completes them one at a time](bug-wake-order-swaps-steps.md).

## What was tried

| Attempt | Result |
| --- | --- |
| Pause if a `run` entry without trial polls is delivered while the code has not taken an earlier result | It pauses the journal of the test below, but also the correct workflow `stream` of the released test data. That condition is how 0.2.0 ran every stream whose consumer is slower than its calls, and the tester's ledgers were right in 1,195 of 1,200 cases. A `resume` could only continue with the same guess |
| Tell the wrong replays from the right ones | Not possible from the journal. An entry has no arguments, and a transaction cannot be run again to compare its result. The ten entries of the test are the same whether item 1 or item 2 was posted second |

The changelog's upgrade steps say to let such workflows finish first, or to check their effects.

## Test

`released_workflows::known_issue_released_stream_with_a_consumer_posts_each_item_once_or_pauses` is expected to fail.
