# Python's `migrate()` repeated a long migration and hid its failure

**Found by** an independent model tester of an application that embeds the engine.

**Symptom.** A migration failed after 40 s. Both Python clients raised a transport error after about 140 s, and the server ran the migration again for their retries.

**Cause.** The route had the attempt timeout of 35 s. Each retry waited for the running migration, discarded its failure and started it again.

**Fix.** `migrate` has the timeout of a long-running request, an hour. So have `create_snapshot` of a past state and each page of `search_workflows`, as in the Rust client.
An export and a delete keep the short timeout: they are never copied to another process, so only the timeout detects a silent one. That of an export applies to each read.

**Test.** `test_long_running_route_is_exempt_from_the_attempt_timeout`.

**Cost.** If the process becomes silent and the client cannot send a copy, as after `retry_timeout_s`, these calls wait for up to an hour.
