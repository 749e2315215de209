# A base with a late time hid its period from lookups and restores by time

**Found by** an independent model tester of client histories; a second one traced the cause.

**Symptom.** Beside a single store node, a serving process's clock was 2 h fast for 1.3 s. One retention later, a snapshot at a retained time got `bulk_unavailable` from a healthy bucket, and
`backup verify --at`, which plans like a restore, found "no complete state". A cluster of three store nodes showed the first error after one had a fast clock while another was down.

**Cause.** A cut [can have a late time](bug-cut-times-from-one-clock.md) if no majority of clocks corrects it. Such a cut makes a base due, which takes its time. Both searches skipped every base with a later
time than the requested one, although the following cuts had the right times. A lookup also reads the next period, so it failed only once the previous base had expired.

**Fix.** A lookup that finds no earlier base starts from the first one, and requires an earlier cut in it. A restore that finds no cut within 2 s of its time searches the next base's period too.

**Test.** `base_with_a_late_time_does_not_hide_its_period`.

**Cost.** A restore to a time without a cut reads the indexes of one more period. The restore was later [extended to several late bases](bug-restore-trusts-wrong-cut-times.md) in a row.
