# The CPU time of a TypeScript worker

## Problem

W1 asks for 20,000 one-step workflows a second with the workers inside the system's 20 cores, and W4 for a replay of 10,000 entries in 0.5 s. A Node worker has one thread.

## Method

A scripted server in another process played the worker protocol over a real WebSocket. The step reads one value, decides, and defers seven writes, with 100 workflows in flight. The replay has pages of 256 entries.
The floor is a program that has no SDK: it parses the same frames with `ws` and `JSON.parse`, and answers from string templates.

The 32-core machine had a load average of about 60, and no instruction counters. So all variants ran at the same time, five times, and the figures are medians of the worker's CPU time. Runs of one variant differed by up to
20 us and 45 ms, and only larger differences mean anything. The change to promises cannot affect a replay, which shows the noise.

| Version, each on top of the last | One-step workflow | Replay |
| --- | --- | --- |
| First | 73 us | 121 ms |
| Steps are found by name and then by kind and occurrence, without building a key | 70 us | 107 ms |
| The JSON of each SQL text is cached, where only the last one was | 71 us | 99 ms |
| A frame is parsed once, where it was scanned for bodies that were then parsed one by one | 62 us | 102 ms |
| A statement passes through one async function instead of three and a queue of promises | 55 us | 88 ms |
| Floor | 20 us | 43 ms |

A second series gave 70 us for the first version, 63 for the last and 18 for the floor. So the changes gain 10 to 25% together, and the worker stays at three times the floor under load. With one workflow in flight it took
222 us and the floor 200, since three wake-ups of a cold process dominate.

## What did not help

| Attempt | Result |
| --- | --- |
| Commands and step ids from string templates instead of `JSON.stringify`, which the profile charged with 10% | 60 us and 83 ms, no gain. Removed |
| No `init` hook | 62 us against 63 |
| No `AsyncLocalStorage` either, which would end the guards | 54 us against 63 |

The rest of the profile is flat: `JSON.parse` 14%, garbage collection 11%, the write 8%, masking and framing 5%, and no function of the SDK above 4% apart from its `JSON.stringify`.

## On real processes

With a debug build of one serving process and one store node, on the same loaded machine:

| What | Measured |
| --- | --- |
| The worker's CPU time for a workflow, at 4,000 to 6,000 a second, where fewer messages share a frame | 88 to 95 us. W1's rate would take two workers' cores |
| From a signal to the output of a workflow with 10,000 entries, in a new worker (W4) | 361 ms, then 241 and 196 ms once compiled |
| The worker's heap after 10,000 workflows had begun to sleep (W4) | 6 KB less than before |
| The slowest of 30 clients' workflows when one of two workers was killed, or stopped (W3), on three serving processes, three times each | 72 to 92 ms, against 81 without a fault; 2.2 to 2.4 s |

W1 and W2 themselves were not measured.
