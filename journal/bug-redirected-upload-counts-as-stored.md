# A redirected upload counted as stored

**Found by** an independent model tester of bulk storage, with a gateway that answered every request with 303 for 8 s.

**How it showed.** Promotions succeeded and the hot packs were dropped. After a restart, 1,600 acknowledged rows were `corrupt_data`. The
backup had a hole that it did not report.

**Cause.** `object_store`'s HTTP client follows redirects. A 303 turns a PUT into a GET, and any 2xx with an ETag is a successful PUT. A
DELETE had the same flaw. A gateway that serves its maintenance page with status 200 needs no redirect for the same loss, and that page also
decoded as an empty listing.

**Fix.** The S3 client has an HTTP client of its own (`bulk/transport.rs`), which follows no redirect. `bulk/response.rs` requires the body
that S3 sends: none for a PUT or DELETE, and the right document for a copy or a listing. Packs, the backup and the marker all use this
client. Credentials are fetched with the library's client as before, because the metadata service answers a PUT with a body.

**Rejected.** A HEAD after each PUT: one more request, and no help for a DELETE. Comparing the ETag with an MD5: it is none under SSE-KMS.
Wrapping the library's client: it has no option for redirects, and its response does not show that one was followed.

**Test.** `redirected_request_does_not_succeed` and `maintenance_page_with_status_200_is_no_success` in
`crates/pages/tests/reads/gateway.rs`.

**Cost.** An endpoint that works only through redirects no longer works. The client's options from the environment (proxy, certificates,
HTTP version, pool) are applied by this project's code; those for HTTP/2 keep-alive, frame size and the read timeout are ignored. A gateway
that answers a PUT with an empty 200 and an ETag is still believed.
