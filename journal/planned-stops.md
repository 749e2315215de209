# External calls during a planned stop

## The problem

SIGTERM handed the sessions over at once. With 60 calls of two seconds in progress on three processes, one restart made 123 requests, and the repeats overlapped the originals.
The keys made that safe, but a service may refuse a key that is still in use, and every deployment did it.

## Options

| Option | Assessment |
| --- | --- |
| Wait for the calls, and keep starting new ones | A busy process always has one in progress, so the stop would end at its timeout with as many calls abandoned |
| **Start none, wait until the results are durable, then hand over** | Chosen. The same restart makes 60 requests. It delays that process's new calls by the longest call in progress, at most `--drain-timeout` |
| Hand each slot over once its own calls have ended | Delays less, but a drain is one command for the whole process, and each further one changes the map for everyone |
| Hand over at once, and let the old process send the result to the new owner | Delays nothing, and would cover a rebalance too. The new owner needs a durable lease to know that it must wait, and a Rust closure borrows from a workflow whose session has closed. It suits attempts that run outside the serving process. Not built |

The default of 10 s leaves the other stages of a stop within the 30 s that the deployment files allow.

## What remains

A rebalance, an operator's move and `cluster drain` still move a session while its calls run. So a process that rejoins after a rolling restart repeats the calls of the slots that return to it.
