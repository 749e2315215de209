# A log reader that stopped reading hung the nodes

## Who found it

An independent model tester of the serving process.

## How it showed

With a full pipe as standard error, a bulk outage made the serving processes log warnings. They stopped committing, and ignored SIGTERM.

## Cause

Each line was written on the thread that logged it, so every further warning blocked one more worker, and then the heartbeat and the main thread.

## Fix

Serving processes, store nodes and the stand-in pass lines to a thread through a bounded queue that drops the excess. The error that ends a process takes the same
way, and the exit waits two seconds at most for the queue. That wait has a thread of its own, because a tester read that the library reports a full queue on
standard output, which can be the same pipe. Commands and the simulator still write directly, because they must not lose a line.

## Test

`stalled_log_reader_blocks_neither_logging_nor_the_exit` in `crates/process/tests/logging.rs`. With direct writes its child never exits.

## Cost

One thread and the crate `tracing-appender`. A process that is killed loses the lines that were still queued, unless it [logs to a file](bug-kill-loses-log-lines.md). A panic's message is still written directly.
