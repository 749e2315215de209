# The stream and transactions in Python and TypeScript

## One retry logic

A stream request has the shape of an HTTP request, so the choice of transport is the last step of an attempt, below keys, sequences and copies. Three things did not carry over by themselves:

- **The cluster's identity** is checked only at the handshake. A client with two given URLs can open a stream to another cluster before it knows its own. So each request compares the identity with the stream's,
  and uses HTTP if they differ, where the server refuses it.
- **Behind a load balancer** a stream stays with one process. The copy that follows a departure would have gone down the same dead stream, so a departure retires it.
- **A body is kept as text** until its caller parses it. SQL rows and a workflow's decimals need different number parsers, and one WebSocket message can hold both. Python gets that from `msgspec.Raw`.
  TypeScript scans for the bodies, which costs 98 to 145 ms of CPU for 33 MB.

A statement is registered at its second use. At the first, an application that inlines its literals would fill the 1,024 entries with SQL that never returns.

## The blocking client does not share a stream

| Option | Verdict |
| --- | --- |
| One stream, and a thread that reads for all callers | Not built. [client-failover.md](client-failover.md) measured such a handover between threads at 200 to 700 us, which is more than the stream saves |
| A pool of streams, each with one request at a time | Chosen. The reply is read on the calling thread. It gains registered statements and loses the parsing of HTTP headers, but never has two requests in a write |

Both Python clients drive one `StreamProtocol` without I/O, on the `websockets` library's own.

## Transactions

- An error that ends the transaction is kept in the transaction, and decides the run's end. Otherwise a function, or an ORM, that catches every exception would commit its remaining statements as a new transaction.
- A cancelled statement ends the transaction too, since nobody knows whether it ran.
- The commit carries a generated key, although retries within one transaction need none. It costs the lookup that every batch has. Without it, a commit that also begins the transaction could run twice, and a
  caller whose retries ran out would have nothing to ask with. The begin carries none.
- Deferred statements are split into requests of about 1 MiB, so a bulk insert is bounded by the transaction's limits and not by one request's.
- Requests that cannot commit never make the outcome `unknown`, so a lost reply to a read does not keep the client from adopting a newer bound sequence.

T2 in TypeScript: 16 clients made 320 withdrawals from one row that covered 300. Exactly 300 succeeded and none failed, in 639 to 649 runs of the function. The workaround on 0.3.0 took 2,036 attempts.

## The worst gap

A step of 100,000 rows cost Python 500 to 790 ms of CPU. The guess was the encoding of the statements, which took about 95 ms. The cost was in the reply: 100,000 frozen dataclasses, built from parsed objects, took 295, 369 and 535 ms.
With `Result` as a `msgspec.Struct` that the parser builds, they take 116, 137 and 132 ms. Both series ran at a load average of about 90. [benchmarks.md](../docs/benchmarks.md#clients) has the whole calls.

The next was TypeScript's export of 64 MB: 353, 346 and 351 ms of CPU, with one write on Node's thread pool for each 64 KiB from the socket. Writes of 1 MiB take 236, 231 and 229 ms in alternating runs. That is still three times
the blocking Python client's, and the rest was not profiled.

For a step of one row, the stream halves the CPU time in TypeScript (1.59 to 0.79 ms), and saves a third in async Python (1.11 to 0.74) and a fifth in blocking Python (0.74 to 0.60). For a result of 32 MiB it costs blocking Python
more: 288 against 208 ms.

## One conformance suite

Each client had its own tests of retries, which patched that client's internals, and a third client on two transports would have needed six copies. The suite drives each client as a process, through a proxy that turns a request of either
transport into one form and applies one fault to it. Values travel between the suite and a driver as tagged text, so a mistake in a client's JSON cannot cancel itself out.

Its first hang was its own: the blocking driver's threads wrote long lines to one `sys.stdout` without a lock.
