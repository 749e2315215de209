# A Django instance or `QuerySet` wrote to another ledger

**Found by** an independent model tester, from a caveat in the manual.

**Symptom.** An invoice that was loaded under `use_session("acme")` and saved under `use_session("globex")` overwrote the row with its id there. A lazy `QuerySet` deleted the other ledger's rows.

**Cause.** Django binds objects to a database alias, and all sessions share one.

**Fix.** `django/binding.py` records the selected session where Django sets an instance's alias, and when a `QuerySet` is built in a block. A save, a delete, a lazy read, a relation, a filter or a compilation in another session raises `ProgrammingError`.
Django has no hook for this, so the module wraps those methods.

Binding every `QuerySet` would have broken correct programs. Django imports the views during the first request, and so inside its block, and a class's `queryset` must then serve all sessions. So one that an import builds stays unbound,
and `all()`, with which views and forms reuse one, binds its copy to the selected session unless it holds an instance's key. The cached `Site` is exempt, since the manual says that sessions share it.
Sending the query to the object's own session was rejected: inside an `atomic` block of another session, it would silently leave the transaction.

**Tests.** `clients/python/tests/drivers/test_django_binding.py`.

**Cost.** Each block, and each new `QuerySet` in one, walks the Python stack once. A bare id still belongs to no session.
