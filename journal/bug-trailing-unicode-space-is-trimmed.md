# Unicode white space was cut from the end of a statement

Found by an independent model tester of SQL execution.

**Symptom.** `DELETE FROM item` followed by U+3000 emptied `item`. SQLite reads that character as part of the name.

**Cause.** rusqlite's statement cache calls `str::trim`.

**Fix.** A text that this would change beyond ASCII white space is prepared without the cache. A closure that calls `prepare_cached` gets rusqlite's behaviour, as in any program.

**Tests.** `unicode_space_at_the_end_of_a_statement_is_part_of_its_last_name`.

**Cost.** None.
