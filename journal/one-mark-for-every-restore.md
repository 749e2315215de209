# One mark for every restore

## The problem

A session restore, a shard restore, a cluster restore, a forced recovery and an import each kept their own partial record of lost steps. Independent model testers found the gaps between them:
[a call was `not_run` after its callee had paid](bug-restored-call-reports-not-run.md), and [concurrent steps exchanged their keys](bug-restored-steps-exchange-keys.md).

**Invariant.** A restore only adds to what a session knows about lost steps. A workflow that may have lost steps never reports `not_run`, and pauses before an effect whose identity it cannot prove.

The options below were compared by counterexamples, not by measurement.

## Which workflows may have lost steps

| Option | Result |
| --- | --- |
| The restore writes a row into each session | It would open every session, which a restore avoids |
| The shard's settlement marks the sessions that it knows | That was the state before. It missed sessions without a message, and every callee that a restored caller starts again |
| **A session compares its last recorded generation with its epoch's** | All three restores of a shard's state begin a generation. Nothing is written until the session inserts a workflow or runs a marked one, and nothing is read in generation 0 |

An import writes the same rows. A session restore has the replaced state, so it marks single workflows. A callee whose start was lost is created again by its caller, so a marked workflow's messages carry the mark,
as do those in a restored outbox. The workflow's own mark is an inbox row with a prefix that 0.4.0 already keeps, and 0.4.0 ignores the new field of a message. So no cluster version is needed.

## The identity of a step

| Option | Counterexample |
| --- | --- |
| The path of asyncio tasks, or JavaScript's async context | A queue assigns its items by timing. All branches of `map(async ...)` share one context |
| The arguments inside the key | A new timestamp pays again without a pause. It also changes the keys in flight |
| Deliver the results in the recorded order | Exact where there is a record, but a rerun that takes another path then waits for a result that never comes. Not built |
| **Keep the derivation, match recorded keys by the hash of the arguments, and otherwise pause** | The hash can omit what tells two steps apart. So an unordered step needs a unique one, for which the worker [has skipped no value](bug-incomplete-hash-identifies-step.md) |

The first design paused as soon as a step matched no record. In the tester's case the first history had paid only one of two suppliers, and the rerun reached the other first, so it paused although nothing was wrong.
Such a step is now blocked while attempts are in progress. Once the other steps have claimed every recorded key, it is provably new.

After a resume, an ordered step with changed arguments keeps the key of its position. A new key would pay twice whenever the argument is a timestamp, and with the old one the service can refuse the change.

A step is unordered if it *began* after the code took a result beside another active step of its branch. Marking the whole run would pause the second message of a plain `gather` of sends.

## When the mark ends

Without an end, a nightly schedule would mark its children for good. So the mark holds a time by which the lost history had ended.

| Option | Result |
| --- | --- |
| Each timer that is the only step in progress subtracts its wait from the lost history's duration | Built first, and [wrong twice](bug-timers-end-restore-mark.md): a result can decide how often the code sleeps, and a redelivered start has no time from which to measure |
| No timer ends the mark | Every concurrent child of every schedule would pause, for `--retention` |
| **Only the timer that the restored state waited for, if it is due after that time** | Its due time is in the journal of every history, so none has passed it |

Any other mark expires after `--retention`, like the keys of the signals that a client may repeat.

## What stays open

- A run in order that reads other data after a restore without a record still takes the keys by position. That is [the assumption](../docs/guarantees.md#a-restored-workflow-repeats-its-steps).
- A unique hash is wrong if the function captures a counter that timing decides, and gets its purpose from state that it does not capture.
- `held-work` does not show which workflows will pause, because that depends on results which do not exist yet. Of two equal held sessions whose workflow waits for a signal, one pauses and the other does not if the signals differ.
  Listing those that may pause would list every unfinished workflow, except after a session's restore, where `held-work` lists the undone ones.
- A generation that 0.4.0 has opened [marks no workflow](bug-upgrade-marks-workflows-of-restored-cluster.md), and nor does one whose marker 0.4.0 has written since.

## Cost

Each load of a workflow makes two more indexed lookups, and in a restored cluster each start makes one. A marked workflow writes one row with its first transaction. None of this was timed.
After a restore without a record, most concurrent Python and TypeScript workflows pause once.
