# A gateway's 404 counted as a missing object

**Found by** an independent model tester of bulk storage, with a gateway that answered `404 page not found` while the bucket was down.

**How it showed.** A cold read of an intact ledger was `corrupt_data`. Every process became unready, and one that had just started drained
for good. A DELETE counted as done.

**Cause.** Every 404 was taken for S3's, for packs, the backup and the marker. The backup also took `NoSuchBucket` for a missing object.

**Fix.** The HTTP client fails a request whose 404 lacks the code `NoSuchKey`, `NoSuchUpload` or `NoSuchBucket`, so it is retried like any
outage. A HEAD has no body, so a GET confirms its 404. Packs and the backup share `is_object_missing`.

**Rejected.** Requiring the header `x-amz-request-id`: a compatible service need not send it.

**Test.** `status_404_without_an_error_code_proves_no_absence` in `crates/pages/tests/reads/gateway.rs`.

**Cost.** A HEAD of a missing object takes a second request.
