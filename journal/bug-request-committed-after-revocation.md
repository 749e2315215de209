# A slow request committed a minute after its token was revoked

**Found by** an independent model tester of tokens and tenants.

**How it showed.** A client sent the headers before the revocation, and its `DELETE` statement 60 s after it.

**Cause.** A request was authenticated only before its body.

**Fix.** It is authenticated again after the body, and an import at each chunk.

**Test.** `security::request_whose_body_ends_after_the_revocation_of_its_token_is_refused`.

**Cost.** A second hash of the token for each HTTP request.
