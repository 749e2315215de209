# A Prefetch bound a shared QuerySet to one ledger

**Found by** an independent model tester, in a fix that had not been released.

**Symptom.** A module's `QuerySet` that one ledger had used in a `Prefetch` raised `ProgrammingError` in the next ledger.

**Cause.** Django stores an instance in the router hints of the `QuerySet` that a `Prefetch` was given, and its copies share those hints. [The binding](bug-django-object-wrote-to-other-ledger.md) checked that instance at every later query.

**Fix.** Such a hint is checked once, when Django adds it. That suffices: a prefetch runs at once, and the `QuerySet` of a related manager has a binding of its own.

**Test.** `test_queryset_of_a_prefetch_serves_every_session`.

**Cost.** One more wrapped method of Django.
