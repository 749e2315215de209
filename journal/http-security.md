# Securing the HTTP API

The API had no authentication and listened on any address. It needed TLS and scoped tokens without a noticeable cost
per step, and `curl -d` had to keep working on a development cluster.

## Who authorizes a forwarded request

| Option | Verdict |
| --- | --- |
| Pass the client's token on, and check it on the owner too | Rejected without being built. Workflow messages have no client token, so nodes need an identity anyway, and token files that differ for a second would refuse valid requests |
| A second port for nodes | Rejected without being built: one more address to configure and advertise |
| One port with an optional client certificate | Chosen. The first process authorizes; a connection with a node certificate is a peer |

Routes are classified in one function, and an unlisted route needs `admin`. The workflow handler matches decoded path
segments while the engine matches raw ones, so a check on the raw path would have let `workflow%2Dmessages` through to
an internal route. The policy decodes first, and a test sends that spelling.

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

## Checking the OpenAPI document

Schemathesis 4.32 ran its coverage and fuzzing phases twice against a local cluster: with generated session ids (2,005
requests) and on an existing session and workflow (1,455 requests). There was no 5xx reply, and every reply matched its
schema. Left out: the seven operations below `/v1/cluster/`, which change or contact nodes, and fuzzed imports, whose
media type the tool cannot generate. Many generated SQL requests were refused as invalid, so this tests parsing more
than execution.
