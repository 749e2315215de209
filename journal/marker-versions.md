# The marker's receipts rotate over keys

**The problem.** The marker was overwritten every 2 s, also in an idle cluster: 43,200 versions a day in a versioned bucket, and a million after 23 days. A model's reading of Amazon's documentation found that named as a cause of 503s.
The emulator has no versions, so only the count was checked, not the slowdown. Writing less often was ruled out, since the interval is the window in which restored disks go unnoticed.

| Option | Result |
| --- | --- |
| Only advise a rule that expires noncurrent versions | The manual does, but the engine would depend on it |
| A ring of K keys | Divides the count by K, and every reader needs all K |
| A new key for each write | Readers need a listing, on which the marker must not depend, and each listing crosses the delete markers |
| **The marker names the key of its updates, which changes every 2,048 writes** | No key but the marker's gets over 2,048 versions, and that one gets about 7,700 a year |

A reader requests both objects at once, with the index of its last read, so a cycle takes no longer than before. It costs one more GET for each process every 2 s.

Only the marker itself can change a generation. The first draft merged whole records, and a deleted marker would then never have been written again with its generations. The rule has a second effect: the periodic write
of a process that a forced recovery has replaced can no longer overwrite the new generation.

A marker without changes is no longer written at all, because [nothing infers liveness from it](forced-recovery-intent.md).
