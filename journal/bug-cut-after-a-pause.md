# A pause during a clock check dated a cut early

**Found by** an independent model reviewer of the clock fixes, with SIGSTOP on a serving process.

**How it showed.** `backup restore --at` restored a state from 8 s after the requested time, whenever the pause hit a check.

**Cause.** The answers of that check were old by the pause. They did not correct timers, but still counted as a majority that overrules the system clock for cuts.

**Fix.** A check that takes over 2 s has no majority. With a single store node it is now incomplete too, so the next one follows within 3 s instead of 30 s.

**Test.** `checked_time_is_not_early_after_a_pause_during_a_check`.

**Cost.** From a slow check until a timely one, a fast system clock dates cuts late.
