# Signals and starts for a workflow that has finished

## Problem

Two requests succeeded without doing anything. A model that tested the product as an application's author found both.

- A signal for a failed workflow got 200 and was dropped. After a retry, the workflow waited for it for good. The only hint was the status in the reply, which the clients discard.
- A start under the id of a cancelled workflow got 200, and the command exited with 0.

Ignored requests also had their own record, with two hashes and a special reply, to keep a delayed copy from acting after a retry. Its first version had caused [a loss of its own](bug-resent-signal-dropped.md).

## Signals

Refusing a signal for a failed workflow would make each sender wait for an operator and send again. A failed workflow already keeps the replies to its calls, so it now keeps signals too.
A delayed copy then finds its key, like the copy of any accepted signal.

A completed or cancelled workflow refuses with `workflow_ended`. Refusals were already recorded under the request's id or key, so the separate record is gone, and stored ones read as this refusal.
A cancellation of a finished workflow is recorded in the same way, and still answers with the workflow while that is finished: its sender has what it asked for.

## Starts

| Option | Why not |
| --- | --- |
| Refuse a start whose workflow has ended | A client that repeats its request after a lost reply would get an error for a workflow that ran, and existing scripts repeat starts |
| Report whether the id existed | That same client would hear that nothing was started. Its operator would choose a new id, and pay twice |
| **Report whether this request's key started the workflow** | Chosen, as `is_started`. It costs one integer in the workflow's row |

The command prints a line on standard error and still exits with 0, because repeating it is documented as harmless.
