# Reading one session's past without the others'

## The problem

A lookup read the index of every segment of up to three periods, and a shard uploads one every 3 s even when it is idle. A model tester counted 90,601 GETs for the past states of 200 small ledgers.
A lookup also read the catalog of every period since the state, each with all sessions of the shard.

## Options

| Option | Result |
| --- | --- |
| Pin the live state if the session has not changed since | Needs no read at all, but the usual request is for the state before a change |
| The shard remembers each session's last segment, and segments link back | New replicated state for every session, nothing for existing backups, and a time still needs the cuts |
| Merge the indexes into larger ones, sorted by session | About 2 GB for a busy period, and each purge would have to rewrite them |
| One list of segments for each session and period | Up to 80 million entries |
| **A tree of digests: for each session, a bit for each child that has it** | Chosen |

The sizes are estimates for 60,000 sessions and 12,000 steps/s in a shard. A digest has at most two entries for each session, however busy. It also has the cuts of its segments, which the checks of clocks need.
It holds no data, and a purge adds no entry for a session to a segment, so purges ignore it.

Eight segments get a digest, eight digests another, and a period that has ended gets a single root. So a lookup reads one digest for an old period, at most seven objects of each level for the current one,
and a path to each segment that has its session. Catalogs are searched by bisection, because a session's listing only moves forward.

Digests are derived from the bucket alone, by a task that no upload waits for. The periods of earlier releases get theirs gradually. A lookup that finds one damaged reads the segments as before, and a restore never uses them.

Two cases needed care. A replaced archiver can leave a segment that nothing continues, and a digest that ended with it would hide the rest of its period, so the last segment gets none until it has a successor.
And a writer that has not listed the next base can pass it, so readers ignore a digest that does.

## Results

On real processes, the past state of an idle ledger beside a busy one took 9 GETs after 20 s of history, and 16 after 120 s. The count includes those of the archiver meanwhile.

In the tests, a lookup among 300 segments of other sessions takes 308 GETs without digests, and must stay below 42. One across 40 idle periods takes 94 with neither digests nor bisection, and must stay below 40.

## What still grows

The number of requests no longer follows the other sessions, but the size of a catalog, a digest and an index does: about 2 MB for a catalog of 60,000 sessions, by estimate. Splitting them by hash would end that.
A lookup also reads the index of every segment of those periods that has its own session, so a busy ledger costs as much as before.

**Tests.** `crates/quirelog/tests/http/past_state_costs.rs`.
