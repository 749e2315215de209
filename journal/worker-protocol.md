# The worker protocol

**Problem.** The [workflow core](engine-owned-branches.md) sends an SDK one activation and waits for its commands. In one process that is a function call. Over a
connection it is a round trip, and two targets depend on their number: W1 and W2 on those of a one-step workflow, and W4 on those of a replay of 10,000 entries.

## Round trips of a step

The counts are for a workflow of one `transact` step with one read. They follow from the designs; only the chosen one was built.

| Option | Round trips | Against |
| --- | --- | --- |
| The server starts the function, like an attempt | 4 | The message says nothing that the worker does not know |
| The worker starts every transaction function at once | 3 | A `gather` of 1,000 steps blocks 1,000 threads, and a function that restarts queues behind those that wait for it |
| **The worker starts the function of its oldest `transact` step** | 3 | Both sides must apply one rule, so such a step cannot be suspended |
| As before, and the worker continues as if the commit had succeeded | 2 | Code cannot be rewound, so each conflict costs a replay, on exactly the busiest ledgers |

The server reads the function's requests only when the executor has chosen that step. So an event that drops the step first still prevents its commit, as in Rust.
Both SDK authors, who are models, found the same gap in the first specification: a reply named no step, so that of a dropped function could be taken for the next one's.

The start of an attempt is an activation in Rust, with an answer. For a worker it is a message without one, since workflow code must not notice it.

## Replay in pages

The core derives each job from the steps in progress, which it knows only from the previous answer. One round trip for each of 10,000 entries cannot meet 0.5 s beyond loopback.

| Option | Against |
| --- | --- |
| Send the journal, and let the SDK replay it | Each SDK would repeat the stages of steps and the checks for a mismatch |
| A second replay in the core, for workers | Two implementations of the part that must never differ |
| **Predict a page's activations from its entries, and fetch all answers first** | The worker runs up to 256 activations past a mismatch. They have no effect |

An entry alone tells whether it ends its step, apart from the value of a scheduled timer. The existing replay then runs unchanged on the fetched answers, and compares each
job with the prediction. A replay takes one round trip for 256 entries, plus one for the last entry, which alone may be new to the code.
From a signal to the end of an evicted Python workflow with 10,000 entries took 0.21 to 0.27 s in three trials, on a development build at a load average of about 35 on 32 cores.

## Builds

The plan was to record the `build_id` in the journal, prefer the newest build, and fall back to the recorded one. "Newest" would be a guess: ids have no order, and an old build's worker can restart
last. And the recorded build is only one of those that may match. So any worker gets any workflow, and one whose code would pause it is followed by each other connected build.
That needs no stored field, and covers bugs as well as mismatches. The price is one wasted replay for each load in the wrong build, while a deploy lasts.

## No worker

| Question | Rejected | Chosen |
| --- | --- | --- |
| How does a waiting workflow continue? | The deferral for missing code, which writes to every such session each minute and continues up to a minute late. A list in memory, which a failover loses | No wake time, and a flag in the session's summary. The owner lists the flagged sessions when a worker brings new code or slots move |
| Where is the flag? | A new field changes every commit record's released format | The top bit of the paused count |
| Which names may start? | Any name hides typos. The connected workers' names refuse starts during a restart. The serving processes' shared memory of names is lost when all of them restart | A table in the cluster map, renewed daily and kept for a week |

The table was [at first not in the backup](bug-restored-cluster-lacks-worker-names.md).

## Trust

A worker's message reaches only the mailbox of its run, whose executor decodes it. So a message that does not decode pauses one workflow instead of closing a stream with thousands.
Reading the core for what a worker could send found an endless loop: a version marker that was passed twice stayed queued, and filled the journal. The Rust SDK never does that.
Unsent replies were first uncharged, so a worker that asked for 32 MiB results without reading them could exhaust the process. They now count as a client's replies do.

**Tests.** `http/workers/` in `crates/quirelog/tests`. [Failures](worker-failures.md) have their own entry.
