# Steps were acknowledged by another cluster

Found by an independent model tester of the clients.

**Symptom.** A serving process died, and one of another cluster started on its address: 10 of 20 acknowledged steps were in the other cluster. With no fault,
`query-all` through a tunnel read the cluster on the client's own machine. A forward between serving processes did the same, which a test here confirmed.

**Cause.** No request, reply or probe named a cluster. Any 200 from `/healthz` made an advertised URL usable.

**Fix.** Every reply has `Quirelog-Cluster-Identity`. A client keeps the first value from a given URL and sends it with every request, probe and fetch of the slot map. A
process of another cluster refuses these before it does anything, and the client ignores that process's replies and owners. Serving processes do the same in one wrapper
around their transport, which covers forwards, messages and the other peer routes.

The cluster id alone was rejected: by default it is a hash of the members' addresses, so the two clusters of the tunnel case can share it. The value therefore includes
the random identity. A new cluster lacks that until it has reached its bucket, so the server compares the parts that both values have.

The previous release neither sends nor checks the header. A client therefore uses an advertised URL only if its probe names the same identity as the given URL, or neither names one.
From cluster version 4, a peer's success without the header is an error. A copy of a cluster's disks has the same identity, and is not told apart.

**Tests.** `crates/quirelog/tests/http/other_cluster.rs`, and `test_no_step_goes_to_a_url_of_another_cluster` for both Python clients.

**Cost.** One more header on each request and reply. A client does not follow its URL to a cluster that has replaced the first, so a program needs a new client after a restore.
During a rolling upgrade, requests for owners of the other release take one more hop.
