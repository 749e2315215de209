# A time omitted a correctly timed step that followed one from a fast clock

**Found by** an independent model reviewer of the clock fixes, with libfaketime on a serving process.

**How it showed.** The owner's clock was 12 s fast for one step, and right for the next. A snapshot at a time 3 s after both had neither. It took an entry without a row in `_quirelog_commit_times`.

**Cause.** [The fix for a small skew](bug-skew-includes-later-step.md) ended the state before an entry that is up to 10 s later than the time, even if an earlier one follows it. That is right only if the second clock was slow.

**Fix.** The journal does not show which clock was wrong, so that lookup is refused with `not_found`, and the error names the LSN.

**Rejected.** Refusing only if the two entries are over 5 s apart. A clock that is 12 s fast, and a second step 8 s later, would still give the wrong state.

**Test.** `later_entry_is_uncertain_if_an_earlier_one_follows_it`.

**Cost.** After a move to a process with a slower clock, the times between the two entries are refused. They had the right answer.
