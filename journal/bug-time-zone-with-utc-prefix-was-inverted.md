# `quirelog_convert_time_zone` inverted `UTC+05:30`

**Found by** an independent model tester of the embedded library.

**How it showed.** 23:30 UTC became 18:00 on the same day. The tester also saw a seventh fractional digit dropped, and second 60 read as 59.

**Cause.** jiff's parser also takes POSIX rules, whose offsets are positive west of Greenwich.

**Fix.** A zone is an offset if it starts with a sign, and otherwise a name in the database. `UTC+05:30` is refused, since Python and POSIX read it with opposite signs. So are those two timestamps.

**Test.** The list of refused calls in sqlite `exact_functions.rs`.

**Cost.** None.
