# The key `""` of the first release was refused after the upgrade

Found by an independent model tester of the operator's tools.

**Symptom.** A retry with a key of two quote characters, which the first release had stored, got `invalid_request` instead of its first reply.

**Cause.** The second release removes a key's quotes, and checked the length of the result before it looked up the form that was sent.

**Fix.** Such a key now passes the header's check, and is refused only if the journal lacks it.

**Test.** `request_forms::empty_quoted_key_that_an_earlier_release_stored_gets_its_first_reply`.
