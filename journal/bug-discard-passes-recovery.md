# A discard and a recovery of the same lost history could pass each other

**Found by** the model developer of [both commands](forced-recovery-intent.md#discarding-a-lost-history), by reading.

**Cause.** Each command looked for the other's object and then wrote its own. If both looked first, the recovery was accepted and the sweep deleted its packs.

**Fix.** `recover-store` looks for the discard again after it has written its reservation. The sweep, which does the deleting, looks for the reservation after it has found the discard. So a recovery that was accepted has its reservation seen.
If the second look refuses the recovery, the reservation stays and blocks the sweep; a repeated discard names the object to delete.

**Rejected.** An intent object that the discard writes first and removes on a refusal: a second discard could remove the first one's.

**Test.** `discard_that_passes_the_request_of_a_recovery_deletes_none_of_its_packs` in `crates/quirelog/tests/http/erasure.rs`.
