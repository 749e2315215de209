# Signals that a loser takes

## Problem

A wait that has lost a race stays in progress, is the oldest receiver of its name, and takes an acknowledged signal that nothing reads. [The first design](typescript-races.md) covers only the four combinators of
`Promise` and the functions of `context.race`. Python had nothing.

**The aim** was that an acknowledged signal is read, stays buffered, or is named by a pause. **The constraint**, which comes first: a program that is correct on 0.4.0 gives the same result, without a pause.

## Why the aim conflicts with the constraint

```ts
const first = context.waitForSignal("vote");
await raceOnNewPromise([first, context.sleep("day", dayMs)]);
const second = await context.waitForSignal("vote");
return readsLoser ? [await first, second] : second;
```

One vote arrives after the timer. If `readsLoser`, the program is correct, and `first` must take the vote without a pause. If not, that loses the vote. Both have run the same code until a second vote arrives, so no rule on
what has run can separate them. Only the loser's reachability can, and a Python task of `asyncio.wait` is the same.

## Options

| Option | Result |
| --- | --- |
| **Suspend a wait that the code cannot reach** | Chosen. The SDK knows that of one form: a wait passed directly to a `gather` that has failed |
| Suspend `wait.then(resolve)` once that promise is resolved, and `wait.catch(...)` | Built and removed: wrong results |
| Follow a taken signal, and pause if it has no reader when its name is awaited again | Built and removed: pauses correct programs |
| The same, but pause only at `continue_as_new` | Not built. A loser that stores its signal and returns a value still pauses, and the usual case, a workflow that waits for good, never gets there |
| Suspend a loser's timers too | Not built. It would save the deadline below, but still swaps the votes above |
| Mark the waits in progress when a race ends, and pause if their name is awaited elsewhere | Not built. Pauses a pool of waits, and concurrent branches that wait for one name |
| Let the later wait take the signal first, or a copy | Not built. Swaps or repeats the votes above |
| Ask the garbage collector | Not built. It needs a full collection for each race, and the loser is usually still in a variable such as `pending` |

## What failed

Commit 68d76dd5 has both removed rules. It used V8's promise hooks and a proxy of `Promise` in TypeScript, and counted the reads of each task in Python. That cost 2 to 5 µs for each TypeScript step, and 5 to 12 µs for
each Python step in a `gather`. An independent model tester compared 144 programs with 0.4.0:

| Rule | Correct program | Result |
| --- | --- | --- |
| Suspension | An approval and its deadline are kept and raced again | Only the approval was suspended, so it **lost to a later deadline** |
| Suspension | `a = wait.catch(f); b = await wait2; await a` | The payloads were swapped |
| Suspension | `race([kept, Promise.resolve("none")])` | It missed a signal that had arrived |
| Pause | A pool of waits that is refilled before the next result is read | It paused, depending on when the signal arrived |
| Pause | A listener that stores its signal and returns a value | It paused |

The wrong guess was that a wait without a reader now will have none later. The seeded tests shared it: each round read its loser before it waited again, and they compared sets of signals. They now have pools,
kept deadlines and late reads, and compare the order. They fail on that commit.

## Unawaited steps beside a losing function

While a losing async function runs, any step can be its own, so the check for unawaited steps at the return is off. Two rules tried to find the steps that follow the race's end and so could not be the loser's:

| The race's end passes to | Result of 200 seeded schedules for each form |
| --- | --- |
| The continuations of each promise that later code creates or settles (68d76dd5) | Pauses a loser that shares a memoized promise, a chain of promises or a queue of callbacks with the main code |
| Only the continuations of the race's own promise, and those that they register | Passes the first two, and pauses the queue. It also missed the original bug when the race had a wait |

With a queue, such as a concurrency limiter, the main code itself calls the loser's callback. That is the same sequence of calls as `forEach(async ...)`, so the rule is removed.

A third rule (688b860f, removed before a release) asked whether the loser can have run at all. `async_hooks` links an `await` of a timer or a signal to the awaiting function. While all losers were suspended on one,
and no step from before their races had ended, later steps counted as the main code's. A model tester found two faults:

- The sleeping loser can have started a helper, which awaits a promise that the main code resolves after the race. That helper took an acknowledged signal without a pause. Its other steps paused a correct workflow at its end, so the rule cannot stay for unawaited steps either.
- With two lost timeouts, a wait for a signal paused only when the first expired, so a test passed and production paused later.

## The wait of a failed `gather`

`gather` creates a task for the wait and never returns it, and no code of the workflow runs in that task. When the `gather` has ended, the wait is suspended. Only `asyncio.all_tasks` can still reach the task, so the wait resumes
if other code awaits it.

A journal of 0.4.0 can hold a signal for such a wait, which a replay would report as a mismatch. The first attempt suspended only in turns that are not replayed. That fails in the usual case: a sleeping
workflow is replayed to its end and takes its next signal before any other turn. So the first suspension records the marker `quirelog:unread_waits`, and a replay suspends only from that marker on. A worker of 0.4.0 cannot
replay past it.

If the first event after the upgrade is the signal, the wait still takes it. That signal has no reader, so the workflow pauses when it waits for the name again or continues as new. A replay never pauses for a signal that the
journal has gone past.

Rust needs no change: a future that is not polled is suspended. `random_branches.rs` checks that every acknowledged signal is read or buffered under its combinators, and finds a planted loser that stays active.

## Limits

These take a signal without a pause, as in 0.4.0. Each has an expected failure.

| Loser | The correct program that looks the same |
| --- | --- |
| TypeScript: one of a race on `new Promise`, a function called before `context.race`, or a wait with a separate `catch` | It is awaited later, or is a listener |
| Python: an uncancelled task of `wait` or `as_completed`, or a function in a failed `gather` | The same |
| Python: `shield(wait)` in a failed `gather` | It keeps the shield's future and awaits it later |
| Python: a wait that took its signal before its `gather` failed | Each attempt needs a new approval. Rust and TypeScript document the same |
