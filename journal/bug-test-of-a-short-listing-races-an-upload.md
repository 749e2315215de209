# The test of a listing that ends early raced an upload

**Found by** a run of the whole test suite at a load average of 135.

**Symptom.** `restore_of_the_latest_state_refuses_a_listing_that_ends_early` got the refusal for a hole instead. The product's answer was right for what the bucket held.

**Cause.** The test kills the serving process and deletes the newest segments. A later segment appeared afterwards, which can only be an upload that the S3 stand-in was still storing.

**Fix.** The test restarts the stand-in before it deletes. Its assertions are unchanged. The failure was seen once and was not reproduced.

**Cost.** None.
