# Retention under a wrong clock, and slow DNS

## Problem

A key that was written while the owner's clock was 46 days behind was pruned within 64 steps of the correction, and its
retry committed again. A clock that is ahead prunes every key at once. Finished workflows, whose ids deduplicate starts,
had both faults. The tests moved the clock only to let time pass, which one clock cannot tell from an error.

## Options

| Option | Result |
| --- | --- |
| Compare with the monotonic clock | Sees a step within one process, but not a failover from a machine whose clock was wrong from its start |
| Count at most a day between two journal rows | Needs no second clock, but a ledger that is used monthly would keep its keys for years, and an idle one its workflows |
| Put the leader's time into the Raft log | The state machines would read a clock, and it is still a single one |
| Compare with the store nodes' clocks | Chosen |

A store node's listener answers a ping with its time. A serving process asks before it joins and every 30 s, and takes the
median of its own clock and the first two answers. Between checks that reference follows the monotonic clock. If the two
differ by more than 5 s, retention starts at the later time and ends by the earlier one. A step pays one more reading of the
monotonic clock.

A session whose workflows have expired only by a clock that is ahead would be woken by every poll. It commits a later wake
time once instead.

With the serving process's clock set 46 days back by a preloaded library, 2 of 2 retried keys committed again before, and
none now.

## Limits

- If most machines have the same wrong time, as on a single machine, nothing contradicts it.
- Rows that were written while a clock was ahead are kept that much longer, and so are the rows after them.
- Timers still follow the owner's clock.

## DNS inside connect timeouts

The system resolver waits 5 s for a dead nameserver before it asks the next. Four timeouts included that wait, so each
attempt failed and the next started over. Tests use IP addresses.

| Connection | Timeout | Now |
| --- | --- | --- |
| To a store node | 2 s | The lookup has 30 s, and each resulting address 2 s |
| An owner's health check | 3 s | Extended by the duration of a lookup |
| S3 client | 5 s | Only the scheduler's timeout applies, which doubles |
| Rust client | 2 s | reqwest cannot separate them, so a lookup outlives its attempt and serves a retry |
