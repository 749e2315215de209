# An import grew a session until its export was refused

**Found by** an independent model reviewer of the import fixes, as a lead.

**How it showed.** A file just under the size limit is imported with `engine_state=keep`. The session's next export is above the limit, and its import gets `limit_exceeded`.

**Cause.** Since [imports record their time](bug-imported-message-runs-in-successor.md), `keep` adds the workflow tables to a file that lacks them: about 57 KB with pages of 4 KiB.

**Fix.** `keep` accepts a file of up to 2 MiB more than the limit, which covers those tables at every page size. The size limit no longer applies to the rows that it adds to existing tables either.

**Test.** `export_can_be_imported_after_an_import_has_grown_it_past_the_size_limit`.

**Cost.** Such a session can exceed the limit by that much. Its export needs a higher `--max-database-size` for an import with `drop`, as does one that messages have grown further.
