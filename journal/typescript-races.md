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

- The workflow pauses if it asks for a signal, or continues as new, while an earlier wait for it is in progress and a losing function is still running. That is the second round of the loop above.
- It pauses if it returns while a step with an effect is in progress that has not lost. That is `items.forEach(async ...)`, whose transactions would never run.

The first version of the first check counted every pending loser. A test of random schedules paused at once, since it raced calls beside waits of one name. A step's own promise now names its step,
so only functions count.

## Limits

A signal that arrives after the race and before the next request for it goes to the losing function, and the workflow ignores it unless that function's code acts on it. The first check pauses the same code in every run
whose signal does not arrive in that interval, so one test of the timeout shows the mistake. While a losing function runs, the second check is off.
