# All sessions had the `Site` of the first

**Found by** a model reviewer of the manual's caveats.

**Symptom.** `Site.objects.get_current()` returned the domain of whichever ledger had asked first in the process.

**Cause.** Django caches it in a module's dictionary, by `SITE_ID` or host.

**Fix.** That dictionary now reads the cache of the current `use_session` block, as that of content types does. It costs one query in each block that reads the site.

Django's cache framework is unchanged. Its keys are the application's, and the backend cannot tell a value of one ledger from one that all share, such as a rate limit.

**Test.** `test_each_session_has_its_own_current_site`.
