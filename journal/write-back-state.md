# Write-back of the applied state

## Problem

The log already makes a command durable. Writing the applied state for each command as well would put a second disk
write, and the serialization of session metadata, on every step.

## Choice

A replica applies entries in memory and flushes after 16 MiB of entries or 10 s, on another thread, as one atomic write
that includes the applied index. The log is truncated only up to a completed flush. Write-through was not built.

- **Reads during a flush.** A reply that needs stored values must see every flush taken before it. Queueing it behind
  the write would add the write's duration to an open, so it reads the running flush's changes over the previous view.
- **Independent writes.** After a crash either the log or the state may be ahead. A state ahead of the log restarts the
  log there. A gap before the log is corruption. A snapshot install reuses exactly this code instead of raft-rs's own
  restore path, so there is one recovery path to test.
- **Snapshots** are the last flushed view, so sending one never blocks the group. The receiver pulls 1 MiB at a time.
- **Backpressure.** With four times the flush size waiting behind a running flush, a leader holds proposals and a
  follower drops appends.
- **Truncation.** Flushed entries stay for 128 MiB or 5 minutes per group, so that a restart needs no snapshot. A group
  whose old entries keep a shared log file alive is flushed and truncated on the log's request.
- **Corruption.** A damaged state is marked as discarded but stays on disk until a snapshot replaces it, so a bug that
  makes every replica report corruption does not erase every copy.

## Measurement

One run each of `examples/commit_benchmark.rs` with 512 commits in flight, on a shared machine (load average about 19):

| | Commits/s | p99 | Store CPU per commit |
| --- | --- | --- | --- |
| Flush after 16 MiB | 53,200 | 28 ms | 81 us |
| No flush during the run | 82,100 | 17 ms | 61 us |

The noise between equal runs was as large as this difference, so it is only a hint that flushing costs up to a quarter of
the CPU. The benchmark never checkpoints, so every record is written twice. Leaving tails in the log, with only their
positions in the state, would save that write. It was not tried.
