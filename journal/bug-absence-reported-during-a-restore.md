# Statuses and listings reported absent sessions until a restore had finished

**Found by** an independent model tester of request histories, who sent the routes that open no session to a cluster that awaited its restore.

**How it showed.** A session's status was `not_found`, listings and workflow searches were empty, and a purge answered that the session was never deleted. None of these is retryable.

**Cause.** A shard that is being restored refused opens and pins, but answered queries from what it had received so far.

**Fix.** It also refuses the queries for a session, a listing, a tombstone and a session's pins, so those requests get `unavailable`.

**Test.** `tombstones::shard_reports_no_absence_until_its_restore_has_finished`.

**Cost.** A listing no longer shows the progress of a restore. `session_count` in the cluster's status still does.
