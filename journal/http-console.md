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
