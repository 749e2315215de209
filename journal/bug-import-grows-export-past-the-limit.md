# An import grew a session until its export was refused (open)

**Found by** an independent model reviewer of the import fixes, as a lead.

**How it shows.** A file just under the size limit is imported with `engine_state=keep`. The session's next export is above the limit, and its import gets `limit_exceeded`.

**Cause.** Since [imports record their time](bug-imported-message-runs-in-successor.md), `keep` adds the workflow tables to a file that lacks them: about 57 KB with pages of 4 KiB.

**Why it is open.** A margin of 2 MiB above the limit for `keep` was written, but there was no time to test it.

**Test.** `export_can_be_imported_after_an_import_has_grown_it_past_the_size_limit` is expected to fail.
