# Two Python clients with one set of routes

The client was blocking only, and lacked listings, import, export and delete. An asyncio application had to run it on threads.

## Sharing the routes

| Option | Verdict |
| --- | --- |
| Write each method twice, or generate one from the other | Not built: about 35 methods that must stay equal, or a build step |
| Run the blocking client on threads | Not built: a thread for each request in flight, and no cancellation |
| Each route returns an `Operation`, which either transport runs | Chosen. A descriptor type gives mypy a result on one client and a coroutine on the other |

Routing, retries and probes were already free of I/O, so the async transport repeats only the loop that waits. It uses aiohttp.

## What the libraries do unasked

- aiohttp resends a PUT or a DELETE once after a disconnect. A delete whose reply was lost would then run twice, perhaps on a session that was created again.
  Without the middleware that prevents this, the test sees 5 requests instead of 3.
- `http.client` returns a truncated body without an error when it is read in chunks, so an export checks the remaining length.
- The standard JSON encoder cannot write a `Decimal` as a number, so workflow values go through msgspec, which also knows dataclasses. It replaced simplejson.
- The first version of the import uploaded any path, so a database with a `-wal` file would have lost its last commits without an error.
  It now makes the command line's checks, and repeats them before it sends the last chunk.

## Timing against the Rust client

Three alternating runs each, in milliseconds, on shared cores. The load average fell from 45 to 27 between the two series, so only the first gain is certain.

| Gap | Cause | Before | After |
| --- | --- | --- | --- |
| Rust's import of 64 MB took four times as long as Python's | `reqwest::Body::from(File)` reads 4 KiB at a time. `build_file_body` reads 1 MiB | 2,259, 2,235, 2,728 | 565, 527, 388 |
| A step of 10,000 statements in async Python, CPU time | A Python call for each parameter, now only for blobs and decimals | 82, 87, 90 | 45, 55, 60 |

Large queries and exports still take about twice as long as in Rust. docs/clients.md has the table.
