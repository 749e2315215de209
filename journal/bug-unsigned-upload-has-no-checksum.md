# An unsigned upload had no checksum

**Found by** an independent model tester of the two tiers.

**Symptom.** With `--bulk-anonymous`, one bit changed in a pack's PUT. The promotion succeeded and dropped the hot packs, and after a restart the ledger got `corrupt_data`.

**Cause.** Only the signature's hash protected a payload. `AWS_UNSIGNED_PAYLOAD` removed that from signed requests too.

**Fix.** The transport adds `Content-MD5` to every unsigned PUT, and the emulator verifies it. Signed requests always hash their payload. `x-amz-checksum-*` would be faster, but not every compatible service
verifies it, and it changes the protocol of multipart uploads.

**Test.** `unsigned_upload_that_is_damaged_in_transit_is_refused_and_repeated` in `crates/pages/tests/reads/gateway.rs`.

**Cost.** One MD5 of each unsigned upload in the serving process, and one in the emulator. It was not measured.
