# Closures and replay

## Problem

A step's function is a closure, and a replay does not call it. Workflows that broke the manual's rules completed with wrong rows and no error, in all three languages ([the report](bug-typescript-closures-are-unchecked.md)):

| | Mistake | Rust | Python and TypeScript |
| --- | --- | --- | --- |
| 1 | A transaction changes a variable, is rolled back, and is called again | Right | Pauses, or is right if the change is hidden |
| 2 | A function changes a variable, and a replay lacks the change | Does not compile. **Open** with interior mutability, which a test reports | Pauses. **Open** for a few kinds of object |
| 3 | Workflow code reads the system clock | Right | Right |
| 4 | It captures any other outside value, such as a random one | Pauses if it is from the operating system. Otherwise **open**, and a test reports it | Pauses |
| 5 | A list of arguments has another order in a replay | **Open**, as a case of 4 | Pauses |

## 1. No execution calls a transaction twice

After a conflict, a page miss, an exceeded inline budget, a refused commit or a full database, the executor writes its buffer, drops the execution and replays the journal (`executor/reruns.rs`). That needs no knowledge of the closure,
so it is one mechanism for all languages, and the message `restart_transaction` is gone. What the rolled-back runs have shown, `RunHistory` and the count of conflicts, outlasts the execution. Without that, a slow closure would exceed the inline budget in each.

A replay at every step would be quadratic. So after a replay of n entries the next n avoid its cause: a worker's transaction takes the lock, and from 64 entries on a compiled one runs on a thread that waits for its pages.
A test scans a cold table in 1,200 steps and allows 4,800 replayed ones. On a current-thread runtime nothing may block, so tests there replay at each miss.

A replay drops the compiled attempts in progress, which then repeat under their keys. To make that rare, a transaction beside an attempt blocks from the start. A worker keeps its attempts.

Rebuilding the function inside the SDK, from its activations, would need no change of the engine. But it keeps every result in memory, and replays under the session's lock.

## 3. A recorded clock

Each activation has the time of its entry, which the journal already stored. A buffered entry now keeps the time of its delivery instead of that of its commit, and `continue_as_new` stores the time of the new run.

| Language | How |
| --- | --- |
| Rust | The SDK defines `clock_gettime`. It returns a thread-local time during a poll of workflow code, and otherwise calls the next definition. `Instant` stays real, since locks and timers need it |
| TypeScript | `Date.now` and a proxy for `Date` |
| Python | `time.time`, and the dictionaries of the built-in classes `datetime` and `date` |

Refusing the clock would refuse loggers. They now print the event's time. A hash alone would not do either: after `t = now(); sleep; transact(t)` no earlier step has seen `t`, and the row would have the time of the replay.

A seeded generator was rejected. A logger that draws only outside a replay shifts the sequence, so the result would be wrong again without an error. In Rust, `rand::rng()` is thread-local state that is seeded once.
To seed `getrandom` would give two threads the same stream after a replay, and to refuse it would pause whichever workflow first logs a trace id on a thread.

## 2, 4 and 5. Workers inspect closures

Python has a closure's cells. In JavaScript only V8's inspector shows them, as `[[Scopes]]`. A scope has the variables of all its closures, so the SDK keeps those whose names occur in the function's source.
Modules' variables, and those around the workflow's function, are left out.

- **Changes.** Workflow code runs only in turns. So the SDK records the members of all reachable objects after each turn, and a difference before the next turn, or at the function's end, is a function's change. Comparing only at a function's start and end
  would blame it for what another branch did. The pause precedes the commit or the attempt's result.
- **Values.** Their hash is the step's `argument_hash`. Its upper bits hash the captured names, and hashes with different names are not compared. Otherwise each edit of a closure would pause all workflows that had passed it, and a workflow with a lost random value could never continue.
- **Order.** Python hashed JSON, in which a set is an array. It now hashes the values, and sorts only sets. Rust's hash of a message still ignores order: serde does not tell a `HashSet` from a `Vec`, and released programs may send one.

- **Instances.** A `run` function's instances were first ignored, because clients change. That let `cart.add_line()` through. They are now checked like a transaction's, and `mark_service` declares the exceptions.
  Python reads a native object through `pickle`, and refuses one that cannot be pickled. TypeScript refuses weak collections, and an arrow function's `this` outside the code of an outer object.

## 2, 4 and 5 in Rust

**Draws from the operating system** (`system_random.rs`). The SDK defines `getrandom`, which `Uuid::new_v4` and `OsRng` call. What workflow code has drawn is hashed into each later step with a closure, so a replay pauses.
A generator that draws only its seed must not pause, so the loader repeats a replay that conflicts, up to eight times (`SeedingRepeats`). The generator is then seeded and draws nothing, whereas a UUID is drawn again.
The price is that `rand::rng()` is not noticed, and that a workflow with a UUID is replayed nine times up to that step before it pauses.

