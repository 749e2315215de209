# Securing the HTTP API

The API had no authentication and listened on any address. It needed TLS and scoped tokens without a noticeable cost
per step, and `curl -d` had to keep working on a development cluster.

## Who authorizes a forwarded request

| Option | Verdict |
| --- | --- |
| Pass the client's token on, and check it on the owner too | Rejected without being built. Workflow messages have no client token, so nodes need an identity anyway, and token files that differ for a second would refuse valid requests |
| A second port for nodes | Rejected without being built: one more address to configure and advertise |
| One port with an optional client certificate | Chosen. The first process authorizes; a connection with a node certificate is a peer |

Routes were first listed three times: in the handlers, in the access policy and in the OpenAPI document. The workflow
handler matched decoded path segments and the engine raw ones, so a check on the raw path would have let
`workflow%2Dmessages` through to an internal route. Now one table resolves a request to a `Route`, which carries its
access rule, and the document is an exhaustive match on it. axum's router with utoipa was not tried: a request is
dispatched again on each retry and on the owner, so it needs a value that outlives the router's call.

A token is 256 random bits, so the file holds a plain SHA-256 hash. A request costs one hash and one map lookup, without
a lock. A password hash would add milliseconds and protect nothing.

## Browsers

Requiring `application/json` from everyone would stop cross-site forms, but also `curl -d`, which sends a form's content
type. The rule therefore applies only to requests with `Origin` or `Sec-Fetch-Site`. `Sec-Fetch-Mode` is not used,
because Node's `fetch` sends it too.

## Slow headers

hyper's header timeout does not cover a client that sends nothing, or part of the HTTP/2 preface, because version
detection comes first. The listener adds one timer per connection for that. hyper's timeout also ends idle HTTP/1.1
connections, and a close that races with a request leaves the client with an unknown outcome. The default is therefore
two minutes, longer than the 90 seconds for which the Rust client keeps an idle connection.

## Cost of TLS and tokens

Release build, one serving process and three store nodes, one-row inserts on 200 sessions, `wrk` closed loop with 128
connections, 8 s per run, alternating. "TLS" is HTTPS with a prefixed token, and mutual TLS between all nodes. The
machine was shared, at a load average of 80 to 100 on 32 cores. Every reply was 200; the stored rows were not checked.

| Run | Steps/s, plain | Steps/s, TLS | Server CPU per step, plain / TLS | Store CPU per step, plain / TLS |
| --- | --- | --- | --- | --- |
| 1 | 9,168 | 6,094 | 90 / 101 us | 97 / 110 us |
| 2 | 7,428 | 5,814 | 77 / 96 us | 87 / 102 us |
| 3 | 8,083 | 5,907 | 87 / 106 us | 92 / 117 us |

TLS added 25 to 44 us of CPU per step over all processes (13 to 25%), and the closed-loop rate fell by 22 to 34%. The
lower rate also means smaller batches, so these runs do not separate encryption from lost batching. The cost at a fixed
rate on a quiet machine, with the main benchmark's workload, is still unmeasured.

## Certificates and the status port

Certificates were valid forever. Expiry alone would add a way to lose a cluster on its first anniversary, so it came
with a reload every second, a metric and an alert. TLS session resumption is off, because a resumed session skips the
certificate check. Revocation lists were not built: replacing the CA covers a leaked key.

A store node's status port is HTTPS beyond loopback, and has no authentication. Requiring a node certificate would give
the monitoring system full access to the data, and tokens would put the token file on every store node.

A serving process's `/readyz` uses the age of the last reply to a heartbeat. The first version used the map watch, which
stopped showing anything once the store client answered it from its own copy; the test caught that. A single shard without
a quorum does not fail the probe, since no other process could serve it either.

## The operations guide with a history check

Ten network namespaces on one shared machine (five store nodes in three zones, three serving processes, the stand-in and
the client), development build, data in memory, the guide's settings with mutual TLS and tokens. During 110 s of
`quirelog-harness check --ledgers 8 --clients 8`: certificates with a lifetime of 40 s were renewed without a restart
and the old ones expired, all six nodes were restarted in turn, two store nodes joined, the budget was doubled, and two
founding nodes were drained and removed. The check passed with 19,965 acknowledged steps. Its clients pick servers at
random and count every attempt: 56 got no reply and 32 `unavailable`, and each succeeded on a retry.

## Installing outside the checkout

`cargo install --git` of a local clone, a new crate with the example of `docs/workflows.md`, and the Python wheel all
worked. The docs had no install command, and the example's table was never created. A build outside the checkout does not
read `.cargo/config.toml`, so `floor` and the other SQL math functions were missing; the install command now passes the flag.
