# A schedule lost an occurrence in a daylight saving gap that ends at midnight

**Found by** an independent model tester of workers, who compared 3,105 cases with an oracle.

**How it showed.** `30 23 * * 6` in America/Nuuk skipped a week each March.

**Cause.** croner moves a skipped time to the end of the gap, and then requires that day to match the expression too.

**Fix.** `Schedule` checks each gap before croner's answer, by evaluating the expression at the offset that preceded the gap.

**Test.** `timers::time_that_is_skipped_before_midnight_occurs_on_the_next_day`.

**Cost.** One more search for each gap before the next occurrence.
