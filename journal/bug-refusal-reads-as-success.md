# The previous release took a recorded refusal for a success

**Found by** an independent model tester who reviewed the recording of refused workflow requests.

**Symptom.** A keyed cancellation got `not_found`. The workflow was started, and the cancellation was sent again, to an owner of 0.2.0. That answered 200 and cancelled nothing.

**Cause.** The refusal was stored with the request's hash, and 0.2.0 does not read the reply of a workflow request's entry.

**Fix.** A refusal is stored with the complement of the hash, so 0.2.0 answers `idempotency_conflict`.

**Test.** `late_copies::recorded_refusal_has_another_hash_than_its_request`.

**Cost.** A second lookup for a key that was refused or that conflicts.
