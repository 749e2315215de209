# A step right after a suspension was dated before it

**Status.** Fixed. Open for a system clock that jumps forward, until the next clock check.

**Found by** an independent model tester of past states, which stopped a serving process together with its monotonic clock.

**How it showed.** A request that was waiting when the process resumed got a `committed_at` that was early by the whole suspension, and so was the start of its key's retention. A snapshot at a time
24 s before the request had its row.

**Cause.** [The majority's time](bug-commit-time-from-a-fast-clock.md) advances with the monotonic clock, so it overruled a correct system clock until the next check.

**Fix.** After the system clock has jumped forward, `read_commit_time_ms` is the later of the two clocks until a check has found or confirmed a majority.

**Still open.** Before that check, a clock that became fast gives the same readings as a suspension. The check starts within 0.1 s. A step in between gets the fast time, and a past state omits it
unless it includes a later step of the session. Only delaying steps until the check could serve both cases; that was not implemented.

**Tests.** In `crates/engine/src/clock/checked.rs`: `commit_time_is_not_early_after_a_suspension`, and the expected failure `commit_time_ignores_an_unchecked_jump_of_the_system_clock`.

**Cost.** The open case, and one more reading of the clocks for each step.
