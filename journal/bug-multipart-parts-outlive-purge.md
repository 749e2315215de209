# The parts of an interrupted upload outlived a purge

**Found by** an independent model tester of bulk storage, who killed a process before it completed a multipart upload.

**How it showed.** After a delete, a purge and seven sweeps, 12 MB of the rows were still in the bucket's storage.

**Cause.** Only the uploading process knew the upload's id, and `object_store` has no call that lists uploads.

**Fix.** The sweep sends `ListMultipartUploads` for its shard's prefix, and aborts the uploads whose packs the shard reports dead.

**Rejected.** Storing the id with the reservation: a new command, and a crash between the two still loses it. A failed attempt: a presigned
URL, which the stand-in refuses. The request is now signed in its headers, like all others.

**Test.** `sweep_aborts_the_multipart_uploads_of_dead_packs` in `crates/pages/tests/reads/gateway.rs`.

**Cost.** One request for each sweep of a shard, and the permission `s3:ListBucketMultipartUploads`. Without it the sweep logs a warning and
does the rest.
