# Some of what a step's closure captures is not checked

**Found by** an independent model tester of the TypeScript SDK.

**Symptom.** Two workflows that break the manual's rules completed with wrong rows and no error. A transaction that emptied an array of lines with `pop` posted none after a conflict. A variable from `Math.random` had
one value in the transaction before a sleep, and another in the one after it. Rust and Python had the same faults.

**Fixed** by [closures and replay](closures-and-replay.md): the repeated call and the system clock in all languages, changed or differing variables in Python and TypeScript, and in Rust a value from the operating system's generator.

**Open.** A replay can still lack a change, or have another value, without an error:

| Language | State that nothing checks in production |
| --- | --- |
| Rust | What a closure changes through interior mutability. A captured `Instant`, order of a `HashMap`, or value from a generator in user space or from `getrandom` 0.2, which makes the system call itself, or any in a program that links glibc statically. Any, and the system clock, in a shared library that is loaded with `dlopen` and not linked with `-Bsymbolic`. Runs of journal version 1 read the real clock |
| Python | A lock, a semaphore, a logger or a thread's local storage that the workflow uses as data. An attribute of a function or of a local class. What a thread changes exactly during a turn of another branch, or after its attempt has timed out |
| TypeScript | The fields of an `EventEmitter`, a promise's value, properties that are not enumerable, are accessors or have a symbol as their key, a field of a function or of a plain array, and the inside of a `Blob`, a `Hash` or an addon's object. An object that the workflow assigns to a variable while an attempt that captures it is running |
| TypeScript | `this` in an arrow function that the step's function only captures, or whose class also has an instance outside the run |
| Python, TypeScript | Which global function, class or service the code has chosen. A hash of its name would pause every workflow that has passed the step when it is renamed |
| Python, TypeScript | A value that is formatted into the SQL text of a list of statements. Only its parameters are hashed, since a migration may force the text to change |

[A design can remove most of these](closures-and-replay.md#an-independent-review-of-that-argument), also one that keeps the released API. So they stay a bug.

A second model tester tried 40 mistakes in Python and TypeScript, of which 22 went unnoticed. The attributes of a collection's subclass, `Headers` and `FormData` are now read, which leaves 15. The table has them.

A prototype of the Python SDK read three more kinds of state, and was not kept:

| It also read | Found | Paused |
| --- | --- | --- |
| Whether a lock is held | The changed lock | A lock that admits one warning |
| A function's attributes | The changed attribute | A wrapper that keeps its statistics, as decorators for retries do |
| The fields of a dataclass that exists at the worker's start | Not the random value that workflow code had stored there | All three tests of a service that counts its calls |

In Rust, no further prototype was built. A thread for each execution [finds `rand::rng()` and a `HashMap`](closures-and-replay.md#an-independent-review-of-that-argument), but then pauses every workflow that has a tracer or only looks up keys.
A draw that bypasses the C library could be trapped only by a filter of system calls for the whole process.

**Tests.** The `known_issue_*` tests in quirelog `workflows/closures.rs`, `known_issue_hidden_change` and `known_issue_hidden_value` in `clients/typescript/test/worker/closures.test.ts`, and the `test_known_issue_*` tests in `clients/python/tests/workflows/test_closures.py`.
