# After a forced recovery, an LSN selected the lost history

**Found by** an independent model tester who followed earlier leads.

**How it showed.** A step after `recover-store` got an LSN that the lost history had used. A snapshot at that LSN returned the lost step's rows until the archiver had caught up.

**Cause.** A uid and an LSN were taken to name one state. Waiting for the archiver would have hidden only the first seconds: a reused LSN in a gap still found the lost state, and a
snapshot of the lost history changed its contents when another process searched for it again.

**Fix.** A `SessionHistory` is opened for one generation. The first mark of a generation has the number of the survivor's last cut, and earlier generations are read only up to that cut.
If the bucket lacks that mark, no earlier generation is used. A time selects the generation that was current then, and a snapshot keeps that of its base.

**Rejected.** Comparing the journals of the two histories: a vacuum has no entry, and a session may not exist in both. The times of the shard's ranges: they depend on clocks.

**Test.** `lsn_after_a_forced_recovery_selects_no_state_of_the_lost_history` in `crates/quirelog/tests/http/past_states.rs`.

**Cost.** The steps between the survivor's last cut and its end, at most about a second, can be selected only by their time.
