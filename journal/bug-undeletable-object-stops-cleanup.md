# One undeletable object stopped the deletion of all others

**Found by** an independent model tester of bulk storage, with a bucket that denied the DELETE of one pack.

**How it showed.** About 200 of 300 other deleted sessions kept their objects through six sweeps.

**Cause.** The first error cancelled the batch before `ForgetGarbage`, and the next call got the same first 256 entries. The sweep stopped
at the same key.

**Fix.** Every key is attempted, and those that succeed are forgotten. The next `ListGarbage` asks for as many more entries as have failed,
up to 65,536. The call still ends after 16 failures in a row that are no denials, which is an outage.

**Rejected.** A cursor in `ListGarbage`: a change of protocol for a rare case.

**Test.** `undeletable_objects_keep_no_other_object` in `crates/pages/tests/reads/gateway.rs`.

**Cost.** Each denied object is tried again at every collection. Sixteen adjacent objects that fail for good with a status other than 403
still look like an outage.
