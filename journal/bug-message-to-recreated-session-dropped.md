# A message to a session that had just been created again was dropped

**Found by** an independent model tester of recorded client histories.

**How it showed.** A ledger was deleted, and created again by an import or a clone. A transfer that started once its status was 200 was withdrawn, and neither deposited nor refunded.

**Cause.** The sender reads its binding from the shard, which had applied the creating edit. The receiver compared it with `Session::exists`, which is false until the edit's reply arrives.
It took itself for deleted, dropped the message and acknowledged it. `plan_callee_retries` read the same value.

**Fix.** A receiver that seems absent first waits for a view, which waits for the edit. The other callers of `exists` repeat their check on a view or under a lock that the import holds.

**Test.** `message_reaches_a_recreated_session_whose_owner_awaits_the_reply_to_the_import`.

**Cost.** None.
