# One slow reader stalled other sessions' forwarded steps

## Who found it

An independent model tester of the serving process.

## How it showed

Eight queries with 16 MB results went to a process that was not the owner, and their client read slowly or not at all. Another session's one-row step through that process took 10 to 27 s.

## Cause

Forwarded requests share one HTTP/2 connection. A forwarding process waits for reply memory before it reads a body, and with hyper's default windows of 2 MiB a stream
and 5 MiB a connection, three such replies left no room for any other. The owner also took that wait for a slow client, and closed the shared connection after 2 s if its memory was scarce.

## Fix

The connection's window is the maximum, and a stream's 256 KiB, so it would take 8,192 waiting replies. The owner gives a forwarding process twice the time for which that may wait.

Rejected: refusing instead of waiting. The step has committed by then, so its client would get an unknown outcome.

## Test

`forwarded_replies_that_wait_for_memory_delay_no_other_forwarded_step` in `crates/quirelog/tests/http/slow_clients.rs`, which times out without the fix, and
`peer_may_wait_for_the_whole_timeout_while_memory_is_scarce` in `crates/service/src/transfer.rs`.

## Cost

A forwarded reply moves at most 256 KiB per round trip, which was not measured. Each waiting reply holds up to that much outside the budget.
