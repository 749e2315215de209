# The async Python client could not export through a proxy that compresses

Found by an independent model tester of the clients.

**Symptom.** Behind nginx with `gzip_types *`, an export from a serving process of release 0.2.0 failed with "the reply is no complete export". The other clients succeeded.

**Cause.** aiohttp accepts gzip by default, so the proxy removed `Content-Length`. That release sends no `Quirelog-Size-Bytes`, which left no size to check the file against.

**Fix.** An export sends `Accept-Encoding: identity`, as the blocking client does.

**Test.** `test_async_export_passes_a_compressing_proxy`.

**Cost.** A proxy no longer compresses these exports.
