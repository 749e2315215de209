# What a TypeScript step's function captures is not checked

**Found by** an independent model tester of the TypeScript SDK.

**Symptom.** Two workflows that break the manual's rules completed with wrong rows and no error. A transaction that emptied an array of lines with `pop` posted none after a conflict. A variable from `Math.random` had
one value in the transaction before a sleep, and another in the one after it.

**Cause.** A step's function is a closure, whose variables JavaScript does not expose. So the SDK can neither restore them before it calls the function again, nor hash them for a replay.

**Open.** None of these was built.

| Option | Cost |
| --- | --- |
| Replay the workflow after each conflict | It restores the variables, but a conflict then costs the whole journal, and needs a new message of the protocol |
| Pass arguments to the function by value, as Python does | A closure still compiles, and is what JavaScript programmers write |
| Refuse or replace `Date.now` and `Math.random` | Loggers call them in workflow code ([details](typescript-turns.md#what-is-refused)) |

**The other languages.** A Rust closure that captures `SystemTime::now()` also commits two values, and Python checks only a step's arguments. Rust's closure is `Fn`, so it changes a variable only through interior mutability.

**It is not an assumption of the guarantees.** Those are limits that no design can remove, and an independent model reviewer found no such argument here. A replay after a conflict restores every variable of the workflow.
An SDK can give workflow code a recorded clock and a seeded generator, at the price of wrong times in its logs. A sandbox without other inputs, such as WebAssembly, would make any code deterministic. Each is a cost, so this stays a bug.

**Tests.** `known_issue_closures_that_capture_the_system_time_get_one_value_or_pause` in quirelog `workflows/transactions.rs`; `known_issue_changed_variable` and `known_issue_captured_random` in `clients/typescript/test/worker/known-issues.test.ts`.
