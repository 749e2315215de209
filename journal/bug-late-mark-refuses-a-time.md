**Status.** Ended by [the confirmation of cuts](cut-confirmations.md).

# A cut that is marked late refuses the second before it

**Found by** an independent model reviewer of the restore, from the code. A test confirmed it.

**How it shows.** A shard marks a cut over 12 s after the cut got its time, and no other cut in between. A session takes a step just before the mark. A snapshot of it at a time between the previous cut and this one is `not_found`,
although all clocks are correct. The error names the step's LSN, and a request by LSN works.

**Cause.** A step that is over 12 s later than a cut that includes it [counts as timed by a fast clock](bug-commit-time-from-a-fast-clock.md).

**Why no fix is possible.** The backup has the same entries if the cut was marked at once, the step's clock was fast, and an outage followed. There the step can precede the time, so an answer would omit it.

**Test.** The expected failure `time_before_a_cut_that_was_marked_late_selects_a_state` in `crates/quirelog/tests/http/commit_times.rs`.
