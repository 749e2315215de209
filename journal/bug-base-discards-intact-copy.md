# The backup deleted its intact copy of a damaged session

**Found by** an independent model tester of the backup, who zeroed 32 KiB of the only store node's value file.

**How it showed.** One retention later no object held the session, and the status was `on` with no gap.

**Cause.** The next base recorded an omission for the session and counted as complete, so the base with the intact image expired.

**Fix.** The archiver rebuilds the image from the archive (`rebuild.rs`). If it is the pinned state, the base is whole. If the damage hit a state that never reached the bucket, the
segment gets the last intact state followed by an omission: a restore reports the session, and the state can be cloned by its LSN. Every later base repeats this. The rebuilt image can name
bulk packs that have died since, so the new command `ExtendRetention` keeps them with the new base.

**Rejected.** Keeping the old base from expiring: one damaged session would keep every deleted session of its shard for good.

**Tests.** `copy_of_a_damaged_session_outlives_its_base` and `last_intact_state_outlives_its_base_if_a_later_one_was_damaged_before_its_upload` in
`crates/quirelog/tests/http/past_states.rs`.

**Cost.** One command of protocol version 4; segments keep their format. For each damaged session a base reads the indexes of up to two periods. Below cluster version 4, a bulk pack that
died after the last intact image still expires.
