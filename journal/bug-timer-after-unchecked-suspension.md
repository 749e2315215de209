# A timer was early by a suspension if the next clock check failed

**Status.** Fixed for `sleep`. Open for the other readings of a workflow's clock, if the check takes over 1 s.

**Found by** an independent model reviewer of the clock fixes, which stopped a serving process together with its monotonic clock.

**How it showed.** The process resumed after 15 s, while two of three store nodes were restarting. A workflow that was started next slept for under 3 s instead of 10 s.

**Cause.** The failed check ended [the wait for it](bug-commit-time-after-a-suspension.md), and the next came 3 s later. Until then the last majority's time, which had stood still, overruled the system clock.

**Fix.** After a forward jump, a check that no majority answers stays pending and is repeated every 100 ms, unless an answer confirms the last majority. A sleep that starts before the jump is explained
starts from the later clock, and expires by the earlier one.

**Still open.** If the wait of 1 s does not suffice, `Context::now`, `created_at` and the start of a retry's backoff are early by the suspension. Giving them the later clock was rejected:
the same reading expires timers, so a fast clock would fire them early. A wait without a timeout was not tried.

**Tests.** `check_stays_pending_after_a_jump_until_a_majority_answers`, `timer_neither_starts_nor_expires_early_after_an_unchecked_jump`, and the expected failure `workflow_time_is_not_early_after_an_unchecked_suspension`.

**Cost.** While that check is pending, each step, cut and poll of a workflow waits for up to 1 s. If the clock was fast instead, and no correct store node answered within 1 s, a sleep that starts then is late by the clock's error.
