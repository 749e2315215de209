# In a bulk outage, a closure that skipped failed rows waited once per statement

**Found by** an independent model tester of SQL and migrations. [The fix for retry loops](bug-closure-ignores-interruption.md) caused it, and no release had it.

**Symptom.** A migration inserted 500 rows into a cold table and counted those that failed. With the bucket down, a query had no reply after 120 s, instead of `bulk_unavailable`.

**Cause.** After 100 failures the closure's statements run again, and each one waited for the bucket anew.

**Fix.** After its first failed fetch, a blocking source returns only the pages that are in memory, and keeps the first cause. Refusing all its pages was rejected without being run: a retry loop needs page 1 to end.

**Test.** `source_reads_only_pages_in_memory_after_a_failed_fetch`.
