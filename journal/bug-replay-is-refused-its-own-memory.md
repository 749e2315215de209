# A large early result made every replay fail as overloaded

**Found by** an independent model tester of workers.

**How it showed.** A worker's workflow with a first result of 1.2 MB and 150 small steps stayed `running` for good after its first wait.

**Cause.** The loader reserved the session's whole share of the memory for replays, from an estimate of the journal's size. The run's mailbox then needed a second permit for the worker's answers, which the pool refused. A dry run with a large journal did the same.

**Fix.** The mailbox uses the replay's permit first, and takes its own only for the excess. So a run holds the larger of the two amounts, and each is within the session's share. A better estimate would only have moved the threshold.

**Test.** `workers::replays::large_first_result_leaves_memory_for_the_answers_of_later_pages`, and the seeded `random_programs_around_the_thresholds_are_replayed`.

**Cost.** None.
