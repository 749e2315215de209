# The losers of a race in TypeScript

## Problem

A JavaScript programmer writes a timeout as `Promise.race([context.waitForSignal("paid"), context.sleep("term", ms)])`, usually in a loop. A promise is never told that it has lost. The first round's wait
would stay in progress, take the acknowledged signal when it comes, and resolve a promise that nothing reads. The second round would then send a reminder for a paid invoice. `Promise.any` has the same
losers, and `Promise.all` has them after a rejection.

## Options

| Option | Result |
| --- | --- |
| Offer only a combinator of our own, and say so in the manual | The native one still compiles, passes a test whose signal comes in the first round, and loses the signal in production |
| A newer wait replaces an older one of the same name | Breaks `Promise.all` of two votes, and the older wait still takes a signal that arrives between the rounds |
| Recognize a race by its calls of `then` | All elements get the same `resolve` function, but its call by another element cannot be observed |
| Follow the graph of promises with V8's hooks or async stack traces | Not built. The hooks do not link an `await` to the promise of its async function. Stack traces do, but only while each promise has one reaction, and a replay must not depend on that |
| **Wrap the four combinators, and count who awaits each wait** | Chosen |

A wait is a thenable, since `await` calls nothing on a native promise. `await` and `then` claim it for good, and a combinator until it settles. At the end of each turn a wait without a claim is suspended,
as a kept loser is in Rust: its signal stays buffered, and it continues if it is awaited again. The result of `then` passes its claim on, because `wait.then(tag)` is how the arms of a race are told apart.

Replacing `Promise.race` in the whole process is the price. Outside workflow code the wrapper reads an `AsyncLocalStorage` and calls the original.

Only signals and timers are suspended. A transaction, an attempt or a message that loses goes on, as any promise does. Suspending those too would have stopped the siblings of a failed `Promise.all`, which no
JavaScript programmer expects.

## Async functions that lose

Nothing tells which steps belong to the promise of an async function. It keeps running when it loses, and its wait takes the signal and runs the code after it. `context.race` takes functions, and so can give each
a scope whose steps are dropped. Two checks catch the mistakes that remain:

- The workflow pauses if any signal is awaited while a losing function is still running.
- It pauses if it returns while a step with an effect is in progress that has not lost. That is `items.forEach(async ...)`, whose transactions would never run.

The first version of the first check counted every pending loser. A test of random schedules paused at once, since it raced calls beside waits of one name. A step's own promise now names its step,
so only functions count.

## The check that came too late

The second version paused only when the code asked for the same signal again. A signal that arrived between the race and that request went to the losing function, which then ended, so nothing paused:
after `race`, `sleep` and `tryTakeSignal` the workflow completed without the acknowledged signal. The check also missed a function inside a losing `Promise.all` that had a pending wait.

| Option | Result |
| --- | --- |
| Pause when the signal is delivered | Its entry has committed by then, and code that is corrected to `context.race` no longer matches the journal |
| Suspend all signal waits until the loser ends | A timer that is raced with one of them wins although the signal has arrived |
| Exempt the waits that start in the race's last turn | The loser can run in that turn too, if it awaits the same promise as the winner |
| **Pause at the end of any turn that leaves a loser running and a signal awaited** | Chosen. The core takes no step between the turn and the pause, so the signal stays buffered and the corrected code replays |

The price is a pause of correct code: a loser that takes no signal beside a wait of other code, or a function that is raced again in each round. Both can be written with `context.race`.
A loser stops counting when it settles, or when `context.race` drops the branch that raced it.

## Limits

A race that is built from `new Promise` and `then` looks like a listener, or like a race whose loser is read later. While a losing function runs, the second check is off.
[An attempt to remove both limits](unread-signals.md) broke correct programs.
