# One form for keys, exact numbers, and strict queries

## Idempotency keys

The key `B0 `, with a trailing space, committed twice. HTTP/2 keeps the space, and the HTTP/1.1 hop to the owner strips
it, so the stored key depended on which process received the request. `"B0"`, as the IETF draft writes it, was a third
key. Every test had used plain ASCII keys.

| Option | Result |
| --- | --- |
| Refuse whitespace and quotes | Breaks clients that follow the draft, and retries across the upgrade |
| Canonicalize where the header is read | A retry of `"B0"` would miss the row that 0.1.0 stored with its quotes, and commit twice |
| Carry the sent form to the journal, look up both forms, store the canonical one | Chosen. A plain key still costs one lookup |

The forwarded header is percent-encoded, so that the sent form survives the hop. The sent form is looked up first, because
0.1.0 may hold `k1` and `"k1"` as two different requests. On a cluster that 0.1.0 wrote with those two, `"k2"` and
`blåbær`, each returned its own LSN through both serving processes after the upgrade. The canonical form is a fixed point,
so a key that is copied from the journal names the same request.

The Rust client failed on `blåbær` because `http` converts a string to a header value only if it is ASCII. It converts
bytes. The test harness had the same limit, so no test could have sent such a key.

## Numbers

The server keeps JSON as text. Each program around it parsed the text into floats.

| Where | Fault | Now |
| --- | --- | --- |
| Command line | Rounded inputs, signals and printed outputs | Keeps them as text |
| Rust client, `bind` | `serde_json` converts infinity and NaN to `null` | Its own conversion trait, and an error |
| Rust client, output | `Value` rounds | `output_json` beside it |
| Python client, output | `float` rounds | `Decimal` where a float would differ |

`serde_json`'s `arbitrary_precision` would fix the first and third, but a Cargo feature changes parsing for every crate in
the user's binary. Returning `Decimal` for every number would have broken Python programs that compute with floats.

## Text files

Windows editors write a byte order mark, and PowerShell's `>` writes UTF-16. One function, a call to `encoding_rs`, now reads
configuration, token, PEM and JSON files. Of 28 variants of a configuration file, 19 give the same result, one has another
value on purpose, and 8 that are not valid TOML or not valid settings are refused. `token create` still appends only to UTF-8.

## Query parameters

Each handler parsed its own query, so a route without parameters never looked, and the workflow routes shared one type
that accepted everything. The service now checks the names against the route's OpenAPI operation, so an undocumented
parameter cannot work. The test walks the OpenAPI document.

HEAD showed a second fault: hyper omits the body only over HTTP/1.1, and over HTTP/2 the client reset the stream.

## RUSTSEC-2024-0437

The advisory is a stack overflow while protobuf skips nested groups. Only Raft entries and membership changes are parsed as
protobuf. In 2.28.0, `skip_group` calls `skip_field`, which returns an error for a nested group and does not recurse.
Four million nested groups give that error (`crates/store/tests/protobuf_groups.rs`), so the overflow is not reachable.
CI runs no `cargo audit`, because its advisory database was not reachable when this was set up.
