**Status.** Fixed. No independent tester has tried this fix.

# A clone repaired a malformed session, and kept its forged tables

**Found by** an independent model tester of [the third fix](bug-index-on-schema-table-hid-rows.md).

**Symptom.** A session that 0.4.0 had imported from a crafted file was read-only after the upgrade, as intended. Its tenant cloned it, and the clone delivered a planted message to another tenant's ledger.

**Cause.** A clone dropped the engine's objects in the unchecked source, and only the result was checked. A false entry of an index on the schema table made that `DROP` delete the index's own row. The result was well formed, and still had the tenant's tables under the engine's names.

**Fix.** No SQL writes to a file that has not passed the check. A clone and a session's restore check a source without the mark first, and refuse a malformed one. A vacuum already did.
Checking only the schema would stop this file, but not a repair through shared pages.

**Cost.** A clone or a restore of a state that an earlier release wrote reads that whole state once. That was not measured.

**Test.** `small_unchecked_session_refuses_writes_and_clones_if_malformed`, whose clone succeeded before. The restore has no test of its own.
