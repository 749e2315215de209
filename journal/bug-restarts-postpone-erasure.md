# A node that restarted often never erased deleted data

## Who found it

An independent model tester of the store nodes.

## How it showed

With a restart every 0.4 of `--erasure-interval`, deleted text was still in log and value files after 3.2 intervals of uptime.

## Cause

Each start began a new period, and nothing was stored.

## Fix

`log-erased` and `applied-erased` hold the time at which the last complete erasure began, and a start shortens its first period by the time since then. An
erasure that a kill interrupts is therefore repeated. A time in the future, or a damaged one, makes an erasure due, so a wrong clock at worst adds one.

Rejected: storing the accumulated uptime, which needs a periodic write.

## Test

`node_that_restarts_more_often_than_the_interval_erases` in `crates/store/tests/disk/erasure.rs`. Without the fix it times out after 15 intervals.

## Cost

Two small files, which earlier releases ignore. A node that was down for longer than the interval erases right after its start.
