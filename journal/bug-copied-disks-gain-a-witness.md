# Copied disks that had started once continued the generation of their original

**Found by** a model developer, as a gap in [an earlier fix](bug-rehearsal-continues-the-live-generation.md).

**Symptom.** Copies of three disks started together, stopped, and were then recovered with `--lost-nodes`. On the prefix of the running original, this rehearsal was not refused.

**Cause.** The plan takes a disk without a witness for a possible copy. A replica writes a new witness as soon as the other voters have answered, so the plan left the shard unchanged.

**Fix.** A replica does not count as intact while its history is unconfirmed. That flag is stored at a start without a witness, and lasts until a hold ends or peers that kept theirs confirm the replica.

Copies that have also served a process cannot be told from their original after a power loss. Recover those without `--lost-nodes`, as the manual says for all restored disks.

**Test.** `rehearsal_on_the_live_prefix_is_refused_although_its_disks_have_gained_a_witness`.

**Cost.** A forced recovery also recovers the shards that have rebooted and not served since. They lose no step, but briefly have one copy.
