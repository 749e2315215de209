# Signals between workflows

## Problem

A workflow could start another, but not tell one that was already waiting. A bank reconciliation that matches a payment must stop the invoice's dunning. The only way was a `run` step that called the
HTTP API with its idempotency key, which needs a URL and a token in workflow code, and ignores the holds and bindings that protect messages after an import or a delete.

## Options

| Option | Result |
| --- | --- |
| One entry and no answer, as `send` has | A `send` cannot be refused by its target. A signal can: the workflow may be absent, ended or full. The sender would record a success for a signal that was dropped |
| Look the workflow up before the step, as the session is | The workflow can end between the lookup and the arrival, so the loss is only rarer |
| In one session, insert into the inbox in the sender's own transaction | One commit instead of three, but a second mechanism, and such a signal would overtake the `send` that starts its receiver |
| **A message whose reply is the receipt** | Chosen. The row of a call already notices a deleted target, asks again for a reply that a restore lost, and is counted by a hold |

The receipt has an entry kind of its own. With `reply`, a call and a signal of one name would have had the same step id.

## Repeats after a restore

The outbox's sequence numbers drop the copies of one message. A sender that is restored from an export runs its step again under a new origin, and only the derived id shows the repeat.
A start is recognized because its workflow exists. A signal leaves nothing behind once it is consumed and its receiver has continued as new.

| Where to keep the id | Result |
| --- | --- |
| In the receiver's inbox, under its key | A workflow that continues as new for years is never pruned |
| A new table | A schema version, a rule for imports and a pruner |
| **The session's journal of idempotency keys** | Chosen. A client's signal is there already, with the same retention. That journal has one row for each step, so a batch is applied in one step for each signal, and only the last is awaited |

Only acceptances are kept. A refused signal had no effect, so its repeat may be decided again. A sender whose refusal was lost gets `is_outcome_unknown()`, which is on the safe side.

## Limits

A retry does not repeat a signal that the receiver refused. It removes only failures at the end of the journal, and the entry of the sending precedes the receipt as a success. The payload is no longer in memory by then.
