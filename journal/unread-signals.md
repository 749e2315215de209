# Signals that a loser takes

## Problem

A wait that has lost a race stays in progress, is the oldest receiver of its name, and takes an acknowledged signal that nothing reads. [The first design](typescript-races.md) covered only the four combinators of
`Promise` and the functions of `context.race`. Python had nothing.

**Invariant.** An acknowledged signal is read, stays buffered, or is named by a pause. A program that reads its losers does not pause.

The difficulty is that a loser looks like a listener: both are a wait with code attached that the main code does not await.

## Options

Only the chosen ones were built. The others failed on the counterexamples given.

| Option | Result |
| --- | --- |
| Mark the waits in progress when a race ends, and pause if their name is awaited elsewhere | Pauses a pool of waits that `asyncio.wait` collects in a loop, and concurrent branches that wait for one name. In TypeScript nothing says which waits belong to a function, so all would be marked |
| Suspend every loser until it is awaited again | `if stop.done()` after a race would miss a signal that has arrived |
| Let the later wait take the signal first | Reorders the signals of correct programs, and the loser still takes one that arrives between two rounds |
| **Suspend only the waits that provably have no reader** | Chosen: `wait.then(resolve)` once that promise is resolved, `wait.catch(...)`, and a wait whose task only a failed `gather` knows |
| **For all others, follow the signal after it is taken** | Chosen. It pauses only for a signal that has really arrived and was really dropped |

## Following a signal

In the turn that delivers a signal, the SDK counts the chains of continuations that it reaches. A chain is subtracted if it passes a value to a race that is over: a `resolve` function without effect, a dropped
function of `context.race`, or the result of a losing task. Code that begins a step has acted on the signal, which ends the count. A later `await` of any promise or task that ended in that turn adds a reader.

A signal without readers pauses the workflow when a wait of its name that began after the race is awaited, or at `continue_as_new`. A return discards buffered signals too, so it does not pause.
The signal's entry has committed by then. Code that keeps the loser and awaits it again matches that journal and gets the payload, which the tests show.

TypeScript counts with V8's promise hooks. They do not link an `await` to its function's promise, which ruled them out earlier, but they do name the promise that each continuation waits for, and that suffices.
They also report the wrapper of an awaited value as a child of the async function's promise. It is recognized because it settles before that parent.

`resolve` functions are observed through a proxy of `Promise`. Replacing it in the whole process would make `promise.constructor === Promise` false for every library, so the global is a getter that returns the proxy
only to workflow code. The proxy's static methods are bound to the native class. Otherwise `Promise.resolve` would wrap native promises, and the added microtasks would reorder the steps of existing journals.

Python's loop has its own task class, which sees the callbacks that `gather`, `wait` and `as_completed` add and remove, and each read of a result.

## Journals of 0.4.0

They can hold a signal for a wait that is now suspended, which a replay would report as a mismatch. The first attempt suspended only in turns that are not replayed. That fails in the usual case: a sleeping
workflow is replayed to its end and takes its next signal before any other turn. So the first such suspension records the marker `quirelog:unread_waits`, and a replay suspends only from that marker on.
A replay never pauses for an unread signal that the journal has gone past.

## Unawaited steps beside a losing function

The same hooks tell which code follows the end of a race: the continuations of its promise, and of the promises that this code creates or settles. A promise from `new Promise` does not pass that on, since a lock can wake a
loser. A step whose code follows the races of all running losers cannot be theirs, so it must be awaited. Deciding by turns was rejected, because a loser can begin a step in the turn that ends its race.

## What the tests found

The seeded TypeScript test hung on a listener, `wait.then(store)`, that had lost a race. `context.race` suspends that, as the manual says. The first version also did so for a race built on `new Promise`, where 0.4.0 let it
listen. Such a wait now keeps its claim.

Rust needs no change: a future that is not polled is suspended. `random_branches.rs` checks that every acknowledged signal is read or buffered under its combinators, and finds a planted loser that stays active.

## Cost

CPU time of the SDK alone, for one step without a server. Three alternating runs on a busy machine:

| Step | Before | After |
| --- | --- | --- |
| TypeScript, inside an async function | 13.2, 12.5, 12.6 µs | 17.1, 14.2, 17.9 µs |
| Python, sequential | 10.7, 10.2, 14.0 µs | 10.6, 10.3, 16.7 µs |
| Python, in a `gather` of two | 20.5, 17.7, 27.1 µs | 25.4, 30.1, 32.2 µs |

A worker of 0.4.0 cannot replay a journal that has the marker.

## Limits

A loser still takes a signal without a pause where a listener looks the same:

- It returns no value, as does a listener that sets a variable. Both languages have a test that expects this.
- It begins another step, or its result has a second continuation, such as a `catch` on a function's promise or an inner `gather` that it completes.
- Its race is built on a `Promise` that a library saved before the worker started, or on Python's futures and events.

Two correct forms pause, since they look like a loss at that moment: code that waits for the name again before it reads the loser, and a loser that both stores its signal and returns a value that nothing reads.

An unawaited step is still exempt if it began before a running loser's race ended, or in a concurrent branch.
