# On SeaweedFS one lost object stopped a whole restore

**Found by** the first run of the restore and erasure tests on [real S3 servers](real-s3-servers-under-faults.md). Five of 273 tests failed on SeaweedFS 4.18, and none on MinIO.

**How it showed.** A restore that met a missing bulk object ended with "bulk storage is unavailable", at every repetition. It should leave out
that one session, or report that its cut has expired. No answer was wrong.

**Cause.** S3 answers a copy of a missing source with 404 `NoSuchKey`. SeaweedFS answers 400 `InvalidArgument`, which was retried like an outage.

**Fix.** After `InvalidArgument`, `S3Store::copy_opts` requests the source. It returns that request's error if there is one, and otherwise the copy's.

**Rejected.** Treating the code or its message as "missing": the code has other causes, and a restore would then leave out a session whose data exists.
