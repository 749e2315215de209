# One stream for requests and workers

**Problem.** A profile of post-invoice over HTTP showed about 30 us a step in HTTP and TCP on the serving processes, and 90 us in the Rust client, against S2's 30. Each step was a socket write and a
wake-up on both sides, and one wake-up of another core costs more than the step's SQL. Workers also needed a connection on which the server can speak first.

## What a message is

No option in this table was timed, except by an earlier throwaway prototype of the first.

| Option | For | Against |
| --- | --- | --- |
| Binary frames on a port of their own | 2.4 us on the server in the prototype | No HTTP load balancer carries it. Pure Python decodes JSON faster than a custom format |
| A WebSocket with one typed message for each operation | No path or headers to parse | A second decoder and a second retry logic for every operation, in four languages |
| HTTP/2 everywhere | No new protocol | The server cannot speak first, and a request still has its own frames and stream state |
| **A WebSocket whose messages have the parts of an HTTP request** | The same handler, authorization, admission and client retries | It still resolves a path and builds a header map |

The interactive transactions were written at the same time, and needed no change of the transport.

## Decisions within that

- **No timer in the batching.** The prototype waited 250 us. Here the writer yields once, so that the tasks that one commit has woken add their replies first. The gain of the yield by itself was not measured.
- **Registered statements are put back as text**, after admission. So they work in any route's body and in a worker's message, a forwarding process needs no table, and a key's request hash cannot depend on the transport.
  The price is that they save the server no parsing. Their gain by itself was not measured. The table only grows, because reusing an id would race with the messages that are still queued.
- **Fragments are the protocol's, not WebSocket's.** No other data message can pass between the frames of one WebSocket message, so a result of 32 MiB would hold up every reply.
  Large requests use HTTP, which already admits a body before it reads it.
- **A `close` without an error proves that nothing unanswered was started.** Otherwise an idle timeout that crosses a delete would leave its outcome unknown.
- **A probe is a ping while a stream is open.** `/healthz` on a new connection says nothing about a broken stream, or about the process to which a load balancer has tied it.

## Measurements

One release binary, with and without `--http`, alternating. One client with 4 threads, three serving processes of 3 threads, 2,000 young ledgers on tmpfs, 4 s at each rate. Every ledger matched in these runs.
**The machine had a load average of 70 to 100 on 32 cores.** That enlarges batches on both transports, and makes the latencies meaningless, so only CPU time is given, in us a step.
The generator's figure includes creating, pacing and timing the steps.

| Steps/s | Transport | Generator | Serving processes |
| --- | --- | --- | --- |
| 20,000 | HTTP | 108, 97, 93 | 194, 174, 166 |
| 20,000 | Stream | 36, 34, 31 | 142, 135, 125 |
| 2,000 | HTTP | 223, 185, 212 | 522, 469, 499 |
| 2,000 | Stream | 194, 170, 109 | 542, 520, 382 |

At 20,000 steps/s, only the first run of each transport kept the rate. Two runs on streams had 2,002 and 3,550 retries, and one over HTTP had 9,174 and 9,983 failed steps. A later run under a load average of 190 completed 6,100 of 20,000 steps/s, with 112,598 retries. The servers counted 23,140
refusals as `overloaded` and 17 as `unavailable`, and no other error. So the cluster was starved of CPU time and shed load. The other retries reached no server as an error: they are probably the client's own throttle, and its copies of stalled attempts.

**The table flatters the client.** In two further runs on streams whose median was about 2 ms, the generator took 66 and 76 us, and the serving processes 213 and 238. A client with idle threads pays a wake-up for most steps.
At 2,000 steps/s there is nothing to batch, and the transports do not differ beyond the noise. Neither transport reached 60,000 steps/s on that machine, and two of six runs of that series were stopped after 40 s.
So S1 to S3 are not shown.

One profile at 20,000 steps/s, by symbol:

| Where | Share of samples |
| --- | --- |
| Server: the stream's modules and the WebSocket library | 2.1%, about 4 us |
| Server: the HTTP handler and types, which a stream still uses | 4.7% |
| Server: JSON, for the envelope and the statements together | 3.7% |
| Generator: the kernel, half of it in task switches | 23% |
| Generator: the allocator | At least 15% |
| Generator: copies | 5% |

**What is left.** The generator's pacing thread allocates each task, and another thread frees it. The client allocates the SQL of each `Statement`, the column names of each result, and a box and two timers for each attempt. None of that has been tuned.
In later runs with one client, the generator took 44 to 93 us a step at 5,000 steps/s, and least when the replies were slowest, since they then arrive in larger batches.

## What the tests found

- An idempotency key beyond ASCII was refused on a stream and accepted over HTTP, because the conversion of a string to a header value is stricter than that of bytes.
- The first client reported a broken stream as the problem `unavailable`. The fault harness tells a lost reply from a refusal by that code, so it is now a transport error.
- Test proxies that parse HTTP hung after the upgrade, or never saw a write. They now record both transports.
- An independent model tester sent 200 queries of 200 bytes whose SQL error quoted a value of 5 MB, and read nothing. The process grew from 55 to 1,152 MiB, since no budget counts an error and only unsent text
  messages stop the reader. An error's `detail` now keeps its first and last 2 KiB, so it is always a text message. Charging errors instead could turn a refusal into another refusal, and nobody reads such a message.
- Python sent an `expect_changes` of -1. Its second use registered the statement, which closed the stream, and made the outcome of all its requests unknown. The client now refuses the value.

**Tests.** `crates/quirelog/tests/http/stream.rs`, `crates/client/tests/mock_servers`, and `write_routes.rs` and `incarnations.rs` on both transports.
