# The console shows stale or misleading results

**Status.** Fixed.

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

**Fix.**

| Case | Change | Alternatives |
| --- | --- | --- |
| Dead serving process | The tab remembers the names that it has seen, and lists a missing one as "has left" | The cluster has no record of how many processes should run, so a tab that opens after the death cannot name it |
| Silent process | Polls time out after 10 s. The status route's own timeouts add up to 6 s | |
| Backup | A warning above 60 s, the threshold of the alert `BackupBehind`. An outage of 45 s thus shows only in the age | A lower threshold would disagree with the alert |
| Second dialog | The result of the last commit, or its unknown outcome, stays below the notice. A commit reads the header's facts again | |
| Cancel | The notice follows the status in the reply | |
| "As of" | Filter applies it too | A refusal, as in the editor. There it protects a write, which a filter is not |
| Misspelt column | The filter's double quotes become grave accents, which SQLite never takes for a string | Turning that fallback off in the engine would break applications' SQL |
| Whitespace | It is pointed out, and a signal with it is refused unless the workflow awaits that name | Trimming guesses, because such names are valid |
| Stale workflow | A failed or postponed refresh shows a notice, and polling continues. The poll also compares the end of the timeline's page, and covers paused and failed workflows | The session's LSN changes with every other step of a busy session |
| Editor | The tab keeps each session's last text | |

**Cost.** An open timeline reads its page of the journal every 2 s.

**Test.** `crates/console/test/browser/current-state.test.js`, and three tests in `cluster.test.js`: of a backup that is behind, a silent process and a dead one. The first two of those replace the reply in the browser.
