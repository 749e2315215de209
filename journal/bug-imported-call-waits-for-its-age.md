# A caller that was imported before its target waited up to a day

**Found by** an independent model tester of messages between sessions.

**How it showed.** A waiting caller was imported into a new cluster 2 s before its target, whose callee had completed. The call ended 60 s later, against 1 s in the other order.
By the code, an older call waits as long as its age, up to a day, and can lose against its deadline.

**Cause.** The absent target dropped the import's `ResendReply`, and the delay before the next check was the call's age.

**Fix.** An imported call whose target is absent is checked every 10 s.

**Test.** `old_imported_call_gets_its_reply_soon_after_the_import_of_its_target`.

**Cost.** Two commits of the caller every 10 s for each absent target, until that is imported or created.
