# A backlog of 8,300 hot packs did not drain

**Found by** an independent model tester of the two tiers, as a lead.

**Symptom.** Steps of just over 1 MiB left one hot pack each during an outage of the bucket. Minutes after its return, the promotion of 8,300 had uploaded nothing.

**Cause.** For each page, the promotion searched the whole manifest three times: once to see whether the page was in memory, and twice to rank it in the disk cache.
Each such pack also holds page 1, so its range of pages excludes nothing. Besides, each segment of a merge visited every input, and each edit compared all packs with all others.

**Fix.** A merge knows the pack of each page from a merge of their page numbers, the ranks come from one bitmap of the hot pages, and the other loops use maps.
The lead named only the first search, and removing it looked like a gain at 2,400 packs. A profile at 8,300 showed the other two.

| Time until half of the hot bytes are freed, one run each | 2,400 packs | 8,300 packs |
| --- | --- | --- |
| 0.4.0, release build, as the tester measured it | 56 s | Over 200 s |
| Without the first search and the quadratic loops, debug build | 42 s | Over 400 s |
| Without the other two searches, debug build | 5 s | 9 s |
| The same rows in a sixteenth of the packs, before that last change | 7 s | 16 s |

**Test.** None fails without the fix, which changes only CPU time. The tests of promotions, merges and the local copy check that the results are the same.

**Left open.** A promotion still frees nothing before its end, and a step's own read of a page still searches the manifest.
