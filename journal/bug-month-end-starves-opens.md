# During a month end, no hot or new ledger was opened

**Found by** an independent model tester of limits and tiers.

**Symptom.** While 30,000 offloaded ledgers woke for their timers, the first step of a closed hot ledger took up to 29 s.

**Cause.** Sessions with objects in the bucket had strict priority among the opens. That was meant for the few large ledgers of a failover, and came to include every offloaded one.

**Fix.** Hot, offloaded and other large sessions have a queue each, and the queues take turns with weights of 1, 1 and 8. A share for ordinary opens alone would have left a failover's large ledgers behind the month end.
In the tester's script that step now takes up to 0.3 s.

**Test.** `backlog_of_other_classes_delays_an_open_by_one_round_of_turns` in `crates/pages/src/open_pacer.rs`.

**Cost.** In a failover, large ledgers get 80% to 89% of the opens instead of all.
