# On SeaweedFS the backup could not be read

**Found by** an independent model tester of bulk storage, on SeaweedFS 4.18 with no fault.

**How it showed.** The backup was `on`, but restores, verification, past snapshots, purges, expiry and the sweep all failed or did nothing.

**Cause.** The first page of a listing was requested with `prefix=X/` and `start-after=X`. S3 ignores such a marker. SeaweedFS skips the
directory `X` and returns the keys after it, which the callers parsed without a look at their prefix.

**Fix.** `S3Store::list_with_offset` sends no marker that precedes its prefix, and drops any listed key outside the prefix or before the
marker. All callers share it.

**Rejected.** Changing the two callers: the next caller would repeat the mistake. A wrong lead: on the real server the fix seemed to fail in
three runs of five, with bodies that ended early. Other clients failed there too. Instances of SeaweedFS that run at the same time share
sockets in `/tmp`.

**Test.** `listing_sends_no_marker_outside_its_prefix` in `crates/pages/tests/reads/gateway.rs`, and
`restore_outlasts_requests_to_slow_down_and_sends_no_marker_outside_a_prefix` in `crates/cli/tests/end_to_end/bucket_gateway.rs`.

**Cost.** None.
