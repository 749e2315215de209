# A redirect, a proxy's page or half a reply counted as success

Found by an independent model tester of the clients. The export through a proxy was a lead from reading the code.

**Symptoms.**

- Behind a load balancer that redirects to a maintenance page, the command line printed "deleted acme", and nothing had reached the cluster.
- A reply that ended inside its headers made the blocking Python client replace an earlier export with an empty file.
- A gateway's own `application/problem+json` made both Python clients raise `KeyError`, without a retry or an outcome.
- All three clients accepted a truncated export from a proxy that ends a body by closing the connection, and a serving process passed on half a forwarded reply.

**Cause.** A 2xx status was taken as proof. reqwest follows redirects by default, writes without a result never read their body, and `http.client` takes the end of the
connection for the end of the headers.

**Fix.** No redirect is followed. Every write parses its reply, and one that does not decode is a failed attempt with an unknown outcome. A forward checks the JSON of a reply that
has no length or another content type. An export carries `Quirelog-Size-Bytes`, which no proxy recomputes, and the clients count its bytes; with the previous release they use `Content-Length`.
The page count in SQLite's header was rejected for this, because it is not valid in every file.

**Tests.** `crates/client/tests/mock_servers/replies.rs`, `other_cluster::forward_does_not_succeed_with_a_page_or_a_partial_reply_of_a_proxy` and
`test_partial_reply_or_that_of_a_proxy_is_retried_and_is_no_success`.

**Cost.** An export from the previous release fails if a proxy removes its `Content-Length`.
