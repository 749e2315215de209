# A small skew put a later step into a past state

**Found by** an independent model tester of recorded histories.

**Symptom.** A session took a step and moved to a process whose clock was 4 s slow, which no check corrects. After one more step, a snapshot at a time 3 s before the first step had both.

**Cause.** The lookup took the last journal entry with a `committed_at` up to the time, as if that column never decreased.

**Fix.** It reads on backwards, until an entry is 10 s before the time: two clocks that pass the check differ by no more. The state ends before the first entry that is later by up to 10 s, and the lookup is
[refused](bug-corrected-clock-omits-steps.md) if an earlier one follows that entry.
One that is later by more, and precedes an earlier one, is from [a fast clock](bug-commit-time-from-a-fast-clock.md) and still counts as earlier.

**Rejected.** Giving an entry at least the time of its predecessor. That would not help existing journals.

**Test.** `first_later_entry_counts_although_a_slower_clock_timed_its_successors`.

**Cost.** A lookup reads the entries of 10 s more.
