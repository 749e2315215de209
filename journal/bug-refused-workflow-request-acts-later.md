# A delayed copy of a refused workflow request can still act (open)

**Found by** the developer who made ignored requests record their keys.

**Symptom.** A `retry` of a running workflow is refused. If a copy of that request arrives after the workflow has failed, it retries the workflow. The same holds for
a request that was refused because the workflow did not exist yet.

**Cause.** A refusal commits nothing, so its idempotency key is not recorded.

**Not fixed**, and no fix was tried. It needs the refusal to be stored under the key, and a refusal for a missing session has no database to store it in.

**Test.** `late_copies::refused_retry_does_not_reach_a_later_failure` is expected to fail.
