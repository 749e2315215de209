# The log kept deleted data beyond a short erasure interval

## Who found it

An independent model tester of the backup.

## How it showed

With `--erasure-interval=10s`, a deleted session's text was in a `.rewrite` file after five intervals.

## Cause

An erasure removes only truncated entries. An entry waited up to 10 s for a flush and then stayed for 5 minutes, whatever the interval.

## Fix

Both times are limited to a quarter of the interval.

Rejected: a truncation just before each erasure. It would drop the whole retained log, so a node that restarts at that moment would need snapshots.

## Test

`idle_store_erases_a_deleted_session_with_the_default_log_retention` in `crates/cli/tests/durability/erasure.rs`.

## Cost

None at the default of 12 h. Below 20 minutes, a restarted node needs snapshots sooner.
