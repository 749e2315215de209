# A timer was early by a suspension if the next clock check failed

**Status.** Fixed.

**Found by** an independent model reviewer of the clock fixes, which stopped a serving process together with its monotonic clock.

**How it showed.** The process resumed after 15 s, while two of three store nodes were restarting. A workflow that was started next slept for under 3 s instead of 10 s.

**Cause.** The failed check ended [the wait for it](bug-commit-time-after-a-suspension.md), and the next came 3 s later. Until then the last majority's time, which had stood still, overruled the system clock.

**Fix.** After a forward jump, a check that no majority answers stays pending and is repeated every 100 ms, unless an answer confirms the last majority. A sleep that starts before the jump is explained
starts from the later clock, and expires by the earlier one.

**Second fix.** If the wait of 1 s did not suffice, `Context::now`, `created_at` and the start of a retry's backoff were still early. Neither clock is safe for them, since the later one may be fast by hours.
So no workflow continues while `Clock::may_be_early`: the system clock has jumped forward, it differs from the last majority, and no check has decided. A transaction that read the time meanwhile, as a workflow's start, a signal
or a message does, is discarded and runs again after the decision. If that takes over 10 s, it fails with `unavailable`, without an effect.

With real processes, a suspension of 15 s and two of three store nodes down for 4 s more, `created_at` was 14 s before the request. It is now 4 s after it.

**Rejected.** Letting one store node confirm the system clock: it may share the machine whose clock jumped. Making every step wait: a transaction records both times, and needs no decision.

**Tests.** `check_stays_pending_after_a_jump_until_a_majority_answers`, `timer_neither_starts_nor_expires_early_after_an_unchecked_jump`, `workflow_time_is_not_early_after_an_unchecked_suspension` and,
in `crates/quirelog/tests/http`, `workflow_times_are_not_early_after_an_unchecked_suspension`.

**Cost.** While that check is pending, each step and cut waits for up to 1 s. The workflows of that process stand still until a majority of the store nodes agrees, or one confirms the last majority. That matters only if it
can commit without either: through a relay, or while one store node is down and another has a wrong clock. Without a jump, or with a single store node, nothing waits.
