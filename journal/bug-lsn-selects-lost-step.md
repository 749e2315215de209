# An LSN selected a lost step after a recovery that left a shard without a recording

**Found by** an independent model reviewer of the [retention of a lost backup](bug-recovery-expires-lost-history.md), which had widened it from about a second to a whole retention.

**How it showed.** A forced recovery left the backup off in one of four shards. Clients committed, and the operator turned the backup on again. A snapshot and a clone at the LSNs of those commits had the rows of lost steps.
The same happened after a restore that a recovery had interrupted.

**Cause.** A reader takes the cut before the first mark of a generation for the last one that both histories have. But a shard also marks cuts while it records none, so that cut could follow the recovery.

**Fix.** A reader uses that cut only if the first mark started the recording, which then has its time. A recording that a setting or a restore starts continues no history.
The two times could be equal by chance, so from cluster version 4 a cut without a recording also makes the shard skip the generation's first position, the only one at which a reader looks for a fork.
At version 3 a shard must decide as 0.2.0 does, so the serving process keeps the times apart: a setting gets an odd millisecond, and a cut waits for an even one. A process of 0.2.0 does neither.

**Tests.** `recovered_history::lsn_selects_no_lost_step_after_a_cut_that_the_recovered_shard_did_not_record` and `no_cut_can_have_the_time_of_a_backup_setting_before_set_version` in `crates/quirelog/tests/http`, and
`recording_after_an_unrecorded_cut_does_not_start_at_the_first_position_of_its_generation` in `crates/state/tests/state/history.rs`.

**Cost.** The first base of a generation can lie one position later. At version 3, half of the cuts wait for 1 ms.
