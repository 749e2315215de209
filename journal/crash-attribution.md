# Finding the code that ends a serving process

## The problem

A workflow that recursed over an account tree with a cycle overflowed its stack. Its session failed over, the next owner replayed the
workflow, and five of five serving processes were dead within seconds. No log line named the session. Panics and hangs were already contained;
a fatal signal, `exit` and the kernel's out-of-memory kill were not.

The aim: such code is paused and named after at most two crashes, no other workflow is blamed, and an ordinary step pays nothing.

## Options

| Option | Crashes | Why not, or not alone |
| --- | --- | --- |
| Count loads in the workflow's row, durably, before each run | 2 | A durable round trip before every workflow's first step. Every workflow that was in progress in both processes gets the same count |
| The same only after a takeover, one workflow at a time | 2 | Serializes every ordinary failover: two round trips for each due workflow, and the whole length of each external call. Two `kill -9` during one long call pause an innocent workflow |
| A helper process that reads per-thread records after the death | 2 | It dies with its container's first process, the out-of-memory kill takes processes that share the memory, and it races with the takeover |
| Records in a memory-mapped file, read at the restart | 2 | The other processes die before anything restarts |
| Catch the signal, and store the pause in the session as a hang does | 1 | The code may hold the session's lock, the start may not be durable yet, and a migration's session may not exist. Misses `SIGKILL` |
| **Catch the signal and tell the control group; count the other losses there** | 1 to 3 | Chosen |

Only the last was built. The others lost on the counterexamples in the table.

## The design

The watchdog already knows which workflow or migration each thread runs. A handler of the fatal signals and of `exit` wakes a reporter thread, which
logs the code, stops the process's sessions and sends one command to the control group. The process dies afterwards, so the record precedes the
change of the map, and the next owner reads it before it runs any code of that session.

Where no thread can be named, the control group counts. A process *tracks* code there before it runs it if the code was due when its slot's former
owner was lost, or is already under suspicion. It also tracks a section during which the process has grown by 64 MiB, which is the only notice of an
out-of-memory kill. A loss makes the tracked code suspected. At the next loss, code that is the only suspect of that process is blamed; several suspects
are isolated, and run one at a time. Durable progress, or a process that survives the code, ends the suspicion.

| How the process ends | Crashes until the pause, in `examples/ledger/tests/ledger/crashes.rs` |
| --- | --- |
| Stack overflow, `abort` or `exit` in the function, a transaction, an attempt or a migration | 1 |
| `abort` on a thread that an attempt spawned | 2 |
| `SIGKILL` after the code has filled memory | 2 |
| `SIGKILL` without any sign | 3 |

Each of the last three takes one more if another suspect shares the process at that time.

## Why a loss without a sign takes three

Such a loss looks exactly like a machine's failure. If two were enough, two machine failures during one external call would pause its workflow. The first loss
cannot count at all unless every step is recorded ahead. So the two aims conflict, and the design prefers not to blame. Three machine failures in a row
during one step still pause that workflow, which costs a `resume` and never a result.

## Wrong guesses

- Tracking every long section instead of a growing one. An hour's migration that is killed twice would then fail for good.
- Clearing a migration's blame when an operator asks to migrate again. The process that forwarded the fatal request repeats it, so that restarts the cascade.
  Only a step with `migrate=false`, or another build, clears it.
- Blaming a migration only in its session. One that is faulty by itself would end a process for each session, so the second session blocks it everywhere.
- Letting a deployment resume the workflow, as after a panic. The replay that checks the new code would crash in the same way.
- Leaving stack overflows to Rust's handler and catching its `abort`. Two signal frames do not reliably fit on the alternate stack.

## Three crash loops that a model tester found

Each went on for all 8 restarts that its test allows.

| Case | Cause | Now |
| --- | --- | --- |
| A `Deserialize` overflows the stack on a start's input | It runs before the workflow exists, so no section named it, and the start was repeated at each next owner | The decoder is a third kind of code, named by a hash of the input and the build. It has no session, since peers decode too and the input is fatal in any session. Refused after 1 crash |
| A migration's thread aborts, and a workflow waits for that migration | Both were tracked at every loss, so neither was ever the only suspect | A workflow migrates its session before it is tracked. 2 crashes |
| The same beside an external call in another session | Workflows and migrations had separate isolation permits, so two isolated suspects ran at once, and each crash restarted the call | One permit, which the previous change makes possible. 3 crashes |

The test of three crashes also counted two in some runs: a process treats its first slots as inherited, so a workflow that starts within its first second is tracked at once. The tests now wait for that second to pass.

## Ordinary faults

Four clients started short workflows on 100 sessions, beside 30 external calls that lasted for the whole run. The faults came 3 s apart.

| Faults | Short workflows paused | Long calls paused |
| --- | --- | --- |
| 5 pauses of 7 s, of 3 processes in turn | 0 of 1,137 | 0 |
| 4 pauses of 7 s of the only store node | 0 of 775 | 0 |
| 3 kills of the only process | 0 of 682 | 0 |
| 6 kills of the only process | 0 of 1,231 | 3 |
| 9 kills, of 3 processes in turn | 0 of 2,213 | 4 |

A process that was only paused or cut off reports that it has survived its code, which ends the suspicion. The last two rows are the stated assumption in `docs/guarantees.md`. [Uncounted crashes](bug-uncounted-crashes.md), [a returning slot](bug-returning-slot-erases-suspicion.md) and
[a needless pause](bug-one-kill-pauses-workflow.md) remain open. The last has an untried option that would also resume the long calls above.
