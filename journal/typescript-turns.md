# Turns and guards in the TypeScript SDK

## Problem

A replay must interleave a workflow's branches as its first run did, so the SDK delivers one entry and lets the code run until all of it waits. JavaScript has one scheduler for the whole process, and no
private event loop as Python has. It also does not say whose code is running, which every clear error needs: a `fetch` in workflow code, a step inside a step, or an unhandled rejection.

## Ending a turn

Measured on Node 20, as CPU time for one resolved promise and one drain, at a load average of about 25 on 32 cores:

| Drain | No hook | `AsyncLocalStorage` | That and an `init` hook |
| --- | --- | --- | --- |
| `process.nextTick` from a microtask | 0.43 us | 0.77 us | 1.13 us |
| `setImmediate` | 1.51 us | 1.64 us | 1.77 us |

A tick that a microtask has queued runs once that queue is empty, without a pass of the event loop. That matters more than its price: with `setImmediate`, each of 10,000 entries would wait for all the I/O of a busy worker.
But Node reports unhandled rejections only once its ticks are exhausted. So the last activation of a message ends with `setImmediate`, and the others with a tick. All runs share that one immediate, so their answers share a write.

## Whose code is running

| Option | Result |
| --- | --- |
| A `vm` context or a bundler with replaced globals | No ordinary imports in workflow files, and steps could not be closures |
| A variable that names the run whose turn it is | Free, but a step's function whose own tick falls into that turn would be blamed for its timer, and the pause would be wrong |
| **`AsyncLocalStorage`** | Chosen. It also gives each function of `context.race` its scope |

The guess was that promise hooks would be too slow for the hot path. Together they cost about 9 us of a one-step workflow's 60 ([the profile](typescript-worker-cpu.md)).

## What is refused

Refusing every resource that workflow code creates would refuse `console.log`. So a timer with a reference, a socket and a `fetch` pause at once, since a race with one of them could otherwise be evicted before it
shows. Any other resource only supplies the line, if the code then turns out to await no step. `fetch` on a pooled connection creates no socket, so it is noticed through Node's diagnostics channel, which publishes inside the call.

Rejections are taken from `process.emit`. A listener was the first plan, but the application's own listener, which commonly exits, would then see them too, and one workflow's bug would end the worker.

A plain assignment was not enough. The package `signal-exit` saves `process.emit` when it is imported, and later installs a function that calls the saved one. That removed the wrapper, and the next unhandled rejection of a workflow
ended the worker. The property is now an accessor that wraps whatever is assigned.

`Date.now` and `Math.random` are not refused, because a logger calls the first for every line. The first is now recorded, and a captured value of the second pauses a replay ([details](closures-and-replay.md)).

## Drizzle and statement lists

Drizzle's proxy driver has one connection, on which SQLite refuses a second `BEGIN`. As savepoints, two concurrent calls of `orm.transaction` both began, and the rollback of one undid the rows of the other, which
reported success. The driver now refuses the second, at each depth. Queueing it was rejected: a transaction that calls `orm.transaction` in place of its own `transaction` would wait for itself.

A list of statements was hashed at the call but encoded when the step executed. A loop that reused its parameter object committed the last values in every step. It is now encoded at the call.

## Values

`JSON.stringify` turns a `Date` into a string, and an exact parser returns `5n` as `5`, so the result of a step would not have the type that the compiler promises. Only this SDK reads those results, so they carry tags.
Inputs, outputs and signals must stay plain JSON for other languages. There a `Date` is refused, and a `bigint` keeps only its digits. The first version typed a call's input and output as the callee declares them, so a callee with a Zod schema demanded a `Date` that
the call then refused. `Payload<T>` gives the types that JSON carries.
