**Status.** Ended by [the confirmation of cuts](cut-confirmations.md).

# A restore by time included steps from after an outage

**Found by** an independent model reviewer of the clock fixes, with real processes and correct clocks.

**How it showed.** The only serving process was killed between a cut's announcement and its mark. It restarted 20 s later, a client committed a mistake, and a workflow sent a message before the next cut.
`backup restore --at` a time 19 s before the mistake succeeded, and the ledger had the mistake (4 of 4 kills that were aimed at that window).

**Cause.** Before a message, `order_shards` has the target's shard mark the cut that the sender's shard has announced. The mark includes all commits so far, but had the time of the announcement, however old.

**Fix.** If that time is over 2 s old, `order_shards` waits up to 1 s for the cut's creator to mark this cut or the next. Otherwise it marks the cut with the current time. Any mark whose announcement took over 2 s,
as across a pause or an election, gets that delay added to its time. Shards can thus have different times for one cut, as they already had after a missed cut. So a restore now recognizes by the number alone that
a survivor's first mark repeats a cut of the lost history.

**Rejected.** A new cut in place of the old one: while the backup is off no cut is created, so two shards would keep marking each other's. Not waiting: a process whose clock is 2 to 5 s fast would make the
times of ordinary cuts step back, for which `--at` refuses times.

**Still open.** The command has its time when it is sent. If it then takes long, because the network holds it or the sender or the shard's leader is paused just then, and a later step overtakes it, the cut includes that step.
The sender cannot prevent that. The leader would have to put its own clock's time into the command, and a single wrong store clock would then date cuts. That was not built.

**Tests.** `crates/quirelog/tests/http/late_marks.rs`, with the expected failure `mark_that_is_delayed_in_transit_adds_no_step_to_an_earlier_time`.

**Cost.** After such an outage, the first messages to a shard wait for up to 1 s. No format changes.
