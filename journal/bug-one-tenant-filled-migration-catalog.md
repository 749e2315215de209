# One tenant filled the cluster's catalog of migrations

**Found by** an independent model tester of the fixes between tenants.

**How it showed.** After a token with a prefix had registered a comment of 2 MiB, every other registration got 413.

**Cause.** The catalog's limit had no share for a token.

**Fix.** The scripts under a token's prefix may grow only to half of what the others leave. A fixed share would refuse more of the applications that 0.4.0 accepted.

**Test.** quirelog `security::token_with_a_prefix_cannot_fill_the_catalog_of_migrations`.

**Cost.** More than 1 MiB needs a token without a prefix. Each further tenant that takes its whole share halves the rest.
