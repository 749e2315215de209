# A pending cancellation withheld what a deferral depended on

**Found by** an independent model tester, in a fix that had not been released.

**How it showed.** A deadline beside a `defer_cancellation` scope never expired, a timer won against a reply that had arrived 4 s earlier, and two transactions committed out of order.

**Cause.** The fix for [overlapping deferrals](bug-overlapping-deferrals-lose-cancellation.md) withheld every step outside a scope, on the assumption that a scope with a step of its own awaits no other.

**Fix.** No step is withheld, and the SDKs mark none. A bounded delay replaced that, and [failed too](cancellation-and-branches.md).

**Test.** `cancellation::random_branches_beside_a_deferral_end_with_their_transactions_in_order`.

**Cost.** Batches whose scopes overlap are again not interrupted.
