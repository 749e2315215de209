# A restore mixed two histories after a forced recovery

**Found by** an independent model tester of the restore.

**Symptom.** A source was recovered from a store node on which one shard had no session. A restore that was continued after that, or one from a source that died before its new bases were complete,
exited with 0. It had a debit of the lost history, and lacked the whole session of the credit.

**Cause.** A mark stands for all cuts since the shard's previous mark. After a recovery that is the survivor's last mark, so the new generation claimed every cut of the lost history. An empty shard's base
is complete at once, so the planner took that mark for it, and the lost history for the others.

**Fix.** If any chosen mark lies in the first period of a generation, every shard must have marked exactly the chosen cut. A cut that the new generation marks again, because a survivor had announced it,
is taken from the lost history. Distrusting only the generation's first mark would not do: after such a repeated cut, the second one spans the lost cuts.

**Tests.** `marks_after_a_forced_recovery_do_not_stand_for_the_cuts_of_the_lost_history` and, for the case that must keep working, `shard_that_missed_a_cut_has_it_at_its_next_mark`.

**Cost.** In the first period after a recovery or a restore, a cut that one shard missed cannot be restored. The command then names the `--at` of the last cut that all have.
