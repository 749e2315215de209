# The check of written rows made a reload quadratic

**Found by** an independent model tester of SQL and migrations. [The check by rows](bug-imported-violation-hides-new-orphan.md) caused it, and no release had it.

**Symptom.** A valid step of 0.1 s got `step_timeout`. It violated a deferred key for a moment, and replaced 40,000 parents and their children, whose key had no index.

**Cause.** The check scanned the child table, as it was at the end of the step, once for each removed parent. SQLite had made those scans while the table was empty.

**Fix.** A parent key that still exists is skipped. A foreign key's lookups may take 100,000 instructions and 200 more each. Beyond that one scan replaces the rest, so the child table is read about twice at most.
Counting instructions also covers an index that has only the key's first column. If the parent's index is new in the step, written orphans go straight to the full comparison.

**Test.** `reload_of_a_parent_table_does_not_scan_its_children_for_each_row`.

**Cost.** Sessions that were never imported still pay for the check, because earlier releases left no lasting mark of an import. If the scan finds an old violation, the full comparison follows.
