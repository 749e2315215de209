# The console shows stale or misleading results

**Status.** Open.

**Found by** an independent model tester of the console, in Chromium.

**Symptom.** The files are in `crates/console/web`.

| Trigger | Result | Cause |
| --- | --- | --- |
| A serving process is killed | Cluster goes from "6 of 6" to "5 of 5", all green | `pages/cluster-status.js` counts the map's members, which a dead process leaves |
| The process that serves the page is paused | The old figures for 90 s | A poll has the 90 s timeout of `api/request.js` |
| The bucket answers 503 for 45 s | The backup stays a green "on" | `pages/cluster-status.js` warns by its state, not by its age |
| Enter is pressed again after a commit, and then Escape | "Nothing was committed". The header's LSN is stale after any commit too | `pages/session-sql.js` replaces the result with that of the second dialog |
| A workflow ends while its Cancel dialog is open | "the request was accepted" | `pages/workflow-actions.js` reports success for any reply that is no error |
| A time is typed in "As of", and Filter is pressed | The present rows | `pages/session-tables.js` lacks the SQL page's check for an unapplied time |
| A filter has a misspelt `"centz" > 5` | Every row | SQLite takes an unknown quoted name in `pages/session-tables.js`'s query for a string |
| A session, workflow or signal name has a trailing space | Nothing is found. The signal is accepted, and the workflow keeps waiting | The forms neither trim nor point out the space |
| A waiting workflow's page is offline for 2.5 s, has selected text, or waits again for the same signal | It stays stale | `pages/workflow.js` stops polling after a failed refresh, skips one during a selection, and compares only the status and the waits |
| SQL is typed, and another tab of the session is visited | The editor is empty | `pages/session-sql.js` keeps the text only in its own tab's URL |

**Cause.** The table's causes were inferred from the symptoms and the pages' code, and not confirmed by a change.

**Not fixed.** Not yet attempted.

**Test.** `crates/console/test/browser/known-issues.test.js` has the two cases of Filter and the empty editor. The others have none yet.
