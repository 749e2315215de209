# Imports, clones and replays waited for work memory without bound

**Found by** an independent model tester who reviewed [the limit on a clone's charge](bug-large-clone-takes-all-work-memory.md).

**How it showed.** Each of these requests had no reply after 40 s, with no fault:

- A 3 MiB import, while 24 clients completed 1,005 clones of a 7 MiB ledger.
- The clone of a ledger with 90 MiB of hot bytes, while three clients completed 86 imports.
- With `--work-memory=128MiB`, the clone of an empty ledger during one slow import. A due workflow with 300 journal entries did not run either.

**Cause.** A request that fitted in the pool overtook every earlier one that did not, so overlapping small requests never left room for a larger one. An import asked for 150 MiB whatever the
size of the pool, and could take all of it.

**Fix.** The requests that overtake the first waiter must together leave room for it. An import asks for at most half of the pool, as a clone does. The three requests now take under 2 s.

**Rejected.** A strict order of arrival would keep small clones behind a large one that waits.

**Tests.** `waiter_for_work_memory_is_admitted_when_the_earlier_holders_end` and the two after it in `crates/admission/tests/admission/pool.rs`, and
`import_that_exceeds_the_work_memory_leaves_room_for_a_small_clone` in `crates/quirelog/tests/http/databases.rs`.

**Cost.** While a clone of over 77 MiB of hot bytes waits for a slow import, later imports wait too. Below 300 MiB of `--work-memory`, one import at a time is charged less than it may buffer. A replay
that finds room still takes it without regard to the queue.
