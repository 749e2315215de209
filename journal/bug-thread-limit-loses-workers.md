# A serving process at its limit on threads hung for good

## Who found it

An independent model tester of the serving process.

## How it showed

Under `RLIMIT_NPROC` 128, 240 slow queries caused two panics, `can't spawn worker thread`. The process then answered nothing, not even `/healthz`, and did not exit.

## Cause

`block_in_place` sets the worker's state aside and then spawns a standby. tokio panics if a pool without threads cannot spawn one, before it has created the guard
that takes the state back, so that worker never ran again. The process reached the limit because it allowed 512 queries and 512 steps a thread each, whatever the limit.

## Fix

At its start the process reads `RLIMIT_NPROC` and the `pids.max` of its control groups, and sizes both pools to fit, so further work waits. Other processes can share
those limits, so a spawn may still fail. The process then aborts with a message, and its supervisor restarts it.

Rejected: running the section without a standby after a failed spawn. A section that waits for I/O then holds its worker, and once all workers do, nothing drives that I/O.

## Test

`failed_spawn_of_a_standby_ends_the_process` in `crates/watchdog/tests/thread_limit.rs`, which fails without the fix, and
`lowest_limit_of_a_group_and_its_ancestors_applies` in `crates/process/src/thread_limit.rs`.

## Cost

Below about 2,100 threads, fewer slow queries and steps run at once: 27 each under a limit of 128 with two workers.
