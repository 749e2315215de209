# `verify --all-history` passed although a segment was missing

**Found by** an independent model tester of the backup, who deleted the last segment before a base.

**How it showed.** Nine retained LSNs were unreadable, and the command reported no problem.

**Cause.** Every base counted as a valid start, since one may follow a gap. Older catalogs and the bulk objects of older images were not looked at.

**Fix.** The first mark after a base tells the two cases apart: a new recording has no complete base yet, or starts with the cut whose time its base carries. Any other base needs a
segment that ends at it. The command also reads every catalog, requires each one that a mark names, and checks that the bulk objects of every image exist with their sizes.

**Rejected.** A flag in the catalog: it would change the format, and leave existing backups unchecked.

**Test.** `verification_of_all_history_misses_no_lost_object` in `crates/quirelog/tests/http/past_states.rs`.

**Cost.** `--all-history` sends one more request for each catalog and bulk object.
