# Each query of a malformed session allocated the size of its file

**Found by** an independent model tester of tokens and tenants.

**How it showed.** After the import of 200 MiB with a cyclic overflow chain in `sqlite_stat1`, 32 queries of one row took 6 GiB.

**Cause.** The schema fingerprint copied each record of the statistics before any budget or timeout applied, and bounded that only by the page count.

**Fix.** The import [refuses such a file](imported-file-structure.md): "page 3 has an invalid cell at offset 57326". For sessions that have one already, the fingerprint hashes a record page by page,
visits no page twice, refuses cells that add up to more than their page, and checks the step's timer after each MiB.

**Test.** `structure::cyclic_statistics_row_is_refused_and_costs_an_unchecked_database_few_reads`.

**Cost.** None measured.
