# Large steps failed after the cache directory was deleted

Found by two independent model testers, of the tiers and of workflows.

**Symptom.** Every step above 1 MiB got `unavailable`, and a workflow with such a step stalled, until something else created the directory.

**Cause.** Temporary files are in the cache directory, and only the page cache created it again.

**Fix.** A temporary file does so too, with mode 0700.

**Tests.** `deleted_temporary_directory_is_created_again`.

**Cost.** None.
