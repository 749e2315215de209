# A hold missed a receipt object that was replaced while it was read

**Found by** an independent model tester of [the sync of receipts](bug-steps-behind-the-marker.md), from another's reading of the code.

**Symptom.** A process with a failed cache disk published a step's receipt in the bucket. The store disks were then restored during an outage of the bucket, and that process was cut off from them.
When the bucket returned, a new process served the state without the step, and acknowledged another one. A proxy delayed its GET of the receipt by 3 s.

**Cause.** The hold took a listed object that was absent for one that the marker implies. The old process had replaced it with an object that the listing lacked.

**Fix.** The hold lists again until every listed object could be read. It stops after 4 s: a process that keeps replacing its object is running, and by then has published the silent shard's
receipts in an object that it does not replace. Without that limit, one process with a failed cache disk could prolong a hold forever.

**Tests.** `hold_reads_the_successor_of_a_replaced_object` and `hold_ends_during_continuous_replacements`.

**Cost.** The check of the bucket takes up to 4.5 s longer while a process with a failed cache disk commits to other shards.
