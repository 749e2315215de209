# Snapshots of many sessions filled a shard

**Found by** an independent model tester, from a limit that the manual admitted.

**How it showed.** After 285 snapshots of 24 sessions with 5 MB of live data, a step of another session got `hot_tier_full`.

**Cause.** The limit on retained bytes was per session id.

**Fix.** The shard sums the bytes that clients' pins name, and refuses a new snapshot above a limit: the room between its live bytes and 75% of its share, kept between 8% and 33%. Only creating a pin raises that sum.

**Rejected or failed.** A limit on the bytes that snapshots alone retain does not bound anything: one snapshot of every session retains nothing at first, and doubles the use once they are rewritten.

**Test.** `snapshots_of_many_sessions_leave_room_for_steps` in `crates/state/tests/state/pinned_bytes.rs`.

**Cost.** From cluster version 4, other sessions' snapshots can get a new snapshot refused.
