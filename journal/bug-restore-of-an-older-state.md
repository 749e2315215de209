# A restore reported success with an older state

**Found by** an independent model tester of the use of the bucket.

**How it showed.** With one segment absent, the restore exited with 0 and had 2 of 5 sessions. With listings that lagged by 20 s, it restored a state from 21 s before the status's `latest_at`.

**Cause.** The plan took the last cut that the listed segments reach without a hole. Only `verify` looked for holes, and nothing but the listing said where the backup ends.

**Fix.** The cluster writes the time of its latest archived cut to a fixed key. A restore without `--at` is refused if it would end before that, or if a segment follows a hole, and names the `--at` that accepts the loss.
The record lags by up to one `--backup-interval` and one cut, so a listing that omits only the segments of that time goes unnoticed.

**Rejected.** Probing for the next segment: its key contains its end, which is unknown.

**Tests.** `restore_of_the_latest_state_refuses_a_hole`, `restore_of_the_latest_state_refuses_a_listing_that_ends_early`.

**Cost.** One small PUT for the whole cluster in each `--backup-interval`.
