# One damaged update of the marker took the bucket from every restarted process

**Found by** an independent model tester of the two tiers.

**Symptom.** One bit changed in a PUT of `meta/marker-updates/N`. After a rolling restart, every cold read got `bulk_unavailable` until an operator deleted that object.

**Cause.** The update's checksum failed the whole read of the marker, and only a successful read leads to the next write.

**Fix.** [Uploads have a checksum](bug-unsigned-upload-has-no-checksum.md). An update that fails its own with the same bytes in two reads counts as absent, which is what the operator's delete did, and the next write replaces it.
A damaged `meta/marker`, which names the cluster, and an update of an unknown version are still errors.

**Test.** `damaged_update_counts_as_absent_and_is_replaced_but_one_of_another_version_is_an_error` in `crates/engine/src/cluster_metadata/marker.rs`.

**Cost.** Until that write, the bucket's evidence of a rollback is as old as `meta/marker`.