At first the hash's upper half was the count of draws, and hashes with different counts were not compared. An independent model tester ran that on a real cluster, with one workflow between a start and a kill of its serving process:

| Workflow code, 4 runs each | With counts | With repeats |
| --- | --- | --- |
| A span, whose id a tracing layer takes from `rand::rng()` | 4 paused | 4 completed |
| An `AHashMap` | 4 paused | 4 completed |
| A captured UUID beside that span, replayed in the same process | 4 completed with two different ids | 4 paused |
| A captured UUID of version 4 or 7 | Paused | Paused |
| A `HashMap`, a `reqwest::Client`, or a key that a `run` step generates | Completed | Completed |
| A span, whose id a tracing layer takes from `Uuid::new_v4` | 4 paused | 4 paused: [a known issue](bug-closure-checks-pause-correct-code.md#open) |

Equal counts are no rare chance: in a quiet process the same workflow is the first before and after a restart. Under load, with three serving processes and ten kills, counts paused 5 of 800 traced workflows, and
let 95 of 800 with a UUID post two different ids. With repeats both numbers were 0. Each build ran once.

**Steps with arguments** (`step_arguments.rs`). Their function is a `fn` pointer, so a capture does not compile. It gets a copy that is decoded from JSON, and that JSON's hash is the step's. Unlike a message's, it covers the order of arrays.

**The test engine's check** (`replay_check.rs`). It replays the activations into a copy of the run, and compares the commands. Before a transaction it runs the copy's closure in a savepoint, and compares the statements with their parameters.
A closure may draw its own values, so the comparison counts only if the copy's statements repeat: in a second call, or in a second copy. The first covers a captured random value, and the second a captured counter. The clock stands still meanwhile.
The statements are compared in sorted order. In their own order, a correct closure that iterated over a `HashMap` failed 14 of 20 runs.
Making eviction the default was simpler, but only shows such a mistake to a test that asserts the right rows. It is enough for workers, whose hashes then pause.
At first the check compared `suspend` and `drop` commands too, and two of the seeded tests of random programs failed: those commands depend on extra polls.

In production these add a few reads and writes of thread-local variables to each poll, and one read to each statement. That was not timed.

## Cost

The machine's load average was 45 to 95. Old and new ran at the same time, three times.

| CPU time for a one-step workflow | Old | New |
| --- | --- | --- |
| Rust, the serving process, 2,000 a second | 486, 491, 566 us | 512, 516, 584 us |
| The same two builds with batches, which do not use this code | 183, 196, 211 us | 191, 203, 215 us |
| Python worker with arguments, 500 a second | 645, 675, 688 us | 646, 651, 684 us |
| TypeScript worker, 500 a second. Old: a closure. New: a module's function with arguments | 363, 378, 407 us | 415, 416, 472 us |
| The same with a closure | | 810, 853, 900 us |
| TypeScript SDK alone, in a loop: arguments; a closure | 10 to 14; 6 to 12 us | 18 to 20; 247 to 313 us |
| Python SDK alone, in a loop: arguments; a closure | 89 to 94; 31 to 40 us | 65 to 95; 141 to 192 us |

So the rise in Rust is that of the control. A TypeScript closure is expensive: three calls of the inspector take about 40, 80 and 35 us. A replay pays them too, so 10,000 closures should take about 3 s instead of 0.2 s, which was not measured.
`transact` therefore got arguments, and the benchmark's worker uses them. A run that commits all or nothing needs no inspection, since no replay follows its function.

With workers that 2,000 a second saturated, the serving process took 1 to 11% more (TypeScript) and 13 to 17% more (Python). Conflicts were not counted, but each now costs a load of the workflow.

## Options that were not taken

| Option | Why not |
| --- | --- |
| Record each statement's results, run the function again in a replay, and compare what it sends | The journal would hold every read. No recorded step's SQL could change after a migration. It cannot cover a `run` step, nor Rust's raw connection |
| Replay after every function, so that no change is ever visible | Quadratic, and a program that relies on the change is then always wrong instead of paused |
| Rust's auto traits | `RefUnwindSafe` is the only stable one that refuses `UnsafeCell`, and `Mutex` and the atomics implement it. `run` now takes `Fn`, which refuses plain assignments |
| Compare the bytes of the workflow's future around a closure | It misses everything behind an `Arc` or a `Box`, and reads uninitialized memory |

## Can a design remove the rest?

This is the author's argument for a stated assumption, which [the review below](#an-independent-review-of-that-argument) rejects.

**Yes, but none that keeps native closures as steps.** With those, the engine cannot tell a program that passes an unrecorded value to two `run` closures from one that passes none:

- It cannot see the draw. `rand::rng()` is arithmetic on thread-local memory, and `rdtsc`, `rdrand` and an address need no call at all.
- It cannot see the capture. Safe code has no reflection, and a closure's bytes are pointers, which differ in every replay.
- It cannot see the use. A `run` closure owns its sockets, and calling it again repeats its effect. For a transaction it could compare statements, but only by journaling every read.

So whatever it does with the correct program, it does with the wrong one. The argument is weaker for a change through a `Mutex`. A replay after every closure would hide each change always, and not only after a crash.
The result would still not be the intended one, and a workflow of n steps would replay n²/2 entries.

| Design | What it removes | What it costs |
| --- | --- | --- |
| Only steps with arguments: delete `transact`, `run` and `run_with_policy` | All of Rust's open cases. The same in Python and TypeScript would refuse every closure | Every step of every released program is rewritten. Each argument must be serializable, and is encoded, hashed and decoded. Clients move to statics. The journals stay valid, since an entry without a hash matches any |
| Workflow code and its closures in a sandbox, such as WebAssembly, whose imports are all recorded | Unrecorded values. With a snapshot of the memory after each closure, changes too | No `rusqlite` connection, tokio or native crate in a step, another build of the application, and a copy for each value and row. A snapshot does not survive a deployment |
| An attribute macro that finds captures in the source | Those of closures that are written in place | Every workflow needs it, and it does not see through a helper function or a variable that holds the closure |

The first is built, as a choice for each step. Making it the only form is a decision on the public API, and not a limit of what is possible.

**Globals remain under the first design,** because a function without captures can still read a static. State that steps share through the process is [its own assumption](../docs/guarantees.md#workflow-code-shares-no-state-with-its-process), whose argument needs only that
a `run` function may use such state for its own purposes. A sandbox does not remove that either, unless external calls lose their connection pools.

## An independent review of that argument

A model that wrote neither the code nor the argument reviewed it. Its constraints were that steps stay closures, that sequential workflows need no change, and that each SDK is native code.

**Verdict: the argument does not hold, and the assumption is removed from the guarantees.** It shows that this engine cannot tell the programs apart, not that none can. Designs within the constraints remove its own example, and the cases of all its tests.

| Claim | Counterexample | Its cost |
| --- | --- | --- |
| The draw passes through no call that the engine can see | A thread's generator is seeded through `getrandom`. Poll each execution's workflow code on a new thread, and its closures on others: the future is `Send`. Every execution that uses such a generator then draws, and a program that draws nothing does not. So the first can pause, or get a seed from the journal. `Instant` passes through `clock_gettime`, which the SDK already defines | A thread for each workflow in memory, and a switch for each activation. With a pause, tracers pause too. With a seed, another log level shifts the sequence |
| A finished call cannot be run again | That holds for `run`, but the assumption covered `transact` too, and both of its tests were transactions. The journal can keep what a transaction read, and a replay can call the closure on that. It repeats the change of a `Mutex`, and shows other parameters | The journal's size. The SQL of a recorded step could not change |
| A change through a `Mutex` cannot be handled | A replay after each closure makes the result independent of crashes, which is all that the assumption was about. The test engine's comparison with a copy would also report most such changes in production | n²/2 replayed entries |
| Python and TypeScript do not inspect some objects | The argument does not mention them. Those SDKs can reach each such object, so they can read it or refuse it, as they do with an iterator | More correct programs pause |

The first row was tried, with `getrandom` defined as in the SDK and 1,000 executions on new threads. The others were not built.

| Code | Executions with a visible draw | Distinct values under one recorded seed |
| --- | --- | --- |
| No draw | 0 | 1 |
| `rand::random` | 1,000 | 1 |
| The order of a `HashMap` of 20 keys | 1,000 | 1 |
| `ahash::RandomState`, whose state is a static | 1 | 1,000 |

These costs are good reasons not to build those designs, but a cost makes a known issue and not an assumption. Two cases remain that no row removes:

- **An object that is marked as a service.** The application has declared it to be state of the process, and the argument of [that assumption](../docs/guarantees.md#workflow-code-shares-no-state-with-its-process) applies unchanged: a cached token and a receipt
  look the same in it. That assumption now names it.
- **A value from a generator in a static, from `rdrand` or from an address, which only `run` closures use.** The review found no design for it, and no proof that there is none: an arena for each run would make addresses repeat, and a debugger's
  facilities can trap an instruction or a page. It stays in the known issue.
