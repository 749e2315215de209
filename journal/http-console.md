# A web console without a build step

## The problem

A model that tried the product as an accounting platform's team had to build its own tool for support staff. The target (P3) was any page within 1 s on a million ledgers, from a binary whose build needs no Node.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Front end | Preact and a bundler | Needs Node in the build, or a committed bundle of library code |
| | **Plain modules, and a function that builds elements** | Chosen: 40 modules, 122 KB with the CSS. A navigation renders the whole page again, so the router restores the focus itself |
| Exact numbers | A JSON parser of our own | Works in older browsers, but is more code on the path of every amount |
| | **The reviver's source text, and `JSON.rawJSON`** | Chosen. A browser without them gets a message, and no rounded figure |
| Cluster's rate | `/metrics` | Covers one process, and behind a load balancer another one each time |
| | The browser reads each process | Needs cross-origin requests, which the server refuses |
| | Counters in heartbeats | Costs something when nobody looks |
| | **A route that asks each process for its existing metrics** | Chosen: 2 ms and 2.9 KB for three processes. The browser takes the differences, and leaves a gap unless both readings have the same runs |
| Table pages | Keyset | Needs a case each for views, tables without rowid and sorting |
| | **`OFFSET`** | Chosen. People page only a few times, and then filter |

## Two traps of browsers

- A browser may repeat a request whose connection closed, without telling the page. A `not_committed` that did not look up the key, such as `overloaded`, can then follow an attempt that committed. So, unlike the shipped clients, the console
  calls the outcome unknown after any retryable error. For the same reason it never takes a new bound sequence from a refusal.
- A browser resolves the path segments `.` and `..`, also when they are percent-encoded. The journal of a workflow named `..` would be its session's journal. The console refuses those names.

## Results

On 100,066 ledgers, the slowest of 273 loads took 359 ms; [the manual](../docs/benchmarks.md#the-console) has the table. The requests of the failed, session and cluster views take about 2 ms each, so the time is mostly the browser's.
A search without a match takes 6 ms, because it scans the shards' index in memory. **A million ledgers were not measured.**

Three planted defects each failed a browser test: a new key for each attempt, a new sequence for each attempt, and plain `JSON.parse`. The tests found one real bug: a link kept the editor's text of the time when it was rendered.

## The independent test

A model that had not written the console found four defects. In each, a control outlived the state that it was rendered for. Each has a browser test that fails without its fix.

| Defect | Fix |
| --- | --- |
| An editor that was open while its session was deleted created the session again with its next commit | A write checks that the session exists after it has read its bound sequence, so no delete falls between the two. Binding at the time of rendering was rejected: an editor stays open for hours, and each view would need another request |
| With a time typed in **As of** but not applied, the editor read and wrote the present | It runs nothing until the field equals the applied time. Applying the field on blur was rejected, because the new page would take the keystrokes meant for the editor |
| Back and Forward during a write hid its commit, because the dialog compared URLs, and the page of that URL was a new one | The dialog observes navigations |
| An unconfirmed dialog stayed over the next page, also over a past state | A navigation closes it |

Six tabs then committed SQL and sent signals through the dialog, and each reported outcome was compared with the rows:

| Faults | Writes | Committed | Did not take effect | Left unknown | Wrong or doubled |
| --- | --- | --- | --- | --- | --- |
| 29 random kills and pauses of serving processes and store nodes, before the fixes | 1,271 | 1,263 | 8 | 0 | 0 |
| 17 kills of the receiving process within about 15 ms of a request, after the fixes | 1,186 | 1,164, of which 9 by **Send again** | 17 | 5, of which 2 had committed | 0 |

Random faults never gave an unknown outcome, so the second run aimed at requests and kept the process down for 5 s.
