# One ledger's slow exports blocked all other exports of its shard

**Found by** an independent model tester, in the unreleased fix of [another bug](bug-exports-fill-the-hot-tier-and-memory.md).

**How it showed.** Beside seven slow exports of a busy ledger, with a share of 64 MiB, 40 of 40 exports of a ledger with one row got `overloaded`.

**Cause.** The same session exceeded the shard's limit for snapshots, and took the shard's only exemption from it.

**Fix.** Each session has one exemption. Without a further limit, exports of many sessions could fill the hot tier again, so none is granted once the exempt states exceed 8% of the share. The largest does not count, so no session can reach that alone.

**Test.** `export_pin::tests::exemptions_are_one_for_each_session_and_limited_without_the_largest`.

**Cost.** An export beyond the limits makes two more queries. A process's exempt exports can retain 8% and two states, instead of one state.

**Two large ledgers** could still get all others refused. States of up to a sixteenth of those 8% now have a further 8% for themselves, so the exempt exports can retain 16% and two states.
The test is `large_states_exclude_no_small_one_and_small_states_have_their_own_limit`. A third large export is still refused, retryably: each may come to retain its whole state, so some limit must hold the hot budget.
