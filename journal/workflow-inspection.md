# Seeing why a workflow is stuck

## Problem

A close of 40 subsidiaries, of which one had a bank that was down, said only `waiting for call close_ledger`. The child showed neither its parent nor its input, nothing named the token behind a step, and a backoff could not be ended.

The tables already had the input, the ids of the children, the targets of pending calls and the session of a caller. They lacked the target of a finished call or a `send`, the id of a parent, and the token. Only those three are new.

## Where the new values are stored

Only the chosen options were built.

| Value | Option | Result |
| --- | --- | --- |
| A step's token | A column of the session's journal | A NULL costs a byte in every row, and adding the column on first use puts DDL and a schema check on the main path |
| | A table of its own | One more changed page in every record |
| | **A suffix of `kind`** | Chosen. No schema changes, and no request hash covers it, so a repeat under another token matches |
| A workflow's token and parent, and a message's target | The entry of its start in the session's journal | That is pruned while the workflow may live, and has no index by name |
| | A replay, for the targets | Needs the code, and so a worker, just when the workflow is stuck |
| | **Three columns that a session gains with its first value** | Chosen. A session without tokens and messages never has them |

Growth of the tail for 20 requests on one session, with the token `billing` and debug builds, two runs each:

| Bytes for each | Before | Without tokens | With the token |
| --- | --- | --- | --- |
| Transaction | 226.2 | 226.2 | 234.2 |
| Workflow of one step, in three commits | 986.8 | 986.8 | 1,008.4 |

A workflow has the name twice, in its row and in the entry of its start. The first run of each of the last two cells took fewer commits (56 and 52 instead of 60), so only the second compares.
A `call` or `send` grows by its target and its parent. That was not measured.

## The tree

The serving process that receives the request walks it with the client's own grant, through the same operations that a client can call. So there is one implementation, and no second rule for prefixes. Awaited children are
read first, because a limit in journal order would cut the one child that matters. A child's token is not inherited, since that would tell a tenant the names of other tokens.

## Retry now

| Option | Result |
| --- | --- |
| A new kind of journal entry | Every SDK would have to replay it |
| Only a wake-up in memory | Lost in a failover after the reply |
| Set `retry_at_ms` to 0 and replay the workflow | Abandons the attempts that its other branches have in progress |
| A flag that the executor clears | If the step has lost a race, the flag stays and ends a later backoff |
| **Set `retry_at_ms` to 0, and list the old times in an inbox row** | Chosen. The journal is the durable state, and the row only updates an executor in memory, which looks for it only during a backoff |

Workflow code never sees that time, so no replay changes. The executor also [clears the time of a dropped step](bug-retry-now-accepts-dropped-step.md).
