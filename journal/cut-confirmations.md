# Cuts get an upper bound of their time

## The problem

A cut's time is read before its mark is sent, so it is a lower bound: the cut has every step that was acknowledged before it. A restore used it as an upper bound. With correct clocks, a mark that was delayed by 20 s
put [later steps into an earlier time](bug-late-mark-restores-later-steps.md), and made [snapshots refuse a time](bug-late-mark-refuses-a-time.md). Two fixes had each covered one kind of delay: a wait in
`order_shards`, and a correction for a slow announcement. No sender can cover a delay of the command itself.

## Options

| Option | Result |
| --- | --- |
| A hybrid logical clock | A step is acknowledged before its shard orders it, so the shard cannot date it. One fast clock would date all later steps |
| The leader puts its own time into the mark | One wrong store clock would date cuts |
| The next cut carries the number that the statuses showed as marked | No further command, but every restore by time is a second older, and a crash leaves the last cut without a bound |
| The archiver replaces a mark's time with the upper bound | No reader would change. But a lookup needs the lower bound too, to know that a delete came after a time, and a fork is recognized by equal times |
| **The creator reads its clock after each mark's reply, and logs that as a confirmation** | Chosen. One more command for each shard and cut |

A confirmation covers all earlier marks, so those of `order_shards` and of a creator that crashed get theirs from the next cut. Each shard's mark runs as its own task, because the 1 s timeout
would otherwise drop the confirmation whenever the shard is slow. The reading is rounded up by a millisecond.

A new mark is a new event, so the marks of earlier releases keep their rule, and no reader has to guess whether a confirmation is absent or was never due.

## What changed for users

`latest at` and the time that a restore prints stay lower bounds, because a planned move waits for them to pass the last step. So they no longer select their own cut, but the one before it.
Two tests did that, and now take the time of a second cut. Refusals and `--json` name the time that does select the cut. No single time can be both bounds.

A lookup starts at the last cut that was confirmed by its time, and ends at the first whose own time is later. A base that continues a period used to count as a cut too. It can start long after the mark whose time it has, so it no longer does.

## Wrong clocks

The heuristics of `cut_times.rs` and `late_changes.rs` are frozen, and read the lower bounds as before. Each of them had a counterexample, because [times alone cannot show which clock was wrong](bug-commit-time-from-a-fast-clock.md).
That is now a [stated assumption](../docs/guarantees.md#a-time-is-as-accurate-as-the-clocks). A snapshot by time returns its LSN and the times of the entries around it, so a user can check the choice, and an LSN is exact.

**Tests.** `crates/quirelog/tests/http/late_marks.rs`. In the random one, two creators and a sender have every command and reply delayed, while the clocks advance by 20 s at random moments.
It restores and reads the time before each of 150 steps.
