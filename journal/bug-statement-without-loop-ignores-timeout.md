# A statement without a loop ignored the step timeout

Found by an independent model tester of SQL execution. Fixed.

**Symptom.** 100,000 calls of `upper` on a value of 10 MB still ran after 20 s of CPU time, with a timeout of 1 s.

**Cause.** SQLite calls the progress handler, and reads its interrupt flag, only at jumps.

**Fix.** After 8 MiB of allocations with no other check between them, the allocator checks the timer and the cancellation, and refuses if either is due. That also stops code
generation that grows exponentially. The connection is then closed.

**Second fix.** Operations that allocate nothing, such as `length` of a text or a comparison, gave no callback at all. The time is their number times the value's size. I considered:

- A lower `SQLITE_LIMIT_VDBE_OP`. A limit that allows a multi-row INSERT still allows hours.
- Replacing `length`. In a prototype, 1,000 calls on a text of 8 MB stopped after 0.11 s instead of 3.0 s, with a timeout of 0.1 s. But `length` of a blob then reads the blob, which took 5.9 ms instead of 1.8 ms
  for 8 MB in memory and would fetch every page of a cold one. Comparisons and casts remain too. It was not kept.
- Lowering the length limit from the watchdog's signal. It stops reading a column, but not reusing a register.
- Abandoning the SQL stack from a signal handler, which could leave the allocator's state inconsistent.

In 3.55, only a debug or test build runs any hook for each instruction, so the build now [patches SQLite](sqlite-build.md#patches). A running statement records the size of its largest value, and calls the progress
handler whenever its instructions since the last call can have read 64 MiB: every 65,536 for values of up to 1 KiB, and every one for the largest. A fixed interval would be too long for those, or read the clock too often for all others.

**Tests.** `statement_without_a_loop_times_out` and `statement_without_a_loop_or_an_allocation_times_out`.

**Cost.** A thread-local addition per allocation, and a comparison per instruction. Five scans of a million rows took 255 to 427 ms of CPU time with the patch and 318 to 474 ms without it, in five
alternating runs at a load average of over 100. That cannot resolve a few percent.

After one large value, the rest of the statement keeps the short interval. A model tester's loop of 200,000 rows took 0.75 s after a value of 33 MiB, 0.23 s after 16 MiB and 0.08 s after 1 MiB, against 0.07 s without one,
in a debug build; 0.4.0 took 0.08 s after 33 MiB. A release build is not measured. The interval cannot simply grow again, since a register may still hold the value. That would need the size of each instruction's operands, and is untried.
