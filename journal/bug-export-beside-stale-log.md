# An export opened as a state that never existed

Found by an independent model tester of the clients.

**Symptom.** A program had edited an earlier export and exited without closing it. The next export to that path succeeded, and SQLite then applied the old `-wal` or
`-journal` to it. `integrity_check` passed on the mixed data.

**Cause.** The import looked for those files, and the export did not.

**Fix.** The command line and both Python clients refuse a target with a non-empty `-wal` or `-journal`, before they write the file and again before the rename. Deleting them was
rejected: they may hold another program's only copy of its commits.

Python also renamed the file without a sync, and neither client synced the directory, so a power loss could leave an empty export in place of the earlier one. Both now sync both.

**Tests.** `an_export_is_refused_beside_the_log_of_an_earlier_file`, `test_export_is_refused_beside_the_log_of_an_earlier_file` and
`test_export_syncs_its_file_before_the_rename_and_its_directory_after`.

**Cost.** A Python export now waits for the disk.
