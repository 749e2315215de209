# The automatic budget ignored the smallest disk

**Found by** an independent model tester, by reading the code.

**Symptom.** Three store nodes had disks of 3,000, 3,000 and 300 GiB, for which the budget is 97 GiB. While the small node was lost, the budget rose to 997 GiB, although that node kept all of its replicas.
The shards could then grow past the disk that they must return to. If the small node only reported last after the founding, the budget stayed at 137 GiB, which nearly fills its disk.

**Cause.** Only healthy nodes that had reported counted, and a budget that has risen falls only to just below what fills a disk.

**Fix.** Every node that has replicas counts, and the budget does not change while a healthy one has yet to report. A founder that never starts delays it until it is declared lost.

**Tests.** `automatic_budget_does_not_outgrow_the_disk_of_a_lost_node_that_keeps_its_replicas` and `automatic_budget_does_not_depend_on_the_order_of_the_first_reports`.
