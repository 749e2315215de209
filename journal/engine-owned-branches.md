# A workflow core without a language, and branches that the engine owns

## The problem

A workflow was an arbitrary Rust future. A `transact` closure borrows from it, so the executor had to poll the whole function to run one, and
`FuturesUnordered`, `tokio::join!` and `Shared` can observe those extra polls. Steps were counted across all branches, so another poll order gave a step
another's result and key. The executor therefore recorded its polls, and guessed from wakers whether the code awaited a step, held it or peeked at it.

Each guess had a counterexample, and about 1,400 lines had grown from their fixes. The last one lost data with no fault: `race(&mut stop, send)` ends before any trial
poll reaches `stop`, so the held loser counted as peeked, took an acknowledged signal, and was dropped by `continue_as_new`. None of this could serve another language.

## The design

| Crate | Owns |
| --- | --- |
| `workflow-protocol` | Step ids, activations, commands and errors, all serializable |
| `workflow` | The journal, the order of entries, clocks, random values, keys, backoff, messages, cancellation |
| `workflow-rust` | The future, its branches, JSON encoding, attempt timeouts, and the replay of journal version 1 |

- The core sends one activation, and the SDK answers with what it starts, suspends, resumes and drops. A step with several entries (`timer` and `sleep`, `run_key` and each
  `run`, `call` and `reply`) is a state machine in the core (`work.rs`). The SDK sees only its result, so a remote worker pays one round trip for it.
- A step's id is its branch path, kind, name and occurrence in that branch. The core accepts any number of steps under one path, as `asyncio.gather` and
  `Promise.all` need. "One step for each branch" is the Rust SDK's own rule (`branch_tree.rs`), and is what makes its extra polls unobservable.
- A violation is a fact that the SDK observes: a second awaited step in a branch, an awaited step that is dropped, one step in two branches, or a branch that
  waits without a step. The answer is then a pause, and the core applies none of its other commands.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Extra polls | Own the combinators | `'static` closures, run outside the future: the manual's first example stops compiling, and ids would still follow the poll order |
| Two journal versions | One executor behind the `Run` trait. Version 1 adds two hooks, `confirm_awaited` and `complete_entry` | A frozen second executor: deadlines, retries of callees and the order of due events would each exist twice |
| Version 1 through the protocol | No. It needs every entry delivered, and a trial poll inside a transaction | Wakers would have leaked into the boundary |
| Where a run's version is stored | One number for each session, `last_version_1_key`. Journal keys only grow | A column in each row: every step reads that row, and old sessions would need a second form of each query |
| Markers | They do not yield. An activation carries the markers that follow its entry, and whether its code has run before | A marker as a step: it reorders branches, which cost version 1 a second replay and a pause. Recording only a marker's first pass: raising the version at one of two places then returns 0 to runs that had passed it |
| Channels and locks between branches | Refused | With wake-ups processed in index order they would replay. But a branch that waits for `tokio::time::sleep` looks the same, and would fail only much later |
| Idempotency keys | Derived from the session's origin, the workflow's id and start, a count of its runs, and the step's id. The `run_key` entry stays, because it shows that an attempt may have begun | The journal's key as the run's identity: after a restore, another run of the same workflow can get it, and a service would drop a new payment as a repeat |
| The hash of a message's arguments | Blind to the order of fields and elements | A hash of the text: an input with a `HashSet` would pause at its first replay, for good. The price is that two exchanged elements of a tuple go unnoticed, as they did before |

## Keys after a restore

An independent model tester ran one workflow twice under one identity, with other timing, as a restore does. Replays were right, but keys were first derived from the step's id, which is not stable enough:

| Difference in the second run | Result | Now |
| --- | --- | --- |
| Two more timeouts before a `join_all` of payments | Its ordinal changed, and two payees got the keys of two others | A key has only the indexes of the path, and a count of the run's journal entries with that name and those indexes (`stable_steps.rs`) |
| Another winner in a loop of `race_all`, or one more lost race | A held future's next step had the path of the latest race, and got another payment's key | A branch that begins by resuming a held future continues the branch in which that began |
| Another workflow started before a `continue_as_new` | The run got another journal key, so its callees got other ids and keys | Their ids are derived from the first run and the count of runs |

Counting ordinals for each kind of combinator was rejected: it repairs a `join_all` after timeouts, but not a `race` after them. Step ids keep their ordinals, so a replay still notices a changed structure.
The price is that of sequential code: a step that the second run omits moves the keys of the later ones with its name.

That count first included every step that began, and another model tester made two payments share a key with it, without a restore. A payment began in a `try_join`, and was dropped without an entry because
the other branch failed at once. A deployment that validated first replayed without a mismatch and counted one step less, so the next payment got the recorded key of the previous one. The same held for a callee's id.
A count of entries depends only on the journal, so no code can make it repeat. Skipping the keys that the journal has would also work, but keeps all of them in memory.

Two held futures that began at one index of different races share a count, so after a restore their keys follow the order of their steps. Only an ordinal could tell them apart, and that depends on timing too.
The [assumption](../docs/guarantees.md#a-restored-workflow-repeats-its-steps) states it.

The same tester ran 10,000 attempts in a row beside 10,000 timers. That took 11.4 s of CPU in a debug build, against 1.3 s for 2,500, because each attempt's end scanned all operations for another. They are now counted.

## Version 1

Its combinators poll as those of `futures` did (`poll_order.rs`), under the same branch tree. There a violation is only reported. The tree also ends the lost signal: a step that it has
suspended is never taken for a peeked one. A first design suspended such a step directly. That was dropped on paper, because a `Shared` step that another branch still awaits would never be polled again.
A wait that loses `futures::select` has no such protection.

## Costs

A step of version 2 reads no `exact` row and a run writes none, and a result polls only the path to its branch. Each branch costs two allocations and a map entry. A start reads the
tables' version more often. A `send` or `call` that may not create its target waits for a lookup at that target's shard: concurrent ones share a batch, and sequential ones
do not. Nothing here was timed.

## Tests

`random_branches.rs` runs 1,100 seeded programs with nested combinators, held futures, a counter that all branches share, cancellation, added markers, retries, outages, extra polls and a crash at every entry. It must find five planted
defects. `random_programs.rs` and the stored sessions of two releases keep version 1 tested.

## Not ended

An attempt whose awaits are always ready [still overruns its timeout](bug-attempt-timeout-overruns.md). Version 2 could poll attempts under tokio's budget, since those polls run no
workflow code. But a closure that blocks on a tokio resource would then hang whenever that budget is spent, which is worse than a late timeout.
