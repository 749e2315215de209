# One wrong clock fired or delayed timers by hours

**Found by** an independent model tester, who checked the limits that the manual admitted.

**Symptom.** A serving process ran for 6 s with a clock that was two hours fast. A sleep of one hour fired, and a sleep of 8 s was stored two hours late.

**Cause.** Timers read only the system clock. Retention already compared it with the store nodes' clocks.

**Fix.** The engine's clock returns the time of a majority of the store nodes while the system clock differs from it by more than 5 s (`clock/corrected.rs`). Deadlines, wake times, backoffs and
`now` all read that clock, so none of them changed. Retention still waits for both times.

The correction must not be a new way to be wrong:

- A single store node does not correct anything, since either of the two clocks may be the wrong one.
- A check that took over 2 s does not either. A pause of the process would make all answers equally old.
- The correction advances with the monotonic clock, which can stand still while a machine is suspended. So a jump between the two clocks starts a check within 100 ms, instead of 30 s.

Rejected: expiring by the earlier of the two times and starting a sleep from the later one, as retention does. That is never early, but stores the deadline that is two hours late.

**Test.** `clock::checked::tests::timers_follow_only_a_timely_majority_of_store_nodes`.

**Cost.** A task wakes ten times a second in each serving process. While no majority answers, the check is repeated every 3 s.
