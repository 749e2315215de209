# A purge that overlapped a query of a past snapshot made it report a damaged backup

**Found by** an independent model tester of the request record, under random load and then with a paused process.

**How it showed.** The query got 500 `corrupt_data`, or 503 "the bucket does not list LSN 1", from an intact bucket.

**Cause.** The purge ended the snapshot and rewrote its segment between the query's reads of the index and of the extent. The error of the load was passed on unchecked.

**Fix.** After a failed load the hold is fetched again. If it is gone, a query gets `snapshot_expired`, and the creation of a snapshot or clone gets `not_found`.

**Test.** `load_that_fails_after_its_hold_has_ended_reports_no_damage` in `crates/quirelog/tests/http/past_state_faults.rs`. It covers the query; the creation shares the check.

**Cost.** One more read of the shard after a failed load.
