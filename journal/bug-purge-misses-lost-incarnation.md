# A purge left an incarnation that only a lost history had

**Found by** an independent model tester of the restore.

**Symptom.** An id was deleted, and created again while a store node was down. After a forced recovery from that node, a purge of the id completed, and a snapshot at a time in the lost history still returned its rows.

**Cause.** A purge covers the uids below the id's tombstone, and the survivor's tombstone was older than the lost incarnation.

**Fix.** If the tombstone is from an earlier generation, the purge covers all uids below that of the live incarnation of this generation or, without one, below a new sequence. The start of the generation would not do:
a restore stores the purge's bound as a tombstone, and each needs its own sequence. If an incarnation from before the recovery lives on, its lost successors go with the purge that follows its delete.

**Test.** `purge_erases_an_incarnation_that_only_a_lost_history_had`.

**Cost.** None in format. It applies from cluster version 4.
