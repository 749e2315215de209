# A time between distant cuts can select a later vacuum (no wrong rows)

**Found by** the model that fixed [the same case for imports](bug-time-in-an-outage-selects-later-import.md).

**How it shows.** A vacuum has no journal entry, so a lookup by time counts it as earlier if it precedes the next cut and the next entry. The cuts are distant while the shard or the process that creates them is down.
An outage of the bucket alone stops no cut.

**Why no row is wrong.** Only a changed rowid could show a vacuum in the data. The engine runs `VACUUM INTO`, for which SQLite copies the rowids. The states on either side differ only in their LSN and page layout
(`page_count`, `freelist_count`, `schema_version`, and the root pages and order in `sqlite_schema`), and a snapshot reports the LSN of the state that it has.

**Rejected.** Refusing such a time, as for an import: that would withhold the correct rows. Selecting the state before the vacuum: its time is unknown, so that is as often the other side.

**Test.** `vacuum_between_distant_cuts_changes_no_row_or_rowid_of_a_past_state` in `crates/quirelog/tests/http/past_states.rs`. It fails if a vacuum starts to renumber rowids.
