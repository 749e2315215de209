# Some of what a step's closure captures is not checked

**Found by** an independent model tester of the TypeScript SDK.

**Symptom.** Two workflows that break the manual's rules completed with wrong rows and no error. A transaction that emptied an array of lines with `pop` posted none after a conflict. A variable from `Math.random` had
one value in the transaction before a sleep, and another in the one after it. Rust and Python had the same faults.

**Fixed** by [closures and replay](closures-and-replay.md): the repeated call and the system clock in all languages, and changed or differing variables in Python and TypeScript.

**Open.** A replay can still lack a change, or have another value, without an error:

| Language | State that nothing checks |
| --- | --- |
| Rust | What a closure changes through interior mutability, and a captured random value, `Instant` or order of a `HashMap`. Safe code cannot inspect a closure. Runs of journal version 1 read the real clock |
| Python, TypeScript | A class instance that a `run` function captures, since the SDK cannot tell it from a client that each call changes. The inside of a native object, such as a `WeakSet` |
| TypeScript | An arrow function's `this`, which the inspector omits. An object that the workflow assigns to a variable while an attempt that captures it is running |
| Python | What a thread changes exactly during a turn of another branch, or after its attempt has timed out |

**It is not an assumption of the guarantees.** Steps that capture nothing and take serializable arguments would end all of these, at the price of rewriting every closure. So this stays a bug.

**Tests.** The two `known_issue_*` tests in quirelog `workflows/closures.rs`, `known_issue_hidden_change` in `clients/typescript/test/worker/closures.test.ts`, and `test_known_issue_attempt_that_changes_an_instance_pauses` in `clients/python/tests/workflows/test_closures.py`.
