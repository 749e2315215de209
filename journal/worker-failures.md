# Failures of workers

**Problem.** A worker runs thousands of workflows, and its loss must cost them only time. But one of them may be the cause, by a crash in a native library or an endless loop, and it would then end every worker in turn.

## Fencing

No lease or epoch is needed. A worker never writes: the executor does, from the mailbox of one run. When the stream ends, the executor drops the run, and an id on another stream names another run.
The timeout of 2 s is therefore only about speed. The stream's rule for clients, that a successful write is a sign of life, had to go for workers: a paused process's socket accepts writes until its buffer is full.

The result of an attempt is buffered until the workflow's next transaction. If the worker is lost in between, the executor writes the buffer before it drops the run, or the call would be repeated.

## Finding the cause

The server sees only which runs had work in progress. The options were reasoned through, not measured.

| Option | Against |
| --- | --- |
| Pause after N losses | Every workflow with a long attempt shares all N with the cause |
| Run suspects one at a time in each serving process | Another process's suspect runs in the same worker, at the same moment, since the worker reconnects to all at once |
| The same with random delays | It makes a wrong pause rare, not impossible, and every suspect waits |
| Give a suspect a worker to itself | With one worker, everything else stops for as long as an attempt takes |
| **One lock in the worker, for all its streams** | Three more messages. Workflows that are not suspects yet still run beside the holder |

The first loss restricts nothing, which W3 needs. After the second, 32 suspects run at once, so that most are cleared before the third makes them run one at a time. Two losses under the lock pause the workflow: five in all.

The first version let 64 run at once, kept a turn until its work had completed or for 20 s, and counted every loss. With three Python workers, one fatal workflow beside 100 attempts of 3 s and 50 starts a second, it paused
the fatal one, but the 100 had not finished when the run was stopped at its limit of 280 s. The likely cause is that they reached the lock and held it for 3 s each.

A turn only needs to outlast the time that the cause takes. So it now lasts twice the age of the last run at its loss, plus 0.5 s, and a loss after its end does not count. In the same scenario the pause came after 6 s, and the last of the 100
finished after 22 s (one run, load average 45 on 32 cores). A turn is capped at 5 s, times four for each further loss. Otherwise two unrelated losses would make 1,000 attempts of ten minutes run 32 at a time.

Two rules for clearing a suspect were wrong on paper:

- **When its journal grows.** A fatal attempt beside a branch that ticks is never found.
- **When it has outlived twice the age of its work.** A long replay outlives that before it reaches the fatal code. Counting from the run's start instead accumulates unrelated losses on any long run.

A suspect is now cleared when the worker has answered the very jobs that were open at its losses. They accumulate, because a worker may die before or after it has sent the answer that precedes the fatal function.

An attempt that something else interrupted five times in a row looked like the cause, as with a worker that a probe kills every minute. More losses before the pause would only delay that. So the last turn now begins with a control period of the same
length, in which the suspect holds the lock and does not run. If the worker is lost then, the suspect's fourth loss no longer counts. Regular losses never let that period pass. Random ones still can, which no finite experiment excludes.

## A worker that is connected but stalls

Its heartbeats say nothing about a transaction function on another thread. After the idle timeout of an interactive transaction the run counts as lost. The hash would choose the same worker again, and a worker
with a deadlocked thread pool would get innocent workflows paused. So the next run prefers any other worker.

## A transaction that outlasts an outage

An interactive transaction ends with `limit_exceeded` after 10 minutes, and a worker's step recorded that as its failure. But the executor retries a statement for as long as bulk storage is down, so a long outage failed
each step that had waited for it, at its next statement. A model that had not written the code found this by reading. On real processes, an outage of 615 s failed the step before the change, and only delayed it afterwards.

Subtracting the engine's time would miss a pause of the process, and running again at once would loop without end on a function that is too slow. So the limit is now a second kind of stall: the run counts as lost,
the function runs again, and one that always takes that long is paused by the rules above.

## Attempts and a moving session

Storing an attempt's result from the old owner is impossible after its crash. So the worker keeps it, by idempotency key, and rendezvous hashing leads the next owner to the same worker without any stored assignment.
Only successes are kept: the retry of a failed workflow repeats an attempt under the same key and number, and must not get the old failure.

## Targets of a token

`--target-prefixes` was meant to let one application call another's workflows. It also allowed a `call` of the built-in `sql_script`, and so any read or write of the other's ledgers. That workflow can now be
started only under the token's own prefix. A list of target names would be finer, but every other workflow is code that the target's application chose to offer.

## Measured

One run of `quirelog dev` (development build, three serving processes) with three Python workers, 60 workflows that call in a loop, and 50 starts a second, at a load average of 35 to 47 on 32 cores.

| Fault | Until a looping workflow's next call in another worker: median, maximum | Repeated calls |
| --- | --- | --- |
| SIGKILL of a worker | 40 ms, 52 ms | 18 |
| SIGSTOP of a worker | 2.38 s. One sample was 4.05 s, the time of the SIGCONT; probably the old worker's own late call, which the script did not tell apart | 23 |
| SIGTERM of a worker | 48 ms, 56 ms | 0 |
| SIGKILL of a serving process | | 3, see below |
| SIGTERM of a serving process | | 0 |

All 5,076 transactions were there once and in a serial order, every signal was taken, and no call changed its key.

Later, 14 kills of a serving process under 3,716 calls repeated 7. All followed a restart that kept the process's sessions, and went to a worker that had reconnected 0.1 to 0.7 s before the one with the result.
Waiting for every worker would delay each restart, and a call may repeat, so that stays. 14 drains of a worker under 3,200 calls repeated none.

`quirelog-bench workers` times W3 and W4. These are single runs of an optimized build on tmpfs, at a load average of about 100:

| | Python | TypeScript |
| --- | --- | --- |
| From a kill to the outputs of the worker's 1,000 workflows, which all move to one new worker: p99 (W3: 500 ms) | 344 ms | 748 ms |
| The same after SIGSTOP (3 s) | 2.48 s | 2.61 s |
| From a signal to the output, with a replay of 10,000 entries (W4: 500 ms) | 475, 509, 460 ms | 421, 363, 370 ms |
| Resident MiB after each 5,000 sleepers | 61.7, 62.3, 62.4, 62.4 | 134, 114, 119, 120 |

TypeScript's miss was not profiled. Its attempt is a closure, whose [inspection](closures-and-replay.md) takes 0.25 to 0.45 ms, which would explain the difference.

**The checker** gives each attempt a value that the workflow has just drawn, so an attempt before durability shows as a second value. With that gate removed it passed, until one round cut a serving process off from the store
nodes only. Then it failed in two of three runs. Its relay cuts a node's outgoing connections too, which it finds in `/proc`.
Reading `/proc/net/tcp` on the relay's own thread stopped every connection for up to 30 s on a busy machine, which looked like an outage of the store.

**Tests.** `http/workers/failures.rs` in `crates/quirelog/tests`, and `test_faults.py` in `clients/python/tests/workflows`.
