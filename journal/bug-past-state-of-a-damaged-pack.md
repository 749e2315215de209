# An intact past state answered `corrupt_data` if the shard had lost its hot pack

**Found by** an independent model tester of tiers and disk faults, who zeroed 32 KiB of a hot pack on every store node.

**How it showed.** The current state was `corrupt_data`, as it should be, and `backup verify` passed. But a snapshot or clone of an earlier LSN got the same error, so the backup seemed lost
when it was needed.

**Cause.** A view of a past state reads each hot blob from the shard first. It used its own copy only if the shard answered `PackMissing`, and not after `ValueLost` or an outage.

**Fix.** It uses its copy after any error of the shard. The bytes are verified as before.

**Failed attempt.** The copies were first registered for the whole process. An independent model reviewer showed that `verify` of the live session then passed while a past query ran.
They now belong to their view.

**Tests.** `past_state_is_readable_if_the_shard_has_lost_its_hot_packs` in `crates/quirelog/tests/http/past_state_faults.rs`, and `open_past_state_hides_no_damage_from_a_verification`
in `crates/pages/tests/owner/past_views.rs`.

**Cost.** None.
